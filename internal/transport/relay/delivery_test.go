package relay

import (
	"io"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/transport/pki"
	"github.com/fathom-archive/chunksched/internal/transport/socket"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// gatedReader returns no bytes while gate is locked.
type gatedReader struct {
	io.Reader
	gate *sync.Mutex
}

func (r gatedReader) Read(buffer []byte) (int, error) {
	count, err := r.Reader.Read(buffer)
	r.gate.Lock()
	defer r.gate.Unlock()
	return count, err
}

// startStallingProxy forwards one connection to address. Its receive buffer is far below a stream's window.
func startStallingProxy(t *testing.T, address string, gate *sync.Mutex) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	go func() {
		accepted, err := listener.Accept()
		if err != nil {
			return
		}
		defer accepted.Close()
		_ = accepted.(*net.TCPConn).SetReadBuffer(32 << 10)
		if dialed, err := net.Dial("tcp", address); err == nil {
			defer dialed.Close()
			go func() { _, _ = io.Copy(accepted, dialed) }()
			_, _ = io.Copy(dialed, gatedReader{accepted, gate})
		}
	}()
	return listener.Addr().String()
}

func TestDeliveryThroughATunnelEndsOnlyAfterItsStall(t *testing.T) {
	f := newFixture(t)
	var gate sync.Mutex
	started := f.startRelay(&pb.Relay{Name: "gateway"}, 1<<30)
	proxied := &testRelay{entry: &pb.Relay{Name: "gateway", Address: startStallingProxy(t, started.entry.Address, &gate)}}
	delivered := make(chan struct{})
	f.startWorker("worker", "", func(accepted net.Conn) {
		connection := socket.Wrap(accepted)
		_, _ = connection.Read(make([]byte, 1))
		_, _ = connection.Write(make([]byte, 240<<10))
		connection.WatchDelivery()()
		close(delivered)
	}, proxied)
	connection := f.connect(f.newClient(pki.RoleWorker, "peer"), started, "worker")
	gate.Lock()
	_, err := connection.Write([]byte{0})
	require.NoError(t, err)
	select {
	case <-delivered:
		t.Error("the delivery ended during the stall")
	case <-time.After(500 * time.Millisecond):
	}
	gate.Unlock()
	select {
	case <-delivered:
	case <-time.After(testTimeout):
		t.Error("the delivery did not end after the stall")
	}
}
