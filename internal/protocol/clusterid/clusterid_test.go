package clusterid

import (
	"strings"
	"testing"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"
)

func TestOnlyCopiesWithTheirSourcesCAHaveACopyID(t *testing.T) {
	require.Empty(t, GetCopyID(""))
	for range 100 {
		for _, clusterID := range []string{New(), uuid.NewString(), NewForBackup("source", 7, false)} {
			require.Empty(t, GetCopyID(clusterID))
			require.Error(t, ValidateCopyID(clusterID))
		}
		for _, clusterID := range []string{NewForCopy(), NewForBackup("source", 7, true)} {
			require.Equal(t, clusterID, GetCopyID(clusterID))
			require.NoError(t, ValidateCopyID(clusterID))
			require.Error(t, ValidateCopyID("urn:uuid:"+strings.ToUpper(clusterID)), "schedulers compare the text")
		}
	}
}

func TestCopyRecognizesItsBackup(t *testing.T) {
	for _, hasSourceCA := range []bool{false, true} {
		clusterID := NewForBackup("source", 7, hasSourceCA)
		require.True(t, IsForBackup(clusterID, "source", 7))
		require.False(t, IsForBackup(clusterID, "source", 8))
		require.False(t, IsForBackup(clusterID, "other", 7))
	}
}
