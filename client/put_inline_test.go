package client

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/scheduler/calllimit"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// The mock panics on CreateUpload, for which it has no function.
func TestSmallPutIsOneSubmission(t *testing.T) {
	const rows = `{"height":1}` + "\n"
	requests := make(chan *pb.SubmitChangeRequest, 10)
	client := newTestClient(t, serveSchedulers(t, mockScheduler{
		acceptsContent: true,
		submitChange: func(_ context.Context, request *pb.SubmitChangeRequest) (*pb.Change, error) {
			if requests <- request; len(requests) == 1 {
				return nil, errNoLeader
			}
			return &pb.Change{Id: 7}, nil
		},
	}))
	change, err := client.Put(t.Context(), "blocks", newObject(0, 10, rows), PutOptions{})
	require.NoError(t, err)
	assert.EqualValues(t, 7, change.GetId())
	attempts := drainChannel(requests)
	require.Len(t, attempts, 2)
	for _, attempt := range attempts {
		assert.Equal(t, rows, string(attempt.GetContent()))
		assert.Equal(t, attempts[0].GetCallId(), attempt.GetCallId())
		assert.False(t, attempt.GetDryRun())
	}
}

func TestRefusalForOverloadIsRetriedAfterAGrowingDelay(t *testing.T) {
	var attemptCount atomic.Int64
	client := newTestClient(t, serveSchedulers(t, mockScheduler{
		acceptsContent: true,
		submitChange: func(context.Context, *pb.SubmitChangeRequest) (*pb.Change, error) {
			if attemptCount.Add(1) <= 2 {
				return nil, calllimit.NewOverloadError("too many calls")
			}
			return &pb.Change{}, nil
		},
	}))
	startedAt := time.Now()
	_, err := client.Put(t.Context(), "blocks", newObject(0, 10, `{"height":1}`), PutOptions{})
	require.NoError(t, err)
	assert.GreaterOrEqual(t, time.Since(startedAt), maxBackoff/2+maxBackoff)
}

func TestSubmissionsAboveTheLimitWaitInTheClient(t *testing.T) {
	arrivals, release := make(chan struct{}, 3), make(chan struct{})
	client := newTestClient(t, serveSchedulers(t, mockScheduler{
		acceptsContent: true,
		submitChange: func(ctx context.Context, _ *pb.SubmitChangeRequest) (*pb.Change, error) {
			arrivals <- struct{}{}
			return &pb.Change{}, waitForClose(ctx, release)
		},
	}))
	client.submissionSlots = make(chan struct{}, 1)
	putObject := func(ctx context.Context) error {
		_, err := client.Put(ctx, "blocks", newObject(0, 10, `{"height":1}`), PutOptions{})
		return err
	}
	var first sync.WaitGroup
	first.Go(func() { assert.NoError(t, putObject(t.Context())) })
	<-arrivals
	ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	require.ErrorIs(t, putObject(ctx), context.DeadlineExceeded)
	assert.Empty(t, arrivals)
	close(release)
	first.Wait()
	require.NoError(t, putObject(t.Context()))
}
