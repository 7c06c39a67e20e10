package scheduler_test

import (
	"context"
	"net/http"
	"sync"
	"testing"

	"connectrpc.com/connect/v2"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/protocol/snapshot"
	"github.com/fathom-archive/chunksched/internal/transport/pki"
	"github.com/fathom-archive/chunksched/internal/transport/pki/pkitest"
	"github.com/fathom-archive/chunksched/internal/worker"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
	api "github.com/fathom-archive/chunksched/proto/chunksched/v1/chunkschedv1connect"
)

func (c *cluster) startWorker(schedulerAddress, name string) {
	ctx, cancel := context.WithCancel(context.Background())
	config := worker.Config{
		DataDirectory: c.t.TempDir(), JoinToken: c.pki.CreateToken(pki.RoleWorker, name, schedulerAddress),
		ListenAddress: "127.0.0.1:0", Capacity: 1 << 30, DownloadBudget: 1e8, Logger: newLogger(c.t),
	}
	var running sync.WaitGroup
	running.Go(func() { assert.NoError(c.t, worker.Run(ctx, config)) })
	c.t.Cleanup(func() { cancel(); running.Wait() })
}

func (c *cluster) listNodes(m *member) *pb.ListNodesResponse {
	response, err := m.admin.ListNodes(c.t.Context(), &pb.ListNodesRequest{})
	require.NoError(c.t, err)
	return response
}

func TestChangeIsServedOnceGatewayAppliesIt(t *testing.T) {
	t.Parallel()
	c, ctx := startCluster(t), t.Context()
	leader, follower := c.findLeader()
	c.createDatasets(follower, "blocks")
	c.startWorker(follower.address, "worker")
	stream := c.openGatewayStream(follower, "gateway", newHello())
	require.NoError(t, sendGatewayReport(stream, &pb.GatewayReport{Name: "another", Sequence: 1, BarrierRequested: true}))
	c.waitUntil("the gateway is in contact", func() bool { return len(c.listNodes(leader).Gateways) == 1 })
	assert.Equal(t, "gateway", c.listNodes(leader).Gateways[0].Name)

	request := c.writeRowObject(0)
	change := c.submitChange(follower, request)
	served := make(chan *pb.Change, 1)
	go func() {
		response, err := follower.admin.GetChange(ctx, &pb.GetChangeRequest{Id: change.Id, WaitMilliseconds: 60_000})
		assert.NoError(t, err)
		served <- response.GetChange()
	}()

	routing := snapshot.Empty()
	applyUpdate := func() {
		update, err := stream.Receive()
		require.NoError(t, err)
		if delta := update.GetDelta(); delta != nil {
			routing, err = routing.Apply(delta)
			require.NoError(t, err)
		}
	}
	for routing.Lookup("blocks", 0) == nil {
		applyUpdate()
	}
	visible, err := follower.admin.GetChange(ctx, &pb.GetChangeRequest{Id: change.Id, WaitMilliseconds: 50})
	require.NoError(t, err)
	assert.Equal(t, pb.ChangeState_CHANGE_STATE_VISIBLE, visible.Change.State)
	assert.False(t, visible.Change.Served)
	assert.Empty(t, served)
	require.NoError(t, sendGatewayReport(stream, &pb.GatewayReport{Sequence: 2, Applied: routing.Number()}))
	assert.True(t, (<-served).GetServed())

	node := api.NewNodeServiceClient(c.connect(c.pki.Issue(pki.RoleWorker, "other"), follower))
	sources, err := node.GetChunkSources(ctx, &pb.GetChunkSourcesRequest{Version: change.FirstVersion})
	require.NoError(t, err)
	assert.Equal(t, request.Add[0].Url, sources.Url)
	assert.Len(t, sources.Peers, 1)
	sources, err = node.GetChunkSources(ctx, &pb.GetChunkSourcesRequest{Version: change.FirstVersion, PeersOnly: true})
	require.NoError(t, err)
	assert.Empty(t, sources.Url)
	assert.Len(t, sources.Peers, 1)
	assert.EqualValues(t, 1, sources.ReplicaFloor)
	found, err := node.FindVersions(ctx, &pb.FindVersionsRequest{Sha256: []string{request.Add[0].Sha256}})
	require.NoError(t, err)
	assert.Len(t, found.Versions, 1)

	scrapeMetrics := func(m *member) string {
		_, body := c.sendHTTP(pkitest.NewHTTPClient(t, c.pki.Issue(pki.RoleAdmin, "admin"), pki.RoleScheduler, m.name), m, "/metrics", "")
		return body
	}
	metrics := scrapeMetrics(leader)
	assert.Contains(t, metrics, "\nchunksched_visible_chunks 1\n")
	assert.Contains(t, metrics, "\nchunksched_workers{liveness=\"alive\"} 1\n")
	assert.Contains(t, metrics, "\nchunksched_certificate_expiry_timestamp_seconds")
	assert.Regexp(t, `\nchunksched_cycle_seconds_count [1-9]`, metrics)
	assert.NotContains(t, scrapeMetrics(follower), "chunksched_visible_chunks")

	c.submitChange(follower, &pb.ChangeRequest{Dataset: "blocks", BasedOn: c.readBase(follower), Replace: []*pb.KeyRange{{Start: request.Add[0].Start, End: request.Add[0].End}}})
	for routing.Lookup("blocks", 0) != nil {
		applyUpdate()
	}
}

func TestWorkerSpeaksOnlyForItself(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	leader, follower := c.findLeader()
	// The advertised address belongs to a worker of another name.
	address := pkitest.Serve(t, c.pki.Issue(pki.RoleWorker, "victim").ServerTLS(), http.HandlerFunc(func(http.ResponseWriter, *http.Request) {
		t.Error("the probe sent a request to the wrong worker")
	}))
	stream, err := api.NewNodeServiceClient(c.connect(c.pki.Issue(pki.RoleWorker, "worker"), follower)).StreamWorker(c.newStreamContext())
	require.NoError(t, err)
	require.NoError(t, stream.Send(&pb.WorkerMessage{Message: &pb.WorkerMessage_Hello{Hello: newHello()}}))
	require.NoError(t, stream.Send(&pb.WorkerMessage{Message: &pb.WorkerMessage_Report{Report: &pb.WorkerReport{
		Name: "victim", Operator: "victim", Session: 1, Sequence: 1,
		Spec: &pb.WorkerSpec{Address: address, Capacity: 1 << 30, DownloadBudget: 1e6},
	}}}))
	var workers []*pb.WorkerInfo
	c.waitUntil("the probe has failed", func() bool {
		workers = c.listNodes(leader).Workers
		return len(workers) > 0 && workers[0].Status.ProbeError != ""
	})
	require.Len(t, workers, 1)
	assert.Equal(t, []string{"worker", "worker"}, []string{workers[0].Name, workers[0].Operator})
	assert.False(t, workers[0].Status.Reachable)
	assert.Contains(t, workers[0].Status.ProbeError, `expected "worker"`)
}

func TestStreamProtocolErrors(t *testing.T) {
	t.Parallel()
	c := newCluster(t, "5s") // A long election would end the streams for another reason.
	c.startMembers(c.members...)
	m := c.members[0]
	silent := c.openGatewayStream(m, "silent", nil)

	assertCode(t, connect.CodeFailedPrecondition, drainStream(c.openGatewayStream(m, "old", &pb.Hello{}).Receive), "protocol version 0")

	withoutHello := c.openGatewayStream(m, "without-hello", nil)
	require.NoError(t, sendGatewayReport(withoutHello, &pb.GatewayReport{}))
	assertCode(t, connect.CodeInvalidArgument, drainStream(withoutHello.Receive), "Hello")

	current := silent
	for range 16 {
		current = c.openGatewayStream(m, "duplicate", newHello())
		_, err := current.Receive()
		require.NoError(t, err)
	}
	assertCode(t, connect.CodeUnavailable, drainStream(c.openGatewayStream(m, "duplicate", newHello()).Receive), "its own token")
	assertCode(t, connect.CodeDeadlineExceeded, drainStream(silent.Receive), "no Hello")

	// This uses another scheduler, which then ends the streams of its gateways.
	foreign := newHello()
	foreign.ClusterId = "other"
	assertCode(t, connect.CodeFailedPrecondition, drainStream(c.openGatewayStream(c.members[1], "foreign", foreign).Receive), `"other"`)

	m.stop()
	assertCode(t, connect.CodeUnavailable, drainStream(current.Receive), "shutting down")
}
