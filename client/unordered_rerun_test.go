package client

import (
	"context"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/lab/testenv"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// mockReleasedLeader ignores beginnings. Each submission to it replaces the chunk 0:10.
type mockReleasedLeader struct {
	mutex   sync.Mutex
	changes []*pb.Change
	// onSubmission, if not nil, precedes each submission that is no dry run.
	onSubmission func() error
}

func (m *mockReleasedLeader) addChange(submittedAt int64, keys ...*pb.KeyRange) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	change := &pb.Change{Id: uint64(len(m.changes) + 1), AddedCount: 1, RemovedCount: 1, SubmittedAtUnixMilliseconds: submittedAt, Ranges: keys}
	m.changes = append([]*pb.Change{change}, m.changes...)
}

func (m *mockReleasedLeader) openClient(t *testing.T) *Client {
	cluster := newTestClient(t, serveSchedulers(t, mockScheduler{
		listChanges: func() []*pb.Change {
			m.mutex.Lock()
			defer m.mutex.Unlock()
			return m.changes
		},
		submitChange: func(_ context.Context, request *pb.SubmitChangeRequest) (_ *pb.Change, err error) {
			if !request.DryRun && m.onSubmission != nil {
				err = m.onSubmission()
			}
			return &pb.Change{RemovedCount: 1, Ranges: []*pb.KeyRange{{End: 10}}}, err
		},
	}))
	cluster.config.credentialsDirectory = t.TempDir()
	return cluster
}

func deleteFirstChunk(t *testing.T, cluster *Client, options ChangeOptions) error {
	_, err := cluster.Delete(t.Context(), "events", &pb.KeyRange{End: 10}, options)
	return err
}

func TestStalledDeletionIsCheckedUnderAnEarlierLeader(t *testing.T) {
	for name, test := range map[string]struct {
		keys                 []*pb.KeyRange
		hasTime, isPermitted bool
	}{
		"b376605":             {},
		"673dc45":             {hasTime: true, keys: []*pb.KeyRange{{Start: 5, End: 20}}},
		"673dc45, other keys": {hasTime: true, keys: []*pb.KeyRange{{Start: 10, End: 20}}, isPermitted: true},
	} {
		t.Run(name, func(t *testing.T) {
			leader := &mockReleasedLeader{}
			cluster := leader.openClient(t)
			options := cluster.BeginChange(t.Context(), "events", ChangeOptions{})
			<-options.sample.done
			var submittedAt int64
			if test.hasTime {
				submittedAt = options.StartedAt.UnixMilli() + 1
			}
			leader.addChange(submittedAt, test.keys...)
			if test.isPermitted {
				assert.NoError(t, deleteFirstChunk(t, cluster, options))
				return
			}
			assert.ErrorContains(t, deleteFirstChunk(t, cluster, options), "cannot be ordered with change 1")
			assert.ErrorAs(t, deleteFirstChunk(t, cluster, ChangeOptions{}), new(*RefusalError), "the rerun must find a marker")
			assert.NoError(t, deleteFirstChunk(t, cluster, ChangeOptions{Force: true}))
		})
	}
}

func TestChangedManifestIsCheckedUnderAnEarlierLeader(t *testing.T) {
	leader, chunks := &mockReleasedLeader{}, buildChunks(2)
	cluster := leader.openClient(t)
	cluster.openSubmissionMarker("events", hashChunks(chunks, nil), ChangeOptions{StartedAt: time.Now().Add(-time.Hour)}, chunks...)
	leader.addChange(time.Now().Add(-time.Minute).UnixMilli())
	_, err := cluster.Submit(t.Context(), "events", chunks[:1], ChangeOptions{})
	assert.ErrorContains(t, err, "cannot be ordered with change 1")
	_, err = cluster.Submit(t.Context(), "events", buildChunks(3)[2:], ChangeOptions{})
	assert.NoError(t, err)

	// A submission removes its records from the marker, and no others.
	_, err = cluster.Submit(t.Context(), "events", chunks[:1], ChangeOptions{Force: true})
	require.NoError(t, err)
	_, err = cluster.Submit(t.Context(), "events", chunks[:1], ChangeOptions{})
	assert.NoError(t, err)
	_, err = cluster.Submit(t.Context(), "events", chunks[1:], ChangeOptions{})
	assert.ErrorContains(t, err, "cannot be ordered with change 1")
}

// skewedDateTransport gives responses the Date of a clock that is ahead by offset.
type skewedDateTransport struct {
	http.RoundTripper
	offset time.Duration
}

func (s skewedDateTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := s.RoundTripper.RoundTrip(request)
	if err == nil {
		response.Header.Set("Date", time.Now().Add(s.offset).UTC().Format(http.TimeFormat))
	}
	return response, err
}

func TestRerunUnderAnEarlierLeaderIsDatedByTheSchedulersClock(t *testing.T) {
	for _, offset := range []time.Duration{-time.Hour, time.Hour} {
		for changeAge, isRefused := range map[time.Duration]bool{5 * time.Minute: true, 15 * time.Minute: false} {
			leader := &mockReleasedLeader{}
			cluster := leader.openClient(t)
			cluster.schedulerHTTP.Transport = skewedDateTransport{cluster.schedulerHTTP.Transport, offset}
			cluster.openSubmissionMarker("events", hashChunks(nil, []*pb.KeyRange{{End: 10}}), ChangeOptions{StartedAt: time.Now().Add(-10 * time.Minute)})
			leader.addChange(time.Now().Add(offset - changeAge).UnixMilli())
			assert.Equal(t, isRefused, deleteFirstChunk(t, cluster, ChangeOptions{}) != nil, "offset %s, change age %s", offset, changeAge)
		}
	}
}

func TestRetriedSubmissionKeepsACorrectionUnderAnEarlierLeader(t *testing.T) {
	leader := &mockReleasedLeader{}
	var failure sync.Once
	leader.onSubmission = func() (err error) {
		failure.Do(func() {
			leader.addChange(time.Now().UnixMilli() + 1)
			err = errNoLeader
		})
		return err
	}
	assert.Error(t, deleteFirstChunk(t, leader.openClient(t), ChangeOptions{}), "the retry replaced the correction")
}

func TestSubmissionInTransitKeepsACorrectionUnderAnEarlierLeader(t *testing.T) {
	testenv.ExpectFailure(t, "the submission replaced the correction")
	leader := &mockReleasedLeader{}
	leader.onSubmission = func() error {
		leader.addChange(time.Now().UnixMilli() + 1)
		return nil
	}
	assert.Error(t, deleteFirstChunk(t, leader.openClient(t), ChangeOptions{}), "the submission replaced the correction")
}

func TestRefusedRetryHasAnUnknownOutcomeAndKeepsItsMarker(t *testing.T) {
	leader := &mockReleasedLeader{}
	leader.onSubmission = func() error {
		leader.addChange(0)
		return errNoLeader
	}
	cluster := leader.openClient(t)
	err := deleteFirstChunk(t, cluster, ChangeOptions{})
	assert.ErrorIs(t, err, ErrUnavailable)
	assert.NotErrorAs(t, err, new(*RefusalError))
	assert.ErrorAs(t, deleteFirstChunk(t, cluster, ChangeOptions{}), new(*RefusalError))
}

func TestCommittedAttemptRefusesNoRetryUnderAnEarlierLeader(t *testing.T) {
	for _, chunkCount := range []int{1, 3} {
		var committedKey atomic.Pointer[string]
		committed := &pb.Change{Id: 1, AddedCount: 1, RemovedCount: 1}
		// The first attempt commits one change, and loses its connection.
		submitRequest := func(request *pb.ChangeRequest, isDryRun bool) *pb.Change {
			if !isDryRun && committedKey.CompareAndSwap(nil, &request.IdempotencyKey) {
				panic(http.ErrAbortHandler)
			}
			if key := committedKey.Load(); key != nil && *key == request.IdempotencyKey {
				return committed
			}
			return &pb.Change{AddedCount: 1, RemovedCount: 1}
		}
		cluster := newTestClient(t, serveSchedulers(t, mockScheduler{
			listChanges: func() []*pb.Change {
				if committedKey.Load() == nil {
					return nil
				}
				return []*pb.Change{committed}
			},
			submitChange: func(_ context.Context, request *pb.SubmitChangeRequest) (*pb.Change, error) {
				return submitRequest(request.Change, request.DryRun), nil
			},
			submitChanges: func(request *pb.SubmitChangesRequest) (results []*pb.SubmitResult) {
				for _, change := range request.Changes {
					results = append(results, &pb.SubmitResult{Change: submitRequest(change, request.DryRun)})
				}
				return results
			},
		}))
		changes, err := cluster.Import(t.Context(), "events", buildChunks(chunkCount), ImportOptions{ChangeOptions: ChangeOptions{AllowShrink: true}})
		require.NoError(t, err)
		assert.Len(t, changes, chunkCount)
	}
}

func TestSlowFirstCallKeepsACorrectionWithoutATime(t *testing.T) {
	testenv.ExpectFailure(t, "the deletion removed the correction")
	leader, options := &mockReleasedLeader{}, ChangeOptions{StartedAt: time.Now()}
	leader.addChange(0)
	assert.Error(t, deleteFirstChunk(t, leader.openClient(t), options), "the deletion removed the correction")
}

func TestPreviewWithoutRangesHasTheKeysOfItsCommand(t *testing.T) {
	chunks := buildChunks(3)
	for otherKeys, isRefused := range map[*pb.KeyRange]bool{
		{Start: chunks[0].Start, End: chunks[0].End}: true, {Start: chunks[1].Start, End: chunks[1].End}: false, {Start: chunks[2].Start, End: chunks[2].End}: true,
	} {
		startedAt := time.Now().Add(-time.Hour)
		cluster := newTestClient(t, serveSchedulers(t, mockScheduler{
			changes: []*pb.Change{{Id: 1, AddedCount: 1, SubmittedAtUnixMilliseconds: startedAt.Add(time.Minute).UnixMilli(), Ranges: []*pb.KeyRange{otherKeys}}},
			submitChange: func(context.Context, *pb.SubmitChangeRequest) (*pb.Change, error) {
				return &pb.Change{AddedCount: 1, RemovedCount: 2}, nil
			},
		}))
		options := ChangeOptions{StartedAt: startedAt, AllowShrink: true, Replace: []*pb.KeyRange{{Start: chunks[2].Start, End: chunks[2].End}}}
		_, err := cluster.Submit(t.Context(), "events", chunks[:1], options)
		assert.Equal(t, isRefused, err != nil, "other keys %v: %v", otherKeys, err)
	}
}
