//go:build amd64 || arm64

package rawio

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestReadCachedReportsOnlyCompleteReads(t *testing.T) {
	file, err := os.Create(filepath.Join(t.TempDir(), "file"))
	require.NoError(t, err)
	defer file.Close()
	_, err = file.WriteString("0123456789")
	require.NoError(t, err)
	data := make([]byte, 4)
	_, err = unix.Preadv2(int(file.Fd()), [][]byte{data}, 0, unix.RWF_NOWAIT)
	if err != nil {
		t.Skipf("the file system refuses RWF_NOWAIT: %v", err)
	}
	require.True(t, ReadCached(file, data, 3))
	require.Equal(t, "3456", string(data))
	require.False(t, ReadCached(file, data, 7), "the range exceeds the file")
	require.NoError(t, file.Close())
	require.False(t, ReadCached(file, data, 3))
}
