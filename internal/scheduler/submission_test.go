package scheduler_test

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"connectrpc.com/connect/v2"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"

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
			assert.Contains(t, results[0].Error, "pending change 1")
			assert.Contains(t, results[1].Error, "outside the configured origins")
			assert.Positive(t, results[2].Change.GetAddedCount())
		}
	}
	assert.EqualValues(t, 4, f.getStatus().PendingChanges)
}

func TestReplacementUnderHalfTheSizeMustBeStated(t *testing.T) {
	f, ctx := newCallFixture(t), t.Context()
	f.startWorker(f.follower.address, "worker")
	publisher, size := f.openClient(), 1_000_000
	buildSmallerChunks := func() []*pb.ChunkSpec {
		size /= 10
		chunks, object := f.buildChange("blocks", 0, 2).Add, strings.Repeat("x", size)
		f.writeObject(fmt.Sprint(size), object)
		for _, chunk := range chunks {
			chunk.Url, chunk.Size, chunk.Sha256 = fmt.Sprint(f.originURL, "/", size), int64(size), fmt.Sprintf("%x", sha256.Sum256([]byte(object)))
		}
		return chunks
	}
	requireServed := func(change *pb.Change, err error) {
		require.NoError(t, err)
		_, err = publisher.Wait(f.newStreamContext(), change.Id, nil)
		require.NoError(t, err)
	}
	requireServed(publisher.Submit(ctx, "blocks", buildSmallerChunks(), client.ChangeOptions{}))

	chunks := buildSmallerChunks()
	for _, options := range []client.ChangeOptions{{ExpectedVersions: []uint64{1, 2}}, {Force: true, DryRun: true}, {Force: true}, {Force: true, AllowEmpty: true}} {
		_, err := publisher.Submit(ctx, "blocks", chunks, options)
		require.ErrorIs(t, err, client.ErrShrink, "%+v", options)
	}
	intended := client.ChangeOptions{Force: true, AllowShrink: true}
	requireServed(publisher.Submit(ctx, "blocks", chunks, intended))
	changes, err := publisher.Import(ctx, "blocks", buildSmallerChunks(), client.ImportOptions{ChangeOptions: intended})
	require.NoError(t, err)
	for _, change := range changes {
		requireServed(change, nil)
	}
	// A client that sends no call ID has no other way to state it.
	requireServed(f.submitChange(f.follower, &pb.ChangeRequest{Dataset: "blocks", Add: buildSmallerChunks(), BasedOn: f.readBase(f.follower), Force: true}), nil)
}

func TestRequestsThatInvalidateEachOtherAreResolvedAgain(t *testing.T) {
	f := newCallFixture(t)
	// The follower resolves the larger batch itself.
	for start, chunkCount := range map[int64]int64{0: 1, 10: 100} {
		var batch []*pb.ChangeRequest
		for index := range int64(40) {
			batch = append(batch, f.buildChange("blocks", start, chunkCount+index%2))
		}
		response, err := f.follower.admin.SubmitChanges(t.Context(), &pb.SubmitChangesRequest{CallId: fmt.Sprint(start), Changes: batch})
		require.NoError(t, err)
		firstID := response.Results[0].Change.GetId()
		require.NotZero(t, firstID)
		for pair := range slices.Chunk(response.Results, 2) {
			assert.Equal(t, firstID, pair[0].Change.GetId())
			assert.Equal(t, firstID, pair[1].Conflict.GetChange())
		}
	}
}

func TestOneOfConcurrentWritersOfARangeSucceeds(t *testing.T) {
	f := newCallFixture(t)
	publisher := f.openClient()
	var successCount atomic.Int32
	var writers sync.WaitGroup
	for chunkCount := range int64(16) {
		writers.Go(func() {
			if _, err := publisher.Submit(t.Context(), "blocks", f.buildChange("blocks", 0, 1+chunkCount).Add, client.ChangeOptions{}); err == nil {
				successCount.Add(1)
			} else {
				assert.ErrorIs(t, err, client.ErrConflict)
			}
		})
	}
	writers.Wait()
	assert.EqualValues(t, 1, successCount.Load())
}

// The correction follows the last call before the submission, and a restart of all schedulers follows the correction.
func TestSubmissionInTransitKeepsACorrection(t *testing.T) {
	f := newCallFixture(t)
	f.startWorker(f.follower.address, "worker")
	base, err := f.openClient().GetSnapshot(t.Context())
	require.NoError(t, err)
	correction := f.waitForEnd(f.follower, f.writeRowObject(0))
	requireConflicts := func(callID string) {
		for _, delayed := range []*pb.ChangeRequest{f.buildChange("blocks", 0, 1), {Dataset: "blocks", Replace: []*pb.KeyRange{{End: 1}}}} {
			delayed.BasedOn, delayed.Force = &base, true
			_, err := f.follower.admin.SubmitChange(t.Context(), &pb.SubmitChangeRequest{CallId: callID, Change: delayed})
			assertCode(t, connect.CodeFailedPrecondition, err, fmt.Sprint("decided in snapshot ", correction.Snapshot))
		}
	}
	requireConflicts("before")
	f.restartWithOrigin(f.originURL)
	requireConflicts("after")
}

func TestSchedulerOfAnotherEpochGetsNoAcknowledgement(t *testing.T) {
	f := newCallFixture(t)
	leader, follower := f.findLeader()
	peer := api.NewCommandServiceClient(f.connect(f.pki.Issue(pki.RoleScheduler, follower.name), leader))
	waitForArchive := func(epoch int) error {
		ctx, call := connect.NewClientContext(t.Context())
		call.RequestHeader().Set("Chunksched-Epoch", fmt.Sprintf("epoch %d of cluster %s", epoch, f.getStatus().ClusterId))
		_, err := peer.CommitCommand(ctx, &pb.Command{})
		return err
	}
	require.NoError(t, waitForArchive(0))
	assertCode(t, connect.CodeUnavailable, waitForArchive(1), "epoch 1")
}

func TestRequestOfANewerClientIsRefused(t *testing.T) {
	f := newCallFixture(t)
	unknownField := protowire.AppendVarint(protowire.AppendTag(nil, 999, protowire.VarintType), 1)
	change, dataset := f.buildChange("blocks", 0, 1), &pb.Dataset{Name: "other"}
	change.Add[0].ProtoReflect().SetUnknown(unknownField)
	dataset.ProtoReflect().SetUnknown(unknownField)
	_, err := f.follower.admin.SubmitChange(t.Context(), &pb.SubmitChangeRequest{Change: change})
	assertCode(t, connect.CodeInvalidArgument, err, ".add[0]", "upgrade the schedulers")
	_, err = f.follower.admin.CreateDataset(t.Context(), &pb.CreateDatasetRequest{Dataset: dataset})
	assertCode(t, connect.CodeInvalidArgument, err, "upgrade the schedulers")
}

// Their texts exceed the limit of a batch.
func TestLargeCallKeepsAllItsRefusals(t *testing.T) {
	f := newCallFixture(t)
	call := &pb.SubmitChangesRequest{CallId: "large", Changes: []*pb.ChangeRequest{f.buildChange("later", 0, 1)}}
	outside := f.buildChange("blocks", 0, 1)
	outside.Add[0].Url = "https://origin.invalid/" + strings.Repeat("x", 1100)
	call.Changes = append(call.Changes, slices.Repeat([]*pb.ChangeRequest{outside}, 3000)...)
	for range 2 {
		response, err := f.follower.admin.SubmitChanges(t.Context(), call)
		require.NoError(t, err)
		require.Len(t, response.Results, len(call.Changes))
		assert.False(t, slices.ContainsFunc(response.Results, func(result *pb.SubmitResult) bool { return result.Error == "" }))
		f.createDatasets(f.follower, "later")
	}
}
