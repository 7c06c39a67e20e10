package reports

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/fathom-archive/chunksched/internal/transport/pki"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func TestLargeReportsDisplaceNoSmallOne(t *testing.T) {
	route := &leaderQueue{batches: make(chan *pb.ReportBatch, maxQueuedBatches)}
	large := &pb.WorkerReport{DiskError: strings.Repeat("x", 2<<20)}
	for range 100 {
		route.queueBatch(&pb.ReportBatch{Workers: []*pb.WorkerReport{{Name: "healthy"}, large}})
	}
	require.Len(t, route.batches, 100)
	byteCount := 0
	for range 100 {
		batch := <-route.batches
		byteCount += proto.Size(batch)
		assert.Equal(t, "healthy", batch.Workers[0].Name)
	}
	assert.Less(t, byteCount, maxQueuedBatchBytes)
}

func TestLargeReportDelaysTheNextStreamByOneHeartbeat(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiters, worker, startedAt := NewLimiters(), pki.Identity{Name: "worker"}, time.Now()
		for range 11 {
			limiter := limiters.GetLimiter(worker, time.Second)
			require.NoError(t, limiter.Wait(t.Context()))
			ChargeReport(limiter, &pb.WorkerReport{DiskError: strings.Repeat("x", 4<<20)})
		}
		assert.InDelta(t, 9, time.Since(startedAt).Seconds(), 0.1)
	})
}

func TestMergeBatchesKeepsOrderAndNewestID(t *testing.T) {
	queue := make(chan *pb.ReportBatch, 3)
	expected := &pb.ReportBatch{Id: &pb.BatchID{Sequence: 2}}
	for sequence := range uint64(3) {
		report := &pb.WorkerReport{Sequence: sequence}
		queue <- &pb.ReportBatch{Id: &pb.BatchID{Sequence: sequence}, Workers: []*pb.WorkerReport{report}}
		expected.Workers = append(expected.Workers, report)
	}
	merged, _ := mergeBatches(<-queue, queue)
	assert.True(t, proto.Equal(expected, merged))
}
