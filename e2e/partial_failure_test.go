package e2e

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// hasSchedulerSample reports whether a scheduler exports the sample, which lacks the prefix chunksched_.
func (d *devCluster) hasSchedulerSample(t *testing.T, sample string) bool {
	return slices.ContainsFunc(d.listNodes("scheduler"), func(scheduler node) bool {
		return strings.Contains(scrapeNode(t, scheduler), "\nchunksched_"+sample+"\n")
	})
}

func TestCrashedWorkerIsReplacedWhileTheLeaderKeepsChanging(t *testing.T) {
	w := newWorkspace(t)
	dev := w.startDev("--workers", "4", "--gateways", "1", "--set", "heartbeat_interval=500ms", "--set", "repair_delay=3s")
	w.runCommand("dataset create events")
	w.putRows(10, 1)
	crashed := w.listChunks()[0].Replicas[0]
	killNode(t, dev.getNode(crashed.Worker))
	waitUntil(t, "the replica is replaced", func() bool {
		w.runCommand("leader transfer")
		// This is shorter than the silence timeout, and than a new leader's grace period.
		time.Sleep(time.Second)
		return !slices.Contains(w.listChunks()[0].Replicas, crashed)
	})
	assert.True(t, dev.hasSchedulerSample(t, `workers{liveness="alive"} 3`))
}

func TestWorkerWithABrokenDiskIsQuarantinedUntilItProvesItsCopies(t *testing.T) {
	w := newWorkspace(t)
	dev := w.startDev("--workers", "3", "--gateways", "1", "--set", "heartbeat_interval=500ms", "--set", "repair_delay=4s")
	w.runCommand("dataset create events")
	w.putRows(10, 1)
	broken := dev.listNodes("worker")[0]
	directory := filepath.Join(broken.DataDirectory, "partial")
	require.NoError(t, os.Rename(directory, directory+".moved"))
	require.NoError(t, os.WriteFile(directory, nil, 0o600))
	w.writeFile("rows.jsonl", buildRows(0, 10, 2))
	w.runCommand("chunk put events rows.jsonl --range 0:10 --force")
	waitUntil(t, "the worker is quarantined", func() bool { return dev.hasSchedulerSample(t, "quarantined_workers 1") })
	assert.True(t, dev.hasSchedulerSample(t, `faulty_worker{worker="`+broken.Name+`"} 1`))

	w.runCommand("leader transfer")
	require.NoError(t, os.Remove(directory))
	require.NoError(t, os.Rename(directory+".moved", directory))
	w.putRows(10, 2)
	assert.True(t, dev.hasSchedulerSample(t, `worker_audits_total{result="passed"} 1`))
}
