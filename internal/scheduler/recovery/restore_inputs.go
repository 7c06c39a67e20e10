package recovery

import (
	"context"
	"fmt"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/fathom-archive/chunksched/internal/chunk/format"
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
	byName := map[string]*operatorSpace{}
	var operators []*operatorSpace
	for worker := range view.State.Workers() {
		if !worker.IsMember() {
			continue
		}
		if byName[worker.Operator()] == nil {
			byName[worker.Operator()] = &operatorSpace{name: worker.Operator()}
			operators = append(operators, byName[worker.Operator()])
		}
		usableBytes := int64(restorableFill * float64(worker.Spec().GetCapacity()))
		byName[worker.Operator()].addWorker(worker.Spec(), max(usableBytes-worker.Usage().Charges[placement.Listed], 0))
	}
	for _, operator := range operators {
		spareBytes, blockSizes = append(spareBytes, operator.byteCount), append(blockSizes, operator.blockSize)
	}
	if !canPackCopies(sizes, floor, operators) {
		clear(spareBytes)
	}
	return spareBytes, blockSizes
}
