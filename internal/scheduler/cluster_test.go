package scheduler_test

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect/v2"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
	"github.com/fathom-archive/chunksched/internal/scheduler"
	"github.com/fathom-archive/chunksched/internal/transport/httpserver"
	"github.com/fathom-archive/chunksched/internal/transport/pki"
	"github.com/fathom-archive/chunksched/internal/transport/pki/pkitest"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
	api "github.com/fathom-archive/chunksched/proto/chunksched/v1/chunkschedv1connect"
)

const (
	testTimeout  = time.Minute
	pollInterval = 10 * time.Millisecond
)

// cluster is three schedulers in this process, and an origin that serves objectDirectory.
type cluster struct {
	t                testing.TB
	pki              *pkitest.Cluster
	members          []*member
	originURL        string
	archiveDirectory string
	objectDirectory  string
	// forbiddenPaths has the paths that the origin answers with 403.
	forbiddenPaths sync.Map
	// interceptOrigin, if set before the start, reports whether it has answered a request to the origin.
	interceptOrigin func(http.ResponseWriter, *http.Request) bool
}

// member is a scheduler whose port stays bound while it is stopped.
type member struct {
	name, address string
	config        scheduler.Config
	admin         api.SchedulerServiceClient
	stop          func()
	// listener is nil while the scheduler is stopped.
	listener atomic.Pointer[memberListener]
	// isPaused makes all of the scheduler's connections hang, without closing them.
	isPaused atomic.Bool
}

type memberListener struct {
	address     net.Addr
	connections chan net.Conn
	ctx         context.Context
	cancel      context.CancelFunc
}

func (l *memberListener) Addr() net.Addr { return l.address }

func (l *memberListener) Close() error { l.cancel(); return nil }

func (l *memberListener) Accept() (net.Conn, error) {
	select {
	case connection := <-l.connections:
		return connection, nil
	case <-l.ctx.Done():
		return nil, net.ErrClosed
	}
}

type pausableConnection struct {
	net.Conn
	isPaused func() bool
}

func (c pausableConnection) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer)
	for c.isPaused() {
		time.Sleep(pollInterval)
	}
	return count, err
}

func newLogger(t testing.TB) *slog.Logger {
	if os.Getenv("CHUNKSCHED_TEST_LOG") == "" {
		return slog.New(slog.DiscardHandler)
	}
	return slog.New(slog.NewTextHandler(os.Stderr, nil)).With("test", t.Name())
}

// newCluster returns stopped schedulers.
func newCluster(t testing.TB, heartbeatInterval string) *cluster {
	c := &cluster{t: t, objectDirectory: t.TempDir(), archiveDirectory: t.TempDir()}
	origin := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if c.interceptOrigin != nil && c.interceptOrigin(writer, request) {
			return
		}
		if _, isForbidden := c.forbiddenPaths.Load(request.URL.Path); isForbidden {
			writer.WriteHeader(http.StatusForbidden)
			return
		}
		http.FileServer(http.Dir(c.objectDirectory)).ServeHTTP(writer, request)
	}))
	t.Cleanup(origin.Close)
	c.originURL = origin.URL
	var addresses []string
	for index := range 3 {
		m := &member{name: fmt.Sprintf("scheduler-%d", index), stop: func() {}}
		m.address = m.openPort(t, m.isPaused.Load)
		c.members, addresses = append(c.members, m), append(addresses, m.address)
	}
	c.pki = pkitest.New(t, addresses...)
	admin := c.pki.Issue(pki.RoleAdmin, "admin")
	for _, m := range c.members {
		peers := map[string]string{}
		for _, peer := range c.members {
			peers[peer.name] = peer.openPort(t, func() bool { return m.isPaused.Load() || peer.isPaused.Load() })
		}
		m.admin = api.NewSchedulerServiceClient(c.connect(admin, m))
		m.config = scheduler.Config{
			DataDirectory:        t.TempDir(),
			CredentialsDirectory: c.pki.IssueDirectory(pki.RoleScheduler, m.name),
			Peers:                peers,
			Origins:              []string{origin.URL},
			Archive:              "file://" + c.archiveDirectory,
			InitialSettings:      map[string]string{"cycle": "20ms", "heartbeat_interval": heartbeatInterval},
			Logger:               newLogger(t).With("node", m.name),
		}
	}
	t.Cleanup(c.stopMembers)
	return c
}

// startCluster has long Raft timeouts, so that a busy machine causes no election.
func startCluster(t *testing.T) *cluster {
	c := newCluster(t, "20s")
	c.startMembers(c.members...)
	return c
}

// openPort returns a further address of the member, whose traffic stops while isPaused.
func (m *member) openPort(t testing.TB, isPaused func() bool) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { listener.Close() })
	go m.acceptConnections(listener, isPaused)
	return listener.Addr().String()
}

func (m *member) acceptConnections(source net.Listener, isPaused func() bool) {
	for {
		connection, err := source.Accept()
		if err != nil {
			return
		}
		if target := m.listener.Load(); target != nil {
			select {
			case target.connections <- pausableConnection{connection, isPaused}:
				continue
			case <-target.ctx.Done():
			}
		}
		connection.Close()
	}
}

func (c *cluster) launchMember(m *member) {
	openListener := func() net.Listener {
		if listener := m.listener.Load(); listener != nil && listener.ctx.Err() == nil {
			return listener
		}
		listener := &memberListener{address: net.TCPAddrFromAddrPort(netip.MustParseAddrPort(m.address)), connections: make(chan net.Conn)}
		listener.ctx, listener.cancel = context.WithCancel(context.Background())
		m.listener.Store(listener)
		return listener
	}
	openListener() // The first listener exists when this function returns.
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() {
		assert.NoError(c.t, scheduler.Serve(ctx, func() (net.Listener, error) { return openListener(), nil }, m.config))
	})
	m.stop = func() { m.isPaused.Store(false); cancel(); running.Wait() }
}

func (c *cluster) startMembers(members ...*member) {
	for _, m := range members {
		c.launchMember(m)
	}
	for _, m := range members {
		c.waitUntil(m.name+" is ready", func() bool {
			_, err := m.admin.GetSettings(c.t.Context(), &pb.GetSettingsRequest{})
			return err == nil
		})
	}
}

func (c *cluster) stopMembers() {
	var stopping sync.WaitGroup
	for _, m := range c.members {
		stopping.Go(m.stop)
	}
	stopping.Wait()
}

func (c *cluster) waitUntil(description string, condition func() bool) {
	c.t.Helper()
	for deadline := time.Now().Add(testTimeout); !condition(); time.Sleep(pollInterval) {
		require.True(c.t, time.Now().Before(deadline), "timeout before %s", description)
	}
}

func (c *cluster) connect(credentials *pki.Credentials, m *member) *connect.Client {
	return httpserver.NewConnectClient(pkitest.NewHTTPClient(c.t, credentials, pki.RoleScheduler, m.name), m.address)
}

func (c *cluster) findLeader() (leader, follower *member) {
	var status *pb.GetStatusResponse
	attempt := 0
	c.waitUntil("a leader answers", func() bool {
		attempt++
		status, _ = c.members[attempt%3].admin.GetStatus(c.t.Context(), &pb.GetStatusRequest{})
		return status != nil
	})
	index := slices.IndexFunc(c.members, func(m *member) bool { return m.name == status.Leader })
	return c.members[index], c.members[(index+1)%3]
}

func (c *cluster) createDatasets(m *member, names ...string) {
	for _, name := range names {
		response, err := m.admin.CreateDataset(c.t.Context(), &pb.CreateDatasetRequest{Dataset: &pb.Dataset{Name: name, Replicas: 1}})
		require.NoError(c.t, err)
		require.Equal(c.t, "key", response.Dataset.KeyField)
	}
}

// buildChange names objects that the origin does not have.
func (c *cluster) buildChange(dataset string, start, chunkCount int64) *pb.ChangeRequest {
	change := &pb.ChangeRequest{Dataset: dataset}
	for key := start; key < start+chunkCount; key++ {
		change.Add = append(change.Add, &pb.ChunkSpec{Start: key, End: key + 1, Url: fmt.Sprintf("%s/%d", c.originURL, key), Size: 1, Sha256: fmt.Sprintf("%064x", key)})
	}
	return change
}

func (c *cluster) submitChange(m *member, change *pb.ChangeRequest) *pb.Change {
	response, err := m.admin.SubmitChange(c.t.Context(), &pb.SubmitChangeRequest{Change: change})
	require.NoError(c.t, err)
	return response.Change
}

// readBase returns a value for pb.ChangeRequest.BasedOn.
func (c *cluster) readBase(m *member) *uint64 {
	response, err := m.admin.GetSnapshot(c.t.Context(), &pb.GetSnapshotRequest{})
	require.NoError(c.t, err)
	return &response.Snapshot
}

func (c *cluster) writeObject(name, contents string) {
	require.NoError(c.t, os.WriteFile(filepath.Join(c.objectDirectory, name), []byte(contents), 0o600))
}

func (c *cluster) sendHTTP(client *http.Client, m *member, path, body string) (int, string) {
	method := http.MethodPost
	if body == "" {
		method = http.MethodGet
	}
	request, err := http.NewRequestWithContext(c.t.Context(), method, "https://"+m.address+path, strings.NewReader(body))
	require.NoError(c.t, err)
	request.Header.Set("Content-Type", "application/json")
	response, err := client.Do(request)
	require.NoError(c.t, err)
	defer response.Body.Close()
	answer, err := io.ReadAll(response.Body)
	require.NoError(c.t, err)
	return response.StatusCode, string(answer)
}

func newHello() *pb.Hello {
	return &pb.Hello{ProtocolVersion: nodeprotocol.ProtocolVersion, FeatureLevel: nodeprotocol.FeatureLevel}
}

func (c *cluster) newStreamContext() context.Context {
	ctx, cancel := context.WithTimeout(c.t.Context(), testTimeout)
	c.t.Cleanup(cancel)
	return ctx
}

// openGatewayStream sends hello unless it is nil.
func (c *cluster) openGatewayStream(m *member, name string, hello *pb.Hello) api.NodeServiceStreamGatewayClientStream {
	stream, err := api.NewNodeServiceClient(c.connect(c.pki.Issue(pki.RoleGateway, name), m)).StreamGateway(c.newStreamContext())
	require.NoError(c.t, err)
	require.NoError(c.t, stream.SendHeaders())
	if hello != nil {
		require.NoError(c.t, stream.Send(&pb.GatewayMessage{Message: &pb.GatewayMessage_Hello{Hello: hello}}))
	}
	return stream
}

func sendGatewayReport(stream api.NodeServiceStreamGatewayClientStream, report *pb.GatewayReport) error {
	return stream.Send(&pb.GatewayMessage{Message: &pb.GatewayMessage_Report{Report: report}})
}

func drainStream[Update any](receive func() (Update, error)) error {
	for {
		if _, err := receive(); err != nil {
			return err
		}
	}
}

func assertCode(t testing.TB, expected connect.Code, err error, messageParts ...string) {
	t.Helper()
	if assert.Error(t, err, messageParts) {
		assert.Equal(t, expected, connect.CodeOf(err), "%v", err)
		for _, part := range messageParts {
			assert.ErrorContains(t, err, part)
		}
	}
}
