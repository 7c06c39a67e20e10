package chunkstore

import (
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// startMonitor returns a function that waits, and then returns the disk's error.
func startMonitor(t *testing.T, store *Store) func(delay time.Duration) error {
	var latest atomic.Pointer[error]
	go store.MonitorDisk(t.Context(), func(err error) { latest.Store(&err) })
	return func(delay time.Duration) error {
		time.Sleep(delay)
		synctest.Wait()
		return *latest.Load()
	}
}

func TestMonitorReportsOneHungOperationAmongOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := openStore(t, t.TempDir())
		getErrorAfter := startMonitor(t, store)
		startOperation := func(duration time.Duration) {
			go func() { _ = store.TrackOperation(func() error { time.Sleep(duration); return nil }) }()
		}
		for range 30 {
			startOperation(hangTimeout / 2)
			require.NoError(t, getErrorAfter(monitorInterval), "overlapping slow operations are no hang")
		}
		startOperation(2 * hangTimeout)
		assert.ErrorContains(t, getErrorAfter(hangTimeout+2*monitorInterval), "has not returned")
		assert.NoError(t, getErrorAfter(hangTimeout))
	})
}

func TestMonitorReportsOnlyPersistentErrors(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := openStore(t, t.TempDir())
		getErrorAfter := startMonitor(t, store)
		require.Error(t, store.TrackOperation(func() error { return syscall.EIO }))
		require.NoError(t, getErrorAfter(monitorInterval))

		directory := filepath.Join(store.directory, partialDirectory)
		require.NoError(t, os.Remove(directory))
		assert.ErrorIs(t, getErrorAfter(idleProbeInterval+monitorInterval), os.ErrNotExist, "an idle store notices")
		require.NoError(t, os.Mkdir(directory, directoryMode))
		assert.NoError(t, getErrorAfter(monitorInterval))
	})
}

func TestMonitorReportsUndeletableCopy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := openStore(t, t.TempDir())
		putCopy(t, store, 1, generateRows(100))
		path, getErrorAfter := findPath(store, chunksDirectory, 1), startMonitor(t, store)
		require.NoError(t, os.Remove(path))
		require.NoError(t, os.MkdirAll(path+"/child", directoryMode))
		for range maxDeleteFailures {
			require.Error(t, store.Delete(t.Context(), 1))
		}
		assert.ErrorContains(t, getErrorAfter(monitorInterval), path)
		require.NoError(t, os.RemoveAll(path))
		require.NoError(t, store.Delete(t.Context(), 1))
		assert.NoError(t, getErrorAfter(monitorInterval))
	})
}
