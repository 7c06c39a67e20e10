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
	defer s.database.Close()
	require.NoError(t, os.Truncate(path, truncatedSize))

	_, firstIndexError := s.FirstIndex()
	_, lastIndexError := s.LastIndex()
	_, valueError := s.readValue(keyHistoryID)
	numberError := s.loadTerm()
	for _, err := range []error{firstIndexError, lastIndexError, valueError, numberError} {
		require.ErrorContains(t, err, "raft.db is damaged")
	}
}
