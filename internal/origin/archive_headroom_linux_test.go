package origin_test

import (
	"fmt"
	"net/http"
	"sync"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/lab/testenv"
	"github.com/fathom-archive/chunksched/internal/origin"
	"github.com/fathom-archive/chunksched/internal/origin/origintest"
)

func TestUploadsLeaveTheArchiveSpaceForALargeImport(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	if err := syscall.Mount("tmpfs", directory, "tmpfs", 0, "size=64m"); err != nil {
		testenv.SkipUnlessRequired(t, "mounting a tmpfs is not permitted: %v", err)
	}
	t.Cleanup(func() { assert.NoError(t, syscall.Unmount(directory, syscall.MNT_DETACH)) })
	address, _ := origintest.StartFileOrigin(t, origin.Config{DataDirectory: directory, PlainHTTP: true})
	var uploads sync.WaitGroup
	for uploader := range 4 {
		uploads.Go(func() {
			for index := 0; ; index++ {
				content := fmt.Appendf(make([]byte, 100<<10), "%d %d", uploader, index)
				if status := sendRequest(t, http.DefaultClient, http.MethodPut, "http://"+address+"/events/"+getDigest(content), content).status; status != http.StatusCreated {
					assert.Equal(t, http.StatusInsufficientStorage, status)
					assert.Positive(t, index)
					return
				}
			}
		})
	}
	uploads.Wait()
	store, err := (&origin.Set{}).OpenArchiveStore("http://"+address, "cluster")
	require.NoError(t, err)
	for index := range 16 {
		require.NoError(t, store.Create(t.Context(), fmt.Sprint("log/", index), make([]byte, 1<<20)))
	}
}
