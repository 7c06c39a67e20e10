package scheduler_test

import (
	"net/http"
	"strings"
	"testing"

	"connectrpc.com/connect/v2"
	"connectrpc.com/connect/v2/connecthttp"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/fathom-archive/chunksched/internal/transport/pki"
	"github.com/fathom-archive/chunksched/internal/transport/pki/pkitest"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
	api "github.com/fathom-archive/chunksched/proto/chunksched/v1/chunkschedv1connect"
)

func TestSubmitThroughFollower(t *testing.T) {
	t.Parallel()
	c, ctx := startCluster(t), t.Context()
	leader, follower := c.findLeader()
	c.createDatasets(follower, "blocks")
	change := c.buildChange("blocks", 0, 2)
	change.IdempotencyKey = "job"

	dryRun, err := follower.admin.SubmitChange(ctx, &pb.SubmitChangeRequest{Change: change, DryRun: true})
	require.NoError(t, err)
	assert.Zero(t, dryRun.Change.Id)
	assert.EqualValues(t, 2, dryRun.Change.AddedCount)
	first := c.submitChange(follower, change)
	assert.Equal(t, first.Id, c.submitChange(leader, change).Id)

	outside, overlapping := c.buildChange("blocks", 10, 1), c.buildChange("blocks", 1, 1)
	outside.Add[0].Url = "https://origin.invalid/object"
	overlapping.Add[0].End = 5
	_, err = follower.admin.SubmitChange(ctx, &pb.SubmitChangeRequest{Change: outside})
	assertCode(t, connect.CodeInvalidArgument, err, "origin.invalid")
	_, err = follower.admin.SubmitChange(ctx, &pb.SubmitChangeRequest{Change: c.buildChange("missing", 0, 1)})
	assertCode(t, connect.CodeNotFound, err, `"missing"`)

	// The large change is staged over several log entries.
	batch, err := follower.admin.SubmitChanges(ctx, &pb.SubmitChangesRequest{Changes: []*pb.ChangeRequest{
		outside, c.buildChange("blocks", 100, 6000), overlapping, c.buildChange("blocks", 20, 1),
	}})
	require.NoError(t, err)
	require.Len(t, batch.Results, 4)
	assert.Contains(t, batch.Results[0].Error, "origin.invalid")
	assert.EqualValues(t, 6000, batch.Results[1].Change.GetAddedCount())
	assert.Equal(t, first.Id, batch.Results[2].Conflict.GetChange())
	assert.EqualValues(t, 1, batch.Results[3].Change.GetAddedCount())

	waited, err := follower.admin.GetChange(ctx, &pb.GetChangeRequest{Id: first.Id, WaitMilliseconds: 100})
	require.NoError(t, err)
	assert.Equal(t, pb.ChangeState_CHANGE_STATE_PENDING, waited.Change.State)

	node := api.NewNodeServiceClient(c.connect(c.pki.Issue(pki.RoleWorker, "worker"), leader))
	found, err := node.FindVersions(ctx, &pb.FindVersionsRequest{Sha256: []string{change.Add[1].Sha256, strings.Repeat("f", 64)}})
	require.NoError(t, err)
	require.Len(t, found.Versions, 1)
	assert.Equal(t, first.FirstVersion+1, found.Versions[0].Version)
	_, err = node.FindVersions(ctx, &pb.FindVersionsRequest{Sha256: []string{"abc"}})
	assertCode(t, connect.CodeInvalidArgument, err, `"abc"`)
}

func TestJSONAndSizeLimits(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	_, follower := c.findLeader()
	client := pkitest.NewHTTPClient(t, c.pki.Issue(pki.RoleAdmin, "admin"), pki.RoleScheduler, follower.name)
	status, body := c.sendHTTP(client, follower, api.SchedulerServiceCreateDatasetProcedure, `{"dataset": {"name": "blocks"}}`)
	assert.Equal(t, http.StatusOK, status)
	assert.JSONEq(t, `{"dataset": {"name": "blocks", "replicas": 3, "keyField": "key"}}`, body)
	_, body = c.sendHTTP(client, follower, api.SchedulerServiceUpdateSettingsProcedure, `{"callId": "1", "settings": {"values": {"cycle": "soon"}}}`)
	assert.Contains(t, body, "soon")
	_, body = c.sendHTTP(client, follower, api.SchedulerServiceUpdateSettingsProcedure, `{"callId": "2", "settings": {"values": {"grace_window": "77s"}}}`)
	assert.Contains(t, body, "1m17s")
	_, body = c.sendHTTP(client, follower, "/"+api.SchedulerServiceName+"/Unknown", `{}`)
	assert.Contains(t, body, "unimplemented")

	padding := strings.Repeat("x", 5<<20)
	_, err := follower.admin.DrainNode(t.Context(), &pb.DrainNodeRequest{Name: padding})
	assertCode(t, connect.CodeResourceExhausted, err, "limit of 4 MiB")
	_, err = follower.admin.SubmitChange(t.Context(), &pb.SubmitChangeRequest{Change: &pb.ChangeRequest{Dataset: "blocks", IdempotencyKey: padding}})
	assertCode(t, connect.CodeInvalidArgument, err, "idempotency key")
	_, body = c.sendHTTP(client, follower, api.SchedulerServiceSubmitChangeProcedure, string(make([]byte, 64<<20+1)))
	assert.Contains(t, body, "limit of 64 MiB")

	// The limit also applies to the size after decompression.
	compressing := connect.NewClient(connecthttp.NewTransport(client, "https://"+follower.address, connecthttp.WithSendGzip()))
	_, err = api.NewSchedulerServiceClient(compressing).DrainNode(t.Context(), &pb.DrainNodeRequest{Name: padding})
	assertCode(t, connect.CodeResourceExhausted, err, "4194304")
}

func TestLeaderTransfer(t *testing.T) {
	t.Parallel()
	c, ctx := startCluster(t), t.Context()
	_, follower := c.findLeader()
	_, err := follower.admin.TransferLeader(ctx, &pb.TransferLeaderRequest{Name: "nobody"})
	assertCode(t, connect.CodeFailedPrecondition, err, `"nobody"`)
	response, err := follower.admin.TransferLeader(ctx, &pb.TransferLeaderRequest{Name: follower.name})
	require.NoError(t, err)
	assert.Equal(t, follower.name, response.Leader)
	for _, m := range c.members {
		status, err := m.admin.GetStatus(ctx, &pb.GetStatusRequest{})
		require.NoError(t, err)
		assert.Equal(t, follower.name, status.Leader)
		require.Len(t, status.Schedulers, 3)
		for _, info := range status.Schedulers {
			assert.Equal(t, info.Name == follower.name, info.State == "leader")
			assert.True(t, info.SafeToRestart)
		}
	}
}

// submitWithRetries does what a publisher must do after "unavailable".
func (c *cluster) submitWithRetries(m *member, key int64) (change *pb.Change) {
	request := &pb.SubmitChangeRequest{Change: c.buildChange("blocks", key, 1)}
	request.Change.IdempotencyKey = request.Change.Add[0].Url
	c.retryUnavailable("the change is committed", func() error {
		response, err := m.admin.SubmitChange(c.t.Context(), request)
		change = response.GetChange()
		return err
	})
	return change
}

// retryUnavailable repeats call as a client would. Any other error fails the test.
func (c *cluster) retryUnavailable(description string, call func() error) {
	c.waitUntil(description, func() bool {
		err := call()
		if err != nil {
			require.Equal(c.t, connect.CodeUnavailable, connect.CodeOf(err), "%v", err)
		}
		return err == nil
	})
}

func TestChangesSurviveFailoverAndEmptyDisk(t *testing.T) {
	t.Parallel()
	c, ctx := newCluster(t, "4s"), t.Context()
	c.startMembers(c.members...)
	leader, follower := c.findLeader()
	c.createDatasets(follower, "blocks")
	// More than a log compaction's worth of entries, so that the empty member needs a checkpoint.
	c.commitBarriers(leader, 8500)
	first := c.submitWithRetries(follower, 0)

	leader.stop()
	assert.Equal(t, first.Id, c.submitWithRetries(follower, 0).Id)
	second := c.submitWithRetries(follower, 1)
	status, err := follower.admin.GetStatus(ctx, &pb.GetStatusRequest{})
	require.NoError(t, err)
	for _, info := range status.Schedulers {
		assert.Equal(t, info.Name == leader.name, info.State == "unreachable")
		assert.Equal(t, info.Name == leader.name, info.SafeToRestart)
	}

	leader.config.DataDirectory = t.TempDir()
	c.startMembers(leader)
	_, err = leader.admin.TransferLeader(ctx, &pb.TransferLeaderRequest{Name: leader.name})
	require.NoError(t, err)
	changes, err := leader.admin.ListChanges(ctx, &pb.ListChangesRequest{Dataset: "blocks"})
	require.NoError(t, err)
	require.Len(t, changes.Changes, 2)
	assert.Equal(t, []uint64{second.Id, first.Id}, []uint64{changes.Changes[0].Id, changes.Changes[1].Id})
}

func (c *cluster) commitBarriers(leader *member, count int) {
	const concurrency = 100
	var group errgroup.Group
	for range concurrency {
		group.Go(func() (err error) {
			for index := 0; index < count/concurrency && err == nil; index++ {
				_, err = leader.admin.GetSettings(c.t.Context(), &pb.GetSettingsRequest{})
			}
			return err
		})
	}
	require.NoError(c.t, group.Wait())
}

func TestPausedLeaderDoesNotBlockItsSuccessor(t *testing.T) {
	t.Parallel()
	c := newCluster(t, "2s")
	c.startMembers(c.members...)
	leader, follower := c.findLeader()
	c.createDatasets(follower, "blocks")
	stream := c.openGatewayStream(follower, "gateway", newHello())

	leader.isPaused.Store(true)
	require.NoError(t, sendGatewayReport(stream, &pb.GatewayReport{Sequence: 1, BarrierRequested: true}))
	_, err := follower.admin.ListDatasets(c.newStreamContext(), &pb.ListDatasetsRequest{})
	require.NoError(t, err, "a read is repeated on the next leader")
	c.submitWithRetries(follower, 0)
	require.NoError(t, sendGatewayReport(stream, &pb.GatewayReport{Sequence: 2, BarrierRequested: true}))
	for acknowledged := uint64(0); acknowledged < 2; {
		update, err := stream.Receive()
		require.NoError(t, err)
		acknowledged = update.GetHeartbeat().GetAcknowledgedSequence()
	}
}

func TestLeaderWithoutQuorumAnswersNoRead(t *testing.T) {
	t.Parallel()
	c := newCluster(t, "2s")
	c.startMembers(c.members...)
	leader, _ := c.findLeader()
	for _, m := range c.members {
		m.isPaused.Store(m != leader)
	}
	_, err := leader.admin.ListDatasets(t.Context(), &pb.ListDatasetsRequest{})
	assertCode(t, connect.CodeUnavailable, err)
}
