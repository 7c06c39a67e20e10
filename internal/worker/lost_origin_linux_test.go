package worker

import (
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"golang.org/x/sys/unix"

	"github.com/fathom-archive/chunksched/internal/transport/socket"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func TestOriginThatDropsOffTheNetworkDoesNotHoldTheBudget(t *testing.T) {
	f := newFixture(t)
	// The range must not time out before the origin has handled it.
	f.scheduler.commitChange(func() { f.scheduler.settings.HeartbeatInterval = 2 * time.Second })
	f.addObject(2, 50<<10)
	var requestCount atomic.Int64
	lost := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		connection, _, err := http.NewResponseController(writer).Hijack()
		if !assert.NoError(t, err) {
			return
		}
		t.Cleanup(func() { connection.Close() })
		socket.ControlDescriptor(connection, func(descriptor int) {
			dropAll := &unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}}
			assert.NoError(t, unix.SetsockoptSockFprog(descriptor, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, dropAll))
		})
		requestCount.Add(1)
	}))
	t.Cleanup(lost.Close)
	f.originURL = lost.URL
	f.addObject(1, 1<<20)

	w := f.createWorker("alpha")
	w.config.DownloadBudget = 100 << 10
	w.setState(1, stateAssigned)
	w.startProcess()
	w.waitUntil(func() bool { return requestCount.Load() > 0 })
	// The worker requests its whole budget meanwhile.
	time.Sleep(time.Second)
	w.setState(1, pb.ReplicaState_REPLICA_STATE_CANCELLING)
	w.waitUntilAbsent(1)
	time.Sleep(time.Second)
	w.placeReplica(2)
}
