package recovery

import (
	"context"
	"fmt"
	"slices"
	"sort"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/fathom-archive/chunksched/internal/chunk/format"
	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/driver"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// This file computes the fields of a catalog.Rollback that no catalog has.

// restorableFill leaves the planner's headroom for repairs, and a margin.
const restorableFill = 0.95

// detectFormats returns catalog.Rollback.Formats.
func (c *restoreCall) detectFormats(ctx context.Context, versions []catalog.Version) (map[uint64]pb.ChunkFormat, error) {
	var mutex sync.Mutex
	formats := map[uint64]pb.ChunkFormat{}
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(maxConcurrentSizeChecks)
	for _, version := range versions {
		if version.Format() != format.Unspecified || c.rollback.MissingVersions[version.ID()] {
			continue
		}
		reads.Go(func() error {
			detected, err := c.objects.DetectFormat(ctx, version.ToSpec())
			if err != nil {
				return fmt.Errorf("the format of %s %d:%d cannot be read: %w", version.Dataset().Name(), version.Start(), version.End(), err)
			}
			mutex.Lock()
			defer mutex.Unlock()
			formats[version.ID()] = detected
			return nil
		})
	}
	return formats, reads.Wait()
}

// listSpareBytes returns catalog.Rollback.SpareBytes and BlockSizes for the addition of restored.
func listSpareBytes(view driver.View, restored []catalog.Version) (spareBytes []int64, blockSizes []uint32) {
	sizes, floor := make([]int64, len(restored)), 0
	for index, version := range restored {
		sizes[index], floor = version.Size(), version.Dataset().Replicas()
	}
	getUsableBytes := newSpaceRounder(sizes, floor)
	byOperator, largestBlockSizes := map[string]int64{}, map[string]uint32{}
	spaces := map[string][]workerSpace{}
	for worker := range view.State.Workers() {
		if worker.IsMember() {
			byteCount := max(int64(restorableFill*float64(worker.Spec().GetCapacity()))-worker.Usage().Charges[placement.Listed], 0)
			byOperator[worker.Operator()] += getUsableBytes(worker.Spec(), byteCount)
			spaces[worker.Operator()] = append(spaces[worker.Operator()], workerSpace{worker.Spec(), byteCount})
			largestBlockSizes[worker.Operator()] = max(largestBlockSizes[worker.Operator()], worker.Spec().GetBlockSize())
		}
	}
	canFit := hasSlotsForCopies(sizes, floor, spaces)
	for operator, byteCount := range byOperator {
		if !canFit {
			byteCount = 0
		}
		spareBytes, blockSizes = append(spareBytes, byteCount), append(blockSizes, largestBlockSizes[operator])
	}
	return spareBytes, blockSizes
}

type workerSpace struct {
	spec      *pb.WorkerSpec
	byteCount int64
}

// hasSlotsForCopies divides the operators' spaces into slots of each chunk's size in turn. A chunk occupies at least as many slots
// as it fills, so no placement exists if floor copies of all need more, whatever the sum of the spaces. sizes must be sorted.
func hasSlotsForCopies(sizes []int64, floor int, spaces map[string][]workerSpace) bool {
	// Sizes are rounded down by up to 1%, which bounds the passes over the fleet.
	type sizeClass struct{ size, chunkCount int64 }
	var classes []sizeClass
	for _, size := range sizes {
		if last := len(classes) - 1; last >= 0 && size <= classes[last].size+classes[last].size/100 {
			classes[last].chunkCount++
		} else if size > 0 {
			classes = append(classes, sizeClass{size, 1})
		}
	}
	// The smallest block size gives the lowest charges.
	var spec *pb.WorkerSpec
	for _, workers := range spaces {
		for _, worker := range workers {
			if spec == nil || worker.spec.GetBlockSize() < spec.GetBlockSize() {
				spec = worker.spec
			}
		}
	}
	for index, slot := range classes {
		var slotsPerCopy, slotCount int64
		slotBytes := nodeprotocol.GetCopyCharge(spec, slot.size)
		for _, class := range classes[index:] {
			slotsPerCopy += nodeprotocol.GetCopyCharge(spec, class.size) / slotBytes * class.chunkCount
		}
		for _, workers := range spaces {
			var operatorSlots int64
			for _, worker := range workers {
				operatorSlots += worker.byteCount / slotBytes
			}
			slotCount += min(operatorSlots, slotsPerCopy)
		}
		if slotCount < int64(floor)*slotsPerCopy {
			return false
		}
	}
	return true
}

// newSpaceRounder returns a function that gives how much of a worker's byteCount the chunks of these sizes can use. A
// worker holds no fraction of a chunk, so what the largest leaves counts only as far as smaller ones fill it, with floor
// copies of each over all calls. It sorts sizes.
func newSpaceRounder(sizes []int64, floor int) func(spec *pb.WorkerSpec, byteCount int64) int64 {
	slices.Sort(sizes)
	var filledBytes int64
	sumsByBlockSize := map[uint32][]int64{}
	return func(spec *pb.WorkerSpec, byteCount int64) int64 {
		prefixSums := sumsByBlockSize[spec.GetBlockSize()]
		if prefixSums == nil {
			prefixSums = make([]int64, len(sizes)+1)
			for index, size := range sizes {
				prefixSums[index+1] = prefixSums[index] + nodeprotocol.GetCopyCharge(spec, size)
			}
			sumsByBlockSize[spec.GetBlockSize()] = prefixSums
		}
		if byteCount >= prefixSums[len(sizes)] {
			return byteCount
		}
		remainder := byteCount % nodeprotocol.GetCopyCharge(spec, sizes[len(sizes)-1])
		fittingCount := sort.Search(len(sizes), func(index int) bool { return nodeprotocol.GetCopyCharge(spec, sizes[index]) > remainder })
		fittingBytes := max(0, min(remainder, prefixSums[fittingCount], int64(floor)*prefixSums[fittingCount]-filledBytes))
		filledBytes += fittingBytes
		return byteCount - remainder + fittingBytes
	}
}
