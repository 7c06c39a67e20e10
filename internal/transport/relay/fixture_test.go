package relay

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/protocol/settings"
	"github.com/fathom-archive/chunksched/internal/transport/httpserver"
	"github.com/fathom-archive/chunksched/internal/transport/pki"
	"github.com/fathom-archive/chunksched/internal/transport/pki/pkitest"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

const testTimeout, pollInterval = 30 * time.Second, 5 * time.Millisecond

var errNotForwarded = errors.New("no worker has that name")

type fixture struct {
	t       *testing.T
	cluster *pkitest.Cluster
	// idleInterval applies to the relays that start later.
	idleInterval time.Duration
}

func newFixture(t *testing.T) *fixture {
	t.Parallel()
	return &fixture{t: t, cluster: pkitest.New(t, "127.0.0.1:1"), idleInterval: time.Hour}
}

func (f *fixture) newNode(role pki.Role, name string) Node {
	current := settings.Default()
	current.HeartbeatInterval, current.RepairDelay = 100*time.Millisecond, time.Second
	return Node{Credentials: f.cluster.Issue(role, name), GetSettings: func() settings.Settings { return current }}
}

func (f *fixture) newClient(role pki.Role, name string) *Client {
	return NewClient(f.t.Context(), f.newNode(role, name))
}

type testRelay struct {
	*Server
	entry *pb.Relay
	stop  func()
}

// startRelay listens on entry.Address, or on a free port. An entry without a name selects a scheduler.
func (f *fixture) startRelay(entry *pb.Relay, memoryLimit int64) *testRelay {
	node := f.newNode(pki.RoleScheduler, "scheduler")
	if entry.Name != "" {
		node = f.newNode(pki.RoleGateway, entry.Name)
	}
	if entry.Address == "" {
		entry.Address = "127.0.0.1:0"
	}
	listener, err := net.Listen("tcp", entry.Address)
	require.NoError(f.t, err)
	entry = &pb.Relay{Name: entry.Name, Site: entry.Site, Address: listener.Addr().String()}
	server := NewServer(ServerConfig{Node: node, MemoryLimit: memoryLimit, Forward: func(context.Context, string) (net.Conn, error) { return nil, errNotForwarded }})
	server.budget.idleInterval = f.idleInterval
	ctx, cancel := context.WithCancel(context.Background())
	var tasks sync.WaitGroup
	tasks.Go(func() {
		_ = httpserver.Serve(ctx, listener, httpserver.Config{Handler: http.NotFoundHandler(), TLS: node.Credentials.PublicServerTLS(), FastPath: entry.Name != "", Configure: server.Register})
	})
	stop := func() { cancel(); tasks.Wait() }
	f.t.Cleanup(stop)
	return &testRelay{server, entry, stop}
}

// startWorker runs serve for each connection, and returns once it has all tunnels.
func (f *fixture) startWorker(name, site string, serve func(net.Conn), relays ...*testRelay) *Tunnels {
	tunnels := NewTunnels(f.newNode(pki.RoleWorker, name), site, func() {})
	var entries []*pb.Relay
	for _, started := range relays {
		entries = append(entries, started.entry)
	}
	tunnels.SetRelays(entries)
	tunnels.SetRoute(&pb.WorkerRoute{})
	direct, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(f.t, err)
	listener := tunnels.WrapListener(direct)
	f.t.Cleanup(func() { _ = listener.Close() })
	go tunnels.Run(f.t.Context())
	go func() {
		for connection, err := listener.Accept(); err == nil; connection, err = listener.Accept() {
			go func() {
				defer connection.Close()
				serve(connection)
			}()
		}
	}()
	f.waitUntil(func() bool { return len(tunnels.ListAddresses()) == min(len(relays), 2) })
	return tunnels
}

func (f *fixture) waitUntil(condition func() bool) {
	f.t.Helper()
	require.Eventually(f.t, condition, testTimeout, pollInterval)
}

// connect waits for the relay, which registers a tunnel shortly after the worker does.
func (f *fixture) connect(client *Client, through *testRelay, name string) (connection net.Conn) {
	f.t.Helper()
	f.waitUntil(func() bool {
		var err error
		connection, err = client.Connect(f.t.Context(), through.entry, name, ModeTunnel)
		return err == nil
	})
	f.t.Cleanup(func() { _ = connection.Close() })
	return connection
}

func echoBytes(connection net.Conn) { _, _ = io.Copy(connection, connection) }

// sendZeros returns once a write fails.
func sendZeros(connection net.Conn) {
	for block := make([]byte, 64<<10); ; {
		if _, err := connection.Write(block); err != nil {
			return
		}
	}
}

func requireEcho(t *testing.T, connection net.Conn) {
	t.Helper()
	_, err := connection.Write(appendText(nil, "text"))
	require.NoError(t, err)
	text, err := readText(connection)
	require.NoError(t, err)
	require.Equal(t, "text", text)
}
