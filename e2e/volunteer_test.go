package e2e

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestWorkerStatusNamesDatasetsAndRanges(t *testing.T) {
	w := newWorkspace(t)
	dev := w.startDev("--workers", "1", "--gateways", "1")
	w.runCommand("dataset create events --replicas 1")
	w.putRows(100, 0)
	w.putRows(100, 1)
	directory := dev.getNode("worker-1").DataDirectory
	waitUntil(t, "the worker has applied the correction", func() bool {
		return assert.ObjectsAreEqual([]string{"retired", "listed"}, listReplicaStates(w, directory))
	})
	assert.Regexp(t, `events +0:100 +retired .*\n\d+ +events +0:100 +listed`, w.runCommand("worker status --data-dir %s", directory))
}

func listReplicaStates(w workspace, directory string) (states []string) {
	for _, replica := range runJSONCommand[struct{ Replicas []struct{ State string } }](w, "worker status --data-dir %s", directory).Replicas {
		states = append(states, replica.State)
	}
	return states
}

func TestCancellingALeaveEndsOnlyAVoluntaryDrain(t *testing.T) {
	w := newWorkspace(t)
	dev := w.startDev("--workers", "1", "--gateways", "1")
	directory := dev.getNode("worker-1").DataDirectory
	assert.Contains(t, w.runCommand("worker leave --data-dir %s", directory), "safe to switch off")
	assert.Contains(t, w.runCommand("worker leave --cancel --data-dir %s", directory), "serving")
	w.runCommand("dataset create events --replicas 1")
	w.putRows(100, 0)

	w.runCommand("worker leave --wait=false --data-dir %s", directory)
	w.runCommand("node drain worker-1")
	waitUntil(t, "the worker knows of the administrator's drain", func() bool {
		return runJSONCommand[struct {
			IsDrained bool `json:"drained_by_administrator"`
		}](w, "worker status --data-dir %s", directory).IsDrained
	})
	assert.Contains(t, w.runCommand("worker leave --cancel --data-dir %s", directory), "by an administrator's order")
	assert.Regexp(t, "worker-1 .*draining", w.runCommand("node list"))
}
