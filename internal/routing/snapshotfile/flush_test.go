package snapshotfile

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/protocol/settings"
	"github.com/fathom-archive/chunksched/internal/protocol/snapshot"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func TestWritesOfRevokedNamesAreFlushed(t *testing.T) {
	directory := t.TempDir()
	file, _ := Open(directory)
	var flushedPaths []string
	// durableDirectory has the contents of the last flushed file.
	durableDirectory := t.TempDir()
	file.syncPath = func(path string) error {
		if flushedPaths = append(flushedPaths, path); path == directory {
			return nil
		}
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		return os.WriteFile(filepath.Join(durableDirectory, Name), content, 0o600)
	}
	requireDurableRevocation := func(expected *snapshot.Snapshot, expectedPaths ...string) {
		t.Helper()
		require.Equal(t, expectedPaths, flushedPaths)
		flushedPaths = nil
		_, stored := Open(durableDirectory)
		require.Equal(t, expected.Number(), stored.Number())
		require.True(t, stored.IsRevoked("worker-1"))
	}

	base := appendChunks(t, file, appendChunks(t, file, snapshot.Empty(), 1), 1)
	assert.Empty(t, flushedPaths, "no name is revoked")

	delta := &pb.SnapshotDelta{Base: base.Number(), Number: base.Number() + 1, Settings: settings.Default().ToProto(), RevokedNodes: []string{"worker-1"}}
	current, err := base.Advance(delta)
	require.NoError(t, err)
	file.RecordUpdate(base, current, delta)
	require.NoError(t, file.writeUpdates())
	requireDurableRevocation(current, file.path, directory)

	current = appendChunks(t, file, current, 1)
	assert.Empty(t, flushedPaths, "the revoked names are unchanged")

	// A delta of this size rewrites the file.
	current = appendChunks(t, file, current, 60_000)
	requireDurableRevocation(current, file.path+".new", file.path, directory)
}

func TestFailedWriteIsRepeatedWithoutAnUpdate(t *testing.T) {
	for name, isStopped := range map[string]bool{"after the delay": false, "at the shutdown": true} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				directory := filepath.Join(t.TempDir(), "missing")
				file, _ := Open(directory)
				delta := &pb.SnapshotDelta{Number: 1, Full: true, Settings: settings.Default().ToProto(), RevokedNodes: []string{"worker-1"}}
				current, err := snapshot.Empty().Advance(delta)
				require.NoError(t, err)
				file.RecordUpdate(snapshot.Empty(), current, delta)
				ctx, cancel := context.WithCancel(t.Context())
				defer cancel()
				go file.Run(ctx, slog.New(slog.DiscardHandler))
				synctest.Wait()
				require.NoError(t, os.Mkdir(directory, 0o700))
				if isStopped {
					cancel()
				} else {
					time.Sleep(retryDelay)
				}
				synctest.Wait()
				_, stored := Open(directory)
				require.True(t, stored != nil && stored.IsRevoked("worker-1"), "the revocation is not stored")
			})
		})
	}
}
