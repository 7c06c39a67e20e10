package e2e

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestLabelledFleetConvergesToAReplicaAtEachSite(t *testing.T) {
	w := newWorkspace(t)
	dev := w.startDev("--workers", "4", "--gateways", "1")
	w.runCommand("dataset create events --replicas 2")
	w.putRows(100, 0)
	assert.NotContains(t, w.runCommand("plan"), "site")

	// The labels put both replicas at one site.
	sites := map[string]string{}
	for _, replica := range w.listChunks()[0].Replicas {
		sites[replica.Worker] = "east"
	}
	for _, worker := range dev.listNodes("worker") {
		if sites[worker.Name] == "" {
			sites[worker.Name] = "west"
		}
		killNode(t, worker)
		w.startNode(&worker, "--site", sites[worker.Name])
		waitUntilNodeIsReady(t, worker)
	}
	isAtBothSites := func() bool {
		var listed []string
		for _, replica := range w.listChunks()[0].Replicas {
			if replica.State == "listed" {
				listed = append(listed, sites[replica.Worker])
			}
		}
		slices.Sort(listed)
		return slices.Equal(listed, []string{"east", "west"})
	}
	waitUntil(t, "the chunk is listed once at each site", isAtBothSites)
	w.putRows(100, 1)
	assert.True(t, isAtBothSites(), "a correction is placed at both sites from the start")
	assert.Regexp(t, `site +west: 3 workers, [0-9.]+% full, with 100.0% of the chunks`, w.runCommand("plan --add-workers 1 --site west"))
}
