package snapshotfile

import (
	"os"
	"path/filepath"
	"testing"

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
