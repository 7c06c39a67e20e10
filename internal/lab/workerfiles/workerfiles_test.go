package workerfiles

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestOnlyDownloadsAreCounted(t *testing.T) {
	directory := t.TempDir()
	createFile := func(path string) {
		path = filepath.Join(directory, path)
		require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o755))
		require.NoError(t, os.WriteFile(path, nil, 0o644))
	}
	assertCount := func(expected int) {
		count, err := CountDownloads(directory)
		require.NoError(t, err)
		assert.Equal(t, expected, count)
	}
	assertCount(0)

	for _, path := range []string{"original", "chunks/probe", "partial/probe", "partial/1.metadata.tmp"} {
		createFile(path)
	}
	link := filepath.Join(directory, "chunks", strings.Repeat("a", 64))
	require.NoError(t, os.Symlink(filepath.Join(directory, "original"), link))
	assertCount(0)
	assert.Equal(t, []string{link}, ListPaths(directory, "chunks"))

	createFile("partial/2")
	assertCount(1)
	createFile("chunks/" + strings.Repeat("b", 64))
	assertCount(2)
}
