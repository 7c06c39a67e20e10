package e2e

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestLabelledFleetKeepsNoChunkAtOneProvider(t *testing.T) {
	w := newWorkspace(t)
	dev := w.startDev("--workers", "4", "--gateways", "1")
	w.runCommand("dataset create events --replicas 2")
	w.putRows(100, 0)

	// The labels put both replicas at one provider, whose name the operators spell differently.
	providers := map[string]string{}
	for index, replica := range w.listChunks()[0].Replicas {
		providers[replica.Worker] = []string{"acme", "ACME"}[index]
	}
	for _, worker := range dev.listNodes("worker") {
		if provider := providers[worker.Name]; provider != "" {
			killNode(t, worker)
			w.startNode(&worker, "--provider", provider)
			waitUntilNodeIsReady(t, worker)
		}
	}
	hasReplicaElsewhere := func() bool {
		var listed []string
		for _, replica := range w.listChunks()[0].Replicas {
			if replica.State == "listed" {
				listed = append(listed, providers[replica.Worker])
			}
		}
		return len(listed) == 2 && slices.Contains(listed, "")
	}
	waitUntil(t, "a replica has moved to an unlabelled worker", hasReplicaElsewhere)
	w.putRows(100, 1)
	assert.True(t, hasReplicaElsewhere(), "a correction is spread from the start")
	assert.Regexp(t, `(?s)PROVIDER.* acme .* acme `, w.runCommand("node list"))
}
