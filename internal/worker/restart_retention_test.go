package worker

import (
	"context"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/protocol/settings"
	"github.com/fathom-archive/chunksched/internal/protocol/workerapi"
	"github.com/fathom-archive/chunksched/internal/transport/httpserver"
	"github.com/fathom-archive/chunksched/internal/transport/pki"
	"github.com/fathom-archive/chunksched/internal/transport/relay"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func (f *fixture) newRelayNode(name string) relay.Node {
	return relay.Node{Credentials: f.cluster.Issue(pki.RoleGateway, name), GetSettings: settings.Default}
}

func (f *fixture) startRelay(name string) *pb.Relay {
	node := f.newRelayNode(name)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(f.t, err)
	server := relay.NewServer(relay.ServerConfig{Node: node, MemoryLimit: 64 << 20})
	var tasks sync.WaitGroup
	tasks.Go(func() {
		_ = httpserver.Serve(f.t.Context(), listener, httpserver.Config{
			Handler: http.NotFoundHandler(), TLS: node.Credentials.PublicServerTLS(), FastPath: true, Configure: server.Register,
		})
	})
	f.t.Cleanup(tasks.Wait)
	return &pb.Relay{Name: name, Address: listener.Addr().String()}
}

func TestRestartedWorkerKeepsItsRetainedTunnels(t *testing.T) {
	f := newFixture(t)
	former, current := f.startRelay("former"), f.startRelay("current")
	client, w := relay.NewClient(t.Context(), f.newRelayNode("reader")), f.createWorker("worker").startProcess()
	newTunnelCheck := func(through *pb.Relay) func() bool {
		return func() bool {
			ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
			defer cancel()
			connection, err := client.Connect(ctx, through, w.name, relay.ModeTunnel)
			if err == nil {
				_ = connection.Close()
			}
			return err == nil
		}
	}
	for _, through := range []*pb.Relay{former, current} {
		f.scheduler.commitChange(func() { f.scheduler.route = &pb.WorkerRoute{Relays: []*pb.Relay{through}} })
		w.waitUntil(newTunnelCheck(through))
	}
	w.waitUntil(newTunnelCheck(former))

	w.stop()
	w.waitUntil(func() bool { return !newTunnelCheck(former)() && !newTunnelCheck(current)() })
	w.startProcess()
	w.waitUntil(newTunnelCheck(current))
	require.Eventually(t, newTunnelCheck(former), 2*time.Second, 10*time.Millisecond, "the restarted worker has no tunnel to the former relay")
}

func TestRestartedWorkerAllowsAFormerQueryDuration(t *testing.T) {
	const loweredDuration = time.Second
	f := newFixture(t)
	engine := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		_, _ = io.Copy(io.Discard, request.Body)
		select {
		case <-request.Context().Done():
		case <-time.After(10 * loweredDuration):
			_, _ = io.WriteString(writer, "answer")
		}
	}))
	defer engine.Close()
	w := f.createWorker("worker")
	w.config.EngineURL = engine.URL
	w.startProcess()
	for version := range uint64(3) {
		f.addObject(version+1, 100)
	}
	w.placeReplica(1)
	f.scheduler.commitChange(func() { f.scheduler.settings.MaxQueryDuration = loweredDuration })
	// The assignments of versions 2 and 3 carry the setting to each process.
	w.placeReplica(2)
	w.stop()
	w.startProcess()
	w.placeReplica(3)

	request, err := http.NewRequest(http.MethodPost, "https://"+w.newRequest(1).Host+workerapi.GetKeyRangePath(1, workerapi.QuerySuffix, 0, 1), nil)
	require.NoError(t, err)
	status, body := sendRequest(w.gateway, request)
	require.Equal(t, "answer", string(body), "the restarted worker has applied the lowered max_query_duration: status %d", status)
}
