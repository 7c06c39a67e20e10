package recovery

import (
	"context"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/lab/testenv"
	"github.com/fathom-archive/chunksched/internal/origin"
	"github.com/fathom-archive/chunksched/internal/origin/origintest"
	"github.com/fathom-archive/chunksched/internal/scheduler/archive"
	"github.com/fathom-archive/chunksched/internal/transport/pki"
	"github.com/fathom-archive/chunksched/internal/transport/pki/pkitest"
)

func TestHangingFormerOriginDelaysOnlyTheFirstSearchForTheArchive(t *testing.T) {
	testenv.ExpectFailure(t, "the second search waited for the former origin")
	former := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) { <-request.Context().Done() }))
	t.Cleanup(former.Close)
	address, _ := origintest.StartFileOrigin(t, origin.Config{DataDirectory: t.TempDir(), PlainHTTP: true})
	currentURL := "http://" + address
	origins, err := origin.NewSet(origin.SetConfig{URLs: []string{currentURL, former.URL + "=" + currentURL}})
	require.NoError(t, err)
	locator, err := archive.NewLocator("", origins, pkitest.New(t).Issue(pki.RoleScheduler, "s1"))
	require.NoError(t, err)
	manager := NewManager(nil, nil, Config{ArchiveLocator: locator, DataDirectory: t.TempDir()})
	_, _, err = manager.findArchive(t.Context())
	require.ErrorIs(t, err, archive.ErrNotFound)

	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
	defer cancel()
	_, _, err = manager.findArchive(ctx)
	require.NoError(t, ctx.Err(), "the second search waited for the former origin")
	require.ErrorIs(t, err, archive.ErrNotFound)
}
