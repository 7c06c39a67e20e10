package consensus

import (
	"bytes"
	"os"
	"path/filepath"
	"reflect"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func openTestDatabase(t *testing.T) (stored *database, path string) {
	path = filepath.Join(t.TempDir(), logFileName)
	stored, err := openDatabase(path)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, stored.Close()) })
	return stored, path
}

func TestWritesToATruncatedDatabaseReturnErrors(t *testing.T) {
	stored, path := openTestDatabase(t)
	require.NoError(t, os.Truncate(path, 2*int64(os.Getpagesize())))
	for range 2 {
		require.ErrorContains(t, convertPanic(func() error { return stored.writeValue(keyHistoryID, nil) }), "raft.db is damaged")
	}
}

// failMetaSync runs write while Bolt's file descriptor is that of a pipe, from its write of a meta page on.
func failMetaSync(t *testing.T, stored *database, write func() error) {
	fields := reflect.ValueOf(stored.bolt).Elem()
	descriptor := int((*os.File)(fields.FieldByName("file").UnsafePointer()).Fd())
	writeAt := (*func([]byte, int64) (int, error))(unsafe.Pointer(fields.FieldByName("ops").FieldByName("writeAt").UnsafeAddr()))
	savedDescriptor, err := unix.Dup(descriptor)
	require.NoError(t, err)
	defer unix.Close(savedDescriptor)
	reader, writer, err := os.Pipe()
	require.NoError(t, err)
	defer reader.Close()
	defer writer.Close()

	savedWriteAt := *writeAt
	*writeAt = func(data []byte, offset int64) (int, error) {
		count, err := savedWriteAt(data, offset)
		if offset < 2*int64(os.Getpagesize()) {
			require.NoError(t, unix.Dup3(int(writer.Fd()), descriptor, 0))
		}
		return count, err
	}
	require.ErrorIs(t, write(), unix.EINVAL)
	*writeAt = savedWriteAt
	require.NoError(t, unix.Dup3(savedDescriptor, descriptor, 0))
}

func TestRetryAfterAFailedSyncKeepsTheDurablePages(t *testing.T) {
	stored, path := openTestDatabase(t)
	durableValue := bytes.Repeat([]byte("durable"), 1000)
	require.NoError(t, stored.writeValue(keyHistoryID, durableValue))
	durable, err := os.ReadFile(path)
	require.NoError(t, err)
	write := func() error { return stored.writeValue(keyHistoryID, bytes.Repeat([]byte("retried"), 1000)) }
	failMetaSync(t, stored, write)

	// Without its path, the meta pages cannot be synchronized again.
	require.NoError(t, os.Rename(path, path+".moved"))
	retryErr := write()
	crashImage, err := os.ReadFile(path + ".moved")
	require.NoError(t, err)
	copy(crashImage, durable[:2*os.Getpagesize()])
	require.NoError(t, os.WriteFile(path+".crashed", crashImage, 0o600))
	crashed := &store{}
	require.NoError(t, convertPanic(func() error { return crashed.openDatabase(path + ".crashed") }))
	defer crashed.database.Close()
	value, err := crashed.readValue(keyHistoryID)
	require.NoError(t, err)
	require.True(t, bytes.Equal(durableValue, value), "the crash image has another value")
	require.Error(t, retryErr)

	require.NoError(t, os.Rename(path+".moved", path))
	require.NoError(t, write())
}
