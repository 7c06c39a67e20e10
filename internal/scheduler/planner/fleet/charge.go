package fleet

import (
	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// A copy's charge depends on its worker's block size. Sums over the fleet, and reservations
// that have no worker yet, assume the most common one.

type blockSizes struct {
	memberCounts map[uint32]int64
	// Typical has only the most common block size.
	Typical *pb.WorkerSpec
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
	if typical != b.Typical.GetBlockSize() {
		b.Typical = &pb.WorkerSpec{BlockSize: typical}
	}
}

// GetCharge returns the space that a copy of version occupies on a typical worker.
func (f *Fleet) GetCharge(version placement.Version) int64 {
	return nodeprotocol.GetCopyCharge(f.BlockSizes.Typical, version.Size())
}
