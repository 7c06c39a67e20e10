package usage

import (
	"slices"

	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// maxServedBatches is above the number of gateway processes that can be repeating a batch.
const maxServedBatches = 4096

// IndexBatches returns the sequence of each process.
func IndexBatches(batches []*pb.ServedBatch) map[uint64]uint64 {
	sequences := make(map[uint64]uint64, len(batches))
	for _, batch := range batches {
		sequences[batch.GetProcess()] = batch.GetSequence()
	}
	return sequences
}

// MergeBatches appends added, which replaces the known batches of its processes, and keeps the last maxServedBatches. It modifies neither argument.
func MergeBatches(known, added []*pb.ServedBatch) []*pb.ServedBatch {
	sequences := IndexBatches(added)
	merged := append(slices.DeleteFunc(slices.Clone(known), func(batch *pb.ServedBatch) bool {
		_, isReplaced := sequences[batch.GetProcess()]
		return isReplaced
	}), added...)
	return merged[max(len(merged)-maxServedBatches, 0):]
}
