package recovery

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/scheduler/archive"
)

func TestMovedReadOnlyMirrorBlocksNoFill(t *testing.T) {
	mirror := httptest.NewServer(http.NotFoundHandler())
	t.Cleanup(mirror.Close)
	formerURL, currentURL := mirror.URL+"/old", mirror.URL+"/new"
	require.ErrorIs(t, findArchiveOnUsedCredentials(t, startEmptyOrigin(t), currentURL), archive.ErrNotFound)
	require.ErrorIs(t, findArchiveOnUsedCredentials(t, startEmptyOrigin(t), currentURL, formerURL+"="+currentURL), archive.ErrNotFound)
}

func TestMovedMirrorThatMayHaveTheArchiveStartsNoNewCluster(t *testing.T) {
	startServer := func(status int) string {
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { writer.WriteHeader(status) }))
		t.Cleanup(server.Close)
		return server.URL
	}
	for _, status := range []int{http.StatusOK, http.StatusForbidden} {
		emptyURL, otherURL := startServer(http.StatusNotFound), startServer(status)
		require.ErrorContains(t, findArchiveOnUsedCredentials(t, startEmptyOrigin(t), emptyURL, otherURL+"="+emptyURL), "its former location may have it")
		require.ErrorContains(t, findArchiveOnUsedCredentials(t, startEmptyOrigin(t), otherURL, emptyURL+"="+otherURL), "its former location may have it")
	}
}
