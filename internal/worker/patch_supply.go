package worker

import (
	"context"
	"errors"
	"io"
	"sync"
	"time"

	"github.com/fathom-archive/chunksched/internal/base/ctxtime"
)

var errBuildCancelled = errors.New("the patch is no longer being fetched")

// patchSupply lets a build read a patch while its end is still being fetched.
type patchSupply struct {
	// ctx is that of the build.
	ctx    context.Context
	cancel context.CancelCauseFunc
	size   int64

	// mutex guards the rest. grown is closed and replaced at each change of storedSize.
	mutex      sync.Mutex
	storedSize int64
	grown      chan struct{}
}

func newPatchSupply(ctx context.Context, size, missingBytes int64) *patchSupply {
	supply := &patchSupply{size: size, storedSize: size - missingBytes, grown: make(chan struct{})}
	supply.ctx, supply.cancel = context.WithCancelCause(ctx)
	return supply
}

// SupplyPatch implements workercore.Output.
func (w *worker) SupplyPatch(version uint64, missingBytes int64) {
	supply := w.getTransfer(version).supply
	supply.mutex.Lock()
	defer supply.mutex.Unlock()
	close(supply.grown)
	supply.storedSize, supply.grown = supply.size-missingBytes, make(chan struct{})
}

// CancelBuild implements workercore.Output.
func (w *worker) CancelBuild(version uint64) { w.getTransfer(version).supply.cancel(errBuildCancelled) }

func (s *patchSupply) waitForPrefix(size int64) error {
	for {
		s.mutex.Lock()
		storedSize, grown := s.storedSize, s.grown
		s.mutex.Unlock()
		if storedSize >= size {
			return nil
		}
		select {
		case <-grown:
		case <-s.ctx.Done():
			return s.ctx.Err()
		}
	}
}

// cancelAfterLastByte starts the timeout of the build once the network no longer limits it.
func (s *patchSupply) cancelAfterLastByte(timeout time.Duration) {
	if s.waitForPrefix(s.size) == nil && ctxtime.Sleep(s.ctx, timeout) {
		s.cancel(context.DeadlineExceeded)
	}
}

// suppliedPatch blocks each read until its bytes are in the file.
type suppliedPatch struct {
	file   io.ReaderAt
	supply *patchSupply
}

func (p suppliedPatch) ReadAt(destination []byte, offset int64) (int, error) {
	if err := p.supply.waitForPrefix(min(offset+int64(len(destination)), p.supply.size)); err != nil {
		return 0, err
	}
	return p.file.ReadAt(destination, offset)
}
