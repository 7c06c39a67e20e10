package placement_test

import (
	"bytes"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/checkpoint"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement/placementtest"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func TestRecoveryCountsNoArchivedBatchAgain(t *testing.T) {
	archived := catalog.New()
	f := placementtest.New(t, func(_ *pb.Command, result *placement.Result) {
		for _, record := range result.Records {
			require.NoError(t, archived.Replay(record))
		}
	})
	workers := []uint32{f.AddWorkers(1, 1000)[0].ID()}
	batches := []*pb.ServedBatch{{Process: 1, Sequence: 1}, {Process: 2, Sequence: 1}, {Process: 1, Sequence: 2}, {Process: 1, Sequence: 3}}
	for index, batch := range batches {
		f.MustRun(&pb.Command{Command: &pb.Command_ServedBytes{ServedBytes: &pb.ServedBytes{Batches: []*pb.ServedBatch{batch}, Workers: workers, ByteCounts: []int64{10}}}})
		if index < 3 {
			f.MustRun(&pb.Command{Command: &pb.Command_CloseUsage{CloseUsage: &pb.CloseUsage{Workers: workers}}})
		}
	}
	var encoded bytes.Buffer
	require.NoError(t, checkpoint.EncodeCatalog(&encoded, placement.NewFromCatalog(archived).BeginCheckpoint(), new(sync.Mutex)))
	loaded, err := checkpoint.DecodeCatalog(&encoded)
	require.NoError(t, err)
	recovered := placement.NewFromCatalog(loaded)
	require.NoError(t, recovered.BeginRecovery(1, 0))
	for index, batch := range batches {
		require.Equal(t, index < 3, recovered.HasServedBatch(batch), "batch %d", index)
	}
}
