package relay

import (
	"io"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/transport/pki"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// startSlowUplink returns a path to server that carries at most 400 kB/s from a worker, and counts those bytes.
func (f *fixture) startSlowUplink(server *testRelay, sentSize *atomic.Int64) *testRelay {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(f.t, err)
	f.t.Cleanup(func() { _ = listener.Close() })
	go func() {
		for worker, err := listener.Accept(); err == nil; worker, err = listener.Accept() {
			_ = worker.(*net.TCPConn).SetReadBuffer(64 << 10)
			relay, err := net.Dial("tcp", server.entry.Address)
			if err != nil {
				return
			}
			go func() { _, _ = io.Copy(worker, relay) }()
			go func() {
				defer relay.Close()
				defer worker.Close()
				for packet := make([]byte, 4000); f.t.Context().Err() == nil; time.Sleep(10 * time.Millisecond) {
					count, err := worker.Read(packet)
					if err != nil {
						return
					}
					_, _ = relay.Write(packet[:count])
					sentSize.Add(int64(count))
				}
			}()
		}
	}()
	return &testRelay{entry: &pb.Relay{Name: server.entry.Name, Address: listener.Addr().String()}}
}

func TestBusyTunnelAcceptsANewConnection(t *testing.T) {
	const transferCount = 16
	f := newFixture(t)
	server, client := f.startRelay(&pb.Relay{Name: "relay"}, 1<<30), f.newClient(pki.RoleGateway, "gateway")
	var sentSize atomic.Int64
	f.startWorker("worker", "", func(connection net.Conn) {
		if text, _ := readText(connection); text == "transfer" {
			sendZeros(connection)
		} else {
			_, _ = connection.Write(appendText(nil, text))
		}
	}, f.startSlowUplink(server, &sentSize))
	var transfers []net.Conn
	for range transferCount {
		transfers = append(transfers, f.connect(client, server, "worker"))
	}
	var failureCount atomic.Int64
	for _, transfer := range transfers {
		_, err := transfer.Write(appendText(nil, "transfer"))
		require.NoError(t, err)
		go func() {
			_, _ = io.Copy(io.Discard, transfer)
			failureCount.Add(1)
		}()
	}
	f.waitUntil(func() bool { return sentSize.Load() > 400_000 })

	connection, err := client.Connect(t.Context(), server.entry, "worker", ModeTunnel)
	require.NoError(t, err)
	defer connection.Close()
	requireEcho(t, connection)
	require.Zero(t, failureCount.Load())
}
