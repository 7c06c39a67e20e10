package chunkstore

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// writeFormat1Directory returns a closed store whose versions 1 to 3 are separate files of data.
func writeFormat1Directory(t *testing.T, data []byte) *Store {
	store := openStore(t, t.TempDir())
	for version := uint64(1); version <= 3; version++ {
		source := openStore(t, t.TempDir())
		putCopy(t, source, version, data)
		for _, subdirectory := range []string{chunksDirectory, treesDirectory, metadataDirectory} {
			require.NoError(t, os.Rename(findPath(source, subdirectory, version), store.getPath(subdirectory, version)))
		}
	}
	require.NoError(t, os.WriteFile(filepath.Join(store.directory, manifestName), []byte(`{"format":1,"cluster_id":"first"}`), fileMode))
	require.NoError(t, store.Close())
	return store
}

func TestFormat1IsMigratedToOneIntactFile(t *testing.T) {
	data := generateRows(20_000)
	sha256 := describeChunk(data).Sha256
	damageVersion := func(version uint64) func(*Store) error {
		return func(s *Store) error {
			return os.WriteFile(s.getPath(chunksDirectory, version), make([]byte, len(data)), fileMode)
		}
	}
	renameMetadata := func(s *Store) error { return os.Rename(s.getMetadataPath(2, ""), s.getMetadataPath(2, sha256)) }
	for name, prepare := range map[string]func(*Store) error{
		"separate files": func(*Store) error { return nil },
		"hard link": func(s *Store) error {
			return errors.Join(os.Remove(s.getPath(chunksDirectory, 2)), os.Link(s.getPath(chunksDirectory, 1), s.getPath(chunksDirectory, 2)))
		},
		"first file damaged":            damageVersion(1),
		"last file damaged":             damageVersion(3),
		"crash after a metadata rename": renameMetadata,
		"crash after a chunk rename": func(s *Store) error {
			return errors.Join(renameMetadata(s), os.Rename(s.getPath(chunksDirectory, 2), filepath.Join(s.directory, chunksDirectory, sha256)))
		},
	} {
		t.Run(name, func(t *testing.T) {
			store := writeFormat1Directory(t, data)
			require.NoError(t, prepare(store))
			store = openStore(t, store.directory)
			assert.Equal(t, "first", store.ClusterID())
			for version := uint64(1); version <= 3; version++ {
				requireProvable(t, store, version, data)
			}
			assert.Equal(t, []string{"chunks/1", "metadata/1", "metadata/2", "metadata/3", "trees/1"}, listFiles(t, store))
		})
	}
}

func TestUnreadableFormat1CopyIsMigratedOnceItRecovers(t *testing.T) {
	data := generateRows(20_000)
	store := writeFormat1Directory(t, data)
	path, savedPath := store.getMetadataPath(2, ""), filepath.Join(store.directory, "saved")
	require.NoError(t, errors.Join(os.Rename(path, savedPath), os.Symlink(path, path)))
	store = openStore(t, store.directory)
	assert.True(t, store.IsUnreadable(2))
	require.NoError(t, errors.Join(store.Delete(t.Context(), 1), store.Delete(t.Context(), 3), os.Rename(savedPath, path)))
	requireProvable(t, reopenStore(t, store), 2, data)
	assert.FileExists(t, filepath.Join(store.directory, chunksDirectory, describeChunk(data).Sha256))
}
