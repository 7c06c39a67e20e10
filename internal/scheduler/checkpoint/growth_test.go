package checkpoint_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement/placementtest"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// BenchmarkAppendsWithMerges reports the state's size after each half million appends, which are merged in thousands.
func BenchmarkAppendsWithMerges(b *testing.B) {
	const appendCount, appendsPerMerge, appendsPerSample = 2_000_000, 1000, 500_000
	for b.Loop() {
		f := placementtest.New(b, nil)
		workers, emptyHeap := f.AddWorkers(3, 1<<40), measureHeap()
		// Unlike the fixture's methods, this checks no invariants.
		runCycle := func(operations ...*pb.Operation) {
			cycle := &pb.Cycle{Term: f.Term, Base: f.Number(), ExpiredNumber: f.Number(), Operations: operations}
			require.Empty(b, f.Apply(f.Term, &pb.Command{ArchivedSequence: f.Catalog().Sequence(), Command: &pb.Command_Cycle{Cycle: cycle}}).Skipped)
		}
		runOnWorkers := func(kind pb.OperationKind, version placement.Version) {
			runCycle(f.NewOperation(kind, version, workers[0]), f.NewOperation(kind, version, workers[1]), f.NewOperation(kind, version, workers[2]))
		}
		publishChunk := func(start, end int64) {
			f.Apply(f.Term, placementtest.NewSubmitCommand(b, f.State, &pb.ChangeRequest{
				Dataset: placementtest.DatasetName, Force: true, IdempotencyKey: fmt.Sprint(start, end),
				Add: []*pb.ChunkSpec{f.NewChunk(start, end, end-start)}, Replace: []*pb.KeyRange{{Start: start, End: end}},
			}))
			change := f.PendingChange(f.Catalog().LastChange())
			removed := change.Removes()
			runCycle(&pb.Operation{Kind: placement.OpStartChange, Change: change.ID()})
			runOnWorkers(placement.OpAssign, change.Adds()[0])
			runOnWorkers(placement.OpRecordComplete, change.Adds()[0])
			runCycle(&pb.Operation{Kind: placement.OpDecideChange, Change: change.ID()})
			runCycle(&pb.Operation{Kind: placement.OpPublishChange, Change: change.ID()})
			for _, version := range removed {
				runCycle(&pb.Operation{Kind: placement.OpExpireVersion, Version: version.ID()})
				runOnWorkers(placement.OpRecordAbsent, version)
			}
		}
		for end := int64(1); end <= appendCount; end++ {
			if publishChunk(end-1, end); end%appendsPerMerge == 0 {
				publishChunk(end-appendsPerMerge, end)
			}
			if end%appendsPerSample == 0 {
				b.ReportMetric((measureHeap()-emptyHeap)/1e6, fmt.Sprintf("heap-MB-at-%07d", end))
				b.ReportMetric(float64(len(encodeCheckpoint(b, f.BeginCheckpoint())))/1e6, fmt.Sprintf("checkpoint-MB-at-%07d", end))
			}
		}
	}
}
