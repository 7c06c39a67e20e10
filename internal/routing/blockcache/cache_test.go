package blockcache

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/chunk/rows"
)

var errTimeout, errUnavailable = errors.New("timeout"), errors.New("unavailable")

// testObject has bytes, or the rows of key i at data[offsets[i]:offsets[i+1]].
type testObject struct {
	key     Key
	data    []byte
	offsets []int
	// latency precedes each answer, and failureCount of them fail.
	latency                                        time.Duration
	failureCount, openCount, closeCount, sentCount atomic.Int64
}

func newBytesObject(size int) *testObject {
	o := &testObject{data: make([]byte, size)}
	random := rand.NewChaCha8([32]byte{byte(size)})
	_, _ = random.Read(o.data)
	o.key = Key{Root: [32]byte(o.data), Size: int64(size)}
	return o
}

// newRowsObject has keys without a row, keys whose rows fill several blocks, and rows longer than a block.
func newRowsObject(random *rand.Rand, keyCount int) *testObject {
	o := &testObject{offsets: []int{0}}
	for key := range keyCount {
		rowCount, paddingSize := random.IntN(4), random.IntN(2000)
		switch random.IntN(100) {
		case 0:
			rowCount = 300
		case 1:
			paddingSize = random.IntN(3 * maxBlockSize)
		}
		for index := range rowCount {
			o.data = fmt.Appendf(o.data, `{"index":%d,"padding":"%s","key":%d}`+"\n", index, strings.Repeat("x", paddingSize), key)
		}
		o.offsets = append(o.offsets, len(o.data))
	}
	o.key = Key{Size: int64(len(o.data)), KeyField: "key"}
	return o
}

func (o *testObject) getRange(from, to int64) []byte {
	if o.offsets != nil {
		return o.data[o.offsets[from]:o.offsets[to]]
	}
	return o.data[from:to]
}

type testSource struct {
	*testObject
	deadline time.Time
}

func (s *testSource) OpenStream(ctx context.Context, from, to int64, _ bool) (Stream, error) {
	s.openCount.Add(1)
	select {
	case <-time.After(s.latency):
	case <-time.After(time.Until(s.deadline)):
		return nil, errTimeout
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	if s.failureCount.Add(-1) >= 0 {
		return nil, errUnavailable
	}
	return &testStream{s.testObject, s.getRange(from, to)}, nil
}

func (s *testSource) CanShare(Source) bool                   { return true }
func (s *testSource) SharesFailure(_ Source, err error) bool { return errors.Is(err, errUnavailable) }
func (s *testSource) GetDeadline() time.Time                 { return s.deadline }
func (s *testSource) NewTimeoutError() error                 { return errTimeout }

type testStream struct {
	object *testObject
	unread []byte
}

func (s *testStream) WorkerName() string { return "worker" }
func (s *testStream) Close() error       { s.object.closeCount.Add(1); return nil }

func (s *testStream) Read(buffer []byte) (int, error) {
	count := copy(buffer, s.unread)
	s.object.sentCount.Add(int64(count))
	if s.unread = s.unread[count:]; len(s.unread) == 0 {
		return count, io.EOF
	}
	return count, nil
}

func (o *testObject) openRange(ctx context.Context, cache *Cache, from, to int64, timeout time.Duration) (*Reader, error) {
	return cache.Open(ctx, Request{Key: o.key, From: from, To: to, BytesPerKey: 1, Source: &testSource{o, time.Now().Add(timeout)}})
}

// checkRange returns an error unless the cache returns exactly the range.
func (o *testObject) checkRange(ctx context.Context, cache *Cache, from, to int64, timeout time.Duration) error {
	reader, err := o.openRange(ctx, cache, from, to, timeout)
	if err != nil {
		return err
	}
	defer reader.Close()
	buffer, expected := make([]byte, 50_000), o.getRange(from, to)
	for {
		count, err := reader.Read(buffer)
		if !bytes.HasPrefix(expected, buffer[:count]) || errors.Is(err, io.EOF) && count < len(expected) {
			return fmt.Errorf("range [%d, %d) is wrong %d bytes before its end", from, to, len(expected))
		}
		if expected = expected[count:]; errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
	}
}

func (o *testObject) requireRange(t *testing.T, cache *Cache, from, to int64) {
	t.Helper()
	require.NoError(t, o.checkRange(t.Context(), cache, from, to, time.Hour))
}

func requireIdle(t *testing.T, cache *Cache) {
	t.Helper()
	synctest.Wait()
	require.Zero(t, cache.pinnedSize)
	require.Zero(t, cache.reservedSize)
	for _, cached := range cache.objects {
		require.Empty(t, cached.fetches)
		require.NotZero(t, cached.blocks.Len())
	}
}

func TestConcurrentReadsAreExactAtAnyCapacity(t *testing.T) {
	for seed := range uint64(8) {
		synctest.Test(t, func(t *testing.T) {
			cache := New(256 << 10 << (seed % 8))
			objects := []*testObject{newBytesObject(2 << 20), newRowsObject(rand.New(rand.NewPCG(seed, 0)), 400)}
			var readers sync.WaitGroup
			for index := range uint64(8) {
				readers.Go(func() {
					random := rand.New(rand.NewPCG(seed, index+1))
					for range 25 {
						o, keyCount := objects[0], int64(2<<20)
						if random.IntN(2) == 0 {
							o, keyCount = objects[1], 400
						}
						from := random.Int64N(keyCount)
						to := from + 1 + random.Int64N(keyCount-from)>>random.IntN(10)
						assert.NoError(t, o.checkRange(t.Context(), cache, from, to, time.Hour))
						assert.LessOrEqual(t, cache.GetStatistics().Size, cache.capacity)
					}
				})
			}
			readers.Wait()
			requireIdle(t, cache)
		})
	}
}

func TestMissTakesOneRequestFromFirstToLastGap(t *testing.T) {
	cache, o := New(64<<20), newBytesObject(4<<20)
	for _, start := range []int64{0, 1 << 20, 2 << 20} {
		o.requireRange(t, cache, start, start+500_000)
	}
	o.openCount.Store(0)
	o.sentCount.Store(0)
	o.requireRange(t, cache, 100, 2<<20+400_000)
	assert.EqualValues(t, 1, o.openCount.Load())
	assert.EqualValues(t, 2<<20-500_000, o.sentCount.Load())
	o.requireRange(t, cache, 7, 2<<20+499_999)
	assert.EqualValues(t, 1, o.openCount.Load())
}

func TestRowsOfOtherKeyRangesAreHits(t *testing.T) {
	cache, o := New(64<<20), newRowsObject(rand.New(rand.NewPCG(1, 1)), 400)
	o.requireRange(t, cache, 0, 400)
	for key := range int64(399) {
		o.requireRange(t, cache, key, key+2)
	}
	assert.EqualValues(t, 1, o.openCount.Load())
}

func TestCrowdSharesOneFetch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cache, o := New(64<<20), newBytesObject(4<<20)
		o.latency = time.Second
		var readers sync.WaitGroup
		for range 200 {
			readers.Go(func() { assert.NoError(t, o.checkRange(t.Context(), cache, 0, 4<<20, time.Hour)) })
		}
		readers.Wait()
		assert.EqualValues(t, 1, o.openCount.Load())
		assert.EqualValues(t, 199, cache.GetStatistics().Merges)
		requireIdle(t, cache)
	})
}

func TestFetchOutlastsTheReaderThatStartedIt(t *testing.T) {
	for name, test := range map[string]struct {
		cancelDelay, timeout time.Duration
		expectedError        error
		expectedOpenCount    int64
	}{
		"cancelled": {time.Second, time.Hour, context.Canceled, 1},
		"deadline":  {time.Hour, time.Second, errTimeout, 2},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				cache, o := New(64<<20), newBytesObject(1<<20)
				o.latency = 2 * time.Second
				ctx, cancel := context.WithCancel(t.Context())
				defer time.AfterFunc(test.cancelDelay, cancel).Stop()
				go func() { assert.ErrorIs(t, o.checkRange(ctx, cache, 0, 1<<20, test.timeout), test.expectedError) }()
				synctest.Wait()
				o.requireRange(t, cache, 0, 1<<20)
				assert.Equal(t, test.expectedOpenCount, o.openCount.Load())
				requireIdle(t, cache)
			})
		})
	}
}

func TestStalledReaderDelaysNobodyAndLastOneEndsFetch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cache, o := New(2<<20), newBytesObject(16<<20)
		stalled, err := o.openRange(t.Context(), cache, 0, 16<<20, time.Hour)
		require.NoError(t, err)
		synctest.Wait()
		assert.LessOrEqual(t, o.sentCount.Load(), int64(2*maxBlockSize))
		o.requireRange(t, cache, 0, 16<<20)
		assert.EqualValues(t, 1, o.openCount.Load())

		// The first blocks are evicted by now.
		actual := make([]byte, 1<<20)
		_, err = io.ReadFull(stalled, actual)
		require.NoError(t, err)
		assert.True(t, bytes.Equal(o.data[:1<<20], actual))
		stalled.Close()
		requireIdle(t, cache)
		assert.EqualValues(t, 2, o.closeCount.Load())
	})
}

func TestReaderKeepsItsDeadlineWhileSharingAndOnHits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cache, o := New(64<<20), newBytesObject(1<<20)
		o.latency = time.Minute
		go func() { assert.NoError(t, o.checkRange(t.Context(), cache, 0, 100, time.Hour)) }()
		synctest.Wait()
		startedAt := time.Now()
		assert.ErrorIs(t, o.checkRange(t.Context(), cache, 0, 100, time.Second), errTimeout)
		assert.Equal(t, time.Second, time.Since(startedAt))

		o.requireRange(t, cache, 0, 100)
		reader, err := o.openRange(t.Context(), cache, 0, 100, time.Second)
		require.NoError(t, err)
		defer reader.Close()
		require.True(t, reader.IsHit())
		time.Sleep(time.Second)
		_, err = reader.Read(make([]byte, 1))
		assert.ErrorIs(t, err, errTimeout)
	})
}

func TestLateReadersShareOneRetryOfFailedFetch(t *testing.T) {
	for failureCount, expected := range map[int64]error{1: nil, 100: errUnavailable} {
		synctest.Test(t, func(t *testing.T) {
			cache, o := New(64<<20), newBytesObject(1<<20)
			o.latency = time.Second
			o.failureCount.Store(failureCount)
			var readers sync.WaitGroup
			readers.Go(func() { assert.ErrorIs(t, o.checkRange(t.Context(), cache, 0, 100, time.Hour), errUnavailable) })
			synctest.Wait()
			for range 20 {
				readers.Go(func() { assert.ErrorIs(t, o.checkRange(t.Context(), cache, 0, 100, time.Hour), expected) })
			}
			readers.Wait()
			assert.EqualValues(t, 2, o.openCount.Load())
			requireIdle(t, cache)
		})
	}
}

func TestLargeReadsLeaveHotBlocksAndValues(t *testing.T) {
	cache, hot, large := New(8<<20), newBytesObject(4<<20), newBytesObject(64<<20+1)
	valueKey := ValueKey{Name: "footer"}
	cache.AddValue(valueKey, "parsed", 1<<20)
	require.Equal(t, "parsed", cache.GetValue(valueKey))
	hot.requireRange(t, cache, 0, 4<<20)
	hot.requireRange(t, cache, 0, 4<<20)
	for range 3 {
		large.requireRange(t, cache, 0, 64<<20)
	}
	hot.requireRange(t, cache, 0, 4<<20)
	assert.EqualValues(t, 1, hot.openCount.Load())
	assert.Equal(t, "parsed", cache.GetValue(valueKey))
	assert.Nil(t, cache.GetValue(ValueKey{Name: "footer", Version: 2}))
}

func TestStalledReadersStayWithinCapacity(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cache, o := New(4<<20), newBytesObject(64<<20)
		var readers []*Reader
		for index := range int64(100) {
			reader, err := o.openRange(t.Context(), cache, index<<19, (index+1)<<19, time.Hour)
			require.NoError(t, err)
			readers = append(readers, reader)
			synctest.Wait()
			require.LessOrEqual(t, cache.GetStatistics().Size, cache.capacity)
		}
		assert.Greater(t, cache.GetStatistics().Bypasses, int64(80))
		for index, reader := range readers {
			actual, err := io.ReadAll(reader)
			require.NoError(t, err)
			require.True(t, bytes.Equal(o.data[index<<19:][:1<<19], actual))
			reader.Close()
		}
		requireIdle(t, cache)
	})
}

func TestAdjacentSmallReadsAreCoalescedAndDistantOnesAreNot(t *testing.T) {
	for stride, expected := range map[int64]struct{ maxOpenCount, maxSentCount int64 }{
		3000: {20, 1000*3000 + maxShareDistance}, 20_000: {1000, 1000 * 2000},
	} {
		for _, isConcurrent := range []bool{false, true} {
			synctest.Test(t, func(t *testing.T) {
				cache, o := New(1<<30), newBytesObject(20<<20)
				o.latency = time.Second
				var readers sync.WaitGroup
				for index := range int64(1000) {
					readers.Go(func() {
						assert.NoError(t, o.checkRange(t.Context(), cache, index*stride, index*stride+2000, time.Hour))
					})
					if synctest.Wait(); !isConcurrent {
						readers.Wait()
					}
				}
				readers.Wait()
				requireIdle(t, cache)
				assert.LessOrEqual(t, o.openCount.Load(), expected.maxOpenCount)
				assert.LessOrEqual(t, o.sentCount.Load(), expected.maxSentCount)
			})
		}
	}
}

func TestCrowdSharesRowThatExceedsTheCapacity(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const capacity = 8 << 20
		cache, o := New(capacity), &testObject{offsets: []int{0}, latency: time.Second}
		cache.LongRowCapacity = 7 * rows.MaxLineSize
		for key, paddingSize := range []int{10, rows.MaxLineSize - 100, 10} {
			o.data = fmt.Appendf(o.data, `{"key":%d,"padding":"%s"}`+"\n", key, strings.Repeat("x", paddingSize))
			o.offsets = append(o.offsets, len(o.data))
		}
		o.key = Key{Size: int64(len(o.data)), KeyField: "key"}
		var readers sync.WaitGroup
		for range 30 {
			readers.Go(func() { assert.NoError(t, o.checkRange(t.Context(), cache, 0, 3, time.Hour)) })
		}
		readers.Wait()
		requireIdle(t, cache)
		assert.EqualValues(t, 1, o.openCount.Load())
		assert.LessOrEqual(t, cache.GetStatistics().Size, int64(capacity))
	})
}
