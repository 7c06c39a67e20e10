package worker

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/lab/testenv"
	"github.com/fathom-archive/chunksched/internal/worker/chunkstore"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func TestDirectoryCopiedWithoutHardLinksStaysWithinItsCharge(t *testing.T) {
	for name, damagedVersion := range map[string]uint64{"intact": 0, "damaged base": 1, "damaged link": 2} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			w, data := f.createWorker("alpha").startProcess(), f.addObject(1, 100_000)
			w.placeReplica(1)
			for version := uint64(2); version <= 3; version++ {
				f.addData(version, data, func(*pb.ChunkSpec) {})
				w.placeReplica(version)
			}
			w.stop()
			chunksDirectory, originalDirectory := filepath.Join(w.config.DataDirectory, "chunks"), filepath.Join(t.TempDir(), "original")
			require.NoError(t, os.Rename(chunksDirectory, originalDirectory))
			require.NoError(t, os.CopyFS(chunksDirectory, os.DirFS(originalDirectory)))
			if damagedVersion != 0 {
				require.NoError(t, os.WriteFile(w.getPath("chunks", damagedVersion), make([]byte, len(data)), 0o644))
			}
			status := w.startProcess().waitForStatus(func(status *Status) bool { return status.InContact })
			assert.EqualValues(t, len(data), status.UsedBytes)
			for version := uint64(1); version <= 3; version++ {
				w.requireServes(version, data)
			}
		})
	}
}

func TestDirectoryThatCannotBeRelinkedStaysWithinItsCharge(t *testing.T) {
	testenv.ExpectFailure(t, "the separate copy is uncharged")
	w, data := stopWithSeparateCopies(t)
	// A directory at the temporary path fails each link, as a file system without hard links does.
	require.NoError(t, os.MkdirAll(filepath.Join(w.config.DataDirectory, "partial", "relink", "entry"), 0o755))
	status := w.startProcess().waitForStatus(func(status *Status) bool { return status.InContact })
	w.requireServes(1, data)
	w.requireServes(2, data)
	assert.EqualValues(t, len(data), status.UsedBytes, "the separate copy is uncharged")
}

// stopWithSeparateCopies returns a stopped worker whose versions 1 and 2 are separate files of data.
func stopWithSeparateCopies(t *testing.T) (w *testWorker, data []byte) {
	f := newFixture(t)
	w, data = f.createWorker("alpha").startProcess(), f.addObject(1, 100_000)
	w.placeReplica(1)
	f.addData(2, data, func(*pb.ChunkSpec) {})
	w.placeReplica(2)
	w.stop()
	require.NoError(t, os.Remove(w.getPath("chunks", 2)))
	require.NoError(t, os.WriteFile(w.getPath("chunks", 2), data, 0o644))
	return w, data
}

func TestWorkerServesAfterTheRelinkTimeoutAndRelinksAtItsNextStart(t *testing.T) {
	w, data := stopWithSeparateCopies(t)
	for _, timeout := range []time.Duration{time.Nanosecond, time.Hour} {
		w.config.relinkTimeout = timeout
		w.startProcess().waitForStatus(func(status *Status) bool { return status.InContact })
		w.requireServes(1, data)
		w.requireServes(2, data)
		w.stop()
		first, err := os.Stat(w.getPath("chunks", 1))
		require.NoError(t, err)
		second, err := os.Stat(w.getPath("chunks", 2))
		require.NoError(t, err)
		assert.Equal(t, timeout == time.Hour, os.SameFile(first, second), timeout)
	}
}

func TestDirectoryWhoseRelinkTimesOutStaysWithinItsCharge(t *testing.T) {
	testenv.ExpectFailure(t, "the separate copy is uncharged")
	w, data := stopWithSeparateCopies(t)
	w.config.relinkTimeout = time.Nanosecond
	status := w.startProcess().waitForStatus(func(status *Status) bool { return status.InContact })
	assert.EqualValues(t, len(data), status.UsedBytes, "the separate copy is uncharged")
}

func TestRunningWorkerFinishesARelinkThatTimedOut(t *testing.T) {
	w, data := stopWithSeparateCopies(t)
	w.config.relinkTimeout, w.config.relinkDelay = time.Nanosecond, time.Millisecond
	w.startProcess().waitForStatus(func(status *Status) bool { return status.InContact && status.UsedBytes == int64(len(data)) })
	first, err := os.Stat(w.getPath("chunks", 1))
	require.NoError(t, err)
	second, err := os.Stat(w.getPath("chunks", 2))
	require.NoError(t, err)
	assert.True(t, os.SameFile(first, second))
	w.requireServes(1, data)
	w.requireServes(2, data)
}

func TestRelinkKeepsTheFileOfAPinnedCopy(t *testing.T) {
	w, _ := stopWithSeparateCopies(t)
	store, err := chunkstore.Open(w.config.DataDirectory)
	require.NoError(t, err)
	defer store.Close()
	pin, err := store.Pin(2)
	require.NoError(t, err)
	basePin, err := store.Pin(1)
	require.NoError(t, err)
	relinkCount := 0
	countRelink := func(_, _ uint64) { relinkCount++ }
	require.ErrorIs(t, store.RelinkCopies(t.Context(), countRelink), chunkstore.ErrPinned)
	assert.Zero(t, store.GetSharedInode(1))
	assert.Zero(t, store.GetSharedInode(2))
	pin.Release()
	basePin.Release()
	require.NoError(t, store.RelinkCopies(t.Context(), countRelink))
	assert.NotZero(t, store.GetSharedInode(2))
	assert.Equal(t, 1, relinkCount)
}
