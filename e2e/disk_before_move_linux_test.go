package e2e

import (
	"net/http"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// restartWithArchive restarts schedulers with store, and waits until the move is committed.
func (w workspace) restartWithArchive(schedulers []*node, store string) {
	for _, scheduler := range schedulers {
		killNode(w.t, *scheduler)
	}
	for _, scheduler := range schedulers {
		scheduler.Command = append(scheduler.Command, "--archive", "file://"+store)
		w.startNode(scheduler)
	}
	waitUntil(w.t, "the archive is in "+store, func() bool { return strings.HasPrefix(w.getArchiveStatus().URL, "file://"+store) })
	for _, scheduler := range schedulers {
		waitUntilDiskNamesArchive(w.t, scheduler, store)
	}
}

func waitUntilDiskNamesArchive(t *testing.T, scheduler *node, store string) {
	waitUntil(t, scheduler.Name+" has recorded "+store, func() bool {
		content, _ := os.ReadFile(scheduler.DataDirectory + "/archive.json")
		return strings.Contains(string(content), store)
	})
}

func TestDiskFromBeforeAMovePreventsNoRecovery(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		oldDiskCount           int
		hasPointer, startsLate bool
	}{
		"three old disks and a pointer":  {oldDiskCount: 3, hasPointer: true},
		"one old disk and no pointer":    {oldDiskCount: 1},
		"one old disk that follows late": {oldDiskCount: 1, startsLate: true},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorkspace(t)
			formerStore, currentStore := t.TempDir(), t.TempDir()
			schedulers := w.startDev("--workers", "0", "--gateways", "0", "--set", "heartbeat_interval=1s").getSchedulers()
			w.restartWithArchive(schedulers, formerStore)
			w.copySchedulerDisks(schedulers[:test.oldDiskCount])
			require.NoError(t, copyDisk(formerStore))
			w.restartWithArchive(schedulers, currentStore)
			w.runCommand("dataset create acknowledged")
			for index, scheduler := range schedulers {
				if killNode(t, *scheduler); index < test.oldDiskCount {
					require.NoError(t, rollBackDisk(scheduler.DataDirectory))
				}
			}
			if !test.hasPointer {
				require.NoError(t, rollBackDisk(formerStore))
			}
			w.environment = append(w.environment, "RUNTIME_DIRECTORY="+t.TempDir())
			w.startNode(schedulers[1])
			w.startNode(schedulers[2])
			if test.startsLate {
				waitUntilNodeIsReady(t, *schedulers[1])
			}
			w.startNode(schedulers[0])
			w.waitUntilSchedulersRecover()
			if test.oldDiskCount == len(schedulers) {
				// Neither a disk nor a worker shows that the archive is current.
				w.recoverWithoutWorkers()
			}
			require.Contains(t, w.runCommand("dataset list"), "acknowledged")
		})
	}
}

func TestDiskFollowsNoSealOfEmptyDisksInAnotherArchive(t *testing.T) {
	w := newWorkspace(t)
	formerStore, currentStore := t.TempDir(), t.TempDir()
	schedulers := w.startDev("--workers", "0", "--gateways", "0", "--set", "heartbeat_interval=1s").getSchedulers()
	w.restartWithArchive(schedulers, formerStore)
	require.NoError(t, copyDisk(formerStore))
	w.restartWithArchive(schedulers, currentStore)
	w.runCommand("dataset create acknowledged")
	killNode(t, *schedulers[0])
	require.NoError(t, rollBackDisk(formerStore))
	for _, scheduler := range schedulers {
		scheduler.Command = append(scheduler.Command, "--archive", "file://"+formerStore)
	}
	w.rebootSchedulers(schedulers[1:], os.RemoveAll)
	waitUntilDiskNamesArchive(t, schedulers[1], formerStore)
	waitUntilDiskNamesArchive(t, schedulers[2], formerStore)
	w.startNode(schedulers[0])
	waitUntil(t, "the current disk refuses the seal", func() bool {
		status, body := fetchMonitoring(*schedulers[0], "/readyz")
		require.NotEqual(t, http.StatusOK, status, "the seal of an outdated archive has replaced the current disk")
		stdout, stderr, _ := w.tryCommand("status")
		return strings.Contains(body+stdout+stderr, "may be newer")
	})
}
