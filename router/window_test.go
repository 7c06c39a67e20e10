package router

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
)

const testRoundTrip = 50 * time.Millisecond

// sequenceModel runs OpenInOrder in virtual time.
type sequenceModel struct {
	chunkCount int
	isEngine   bool
	// openChunk takes the time of an open, and readChunk, which may be nil, that of the loop body.
	openChunk func(index int) error
	readChunk func(index, openCount int)
}

// runSequence returns the elapsed time, and the greatest number of open chunks.
func (m sequenceModel) runSequence(t *testing.T) (elapsed time.Duration, maxOpenCount int) {
	startedAt, listedCount, index := time.Now(), 0, 0
	chunks := func(yield func(*Chunk) bool) {
		for listedCount < m.chunkCount && yield(&Chunk{Start: int64(listedCount), Size: 1 << 20}) {
			listedCount++
		}
	}
	for reader, err := range OpenInOrder(t.Context(), chunks, func(_ context.Context, chunk *Chunk) (*Reader, error) {
		return &Reader{size: chunk.Start, isProven: !m.isEngine}, m.openChunk(int(chunk.Start))
	}) {
		if !assert.NoError(t, err) || !assert.EqualValues(t, index, reader.Size()) {
			break
		}
		openCount := listedCount - 1 - index
		maxOpenCount = max(maxOpenCount, openCount)
		if m.readChunk != nil {
			m.readChunk(index, openCount)
		}
		index++
	}
	assert.Equal(t, m.chunkCount, index)
	t.Log(time.Since(startedAt), maxOpenCount)
	return time.Since(startedAt), maxOpenCount
}

func openDistantChunk(int) error { time.Sleep(testRoundTrip); return nil }

func TestWindowGrowsWithTheDistance(t *testing.T) {
	for name, test := range map[string]struct {
		model sequenceModel
		limit time.Duration
	}{
		"rows":   {sequenceModel{openChunk: openDistantChunk}, 500 * time.Millisecond},
		"engine": {sequenceModel{openChunk: openDistantChunk, isEngine: true}, 500 * time.Millisecond},
		"three sites": {sequenceModel{openChunk: func(index int) error {
			time.Sleep([]time.Duration{5, 90, 180}[rand.New(rand.NewPCG(uint64(index), 1)).IntN(3)] * time.Millisecond)
			return nil
		}}, 3 * time.Second},
	} {
		synctest.Test(t, func(t *testing.T) {
			test.model.chunkCount = 1000
			elapsed, _ := test.model.runSequence(t)
			assert.Less(t, elapsed, test.limit, name)
		})
	}
}

func TestWindowStaysSmallIfOpensQueue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		engineSlots := make(chan struct{}, 3)
		_, maxOpenCount := sequenceModel{chunkCount: 2000, openChunk: func(int) error {
			engineSlots <- struct{}{}
			time.Sleep(time.Second)
			<-engineSlots
			return nil
		}}.runSequence(t)
		assert.LessOrEqual(t, maxOpenCount, 16)
	})
}

func TestWindowShrinksForASlowCaller(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, maxOpenCount := sequenceModel{chunkCount: 2000, openChunk: openDistantChunk, readChunk: func(index, openCount int) {
			if index > 500 {
				time.Sleep(time.Second)
			}
			if index > 1500 {
				assert.LessOrEqual(t, openCount, minWindowSize)
			}
		}}.runSequence(t)
		assert.Equal(t, maxWindowSize, maxOpenCount)
	})
}

func TestOverloadByTheWindowFailsNoQuery(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var runningCount, refusalCount atomic.Int32
		elapsed, _ := sequenceModel{chunkCount: 1000, openChunk: func(int) error {
			isRefused := runningCount.Add(1) > 20
			time.Sleep(testRoundTrip / 2)
			runningCount.Add(-1)
			time.Sleep(testRoundTrip / 2)
			if isRefused {
				refusalCount.Add(1)
				return ErrOverloaded
			}
			return nil
		}}.runSequence(t)
		assert.Positive(t, refusalCount.Load())
		assert.Less(t, elapsed, 1000/minWindowSize*testRoundTrip)
	})
}

func TestWindowsShareTheirMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const sequenceCount = 50
		var sequences sync.WaitGroup
		var runningCount atomic.Int64
		limit := sequenceCount*minWindowSize + maxReadAheadBytes/estimateUnreadMemory(nil, true)
		for range sequenceCount {
			sequences.Go(func() {
				sequenceModel{chunkCount: 300, isEngine: true, openChunk: func(index int) error {
					assert.LessOrEqual(t, runningCount.Add(1), limit)
					defer runningCount.Add(-1)
					return openDistantChunk(index)
				}}.runSequence(t)
			})
		}
		sequences.Wait()
		assert.Zero(t, readAheadBytes.Load())
	})
}
