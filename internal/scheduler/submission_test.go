package scheduler_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"connectrpc.com/connect/v2"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/client"
	"github.com/fathom-archive/chunksched/internal/transport/pki"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
	api "github.com/fathom-archive/chunksched/proto/chunksched/v1/chunkschedv1connect"
)

func (f *callFixture) restartWithOrigin(originURL string) {
	f.stopMembers()
	for _, m := range f.members {
		m.config.Origins = []string{originURL}
	}
	f.startMembers(f.members...)
	_, f.follower = f.findLeader()
}

func TestFirstOutcomeSurvivesAChangeOfOrigins(t *testing.T) {
	f := newCallFixture(t)
	// The calls have a call ID or an idempotency key, and one log entry or several.
	buildCalls := func(name string, start int64) (calls []*pb.SubmitChangesRequest) {
		for size, chunkCount := range map[string]int64{"small": 1, "large": 3000} {
			identified, keyed := f.buildChange("blocks", start, chunkCount), f.buildChange("blocks", start+chunkCount, chunkCount)
			keyed.IdempotencyKey, start = name+size, start+2*chunkCount
			calls = append(calls, &pb.SubmitChangesRequest{CallId: name + size, Changes: []*pb.ChangeRequest{identified}}, &pb.SubmitChangesRequest{Changes: []*pb.ChangeRequest{keyed}})
		}
		return calls
	}
	// A refusal has the change ID zero.
	submitCalls := func(calls []*pb.SubmitChangesRequest) (changeIDs []uint64) {
		for _, call := range calls {
			response, err := f.follower.admin.SubmitChanges(t.Context(), call)
			require.NoError(t, err)
			for _, result := range response.Results {
				changeIDs = append(changeIDs, result.Change.GetId())
			}
		}
		return changeIDs
	}
	committed := buildCalls("committed", 0)
	batch := []*pb.ChangeRequest{f.buildChange("blocks", 20_000, 1), {Dataset: "later", Force: true, Replace: []*pb.KeyRange{{End: 1}}}}
	refused := append(buildCalls("refused", 10_000), &pb.SubmitChangesRequest{CallId: "batch", Changes: batch})
	require.Equal(t, []uint64{1, 2, 3, 4}, submitCalls(committed))

	f.restartWithOrigin(f.originURL + "/other")
	assert.Equal(t, []uint64{1, 2, 3, 4}, submitCalls(committed))
	require.Equal(t, make([]uint64, 6), submitCalls(refused))

	f.restartWithOrigin(f.originURL)
	f.createDatasets(f.follower, "later")
	f.submitChange(f.follower, f.buildChange("later", 0, 1))
	assert.Equal(t, make([]uint64, 6), submitCalls(refused))
}

func TestIdempotencyKeyRevealsNoChangeOfAnotherDataset(t *testing.T) {
	f := newCallFixture(t)
	change := f.buildChange("blocks", 0, 1)
	change.IdempotencyKey = "job"
	f.submitChange(f.follower, change)
	credentials := f.pki.IssueIdentity(pki.Identity{Role: pki.RolePublisher, Name: "pipeline", Datasets: []string{"other"}})
	_, err := api.NewSchedulerServiceClient(f.connect(credentials, f.follower)).SubmitChange(t.Context(), &pb.SubmitChangeRequest{Change: change})
	assertCode(t, connect.CodePermissionDenied, err, "no access to dataset")
}

func TestDryRunRefusesUnknownValues(t *testing.T) {
	f := newCallFixture(t)
	change := f.buildChange("blocks", 0, 1)
	change.Add[0].Format = 99
	_, err := f.follower.admin.SubmitChange(t.Context(), &pb.SubmitChangeRequest{Change: change, DryRun: true})
	assertCode(t, connect.CodeInvalidArgument, err, "format")
}

func TestBatchOfWideRangesIsAnsweredInOrder(t *testing.T) {
	f := newCallFixture(t)
	const chunkCount = 20_000
	f.requireSuccess("UpdateSettings", `{"callId": "pause", "settings": {"values": {"pause_downloads": "true"}}}`)
	deletion := &pb.ChangeRequest{Dataset: "blocks", Replace: []*pb.KeyRange{{End: chunkCount}}, ExpectedVersions: []uint64{0}}
	outside := f.buildChange("blocks", 0, 1)
	outside.Add[0].Url = "https://origin.invalid/object"
	f.submitChange(f.follower, f.buildChange("blocks", 0, chunkCount))
	var batch []*pb.ChangeRequest
	for index, size := range []int64{1, 1, 3000} {
		batch = append(batch, deletion, outside, f.buildChange("blocks", chunkCount+int64(index), size))
	}
	for _, isDryRun := range []bool{true, false, false} {
		response, err := f.follower.admin.SubmitChanges(t.Context(), &pb.SubmitChangesRequest{CallId: "batch", Changes: batch, DryRun: isDryRun})
		require.NoError(t, err)
		require.Len(t, response.Results, len(batch))
		for results := range slices.Chunk(response.Results, 3) {
			assert.Contains(t, results[0].Error, "expected to replace")
			assert.Contains(t, results[1].Error, "outside the configured origins")
			assert.Positive(t, results[2].Change.GetAddedCount())
		}
	}
	assert.EqualValues(t, 4, f.getStatus().PendingChanges)
}

func TestSchedulerRefusesAReplacementUnderHalfTheSize(t *testing.T) {
	f := newCallFixture(t)
	change := f.buildChange("blocks", 0, 1)
	change.Add[0].Size = 1000
	f.submitChange(f.follower, change)
	change.Add[0].Size, change.Add[0].Sha256, change.Add[0].Url = 100, strings.Repeat("a", 64), f.originURL+"/truncated"
	_, err := f.follower.admin.SubmitChange(t.Context(), &pb.SubmitChangeRequest{Change: change})
	require.Error(t, err, "a tenth replaced the chunk")
}

func TestEachCallerCanStateThatAShrinkIsIntended(t *testing.T) {
	f, ctx := newCallFixture(t), t.Context()
	publisher, size := f.openClient(), int64(1e9)
	buildSmallerChunks := func() []*pb.ChunkSpec {
		size /= 10
		chunks := f.buildChange("blocks", 0, 2).Add
		for _, chunk := range chunks {
			chunk.Size, chunk.Sha256 = size, fmt.Sprintf("%064d", size)
		}
		return chunks
	}
	f.submitChange(f.follower, &pb.ChangeRequest{Dataset: "blocks", Add: buildSmallerChunks()})

	chunks := buildSmallerChunks()
	for _, options := range []client.ChangeOptions{{}, {DryRun: true}, {Force: true}, {AllowEmpty: true}} {
		_, err := publisher.Submit(ctx, "blocks", chunks, options)
		require.ErrorIs(t, err, client.ErrShrink, "%+v", options)
	}
	_, err := publisher.Submit(ctx, "blocks", chunks, client.ChangeOptions{AllowShrink: true})
	require.NoError(t, err)
	_, err = publisher.Import(ctx, "blocks", buildSmallerChunks(), client.ImportOptions{ChangeOptions: client.ChangeOptions{AllowShrink: true}})
	require.NoError(t, err)
	for _, change := range []*pb.ChangeRequest{{AllowShrink: true}, {Force: true}} {
		change.Dataset, change.Add = "blocks", buildSmallerChunks()
		_, err = f.follower.admin.SubmitChange(ctx, &pb.SubmitChangeRequest{Change: change})
		require.NoError(t, err)
	}
}
