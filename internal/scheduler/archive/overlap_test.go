package archive_test

import (
	"context"
	"fmt"
	"maps"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/origin"
	"github.com/fathom-archive/chunksched/internal/scheduler/archive"
)

// recordStream is a leader that commits one more of records during each write.
type recordStream struct {
	records                        recordList
	committedCount, confirmedCount int
}

func (s *recordStream) buildState() archive.State {
	state := newState(s.records[:s.committedCount], s.confirmedCount)
	state.OnConfirmed = func(sequence uint64) { s.confirmedCount = int(sequence) }
	state.Extend = func() (archive.State, bool) {
		if s.committedCount == len(s.records) {
			return archive.State{}, false
		}
		s.committedCount++
		return s.buildState(), true
	}
	return state
}

// awaitingStore answers the listing after each segment only once the next one is stored, or the last.
type awaitingStore struct {
	origin.ArchiveStore
	lastKey string
	stored  chan struct{}
}

func (s *awaitingStore) Create(ctx context.Context, key string, content []byte) error {
	err := s.ArchiveStore.Create(ctx, key, content)
	if s.stored <- struct{}{}; key == s.lastKey {
		close(s.stored)
	}
	return err
}

func (s *awaitingStore) List(ctx context.Context, directory, after string) ([]string, error) {
	if s.stored != nil {
		<-s.stored
	}
	return s.ArchiveStore.List(ctx, directory, after)
}

func TestWriteOverlapsTheListingOfItsPredecessor(t *testing.T) {
	f, records := newDirectoryFixture(t), generateRecords(6)
	f.writeRecords(records[:1])
	store := &awaitingStore{ArchiveStore: f.store, lastKey: getSegmentKey(6)}
	writer := archive.New(store, f.credentials).NewWriter()
	require.NoError(t, writer.Append(t.Context(), newState(records[:1], 1)))

	store.stored = make(chan struct{}, len(records))
	stream := &recordStream{records: records, committedCount: 2, confirmedCount: 1}
	state := stream.buildState()
	// The first listing must await the second write.
	state.OnStored = func(uint64) { <-store.stored }
	require.NoError(t, writer.Append(t.Context(), state))
	assert.Equal(t, 5, stream.confirmedCount, "the result confirms the last segment")
	assert.True(t, f.readHead().OverlapsPredecessor)
	assert.Equal(t, records, f.loadRecords())
}

func TestOverlappingWritesOutlastAFaultInEachRequest(t *testing.T) {
	credentials := issueScheduler(t)
	for faultIndex := range 24 {
		for _, outcome := range []string{"lost request", "lost response", "delayed request"} {
			for _, isCrash := range []bool{false, true} {
				t.Run(fmt.Sprintf("%s %d crash=%t", outcome, faultIndex, isCrash), func(t *testing.T) {
					f, _ := newMemoryFixture(t, credentials)
					checkOverlapFault(f, faultIndex, outcome, isCrash)
				})
			}
		}
	}
}

func checkOverlapFault(f fixture, faultIndex int, outcome string, isCrash bool) {
	t, records, delayedRequest := f.t, generateRecords(8), func() error { return nil }
	f.writeRecords(records[:1])
	writer := f.interceptRequests(func(index int, request func() error) error {
		switch {
		case index != faultIndex:
			return request()
		case outcome == "lost response":
			_ = request()
		case outcome == "delayed request":
			delayedRequest = request
		}
		return errInjected
	}).NewWriter()
	stream := &recordStream{records: records, committedCount: 2, confirmedCount: 1}
	if err := writer.Append(t.Context(), stream.buildState()); err != nil {
		require.ErrorIs(t, err, errInjected)
	}
	loaded := f.loadRecords()
	require.GreaterOrEqual(t, len(loaded), stream.confirmedCount)
	require.Equal(t, records[:len(loaded)], loaded)

	if isCrash {
		writer = f.NewWriter()
	}
	stream.committedCount = len(records)
	require.NoError(t, writer.Append(t.Context(), stream.buildState()))
	_ = delayedRequest()
	assert.Equal(t, records, f.loadRecords())
}

func TestOverlappingWritesToCollectedSlotsDoNotCount(t *testing.T) {
	for _, isFloorDamaged := range []bool{false, true} {
		f, store := newMemoryFixture(t, issueScheduler(t))
		records := generateRecords(8)
		fenced, current := f.writeRecords(records[:1]), f.NewWriter()
		for count := 2; count <= len(records); count++ {
			require.NoError(t, current.Append(t.Context(), newState(records[:count], count-1)))
		}
		_, err := f.Seal(t.Context(), f.readHead(), archive.Seal{Epoch: 1, History: "new"})
		require.NoError(t, err)
		current, state := f.NewWriter(), newState(records, len(records))
		state.Epoch = 1
		require.NoError(t, current.Append(t.Context(), state))
		f.compactLog(current, records, 1)

		stream := &recordStream{records: records, committedCount: 2, confirmedCount: 1}
		require.ErrorIs(t, fenced.Append(t.Context(), stream.buildState()), archive.ErrFenced)
		assert.Equal(t, 1, stream.confirmedCount)
		expectedKeys := []string{getSegmentKey(2), getSegmentKey(3), getSegmentKey(9), getSegmentKey(10)}
		assert.Equal(t, expectedKeys, f.listKeys("log"))
		if isFloorDamaged {
			// Only the two segments of the fenced writer remain visible.
			store.objects[f.listKeys("floors")[0]] = []byte("damaged")
			for _, key := range append(f.listKeys("checkpoints"), getSegmentKey(9), getSegmentKey(10)) {
				store.isUnlisted[key] = true
			}
			_, err := f.ReadHead(t.Context())
			assert.ErrorIs(t, err, archive.ErrDamaged)
		} else {
			assert.Equal(t, records, f.loadRecords())
		}
	}
}

// An empty store appears below an absent mount. A leader that continued its two segments would lose their successors.
func TestOverlappingWritesToAnEmptyStoreAreNoHead(t *testing.T) {
	f, store := newMemoryFixture(t, issueScheduler(t))
	records := generateRecords(6)
	writer := f.writeRecords(records[:3])
	original := maps.Clone(store.objects)
	clear(store.objects)
	stream := &recordStream{records: records, committedCount: 4, confirmedCount: 3}
	require.ErrorIs(t, writer.Append(t.Context(), stream.buildState()), archive.ErrDamaged)
	require.Equal(t, []string{getSegmentKey(4), getSegmentKey(5)}, f.listKeys("log"))
	assert.ErrorIs(t, f.NewWriter().Append(t.Context(), stream.buildState()), archive.ErrDamaged)
	assert.Equal(t, 3, stream.confirmedCount)

	store.objects = original
	require.NoError(t, writer.Append(t.Context(), stream.buildState()))
	assert.Equal(t, records, f.loadRecords())
}

func TestOverlappingHeadNeedsNoCollectedSegment(t *testing.T) {
	f, _ := newMemoryFixture(t, issueScheduler(t))
	records := generateRecords(5)
	writer := f.writeRecords(records[:3])
	openSource := func() archive.CheckpointSource { return listSource(records[:3]) }
	require.NoError(t, writer.AddCheckpoint(t.Context(), openSource))
	stream := &recordStream{records: records, committedCount: 4, confirmedCount: 3}
	require.NoError(t, writer.Append(t.Context(), stream.buildState()))
	require.NoError(t, writer.Collect(t.Context(), 5))
	require.Equal(t, []string{getSegmentKey(4), getSegmentKey(5)}, f.listKeys("log"))
	assert.Equal(t, records, f.loadRecords())
}

func TestWriterThatASuccessorHasPassedReadsTheHead(t *testing.T) {
	f, records := newDirectoryFixture(t), generateRecords(4)
	deposed := f.writeRecords(records[:1])
	require.NoError(t, f.NewWriter().Append(t.Context(), newState(records[:3], 1)))
	require.NoError(t, deposed.Append(t.Context(), newState(records, 3)))
	assert.Equal(t, records, f.loadRecords())
}
