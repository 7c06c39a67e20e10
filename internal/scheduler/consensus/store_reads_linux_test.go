package consensus

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReadsOfATruncatedDatabaseReturnErrors(t *testing.T) {
	// Bolt's two meta pages remain.
	truncatedSize := 2 * int64(os.Getpagesize())
	s, path := &store{}, filepath.Join(t.TempDir(), logFileName)
	require.NoError(t, s.openDatabase(path))
	defer s.BoltStore.Close()
	require.NoError(t, os.Truncate(path, truncatedSize))

	_, firstIndexError := s.FirstIndex()
	_, lastIndexError := s.LastIndex()
	_, valueError := s.Get([]byte(keyLastVoteCandidate))
	_, numberError := s.GetUint64([]byte(keyCurrentTerm))
	for _, err := range []error{firstIndexError, lastIndexError, valueError, numberError} {
		require.ErrorContains(t, err, "raft.db is damaged")
	}
}
