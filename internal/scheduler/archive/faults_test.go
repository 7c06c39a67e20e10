package archive_test

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/scheduler/archive"
)

var errInjected = errors.New("injected fault")

// workload is a leader's creation of an archive, writes, checkpoint and collection.
type workload struct {
	records           recordList
	committedCount    int
	acknowledgedCount int
}

func newWorkload() *workload { return &workload{records: generateRecords(5), committedCount: 1} }

// runSteps continues after a failed run, with the same writer or that of a new leader.
func (w *workload) runSteps(t *testing.T, writer *archive.Writer) error {
	ctx := t.Context()
	getState := func() archive.State { return newState(w.records[:w.committedCount], w.acknowledgedCount) }
	openSource := func() archive.CheckpointSource { return listSource(w.records[:w.committedCount]) }
	acknowledgeRecords := func(err error) error {
		if err == nil {
			w.acknowledgedCount = w.committedCount
		}
		w.committedCount = min(w.committedCount+1, len(w.records))
		return err
	}
	if w.acknowledgedCount == 0 {
		if err := acknowledgeRecords(writer.Adopt(ctx, getState(), openSource())); err != nil {
			return err
		}
	}
	appendRecord := func() error { return acknowledgeRecords(writer.Append(ctx, getState())) }
	markHead := func() error { return writer.RecordHeadNumber(ctx) }
	for _, step := range []func() error{
		appendRecord, markHead,
		func() error { return writer.AddCheckpoint(ctx, openSource) },
		appendRecord, appendRecord,
		func() error { return writer.Collect(ctx, uint64(w.acknowledgedCount)) },
		appendRecord, markHead,
	} {
		if err := step(); err != nil {
			return err
		}
	}
	return nil
}

func TestArchiveOnServers(t *testing.T) {
	runOnServers(t, func(t *testing.T, createFixture func(*testing.T) fixture) {
		var requestCount atomic.Int64
		require.NoError(t, newWorkload().runSteps(t, createFixture(t).countRequests(&requestCount).NewWriter()))
		for faultIndex := range int(requestCount.Load()) {
			for _, outcome := range []string{"lost request", "lost response", "delayed request"} {
				for _, isCrash := range []bool{false, true} {
					t.Run(fmt.Sprintf("%s %d crash=%t", outcome, faultIndex, isCrash), func(t *testing.T) {
						t.Parallel()
						checkFault(createFixture(t), faultIndex, outcome, isCrash)
					})
				}
			}
		}
		t.Run("two leaders", func(t *testing.T) { checkRacingLeaders(createFixture(t)) })
		t.Run("two recoveries", func(t *testing.T) { checkRacingSeals(createFixture(t)) })
	})
}

// checkFault fails one request. A delayed one reaches the store after the collection.
func checkFault(f fixture, faultIndex int, outcome string, isCrash bool) {
	t, work := f.t, newWorkload()
	delayedRequest, isInjected := func() error { return nil }, false
	store := &interceptedStore{ArchiveStore: f.store, intercept: func(index int, request func() error) error {
		switch {
		case index != faultIndex:
			return request()
		case outcome == "lost response":
			_ = request()
		case outcome == "delayed request":
			delayedRequest = request
		}
		isInjected = true
		return errInjected
	}}
	writer := archive.New(store, f.credentials).NewWriter()
	// A repetition can mask the failure of a read, but not of a write or a deletion.
	if err := work.runSteps(t, writer); err != nil || !store.hasFailedRead.Load() {
		require.ErrorIs(t, err, errInjected)
	}
	require.True(t, isInjected)
	loaded := f.loadRecords()
	require.GreaterOrEqual(t, len(loaded), work.acknowledgedCount)
	require.Equal(t, work.records[:len(loaded)], loaded)

	if isCrash {
		writer = f.NewWriter()
	}
	require.NoError(t, work.runSteps(t, writer))
	assert.Len(t, f.listKeys("checkpoints"), 1)
	assert.Equal(t, getSegmentKey(int(f.readHead().Checkpoint.FirstSegment)), f.listKeys("log")[0])
	_ = delayedRequest()
	assert.Equal(t, work.records, f.loadRecords())
}

func checkRacingLeaders(f fixture) {
	records := generateRecords(12)
	f.writeRecords(records[:1])
	writers := []*archive.Writer{f.NewWriter(), f.NewWriter()}
	for count := 2; count <= len(records); count++ {
		var group sync.WaitGroup
		for _, writer := range writers {
			group.Go(func() { assert.NoError(f.t, writer.Append(f.t.Context(), newState(records[:count], count-1))) })
		}
		group.Wait()
	}
	assert.Equal(f.t, records, f.loadRecords())
	assert.Len(f.t, f.listKeys("log"), len(records))
}

func checkRacingSeals(f fixture) {
	f.writeRecords(generateRecords(2))
	for epoch := uint64(1); epoch <= 5; epoch++ {
		head, results := f.readHead(), make([]error, 2)
		var group sync.WaitGroup
		for index := range results {
			group.Go(func() {
				_, results[index] = f.Seal(f.t.Context(), head, archive.Seal{Epoch: epoch, History: fmt.Sprint(epoch, index)})
			})
		}
		group.Wait()
		for index, err := range results {
			if f.readHead().History == fmt.Sprint(epoch, index) {
				assert.NoError(f.t, err)
			} else {
				assert.ErrorIs(f.t, err, archive.ErrConflict)
			}
		}
	}
}

func TestSealResolvesAnUnknownOutcome(t *testing.T) {
	f, records := newDirectoryFixture(t), generateRecords(3)
	f.writeRecords(records[:2])
	head, seal := f.readHead(), archive.Seal{Epoch: 1, History: "new", Records: [][]byte{[]byte(records[2])}}
	lossy := f.interceptRequests(func(index int, request func() error) error {
		if err := request(); index > 0 {
			return err
		}
		return errInjected
	})
	for range 2 {
		sealed, err := lossy.Seal(t.Context(), head, seal)
		require.NoError(t, err)
		assert.Equal(t, f.readHead().Hash, sealed.Hash)
	}
	assert.Equal(t, records, f.loadRecords())
}

// The slot of each former writer is collected, and in one case its predecessor, a seal, is not.
func TestWriteToACollectedSlotDoesNotCount(t *testing.T) {
	f, records := newDirectoryFixture(t), generateRecords(4)
	getState := func(count int, epoch uint64) archive.State {
		state := newState(records[:count], count-1)
		state.Epoch = epoch
		return state
	}
	firstWriter, secondWriter, currentWriter := f.writeRecords(records[:1]), f.NewWriter(), f.NewWriter()
	require.NoError(t, f.NewWriter().Append(t.Context(), getState(2, 0)))
	firstSeal, err := f.Seal(t.Context(), f.readHead(), archive.Seal{Epoch: 1, History: "first"})
	require.NoError(t, err)
	require.NoError(t, secondWriter.Append(t.Context(), getState(2, 1)))
	require.NoError(t, f.NewWriter().Append(t.Context(), getState(3, 1)))
	_, err = f.Seal(t.Context(), f.readHead(), archive.Seal{Epoch: 2, History: "second"})
	require.NoError(t, err)
	require.NoError(t, currentWriter.Append(t.Context(), getState(4, 2)))

	f.compactLog(currentWriter, records, 2)
	require.Equal(t, []string{getSegmentKey(3), getSegmentKey(5), getSegmentKey(7)}, f.listKeys("log"))
	assert.ErrorIs(t, firstWriter.Append(t.Context(), getState(2, 0)), archive.ErrFenced)
	assert.ErrorIs(t, secondWriter.Append(t.Context(), getState(3, 1)), archive.ErrFenced)
	f.compactLog(currentWriter, records, 2)
	_, err = f.Seal(t.Context(), firstSeal, archive.Seal{Epoch: 2, History: "delayed"})
	assert.ErrorIs(t, err, archive.ErrConflict)
	assert.Equal(t, records, f.loadRecords())
}

func TestLeaderThatLostCommitsIsRefused(t *testing.T) {
	f, records := newDirectoryFixture(t), generateRecords(4)
	writer := f.writeRecords(records)
	for range 2 {
		for _, rewound := range []recordList{records[:3], {records[0], "other", records[2], records[3], "record-5"}} {
			assert.ErrorIs(t, f.NewWriter().Append(t.Context(), newState(rewound, 1)), archive.ErrDiverged)
			assert.ErrorIs(t, f.NewWriter().Adopt(t.Context(), newState(rewound, 1), listSource(rewound)), archive.ErrDiverged)
		}
		f.compactLog(writer, records, 0)
	}
	assert.Equal(t, records, f.loadRecords())
}

func TestIdleWriterSeesASealAndRecordsAddresses(t *testing.T) {
	f, records := newDirectoryFixture(t), generateRecords(2)
	writer, state := f.writeRecords(records), newState(records, 2)
	require.NoError(t, writer.Append(t.Context(), state))
	assert.Len(t, f.listKeys("log"), 2)
	require.NoError(t, writer.ConfirmHead(t.Context(), state.Schedulers))
	state.Schedulers = map[string]string{"s1": "127.0.0.1:7400"}
	require.ErrorIs(t, writer.ConfirmHead(t.Context(), state.Schedulers), archive.ErrConflict)
	require.NoError(t, writer.Append(t.Context(), state))
	assert.Equal(t, state.Schedulers, f.readHead().Schedulers)
	_, err := f.Seal(t.Context(), f.readHead(), archive.Seal{Epoch: 1, History: "new"})
	require.NoError(t, err)
	assert.ErrorIs(t, writer.ConfirmHead(t.Context(), state.Schedulers), archive.ErrConflict)
	assert.ErrorIs(t, writer.Append(t.Context(), state), archive.ErrFenced)
}

func TestCollectionDuringALoadIsNoDamage(t *testing.T) {
	for collectionIndex := range 13 {
		f, records := newDirectoryFixture(t), generateRecords(3)
		writer := f.writeRecords(records)
		reader := f
		reader.Archive = f.interceptRequests(func(index int, request func() error) error {
			if index == collectionIndex {
				f.compactLog(writer, records, 0)
			}
			return request()
		})
		assert.Equal(t, records, reader.loadRecords())
		assert.Len(t, f.listKeys("log"), 1)
	}
}
