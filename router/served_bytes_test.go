package router

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func TestServedBytesCountOnceAlthoughRequestsAndResponsesAreLost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		router, err := New(Config{})
		require.NoError(t, err)
		var lastSequence uint64
		expected, actual := map[string]int64{}, map[string]int64{}
		report := func(_ context.Context, request *pb.ReportServedBytesRequest) error {
			if rand.IntN(3) == 0 && !request.IsFinal {
				return errors.New("the request is lost")
			}
			if request.Batch.Sequence > lastSequence {
				lastSequence = request.Batch.Sequence
				for index, name := range request.Workers {
					actual[name] += request.ByteCounts[index]
				}
			}
			if rand.IntN(3) == 0 {
				return errors.New("the response is lost")
			}
			return nil
		}
		ctx, cancel := context.WithCancel(t.Context())
		go router.reportServedBytes(ctx, report)
		for index := range 1000 {
			time.Sleep(time.Second)
			worker := &Worker{ID: uint32(index % 50), Name: fmt.Sprint("w", index%50)}
			router.served.addBytes(worker, int64(index))
			expected[worker.Name] += int64(index)
		}
		cancel()
		synctest.Wait()
		assert.Equal(t, expected, actual)
	})
}

// The interval is what a crash of the gateway can lose.
func TestServedBytesOf2000WorkersAreReportedAboutEachMinute(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		router, err := New(Config{})
		require.NoError(t, err)
		reportedAt, entryCount := time.Now(), 0
		ctx, cancel := context.WithCancel(t.Context())
		go router.reportServedBytes(ctx, func(ctx context.Context, request *pb.ReportServedBytesRequest) error {
			assert.LessOrEqual(t, time.Since(reportedAt), 63*time.Second)
			reportedAt, entryCount = time.Now(), entryCount+len(request.Workers)
			return ctx.Err()
		})
		// One of 300 gateways has 133 of 40,000 reads a second.
		const seconds, readsPerSecond = 1800, 133
		for range seconds {
			time.Sleep(time.Second)
			for range readsPerSecond {
				id := rand.Uint32N(2000)
				router.served.addBytes(&Worker{ID: id, Name: fmt.Sprint("w", id)}, 1)
			}
		}
		cancel()
		synctest.Wait()
		t.Logf("%d entries a second", entryCount/seconds)
		assert.Less(t, entryCount/seconds, 45)
	})
}

func BenchmarkCountServedBytes(b *testing.B) {
	workers := make([]Worker, 20_000)
	for index := range workers {
		workers[index] = Worker{ID: uint32(index), Name: fmt.Sprintf("operator-%d.%08x", index/10, rand.Uint32())}
	}
	var counter servedCounter
	b.RunParallel(func(iterations *testing.PB) {
		for iterations.Next() {
			counter.addBytes(&workers[rand.IntN(len(workers))], 1000)
		}
	})
}
