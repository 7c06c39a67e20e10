package worker

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestLinkIntoAMissingDiskIsAwaited(t *testing.T) {
	link, target := filepath.Join(t.TempDir(), "link"), filepath.Join(t.TempDir(), "target")
	require.NoError(t, os.Symlink(target, link))
	var missing missingDiskError
	for _, directory := range []string{link, filepath.Join(link, "chunksched", "worker")} {
		_, err := createAndLocateDirectory(directory)
		require.ErrorAs(t, err, &missing)
		require.ErrorContains(t, err, "links to "+target)
		assert.False(t, missing.isMounted())
	}
	require.NoError(t, os.Mkdir(target, 0o700))
	assert.True(t, missing.isMounted())
}
