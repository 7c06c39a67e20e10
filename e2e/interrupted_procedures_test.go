package e2e

import (
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/origin"
	"github.com/fathom-archive/chunksched/internal/origin/origintest"
)

func TestSchedulerThatMissedAFillAndARecoveryRejoins(t *testing.T) {
	w := newWorkspace(t)
	dev := w.startWithRows(1, 1, "heartbeat_interval=500ms")
	schedulers := dev.getSchedulers()
	w.runCommand("backup cluster.backup")
	dev.killSchedulers(t)
	for _, scheduler := range schedulers {
		scheduler.Command = append(scheduler.Command, "--archive", "file://"+w.getPath("store"))
	}
	w.startSchedulers(schedulers, os.RemoveAll)
	waitUntilDiskNamesArchive(t, schedulers[2], w.getPath("store"))
	killNode(t, *schedulers[2])
	w.runCommand("restore cluster.backup")
	w.rebootSchedulers(schedulers[:2], keepDisk)
	w.putRows(100, 1)
	w.startNode(schedulers[2])
	waitUntilNodeIsReady(t, *schedulers[2])
}

func TestStoppedReadOnlyOriginPreventsNoRecovery(t *testing.T) {
	t.Parallel()
	for name, isFirst := range map[string]bool{"first origin": true, "last origin": false} {
		t.Run(name, func(t *testing.T) {
			w := newWorkspace(t)
			dev := w.startWithRows(1, 1, "heartbeat_interval=500ms")
			stopped := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
				writer.WriteHeader(http.StatusServiceUnavailable)
			}))
			t.Cleanup(stopped.Close)
			for _, scheduler := range dev.getSchedulers() {
				waitUntilDiskNamesArchive(t, scheduler, "_chunksched-archive")
				index := len(scheduler.Command)
				if isFirst {
					index = slices.Index(scheduler.Command, "--origin")
				}
				scheduler.Command = slices.Insert(scheduler.Command, index, "--origin", stopped.URL)
			}
			w.rebootSchedulers(dev.getSchedulers(), keepDisk)
			w.waitForEpoch(1)
			w.runCommand("dataset create after")
		})
	}
}

func TestRecoveryDuringAMoveOfTheOriginUsesTheFormerArchive(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		isArchiveCopied bool
		changeDisk      func(directory string) error
	}{
		"outdated copy":              {true, keepDisk},
		"outdated copy, empty disks": {true, os.RemoveAll},
		"no copy":                    {false, keepDisk},
		"no copy, empty disks":       {false, os.RemoveAll},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorkspace(t)
			dev := w.startWithRows(1, 1, "heartbeat_interval=500ms")
			formerURL := dev.getNode("origin").URL
			directory := w.getPath("moved")
			if test.isArchiveCopied {
				require.NoError(t, os.CopyFS(directory+"/objects", os.DirFS(w.copyArchive(dev))))
			}
			address, _ := origintest.StartFileOrigin(t, origin.Config{DataDirectory: directory, PlainHTTP: true})
			currentURL := "http://" + address
			w.runCommand("dataset create acknowledged")
			for _, scheduler := range dev.getSchedulers() {
				scheduler.Command = append(removeFlag(scheduler.Command, "--origin"), "--origin", currentURL, "--origin", formerURL+"="+currentURL)
			}
			w.rebootSchedulers(dev.getSchedulers(), test.changeDisk)
			w.waitForEpoch(1)
			require.Contains(t, w.runCommand("dataset list"), "acknowledged")
			waitUntil(t, "the archive has moved", func() bool { return strings.HasPrefix(w.getArchiveStatus().URL, currentURL) })
			w.runCommand("dataset create later")
			w.rebootSchedulers(dev.getSchedulers(), test.changeDisk)
			w.waitForEpoch(2)
			require.Contains(t, w.runCommand("dataset list"), "later")
		})
	}
}

func TestDiskThatStoppedBeforeItRecordedTheArchiveFollowsTheNextSeal(t *testing.T) {
	w := newWorkspace(t)
	schedulers := w.startWithRows(1, 1, "heartbeat_interval=500ms").getSchedulers()
	w.waitUntilSchedulersRecover()
	waitUntilDiskNamesArchive(t, schedulers[2], "_chunksched-archive")
	killNode(t, *schedulers[2])
	require.NoError(t, os.Remove(schedulers[2].DataDirectory+"/archive.json"))
	w.rebootSchedulers(schedulers[:2], keepDisk)
	w.waitForEpoch(1)
	w.startSchedulers(schedulers[2:], keepDisk)
	waitUntilNodeIsReady(t, *schedulers[2])
}

func TestUnconvertedDiskOfTheFormerLeaderPreventsNoRecovery(t *testing.T) {
	c := startReleasedCluster(t)
	schedulers := c.dev.getSchedulers()
	c.release.runCommand("leader transfer %s", schedulers[0].Name)
	c.upgradeRoles(c.dev, "origin", "worker")
	killNode(t, *schedulers[0])
	for _, follower := range schedulers[1:] {
		c.upgradeNode(follower)
	}
	c.waitForNewestCommandVersion()
	c.runCommand("dataset create acknowledged")
	for _, follower := range schedulers[1:] {
		waitUntilDiskNamesArchive(t, follower, "_chunksched-archive")
		killNode(t, *follower)
	}
	schedulers[0].Command[0] = binaryPath
	c.startSchedulers(schedulers, keepDisk)
	waitUntilNodeIsReady(t, *schedulers[0])
	c.waitForEpoch(1)
	require.Contains(t, c.runCommand("dataset list"), "acknowledged")
}
