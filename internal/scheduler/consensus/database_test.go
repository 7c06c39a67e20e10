package consensus

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/bbolt"
)

func TestDatabaseOpensAfterAnOlderReleaseHasWrittenToIt(t *testing.T) {
	path := filepath.Join(t.TempDir(), logFileName)
	stored, err := openDatabase(path)
	require.NoError(t, err)
	require.NoError(t, stored.writeValue(keyCurrentTerm, encodeUint64(1)))
	require.NoError(t, stored.bolt.Update(func(transaction *bbolt.Tx) error {
		return transaction.Bucket([]byte(valueBucket)).Put([]byte(keyCurrentTerm), encodeUint64(2))
	}))
	require.NoError(t, stored.Close())

	stored, err = openDatabase(path)
	require.NoError(t, err)
	defer stored.Close()
	term, err := stored.readValue(keyCurrentTerm)
	require.NoError(t, err)
	require.Equal(t, encodeUint64(2), term)
}
