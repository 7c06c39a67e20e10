package origin_test

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/lab/testenv"
	"github.com/fathom-archive/chunksched/internal/origin"
	"github.com/fathom-archive/chunksched/internal/origin/origintest"
)

func TestHungDirectoryFailsARequestAtItsDeadline(t *testing.T) {
	t.Parallel()
	root := t.TempDir()
	// Opening a FIFO blocks until it has a writer.
	path := filepath.Join(root, "segment")
	require.NoError(t, syscall.Mkfifo(path, 0o600))
	releaseReader := func() {
		if writer, err := os.OpenFile(path, os.O_WRONLY|syscall.O_NONBLOCK, 0); err == nil {
			writer.Close()
		}
	}
	defer releaseReader()
	defer time.AfterFunc(30*time.Second, releaseReader).Stop()
	ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	_, err := origin.NewDirectoryStore(root).Read(ctx, "segment")
	assert.ErrorIs(t, err, context.DeadlineExceeded)
}

func TestFullFileOriginStillWritesTheArchive(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	if err := syscall.Mount("tmpfs", directory, "tmpfs", 0, "size=8m"); err != nil {
		testenv.SkipUnlessRequired(t, "mounting a tmpfs is not permitted: %v", err)
	}
	t.Cleanup(func() { assert.NoError(t, syscall.Unmount(directory, syscall.MNT_DETACH)) })
	address, _ := origintest.StartFileOrigin(t, origin.Config{DataDirectory: directory, PlainHTTP: true})
	store, err := (&origin.Set{}).OpenArchiveStore("http://"+address, "cluster")
	require.NoError(t, err)
	content, fillerPath := []byte("chunk"), filepath.Join(directory, "filler")
	uploadChunk := func() httpResult {
		return sendRequest(t, http.DefaultClient, http.MethodPut, "http://"+address+"/events/"+getDigest(content), content)
	}
	for index := range 20 {
		require.ErrorIs(t, os.WriteFile(fillerPath, make([]byte, 8<<20), 0o600), syscall.ENOSPC)
		require.NoError(t, store.Create(t.Context(), fmt.Sprint("log/", index), make([]byte, 10_000)))
		require.Equal(t, http.StatusInsufficientStorage, uploadChunk().status, "an upload must not take the released space")
	}
	require.NoError(t, os.Remove(fillerPath))
	assert.Equal(t, http.StatusCreated, uploadChunk().status)
}
