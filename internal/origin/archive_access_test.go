package origin_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/origin"
	"github.com/fathom-archive/chunksched/internal/origin/origintest"
	"github.com/fathom-archive/chunksched/internal/transport/pki"
	"github.com/fathom-archive/chunksched/internal/transport/pki/pkitest"
)

func TestOpenConnectionCarriesNoRequestToARevokedOrigin(t *testing.T) {
	t.Parallel()
	cluster := pkitest.New(t)
	_, schedulerAddress := cluster.ServeScheduler("s1", http.NewServeMux())
	address, _ := origintest.StartFileOrigin(t, origin.Config{DataDirectory: t.TempDir(), JoinToken: cluster.CreateToken(pki.RoleOrigin, "origin", schedulerAddress)})
	credentials := cluster.Issue(pki.RoleScheduler, "s2")
	set, err := origin.NewSet(origin.SetConfig{URLs: []string{"https://" + address}, Credentials: credentials})
	require.NoError(t, err)
	store := set.ListArchiveStores("cluster")[0]
	require.NoError(t, store.Create(t.Context(), "log/1", []byte("first")))

	credentials.SetRevokedNames([]string{"origin"})
	require.Error(t, store.Create(t.Context(), "log/2", []byte("second")))
	_, err = store.Read(t.Context(), "log/1")
	require.ErrorIs(t, err, pki.ErrRevoked)
	credentials.SetRevokedNames(nil)
	names, err := store.List(t.Context(), "log", "")
	require.NoError(t, err)
	assert.Equal(t, []string{"1"}, names)
}

func TestCredentialsThatExpiredByTheServiceClockAreRefreshed(t *testing.T) {
	isolateCredentials(t)
	var issuedCount atomic.Int32
	service := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path != "/credentials" {
			writer.Header().Set("Date", time.Now().Add(2*time.Hour).UTC().Format(http.TimeFormat))
			writer.WriteHeader(http.StatusNoContent)
			return
		}
		// The first credentials are valid for an hour by the local clock, and have expired by the service's.
		count := issuedCount.Add(1)
		expiration := time.Now().Add(time.Duration(2*count-1) * time.Hour).Format(time.RFC3339)
		fmt.Fprintf(writer, `{"AccessKeyId": "id", "SecretAccessKey": "secret", "Token": "token-%d", "Expiration": "%s"}`, count, expiration)
	}))
	t.Cleanup(service.Close)
	t.Setenv("AWS_CONTAINER_CREDENTIALS_FULL_URI", service.URL+"/credentials")
	set, err := origin.NewSet(origin.SetConfig{URLs: []string{"s3://archive"}, S3: origin.S3Config{Endpoint: service.URL}})
	require.NoError(t, err)
	require.NoError(t, set.DeleteObject(t.Context(), "s3://archive/object"))
	for range 2 {
		assert.Equal(t, "token-2", getSigningToken(t, set))
	}
}
