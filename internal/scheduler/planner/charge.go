package planner

import (
	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// A copy's charge depends on its worker's block size. Sums over the fleet, and reservations
// that have no worker yet, assume the most common one.

type blockSizes struct {
	memberCounts map[uint32]int64
	// typical has only the most common block size.
	typical *pb.WorkerSpec
}

func (b *blockSizes) updateTypical() {
	var typical uint32
	var highestCount int64
	for blockSize, count := range b.memberCounts {
		if count == 0 {
			delete(b.memberCounts, blockSize)
		} else if count > highestCount || count == highestCount && blockSize > typical {
			typical, highestCount = blockSize, count
		}
	}
	if typical != b.typical.GetBlockSize() {
		b.typical = &pb.WorkerSpec{BlockSize: typical}
	}
}

// getCharge returns the space that a copy of version occupies on a typical worker.
func (p *Planner) getCharge(version placement.Version) int64 {
	return nodeprotocol.GetCopyCharge(p.fleet.blockSizes.typical, version.Size())
}

// getAddedCharge sums getCharge over the additions of a pending change.
func (p *Planner) getAddedCharge(change placement.Change) int64 {
	current := p.admission.changes[change]
	if typical := p.fleet.blockSizes.typical; current.chargedSpec != typical {
		current.chargedSpec, current.addedCharge = typical, 0
		for _, version := range change.Adds() {
			current.addedCharge += p.getCharge(version)
		}
	}
	return current.addedCharge
}

func (p *Planner) getFootprint(change placement.Change) int64 {
	return p.getAddedCharge(change) * int64(change.Dataset().Replicas())
}

// estimateVisibleCharge adds the mean overhead of the listed replicas to each visible chunk.
func (p *Planner) estimateVisibleCharge(dataset placement.Dataset) int64 {
	totals := p.state.Totals()
	overhead := (totals.Charges[placement.Listed] - totals.Bytes[placement.Listed]) / max(totals.Count[placement.Listed], 1)
	return dataset.VisibleBytes() + overhead*dataset.VisibleChunks()
}
