package origin_test

import (
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/origin"
	"github.com/fathom-archive/chunksched/internal/origin/origintest"
	"github.com/fathom-archive/chunksched/internal/transport/pki"
	"github.com/fathom-archive/chunksched/internal/transport/pki/pkitest"
	"github.com/fathom-archive/chunksched/proto/chunksched/v1/chunkschedv1connect"
)

func TestFileOriginRefusesTheFirstReadOfARevokedName(t *testing.T) {
	t.Parallel()
	cluster, mux := pkitest.New(t), http.NewServeMux()
	scheduler := cluster.Issue(pki.RoleScheduler, "s1")
	scheduler.MountIdentityService(mux, nil)
	var isSchedulerDown atomic.Bool
	var callCount atomic.Int64
	schedulerAddress := pkitest.Serve(t, scheduler.PublicServerTLS(), http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if isSchedulerDown.Load() {
			writer.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		// The origin also polls the scheduler's clock.
		if request.URL.Path == chunkschedv1connect.IdentityServiceFindRevokedProcedure {
			callCount.Add(1)
		}
		mux.ServeHTTP(writer, request)
	}))
	config := origin.Config{DataDirectory: t.TempDir(), JoinToken: cluster.CreateToken(pki.RoleOrigin, "origin", schedulerAddress)}
	address, stop := origintest.StartFileOrigin(t, config)
	isServed := func(name string) bool {
		client := origin.NewHTTPClient(cluster.Issue(pki.RoleWorker, name))
		defer client.CloseIdleConnections()
		response, err := client.Get("https://" + address + "/blocks/missing")
		return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusNotFound
	}

	// The list has two pages, so the fourth call belongs to a poll after the one that fetched it.
	revoked := []string{"w1"}
	for index := range 15_000 {
		revoked = append(revoked, fmt.Sprint("departed-", index))
	}
	scheduler.SetRevokedNames(revoked)
	callCount.Store(0)
	require.Eventually(t, func() bool { return callCount.Load() >= 4 }, waitTimeout, 10*time.Millisecond)
	assert.False(t, isServed("w1"), "the first read after the revocation")

	stop()
	scheduler.SetRevokedNames(append(revoked, "w2"))
	address, stop = origintest.StartFileOrigin(t, config)
	assert.False(t, isServed("w2"), "revoked while the origin was stopped")

	stop()
	isSchedulerDown.Store(true)
	address, _ = origintest.StartFileOrigin(t, config)
	assert.False(t, isServed("departed-1"), "after a restart without schedulers")
	assert.True(t, isServed("w3"), "reads need no scheduler")
}
