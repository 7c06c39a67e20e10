package client

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect/v2"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func TestSubmitKeepsItsCallIDThroughFailover(t *testing.T) {
	keys := make(chan string, 100)
	// Probes choose the schedulers, so the faults follow the order of the calls.
	var callCount atomic.Int32
	newMock := func(index uint64) mockScheduler {
		return mockScheduler{submitChange: func(ctx context.Context, request *pb.SubmitChangeRequest) (*pb.Change, error) {
			keys <- request.CallId
			switch callCount.Add(1) {
			case 1:
				<-ctx.Done()
				return nil, ctx.Err()
			case 2:
				return nil, errNoLeader
			}
			return &pb.Change{Id: index}, nil
		}}
	}
	config := serveSchedulers(t, newMock(0), newMock(1), newMock(2))
	config.AttemptTimeout = 500 * time.Millisecond
	client := newTestClient(t, config)

	change, err := client.Submit(t.Context(), "blocks", nil, ChangeOptions{})
	require.NoError(t, err)
	firstKeys := drainChannel(keys)
	assert.GreaterOrEqual(t, len(firstKeys), 3)
	assert.Len(t, slices.Compact(firstKeys), 1)
	assert.NotEmpty(t, firstKeys[0])
	assert.EqualValues(t, change.Id, client.schedulerIndex.Load(), "the scheduler that answered is tried first")

	_, err = client.Submit(t.Context(), "blocks", nil, ChangeOptions{})
	require.NoError(t, err)
	assert.NotContains(t, drainChannel(keys), firstKeys[0])
}

func TestRefusalIsFinalAndOutageIsUnavailable(t *testing.T) {
	var callCount atomic.Int32
	config := serveSchedulers(t, mockScheduler{getChange: func(id uint64) (*pb.Change, error) {
		if callCount.Add(1); id == 1 {
			return nil, connect.NewError(connect.CodeNotFound, "change 1 does not exist")
		}
		return nil, errNoLeader
	}})
	_, err := newTestClient(t, config).GetChange(t.Context(), 1)
	assert.Equal(t, &RefusalError{Code: connect.CodeNotFound, Message: "change 1 does not exist"}, err)
	assert.EqualValues(t, 1, callCount.Load())

	config.RetryTimeout = 50 * time.Millisecond
	_, err = newTestClient(t, config).GetChange(t.Context(), 2)
	assert.ErrorIs(t, err, ErrUnavailable)
	assert.ErrorContains(t, err, "no leader")

	config.SchedulerTLS, config.RetryTimeout = serveSchedulers(t).SchedulerTLS, time.Hour
	_, err = newTestClient(t, config).GetChange(t.Context(), 2)
	assert.ErrorContains(t, err, "belongs to another cluster")
}

func TestTimeoutDuringAnAttemptKeepsTheReasonOfTheOthers(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	nodes := []string{"s1", "s2", "s3"}
	err := newTestClient(t, Config{Schedulers: nodes}).retry(ctx, nodes, new(atomic.Int64), func(index int, _ time.Duration) error {
		if index < 2 {
			return transientError{error: errNoLeader}
		}
		cancel()
		return errNoConnection
	})
	require.ErrorIs(t, err, context.Canceled)
	assert.ErrorContains(t, err, "no leader")
}

func TestWaitOutlastsAnOutage(t *testing.T) {
	var callCount atomic.Int32
	config := serveSchedulers(t, mockScheduler{getChange: func(id uint64) (*pb.Change, error) {
		count := callCount.Add(1)
		if count < 5 {
			return nil, errNoLeader
		}
		return &pb.Change{Id: id, State: pb.ChangeState_CHANGE_STATE_VISIBLE, Snapshot: 40, Served: count > 6}, nil
	}})
	config.RetryTimeout = time.Nanosecond
	client := newTestClient(t, config)
	change, err := client.Wait(t.Context(), 2, nil)
	require.NoError(t, err)
	assert.EqualValues(t, 2, change.Id)
	assert.True(t, change.Served)
	assert.EqualValues(t, 40, client.minSnapshot.Load())
}

func TestWaitExplainsWhyItEnds(t *testing.T) {
	changes := []*pb.Change{
		{Id: 0, State: pb.ChangeState_CHANGE_STATE_FAILED, Error: "wrong hash"},
		{Id: 1, State: pb.ChangeState_CHANGE_STATE_CANCELLED},
		{Id: 2, State: pb.ChangeState_CHANGE_STATE_PENDING, AddedCount: 1, WaitingReason: "no space"},
		{Id: 3, State: pb.ChangeState_CHANGE_STATE_SUPERSEDED, SupersededBy: 4},
		{Id: 4, State: pb.ChangeState_CHANGE_STATE_VISIBLE, Served: true},
	}
	client := newTestClient(t, serveSchedulers(t, mockScheduler{getChange: func(id uint64) (*pb.Change, error) { return changes[id], nil }}))
	for id, expected := range []string{"change 0 failed: wrong hash", "change 1 was cancelled", "0 of 1 chunks placed; no space", "change 4 superseded it"} {
		ctx, cancel := context.WithCancel(t.Context())
		_, err := client.Wait(ctx, uint64(id), func(*pb.Change) { cancel() })
		cancel()
		assert.ErrorAs(t, err, new(*ChangeError))
		assert.ErrorContains(t, err, expected)
	}
}

func buildChunks(count int) []*pb.ChunkSpec {
	chunks := make([]*pb.ChunkSpec, count)
	for index := range chunks {
		chunks[index] = &pb.ChunkSpec{Start: int64(index), End: int64(index + 1), Url: fmt.Sprint("objects/", index), Sha256: strings.Repeat("0", 64)}
	}
	return chunks
}

// newImportClient returns a client whose scheduler refuses the chunk that starts
// at refusedKey, and the changes that it commits.
func newImportClient(t *testing.T, refusedKey int64) (*Client, chan *pb.ChangeRequest) {
	committed := make(chan *pb.ChangeRequest, 10*targetChangeCount)
	return newTestClient(t, serveSchedulers(t, mockScheduler{submitChanges: func(request *pb.SubmitChangesRequest) (results []*pb.SubmitResult) {
		for _, change := range request.Changes {
			result := &pb.SubmitResult{Change: &pb.Change{}}
			if slices.ContainsFunc(change.Add, func(chunk *pb.ChunkSpec) bool { return chunk.Start == refusedKey }) {
				result = &pb.SubmitResult{Error: "overlap"}
			} else if !request.DryRun {
				committed <- change
			}
			results = append(results, result)
		}
		return results
	}})), committed
}

func TestImportSubmitsEveryChunkOnceWithStableKeys(t *testing.T) {
	client, committed := newImportClient(t, -1)
	chunks := buildChunks(60_000) // More than one message can hold.
	importChunks := func() (keys []string) {
		changes, err := client.Import(t.Context(), "blocks", chunks, ImportOptions{ChangeOptions: ChangeOptions{IdempotencyKey: "job"}})
		require.NoError(t, err)
		require.Len(t, changes, targetChangeCount)
		var nextKey int64
		requests := drainChannel(committed)
		require.NotZero(t, requests[0].IdempotencyHash, "the first commit must bind the key to the manifest")
		slices.SortFunc(requests, func(a, b *pb.ChangeRequest) int { return cmp.Compare(a.Add[0].Start, b.Add[0].Start) })
		for _, change := range requests {
			keys = append(keys, change.IdempotencyKey)
			for _, chunk := range change.Add {
				require.Equal(t, nextKey, chunk.Start)
				nextKey++
			}
		}
		require.EqualValues(t, len(chunks), nextKey)
		return keys
	}
	firstKeys := importChunks()
	slices.Reverse(chunks)
	assert.Equal(t, firstKeys, importChunks())
	assert.Len(t, slices.Compact(firstKeys), targetChangeCount)
}

func TestForceUsesOneBaseForEveryAttemptAndBatch(t *testing.T) {
	var snapshot atomic.Uint64
	bases := make(chan uint64, 100)
	client := newTestClient(t, serveSchedulers(t, mockScheduler{
		getSnapshot: func() uint64 { return snapshot.Add(1) },
		submitChange: func(_ context.Context, request *pb.SubmitChangeRequest) (*pb.Change, error) {
			if bases <- request.Change.GetBasedOn(); len(bases) < 3 {
				return nil, errNoLeader
			}
			return &pb.Change{}, nil
		},
		submitChanges: func(request *pb.SubmitChangesRequest) []*pb.SubmitResult {
			bases <- request.Changes[0].GetBasedOn()
			return slices.Repeat([]*pb.SubmitResult{{Change: &pb.Change{}}}, len(request.Changes))
		},
	}))
	_, err := client.Submit(t.Context(), "blocks", nil, ChangeOptions{Force: true})
	require.NoError(t, err)
	assert.Equal(t, []uint64{1, 1, 1}, drainChannel(bases))
	_, err = client.Import(t.Context(), "blocks", buildChunks(30_000), ImportOptions{ChangeOptions: ChangeOptions{Force: true}})
	require.NoError(t, err)
	assert.Equal(t, []uint64{2}, slices.Compact(drainChannel(bases)))
}

func TestImportCommitsNothingIfAnyChunkIsRefused(t *testing.T) {
	client, committed := newImportClient(t, 19_999)
	_, err := client.Import(t.Context(), "blocks", buildChunks(20_000), ImportOptions{})
	assert.EqualError(t, err, "keys 19980:20000: overlap")
	_, err = client.Import(t.Context(), "blocks", append(buildChunks(2), buildChunks(1)...), ImportOptions{})
	assert.EqualError(t, err, "chunks 0:1 and 0:1 overlap")
	assert.Empty(t, committed)
}

func TestBackupIsRetriedOnlyBeforeItsFirstByte(t *testing.T) {
	unavailable := mockScheduler{backup: func(func(string)) error { return errNoLeader }}
	interrupted := mockScheduler{backup: func(send func(string)) error { send("part"); return errNoLeader }}
	healthy := mockScheduler{backup: func(send func(string)) error { send("whole "); send("backup"); return nil }}
	var backup strings.Builder
	require.NoError(t, newTestClient(t, serveSchedulers(t, unavailable, healthy)).Backup(t.Context(), &backup))
	assert.Equal(t, "whole backup", backup.String())
	assert.ErrorContains(t, newTestClient(t, serveSchedulers(t, interrupted, healthy)).Backup(t.Context(), &backup), "interrupted after 4 bytes")
}
