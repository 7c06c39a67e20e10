package e2e

import (
	"net/http"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRebootAtAnAbandonedArchiveLosesNoChange(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]abandonedArchiveFault{
		"same epoch":                 {},
		"later epoch":                {hasLaterEpoch: true},
		"missing own archive":        {lacksOwnArchive: true},
		"later epoch and no archive": {hasLaterEpoch: true, lacksOwnArchive: true},
	} {
		t.Run(name, func(t *testing.T) { checkRebootAtAnAbandonedArchive(t, fault) })
	}
}

type abandonedArchiveFault struct {
	// hasLaterEpoch adds a reboot to the abandoned history, and lacksOwnArchive hides the store that the disks name.
	hasLaterEpoch, lacksOwnArchive bool
}

func checkRebootAtAnAbandonedArchive(t *testing.T, fault abandonedArchiveFault) {
	w := newWorkspace(t)
	marks, currentStore, abandonedStore := w.getPath("marks"), w.getPath("current"), w.getPath("abandoned")
	w.environment = []string{"RUNTIME_DIRECTORY=" + marks}
	dev := w.startDev("--workers", "0", "--gateways", "0", "--set", "heartbeat_interval=1s")
	schedulers := dev.getSchedulers()
	selectStore := func(store string) {
		for _, scheduler := range schedulers {
			scheduler.Command = append(scheduler.Command, "--archive", "file://"+store)
		}
	}
	// The marks are kept with the disks, so that this restart starts no new epoch.
	restartSchedulers := func(store string, changeDirectory func(directory string) error) {
		for _, scheduler := range schedulers {
			killNode(t, *scheduler)
		}
		for _, directory := range []string{marks, currentStore, schedulers[0].DataDirectory, schedulers[1].DataDirectory, schedulers[2].DataDirectory} {
			require.NoError(t, changeDirectory(directory))
		}
		selectStore(store)
		for _, scheduler := range schedulers {
			w.startNode(scheduler)
		}
		waitUntil(t, "the archive is in "+store, func() bool { return strings.HasPrefix(w.getArchiveStatus().URL, "file://"+store) })
		w.waitUntilSchedulersRecover()
	}
	require.NoError(t, os.Mkdir(currentStore, 0o700))
	require.NoError(t, os.Mkdir(abandonedStore, 0o700))
	w.runCommand("dataset create shared")
	restartSchedulers(currentStore, keepDisk)
	restartSchedulers(abandonedStore, copyDisk)
	for index := range 10 {
		w.runCommand("dataset create abandoned-%d", index)
	}
	if fault.hasLaterEpoch {
		w.rebootSchedulers(schedulers, keepDisk)
		w.waitUntilSchedulersRecover()
	}
	// As when an upgrade is undone, the cluster continues from its earlier state, in the same epoch.
	restartSchedulers(currentStore, rollBackDisk)
	w.runCommand("dataset create acknowledged")
	require.NotContains(t, w.runCommand("dataset list"), "abandoned")

	selectStore(abandonedStore)
	if fault.lacksOwnArchive {
		require.NoError(t, os.Rename(currentStore, currentStore+".hidden"))
	}
	w.rebootSchedulers(schedulers, keepDisk)
	var isRefused bool
	waitUntil(t, "the schedulers serve, or refuse the archive", func() bool {
		stdout, stderr, _ := w.tryCommand("status")
		isRefused = strings.Contains(stdout+stderr, "choose another --archive")
		status, _ := fetchMonitoring(*schedulers[0], "/readyz")
		return isRefused || status == http.StatusOK
	})
	if isRefused {
		if fault.lacksOwnArchive {
			require.NoError(t, os.RemoveAll(currentStore))
			require.NoError(t, os.Rename(currentStore+".hidden", currentStore))
		}
		selectStore(currentStore)
		w.rebootSchedulers(schedulers, keepDisk)
	}
	require.Contains(t, w.runCommand("dataset list"), "acknowledged", "the abandoned archive has replaced the newer disks")
}
