package e2e

import (
	"os"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCopyWithVouchedDisksKeepsItsSourcesUploads(t *testing.T) {
	w := newWorkspace(t)
	dev := w.startWithRows(1, 1, shortRetention+",repair_delay=4s")
	visible, store := w.listChunks()[0], t.TempDir()
	var directories []string
	scheduler, flag := w.startCopy(dev, store, func(original node) string {
		directory := t.TempDir()
		require.NoError(t, syscall.Kill(original.PID, syscall.SIGSTOP))
		err := os.CopyFS(directory, os.DirFS(original.DataDirectory))
		require.NoError(t, syscall.Kill(original.PID, syscall.SIGCONT))
		require.NoError(t, err)
		directories = append(directories, directory)
		return directory
	})
	waitUntilNotReady(t, scheduler, "--as-copy")
	for _, directory := range directories[:2] {
		waitUntil(t, "the scheduler accepts the vouch", func() bool {
			_, _, err := w.tryCommand("scheduler vouch --data-dir %s", directory)
			return err == nil
		})
	}
	waitUntilNodeIsReady(t, scheduler)
	w.deleteDatasetOfCopy(flag)
	waitUntil(t, "the object is unreferenced", func() bool {
		output := w.runCommand("origin gc --older-than 0s %s", flag)
		require.Contains(t, output, "deleted 0 objects")
		return strings.Contains(output, "kept 1 object")
	})
	w.requireObjectOfFirstChunk(visible)
}
