package recovery

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/lab/testenv"
	"github.com/fathom-archive/chunksched/internal/scheduler/archive"
)

func TestMovedReadOnlyMirrorBlocksNoFill(t *testing.T) {
	testenv.ExpectFailure(t, "its former location may have it.*the origin is read-only")
	mirror := httptest.NewServer(http.NotFoundHandler())
	t.Cleanup(mirror.Close)
	formerURL, currentURL := mirror.URL+"/old", mirror.URL+"/new"
	require.ErrorIs(t, findArchiveOnUsedCredentials(t, startEmptyOrigin(t), currentURL), archive.ErrNotFound)
	require.ErrorIs(t, findArchiveOnUsedCredentials(t, startEmptyOrigin(t), currentURL, formerURL+"="+currentURL), archive.ErrNotFound)
}
