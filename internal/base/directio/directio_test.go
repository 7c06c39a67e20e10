package directio

import (
	"bytes"
	"crypto/rand"
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestWritesOfAnyAlignmentAreReadBack(t *testing.T) {
	file, err := os.Create(filepath.Join(t.TempDir(), "file"))
	require.NoError(t, err)
	defer file.Close()
	data := make([]byte, 1<<20)
	_, _ = rand.Read(data)
	var expected []byte
	for _, part := range [][]byte{data, data[1 : 1+alignment], data, data[:100], data} {
		_, err := WriteAt(file, part, int64(len(expected)))
		require.NoError(t, err)
		actual := make([]byte, len(part))
		_, err = ReadAt(file, actual, int64(len(expected)))
		require.NoError(t, err)
		require.True(t, bytes.Equal(part, actual))
		expected = append(expected, part...)
	}
	actual, err := io.ReadAll(file)
	require.NoError(t, err)
	require.True(t, bytes.Equal(expected, actual))
}
