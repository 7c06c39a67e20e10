package e2e

import (
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// The two lost disks may have committed a move of the archive to the origin that does not answer.
func TestOneDiskDoesNotExcludeAMoveToAStoppedOrigin(t *testing.T) {
	w := newWorkspace(t)
	dev := w.startWithRows(1, 1, "heartbeat_interval=500ms")
	stopped := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		writer.WriteHeader(http.StatusServiceUnavailable)
	}))
	t.Cleanup(stopped.Close)
	for _, scheduler := range dev.getSchedulers() {
		waitUntilDiskNamesArchive(t, scheduler, "_chunksched-archive")
		scheduler.Command = append(scheduler.Command, "--origin", stopped.URL)
	}
	diskCount := 0
	w.rebootSchedulers(dev.getSchedulers(), func(directory string) error {
		if diskCount++; diskCount == 1 {
			return keepDisk(directory)
		}
		return os.RemoveAll(directory)
	})
	var output string
	waitUntil(t, "the recovery is refused or done", func() bool {
		stdout, stderr, err := w.tryCommand("status")
		output = stdout + stderr
		return err == nil || strings.Contains(output, "may have moved")
	})
	require.Contains(t, output, "may have moved")

	for _, scheduler := range dev.getSchedulers() {
		scheduler.Command = append(scheduler.Command, "--archive", dev.getNode("origin").URL)
	}
	w.rebootSchedulers(dev.getSchedulers(), keepDisk)
	w.waitForEpoch(1)
}
