package scheduler_test

import (
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect/v2"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/client"
	"github.com/fathom-archive/chunksched/internal/transport/pki"
	"github.com/fathom-archive/chunksched/internal/transport/pki/pkitest"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
	api "github.com/fathom-archive/chunksched/proto/chunksched/v1/chunkschedv1connect"
)

// callFixture has a cluster of the current command version, with the dataset "blocks". A
// test's late attempt is a repetition of its request, which a scheduler cannot tell from one.
type callFixture struct {
	*cluster
	follower *member
}

func newCallFixture(t *testing.T) callFixture {
	t.Parallel()
	f := callFixture{cluster: newCluster(t, "10s")}
	f.startEmptyMembers()
	return f
}

// startEmptyMembers issues new credentials, because used ones name their cluster.
func (f *callFixture) startEmptyMembers() {
	f.stopMembers()
	for _, m := range f.members {
		m.config.CredentialsDirectory = f.pki.IssueDirectory(pki.RoleScheduler, m.name)
	}
	f.restartOnEmptyDisks()
	f.createDatasets(f.follower, "blocks")
}

func (f *callFixture) restartOnEmptyDisks() {
	f.stopMembers()
	for _, m := range f.members {
		m.config.DataDirectory = f.t.TempDir()
	}
	f.t.Cleanup(f.stopMembers)
	f.startMembers(f.members...)
	_, f.follower = f.findLeader()
}

func (f *callFixture) getStatus() (status *pb.GetStatusResponse) {
	f.retryUnavailable("a leader answers", func() (err error) {
		status, err = f.follower.admin.GetStatus(f.t.Context(), &pb.GetStatusRequest{})
		return err
	})
	return status
}

// callJSON returns the response's body.
func (f *callFixture) callJSON(method, request string) string {
	httpClient := pkitest.NewHTTPClient(f.t, f.pki.Issue(pki.RoleAdmin, "admin"), pki.RoleScheduler, f.follower.name)
	_, body := f.sendHTTP(httpClient, f.follower, "/"+api.SchedulerServiceName+"/"+method, request)
	return body
}

func (f *callFixture) requireSuccess(method, request string) string {
	f.t.Helper()
	body := f.callJSON(method, request)
	require.NotContains(f.t, body, `"code"`, request)
	return body
}

func (f *callFixture) openClient() *client.Client {
	opened, err := client.New(client.Config{
		Schedulers: []string{f.follower.address}, SchedulerTLS: f.pki.Issue(pki.RoleAdmin, "admin").ClientTLS(pki.RoleScheduler, ""), RetryTimeout: testTimeout,
	})
	require.NoError(f.t, err)
	f.t.Cleanup(opened.Close)
	return opened
}

func TestLateAttemptUndoesNoLaterCall(t *testing.T) {
	f := newCallFixture(t)
	for _, test := range []struct{ method, request, laterMethod, laterRequest, readMethod string }{
		{"UpdateDataset", `"dataset": {"name": "blocks", "replicas": 2}`, "UpdateDataset", `"dataset": {"name": "blocks", "replicas": 3}`, "ListDatasets"},
		{"UpdateSettings", `"settings": {"values": {"pause_downloads": "true"}}`, "UpdateSettings", `"settings": {"values": {"pause_downloads": "false"}}`, "GetSettings"},
		{"DeleteDataset", `"name": "blocks"`, "CreateDataset", `"dataset": {"name": "blocks"}`, "ListDatasets"},
		{"DeleteDataset", `"name": "missing"`, "CreateDataset", `"dataset": {"name": "missing"}`, "ListDatasets"},
		{"CreateDataset", `"dataset": {"name": "other"}`, "DeleteDataset", `"name": "other"`, "ListDatasets"},
	} {
		request := fmt.Sprintf(`{"callId": %q, %s}`, test.request, test.request)
		isRefused := func(body string) bool { return strings.Contains(body, `"code"`) }
		first := f.callJSON(test.method, request)
		f.requireSuccess(test.laterMethod, fmt.Sprintf(`{"callId": %q, %s}`, test.laterRequest, test.laterRequest))
		expected := f.requireSuccess(test.readMethod, `{}`)
		assert.Equal(t, isRefused(first), isRefused(f.callJSON(test.method, request)), request)
		assert.JSONEq(t, expected, f.requireSuccess(test.readMethod, `{}`), request)
	}
}

func TestHarmfulCallNeedsItsOwnCallID(t *testing.T) {
	f := newCallFixture(t)
	for _, method := range []string{"UpdateDataset", "DeleteDataset", "UpdateSettings", "DrainNode", "MarkNodesDead", "CollectOrigin"} {
		assert.Regexp(t, "invalid_argument.*call_id", f.callJSON(method, `{}`), method)
	}
	f.requireSuccess("CollectOrigin", `{"dryRun": true}`)
	f.requireSuccess("DeleteDataset", `{"callId": "1", "name": "blocks"}`)
	assert.Regexp(t, "invalid_argument.*call_id", f.callJSON("CreateDataset", `{"dataset": {"name": "blocks"}}`))
	assert.Regexp(t, "already_exists.*call_id", f.callJSON("CreateDataset", `{"callId": "1", "dataset": {"name": "blocks"}}`))
}

func TestRefusedChangeStaysRefused(t *testing.T) {
	f := newCallFixture(t)
	for index, callID := range []string{"", "first"} {
		dataset := fmt.Sprint("dataset-", index)
		request := &pb.SubmitChangeRequest{Change: f.buildChange(dataset, 0, 1), CallId: callID}
		request.Change.IdempotencyKey = "job"
		for range 2 {
			_, err := f.follower.admin.SubmitChange(t.Context(), request)
			assertCode(t, connect.CodeNotFound, err, dataset)
			f.createDatasets(f.follower, dataset)
		}
		request.CallId = "second"
		_, err := f.follower.admin.SubmitChange(t.Context(), request)
		require.NoError(t, err, "a new call may use the key")
	}

	corrected := f.buildChange("blocks", 0, 1)
	corrected.IdempotencyKey, corrected.ExpectedVersions = "job", []uint64{99}
	_, err := f.follower.admin.SubmitChange(t.Context(), &pb.SubmitChangeRequest{Change: corrected})
	assertCode(t, connect.CodeFailedPrecondition, err)
	cancellation := `{"callId": "cancel", "id": 3}`
	require.Contains(t, f.callJSON("CancelChange", cancellation), "not_found")
	corrected.ExpectedVersions = nil
	require.EqualValues(t, 3, f.submitChange(f.follower, corrected).Id)
	assert.Contains(t, f.callJSON("CancelChange", cancellation), "not_found")
}

func TestAbandonedDeletionSparesTheNextDataset(t *testing.T) {
	f := newCallFixture(t)
	for index := range 2 {
		before, err := f.follower.admin.GetSettings(t.Context(), &pb.GetSettingsRequest{})
		require.NoError(t, err)
		_, err = f.openClient().DeleteDatasetBasedOn(t.Context(), "blocks", *f.readBase(f.follower))
		require.NoError(t, err)
		_, err = f.openClient().CreateDataset(t.Context(), &pb.Dataset{Name: "blocks"})
		require.NoError(t, err)
		abandoned := fmt.Sprintf(`{"callId": "%d", "name": "blocks", "previousCall": "%d"}`, index, before.LastCall)
		assert.Contains(t, f.callJSON("DeleteDataset", abandoned), "already_exists")
	}
}

func TestLateTransferMovesNoLeadership(t *testing.T) {
	f := newCallFixture(t)
	var leaders []string
	for range 3 {
		leaders = append(leaders, f.getStatus().Leader)
		f.retryUnavailable("the transfer is answered", func() error {
			_, err := f.follower.admin.TransferLeader(t.Context(), &pb.TransferLeaderRequest{CallId: "transfer"})
			return err
		})
	}
	assert.NotEqual(t, leaders[0], leaders[1])
	assert.Equal(t, leaders[1], leaders[2])
}

func TestRefusedBatchChangesNothing(t *testing.T) {
	f := newCallFixture(t)
	for _, invalid := range []*pb.ChangeRequest{{Dataset: "blocks", Priority: 99}, {Dataset: "blocks", IdempotencyKey: string(make([]byte, 9<<20))}} {
		batch := &pb.SubmitChangesRequest{Changes: []*pb.ChangeRequest{f.buildChange("blocks", 0, 1), f.buildChange("blocks", 1, 6000), invalid}}
		_, err := f.follower.admin.SubmitChanges(t.Context(), batch)
		assertCode(t, connect.CodeInvalidArgument, err)
		assert.JSONEq(t, `{}`, f.callJSON("ListChanges", `{}`))
	}
}

func TestChangeIDOfAnotherClusterIsRefused(t *testing.T) {
	f, ctx := newCallFixture(t), t.Context()
	submitter, inspector := f.openClient(), f.openClient()
	lost, err := submitter.Submit(ctx, "blocks", f.buildChange("blocks", 0, 1).Add, client.ChangeOptions{})
	require.NoError(t, err)
	for _, err := range inspector.ListChanges(ctx, "", false) {
		require.NoError(t, err)
	}

	f.stopMembers()
	archiveURL := "file://" + t.TempDir()
	for _, m := range f.members {
		m.config.Archive = archiveURL
	}
	f.startEmptyMembers()
	f.createDatasets(f.follower, "blocks")
	require.Equal(t, lost.Id, f.submitChange(f.follower, f.buildChange("blocks", 5, 1)).Id)
	for _, bound := range []*client.Client{submitter, inspector} {
		_, err = bound.CancelChange(ctx, lost.Id)
		require.ErrorContains(t, err, "the schedulers now run cluster")
		_, err = bound.Revert(ctx, lost.Id, client.RevertOptions{})
		require.ErrorContains(t, err, "the schedulers now run cluster")
		_, err = bound.Wait(f.newStreamContext(), lost.Id, nil)
		require.ErrorContains(t, err, "the schedulers now run cluster")
	}
	revert := fmt.Sprintf(`{"clusterId": %q, "change": {"dataset": "blocks", "revertChange": 1}}`, lost.ClusterId)
	assert.Contains(t, f.callJSON("SubmitChange", revert), "the schedulers now run cluster")
}

func TestChangeIDKeepsItsMeaningAfterTheLossOfEveryDisk(t *testing.T) {
	f := newCallFixture(t)
	earlier := f.submitChange(f.follower, f.buildChange("blocks", 0, 2))
	f.stopMembers()
	for _, m := range f.members {
		m.config.CredentialsDirectory = f.pki.IssueDirectory(pki.RoleScheduler, m.name)
	}
	f.restartOnEmptyDisks()
	f.waitUntil("the recovery ends", func() bool {
		// No worker can confirm that the archive is complete.
		_, err := f.follower.admin.WaiveWorkerMajority(t.Context(), &pb.RecoveryRequest{})
		return err == nil && !f.getStatus().Restoring
	})
	assert.Greater(t, f.submitChange(f.follower, f.buildChange("blocks", 5, 1)).Id, earlier.Id)
	assert.Regexp(t, `"addedCount": *2`, f.callJSON("GetChange", fmt.Sprintf(`{"id": %d}`, earlier.Id)))
}

func TestUnknownJSONFieldsAndValuesAreRefused(t *testing.T) {
	f := newCallFixture(t)
	for name, fields := range map[string]string{"dryRun": `"dryRun": true`, "from": `"replace": [{"from": 2, "end": 3}]`, "bulk": `"priority": "bulk"`} {
		assert.Regexp(t, "invalid_argument.*"+name, f.callJSON("SubmitChange", `{"change": {"dataset": "blocks", `+fields+`}}`))
	}
}

func TestLargeSubmissionSurvivesLeaderChanges(t *testing.T) {
	f := newCallFixture(t)
	const chunkCount = 60_000
	request := &pb.SubmitChangeRequest{Change: f.buildChange("blocks", 0, chunkCount), CallId: "import"}
	var response *pb.SubmitChangeResponse
	var submitErr error
	var isAnswered atomic.Bool
	go func() {
		defer isAnswered.Store(true)
		response, submitErr = f.follower.admin.SubmitChange(t.Context(), request)
	}()
	f.waitUntil("the submission is answered", func() bool {
		// Whether a transfer succeeds is not the subject of this test.
		_, _ = f.follower.admin.TransferLeader(t.Context(), &pb.TransferLeaderRequest{})
		// Each term commits several entries.
		for range 8 {
			f.getStatus()
		}
		return isAnswered.Load()
	})
	require.NoError(t, submitErr)
	assert.EqualValues(t, chunkCount, response.Change.AddedCount)
	assert.EqualValues(t, 1, f.getStatus().PendingChanges)
}

func TestAbandonedCallUndoesNoLaterCall(t *testing.T) {
	f, ctx := newCallFixture(t), t.Context()
	before, err := f.follower.admin.GetSettings(ctx, &pb.GetSettingsRequest{})
	require.NoError(t, err)
	expected, err := f.openClient().UpdateSettings(ctx, map[string]string{"pause_downloads": "false"})
	require.NoError(t, err)
	for method, fields := range map[string]string{
		"UpdateSettings": `"settings": {"values": {"pause_downloads": "true"}}`,
		"UpdateDataset":  `"dataset": {"name": "blocks", "replicas": 2}`,
		"DrainNode":      `"name": "worker"`,
		"MarkNodesDead":  `"names": []`,
		"CreateDataset":  `"dataset": {"name": "other"}`,
		"DeleteDataset":  `"name": "blocks"`,
		"RevokeNode":     `"name": "worker"`,
		"TransferLeader": `"name": ""`,
		"CollectOrigin":  `"olderThanMilliseconds": 0`,
	} {
		request := fmt.Sprintf(`{"callId": %q, "previousCall": "%d", %s}`, method, before.LastCall, fields)
		assert.Regexp(t, "already_exists.*previous_call", f.callJSON(method, request), method)
	}
	actual, err := f.openClient().GetSettings(ctx)
	require.NoError(t, err)
	assert.Equal(t, expected, actual)
}

func TestAbandonedDatasetDeletionKeepsALaterChange(t *testing.T) {
	f := newCallFixture(t)
	f.createDatasets(f.follower, "other")
	before, err := f.follower.admin.GetSettings(t.Context(), &pb.GetSettingsRequest{})
	require.NoError(t, err)
	buildDeletion := func(callID, name string) string {
		return fmt.Sprintf(`{"callId": %q, "name": %q, "previousChange": "%d"}`, callID, name, before.LastChange)
	}
	later := f.submitChange(f.follower, f.buildChange("blocks", 0, 1))
	assert.Regexp(t, "already_exists.*previous_change", f.callJSON("DeleteDataset", buildDeletion("pending", "blocks")))
	f.requireSuccess("CancelChange", fmt.Sprintf(`{"id": %d}`, later.Id))
	assert.Regexp(t, "already_exists.*previous_change", f.callJSON("DeleteDataset", buildDeletion("ended", "blocks")))
	f.requireSuccess("DeleteDataset", buildDeletion("unchanged", "other"))
	_, err = f.openClient().DeleteDataset(t.Context(), "blocks")
	assert.NoError(t, err)
}

func TestConcurrentAdministrativeCallsSucceed(t *testing.T) {
	f := newCallFixture(t)
	shared := f.openClient()
	var calls sync.WaitGroup
	for range 32 {
		calls.Go(func() {
			_, err := shared.UpdateDataset(t.Context(), &pb.Dataset{Name: "blocks", Replicas: 2})
			assert.NoError(t, err)
		})
	}
	calls.Wait()
}

func TestUpdatedHeartbeatIntervalAppliesToElections(t *testing.T) {
	c := newCluster(t, "40s") // Its lease is 5 s, and that of the new value 1 s.
	c.startMembers(c.members...)
	leader, follower := c.findLeader()
	update := &pb.UpdateSettingsRequest{CallId: "update", Settings: &pb.Settings{Values: map[string]string{"heartbeat_interval": "2s"}}}
	_, err := leader.admin.UpdateSettings(t.Context(), update)
	require.NoError(t, err)
	for _, m := range c.members {
		c.waitUntil(m.name+" has applied the update", func() bool {
			stream := c.openGatewayStream(m, "gateway", newHello())
			defer stream.Close()
			first, _ := stream.Receive()
			return first.GetWelcome().GetSettings().GetValues()["heartbeat_interval"] == "2s"
		})
	}
	leader.isPaused.Store(true)
	assert.Eventually(t, func() bool {
		// Only a new leader can answer.
		_, err := follower.admin.GetSettings(t.Context(), &pb.GetSettingsRequest{})
		return err == nil
	}, 3*time.Second, pollInterval, "the former heartbeat_interval still applies")
}
