package scan

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/chunk/index"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// answerAfterOneSecond has no rows, and holds the memory of its request.
func answerAfterOneSecond(_ context.Context, request IndexRequest) (IndexAnswer, error) {
	time.Sleep(time.Second)
	return IndexAnswer{Plan: &IndexPlan{header: &pb.IndexHeader{}}, Size: request.MaxSize}, nil
}

func TestPiecesGetTheMemoryForReadingAheadInKeyOrder(t *testing.T) {
	const pieceCount, concurrentCount = 64, 8
	scanIndex := func(ctx context.Context, request IndexRequest) (answer IndexAnswer, _ error) {
		if request.IsPiece {
			return answerAfterOneSecond(ctx, request)
		}
		for key := range int64(pieceCount) {
			keys := index.KeySpan{Start: key, End: key + 1}
			answer.Pieces = append(answer.Pieces, IndexRequest{keys, maxTaskReadAhead / concurrentCount, true})
		}
		return answer, nil
	}
	synctest.Test(t, func(t *testing.T) {
		startedAt := time.Now()
		_, err := runRequest(t, newRequest(t, nil, nil, Chunk{End: pieceCount, ScanIndex: scanIndex}))
		require.NoError(t, err)
		assert.Less(t, time.Since(startedAt), (pieceCount/concurrentCount+1)*time.Second)
	})
}

func TestLongScanAsksMoreChunksAtOnceOnlyWithFreeMemory(t *testing.T) {
	chunks := make([]Chunk, maxIndexPlanCount+maxExtraPlanCount)
	for number := range chunks {
		chunks[number] = Chunk{Start: int64(number), End: int64(number + 1), ScanIndex: answerAfterOneSecond}
	}
	for memoryLimit, expectedRoundTrips := range map[int]float64{1 << 30: 1, 128 << 20: 4} {
		synctest.Test(t, func(t *testing.T) {
			request, startedAt := newRequest(t, nil, nil, chunks...), time.Now()
			request.Resources, request.IndexedChunkCount = newResources(memoryLimit), len(chunks)
			_, err := runRequest(t, request)
			require.NoError(t, err)
			assert.InDelta(t, expectedRoundTrips, time.Since(startedAt).Seconds(), 0.5)
		})
	}
}
