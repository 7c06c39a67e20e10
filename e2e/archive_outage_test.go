package e2e

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// countMarks counts the workers' marks that have field. The directory marks is their RUNTIME_DIRECTORY.
func (w workspace) countMarks(marks, field string) int {
	paths, err := filepath.Glob(filepath.Join(marks, "*", "*.witness"))
	require.NoError(w.t, err)
	return len(slices.DeleteFunc(paths, func(path string) bool {
		content, _ := os.ReadFile(path)
		return !bytes.Contains(content, []byte(`"`+field+`"`))
	}))
}

func (w workspace) waitForVotes(dev *devCluster, marks string) {
	waitUntil(w.t, "each worker votes", func() bool {
		return w.countMarks(marks, "has_lease") == len(dev.listNodes("worker")) && w.getArchiveStatus().UnarchivedRecords == 0
	})
}

// killArchiveStore returns once the outage has reached every worker, whose RUNTIME_DIRECTORY is marks.
func (w workspace) killArchiveStore(dev *devCluster, marks string) {
	w.waitForVotes(dev, marks)
	workerCount := len(dev.listNodes("worker"))
	killNode(w.t, dev.getNode("origin"))
	waitUntil(w.t, "each worker has an extended lease", func() bool { return w.countMarks(marks, "extended_lease_nanoseconds") == workerCount })
}

func TestEveryProcessRestartsInAnOutageOfTheArchive(t *testing.T) {
	w := newWorkspace(t)
	marks := w.getPath("marks")
	w.environment = []string{"RUNTIME_DIRECTORY=" + marks}
	dev := w.startWithRows(3, 2, "heartbeat_interval=500ms,repair_delay=3s")
	lost := w.listHolders()[0]
	w.killArchiveStore(dev, marks)
	nodes := slices.Concat(dev.listNodes("scheduler"), dev.listNodes("worker"), dev.listNodes("gateway"))
	for _, stopped := range nodes {
		killNode(t, stopped)
	}
	time.Sleep(6 * time.Second) // Each ordinary lease ends.
	for index := range nodes {
		if nodes[index].Name != lost {
			w.startNode(&nodes[index])
		}
	}
	waitUntilNodeIsReady(t, dev.getNode("gateway-1"))
	waitUntil(t, "the lost copy is replaced", func() bool {
		holders := w.listHolders()
		return len(holders) == 2 && !slices.Contains(holders, lost)
	})
	requireRevision(t, dev.getNode("gateway-1"), 0)
}
