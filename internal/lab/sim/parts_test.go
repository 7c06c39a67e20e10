package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	"github.com/fathom-archive/chunksched/internal/scheduler/planner"
	"github.com/fathom-archive/chunksched/internal/worker/workercore"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// partsScenario appends version 2, which takes 1 s as a whole. Its 11 parts are the versions from 3 on.
const partsScenario = `
duration: 1s
settle: 20s
workers: [{count: 60, capacity: 4MB, download_budget: 1MB/s}]
datasets: [{name: history, chunks: 1, chunk_size: 1MB}]
queries: {rate: 100/s, long_fraction: 0.1, long_chunks: 2, long_duration: 5s}
events:
  - {at: 0s, action: append_chunks, count: 1}
`

func TestPartsShortenAChangeAtAKnownPrice(t *testing.T) {
	t.Parallel()
	spec := parseScenario(t, partsScenario)
	split := runScenario(t, spec, Options{Scale: ScaleLarge})
	spec.Parts = false
	whole := runScenario(t, spec, Options{Scale: ScaleLarge})
	assertPromisesKept(t, split)
	assert.Zero(t, split.Queries.Failed)
	assert.Zero(t, whole.Parts)
	assert.Less(t, split.BurstSeconds.Max, whole.BurstSeconds.Max/3)
	assert.Greater(t, split.TimeOverBound.Max, 1.0)
	assert.Equal(t, 1, split.Parts.ChunkCount)
	assert.InDelta(t, 1.6, split.Parts.WholeCopySeconds.Max, 0.6)
	assert.Equal(t, whole.BytesRequired, split.BytesRequired)
	assert.InDelta(t, 3.5e6, split.OriginBytes, 0.5e6, "each part has its floor, and at most one spare")
	assert.InDelta(t, 3.1e6, split.BytesMoved-split.OriginBytes, 0.1e6, "whole copies come from peers, with proofs")
	assert.InDelta(t, 3.5e6, split.Parts.BytesPeak, 0.5e6)
	assert.InEpsilon(t, float64(split.Parts.BytesPeak)/237e6, split.Parts.FreeSpaceSharePeak, 0.02)
	assert.Zero(t, split.RetiredBytesPeak)
	assert.Zero(t, split.Series[len(split.Series)-1].PartBytes, "no part outlives its retention")
}

func TestChecksOfPartsCanFail(t *testing.T) {
	const part = `([3-9]|1[0-3])`
	editSpec := func(edit func(spec *pb.WorkerSpec)) Options {
		return Options{ConfigureWorker: func(_ string, config *workercore.Config) { edit(config.Spec) }}
	}
	skipOperations := func(isSkipped func(operation *pb.Operation) bool) PlannerFactory {
		return editSteps(func(_ *placement.State, step *planner.Step) {
			step.Operations = slices.DeleteFunc(step.Operations, isSkipped)
		})
	}
	overspend := editSpec(func(spec *pb.WorkerSpec) { spec.DownloadBudget *= 1.2 })
	overspend.NewPlanner = skipOperations(func(operation *pb.Operation) bool {
		return operation.Kind == placement.OpAssign && operation.Version <= 2
	})
	for expected, mutation := range map[string]Options{
		`P1: [^P]* deleted version ` + part: {NewPlanner: editSteps(func(current *placement.State, step *planner.Step) { step.ExpiredNumber = current.Number() })},
		`P3: [^P]* version ` + part + ` became visible`: {NewPlanner: editSteps(func(current *placement.State, step *planner.Step) {
			for _, operation := range step.Operations {
				if operation.Kind == placement.OpAssign && operation.Version > 2 {
					step.Add(&pb.Operation{
						Kind: placement.OpRecordComplete, Version: operation.Version, Worker: operation.Worker,
						Incarnation: current.Worker(operation.Worker).Incarnation(), Applied: current.Number() + 1,
					})
				}
			}
		}), InterceptMessage: editMessages(func(_ string, message *pb.WorkerReport) { message.Absent = nil })},
		`P5: `:                         overspend,
		`P11: [^P]* join of version 2`: {NewPlanner: skipOperations(func(operation *pb.Operation) bool { return operation.Kind == placement.OpJoinParts })},
	} {
		t.Run(expected[:3], func(t *testing.T) {
			t.Parallel()
			spec := parseScenario(t, partsScenario)
			spec.Settle, mutation.Scale, mutation.MaxQueries = 80*time.Second, ScaleLarge, 100
			assert.Regexp(t, expected, fmt.Sprint(runScenario(t, spec, mutation).ViolationExamples))
		})
	}
}

func TestPartsCountTowardTheCapacity(t *testing.T) {
	t.Parallel()
	spec := parseScenario(t, partsScenario)
	// The run ends before any whole copy is assigned.
	spec.Datasets[0].Chunks, spec.Workers[0].Capacity, spec.Duration, spec.Settle = 0, 90_000, 120*time.Millisecond, 0
	result := runScenario(t, spec, Options{Scale: ScaleLarge, ConfigureWorker: func(_ string, config *workercore.Config) { config.Spec.Capacity = 4e6 }})
	assert.Regexp(t, `P7: .* assigns 909\d\d bytes`, fmt.Sprint(result.ViolationExamples))
}
