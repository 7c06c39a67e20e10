package recovery

import (
	"context"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/origin"
	"github.com/fathom-archive/chunksched/internal/origin/origintest"
	"github.com/fathom-archive/chunksched/internal/scheduler/archive"
	"github.com/fathom-archive/chunksched/internal/transport/pki"
	"github.com/fathom-archive/chunksched/internal/transport/pki/pkitest"
)

func TestHangingFormerOriginDelaysOnlyTheFirstSearchForTheArchive(t *testing.T) {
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

func TestAnswerOfAFormerLocationRestoresTheFullWait(t *testing.T) {
	var location formerLocation
	startedAt := time.Now().Add(-10 * time.Second)
	location.recordRead(time.Now(), syscall.ECONNREFUSED)
	require.False(t, location.isHanging(), "a refused connection costs no time")
	location.recordRead(startedAt, context.DeadlineExceeded)
	require.True(t, location.isHanging())
	location.recordRead(startedAt, nil)
	require.False(t, location.isHanging())
	location.recordRead(startedAt, context.DeadlineExceeded)
	require.False(t, location.isHanging(), "that read began before the answer")
}

func TestStoppedFormerOriginStartsNoNewClusterOnUsedCredentials(t *testing.T) {
	former := httptest.NewServer(nil)
	former.Close()
	address, _ := origintest.StartFileOrigin(t, origin.Config{DataDirectory: t.TempDir(), PlainHTTP: true})
	currentURL, credentialsDirectory := "http://"+address, t.TempDir()
	origins, err := origin.NewSet(origin.SetConfig{URLs: []string{currentURL, former.URL + "=" + currentURL}})
	require.NoError(t, err)
	findArchive := func(baseURL string) error {
		locator, err := archive.NewLocator(baseURL, origins, pkitest.New(t).Issue(pki.RoleScheduler, "s1"))
		require.NoError(t, err)
		manager := NewManager(nil, nil, Config{ArchiveLocator: locator, DataDirectory: t.TempDir(), CredentialsDirectory: credentialsDirectory})
		_, _, err = manager.findArchive(t.Context())
		return err
	}
	require.ErrorIs(t, findArchive(""), archive.ErrNotFound)
	require.NoError(t, os.WriteFile(filepath.Join(credentialsDirectory, formerClusterFileName), []byte("cluster\n"), 0o600))
	err = findArchive("")
	require.NotErrorIs(t, err, archive.ErrNotFound)
	require.ErrorContains(t, err, "its former location may have it")
	require.ErrorIs(t, findArchive(currentURL), archive.ErrNotFound)
}

// findArchiveOnUsedCredentials searches the origins of urls with an empty disk.
func findArchiveOnUsedCredentials(t *testing.T, urls ...string) error {
	origins, err := origin.NewSet(origin.SetConfig{URLs: urls})
	require.NoError(t, err)
	locator, err := archive.NewLocator("", origins, pkitest.New(t).Issue(pki.RoleScheduler, "s1"))
	require.NoError(t, err)
	credentialsDirectory := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(credentialsDirectory, formerClusterFileName), []byte("cluster\n"), 0o600))
	manager := NewManager(nil, nil, Config{ArchiveLocator: locator, DataDirectory: t.TempDir(), CredentialsDirectory: credentialsDirectory})
	_, _, err = manager.findArchive(t.Context())
	return err
}

func startEmptyOrigin(t *testing.T) string {
	address, _ := origintest.StartFileOrigin(t, origin.Config{DataDirectory: t.TempDir(), PlainHTTP: true})
	return "http://" + address
}

func TestSearchCoversTheFormerLocationOfAnOriginThatIsListedSecond(t *testing.T) {
	stopped := httptest.NewServer(nil)
	stopped.Close()
	otherURL, currentURL := startEmptyOrigin(t), startEmptyOrigin(t)
	require.ErrorContains(t, findArchiveOnUsedCredentials(t, otherURL, currentURL, stopped.URL+"="+currentURL), "its former location may have it")
	require.ErrorIs(t, findArchiveOnUsedCredentials(t, otherURL, currentURL, startEmptyOrigin(t)+"="+currentURL), archive.ErrNotFound)
}

func TestOtherServerAtAFormerOriginStartsNoNewCluster(t *testing.T) {
	other := httptest.NewServer(http.NotFoundHandler())
	t.Cleanup(other.Close)
	currentURL := startEmptyOrigin(t)
	require.ErrorContains(t, findArchiveOnUsedCredentials(t, currentURL, other.URL+"="+currentURL), "its former location may have it")
}
