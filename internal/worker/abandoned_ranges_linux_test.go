package worker

import (
	"net"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/fathom-archive/chunksched/internal/transport/socket"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// startAbandonedRange cancels a download whose origin has sent nothing. If dropsPackets, that
// socket also ignores every packet, like a path that holds them. It returns that connection.
func startAbandonedRange(t *testing.T, dropsPackets bool) (*testWorker, net.Conn) {
	f := newFixture(t)
	// The range must not time out before the origin has handled it.
	f.scheduler.commitChange(func() { f.scheduler.settings.HeartbeatInterval = 2 * time.Second })
	connections := make(chan net.Conn, 1)
	var once sync.Once
	f.interceptOrigin(func(writer http.ResponseWriter, _ *http.Request) (isFirst bool) {
		once.Do(func() {
			connection, _, err := http.NewResponseController(writer).Hijack()
			assert.NoError(t, err)
			socket.ControlDescriptor(connection, func(descriptor int) {
				if dropsPackets {
					program := &unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}}
					assert.NoError(t, unix.SetsockoptSockFprog(descriptor, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, program))
				}
			})
			connections <- connection
			isFirst = true
		})
		return isFirst
	})
	f.addObject(1, 1000)
	w := f.createWorker("alpha")
	w.setState(1, stateAssigned)
	w.startProcess()
	connection := <-connections
	t.Cleanup(func() { connection.Close() })
	w.setState(1, pb.ReplicaState_REPLICA_STATE_CANCELLING)
	return w, connection
}

func TestAbandonedRangeStaysChargedUntilItsSourceAnswersTheClose(t *testing.T) {
	w, connection := startAbandonedRange(t, true)
	w.waitForStatus(func(status *Status) bool { return status.AbandonedBytes == 1000 })
	require.Never(t, func() bool {
		return w.waitForStatus(func(*Status) bool { return true }).AbandonedBytes == 0
	}, time.Second, 100*time.Millisecond)
	_, err := connection.Write([]byte("late bytes"))
	require.NoError(t, err)
	w.waitForStatus(func(status *Status) bool { return status.AbandonedBytes == 0 })
}

func TestSilentOriginOnAWorkingPathHoldsNoBudget(t *testing.T) {
	w, _ := startAbandonedRange(t, false)
	w.waitUntilAbsent(1)
	time.Sleep(time.Second)
	w.waitForStatus(func(status *Status) bool { return status.AbandonedBytes == 0 })
}
