package recovery

import (
	"cmp"
	"slices"

	"github.com/tidwall/btree"

	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

type workerSpace struct {
	spec      *pb.WorkerSpec
	byteCount int64
}

// operatorSpace sums the workers of one operator.
type operatorSpace struct {
	name      string
	workers   []workerSpace
	byteCount int64
	// blockSize is the largest among the workers.
	blockSize uint32
}

func (o *operatorSpace) addWorker(spec *pb.WorkerSpec, byteCount int64) {
	o.workers = append(o.workers, workerSpace{spec, byteCount})
	o.byteCount, o.blockSize = o.byteCount+byteCount, max(o.blockSize, spec.GetBlockSize())
}

// tryPlaceCopy uses the fullest worker that has space for it.
func (o *operatorSpace) tryPlaceCopy(size int64) bool {
	var selected *workerSpace
	for index, worker := range o.workers {
		hasSpace := worker.byteCount >= nodeprotocol.GetCopyCharge(worker.spec, size)
		if hasSpace && (selected == nil || worker.byteCount < selected.byteCount) {
			selected = &o.workers[index]
		}
	}
	if selected != nil {
		charge := nodeprotocol.GetCopyCharge(selected.spec, size)
		selected.byteCount, o.byteCount = selected.byteCount-charge, o.byteCount-charge
	}
	return selected != nil
}

// canPackCopies reports whether it finds a placement of floor copies of each size on distinct operators: the largest
// first, on the operators with the most space. Sums of spaces cannot tell, because a worker holds no fraction of a
// chunk. It modifies its arguments.
func canPackCopies(sizes []int64, floor int, operators []*operatorSpace) bool {
	if len(sizes) == 0 || hasAmpleSpace(sizes, floor, operators) {
		return true
	}
	bySpace := btree.NewBTreeG(func(a, b *operatorSpace) bool {
		return cmp.Or(cmp.Compare(a.byteCount, b.byteCount), cmp.Compare(a.name, b.name)) < 0
	})
	for _, operator := range operators {
		bySpace.Set(operator)
	}
	slices.Sort(sizes)
	for _, size := range slices.Backward(sizes) {
		var examined []*operatorSpace
		for copyCount := 0; copyCount < floor; {
			operator, found := bySpace.PopMax()
			if !found {
				return false
			}
			if examined = append(examined, operator); operator.tryPlaceCopy(size) {
				copyCount++
			}
		}
		for _, operator := range examined {
			bySpace.Set(operator)
		}
	}
	return true
}

// hasAmpleSpace reports whether the copies fit even if each worker leaves the space of the largest one unused.
func hasAmpleSpace(sizes []int64, floor int, operators []*operatorSpace) bool {
	spec := new(pb.WorkerSpec)
	for _, operator := range operators {
		spec.BlockSize = max(spec.BlockSize, operator.blockSize)
	}
	var totalCharge, usableBytes int64
	for _, size := range sizes {
		totalCharge += nodeprotocol.GetCopyCharge(spec, size)
	}
	largestCharge := nodeprotocol.GetCopyCharge(spec, slices.Max(sizes))
	for _, operator := range operators {
		var operatorBytes int64
		for _, worker := range operator.workers {
			operatorBytes += max(worker.byteCount-largestCharge, 0)
		}
		usableBytes += min(operatorBytes, totalCharge)
	}
	return usableBytes >= int64(floor)*totalCharge
}
