package worker

import (
	"errors"
	"time"

	"github.com/fathom-archive/chunksched/internal/worker/chunkstore"
)

// ComputeRoot implements workercore.Output.
func (w *worker) ComputeRoot(version uint64) {
	w.startTask(func() {
		w.retryFileOperation("compute the root of a copy", func() error { return w.ignoreLostCopy(version, w.reportRoot(version)) })
	})
}

func (w *worker) reportRoot(version uint64) error {
	if err := w.store.BuildMissingTree(w.ctx, version); err != nil {
		return err
	}
	root, err := w.store.ComputeRoot(w.ctx, version)
	if err == nil {
		w.runEvent(func(now time.Duration) { w.core.RootComputed(root, now) })
	}
	return err
}

// buildMissingTrees gives a tree to each copy of an earlier release. All workers go by
// ascending version, so the holders of one version report its root at about the same time.
func (w *worker) buildMissingTrees() {
	for _, held := range w.store.ListCopies() {
		err := w.ignoreLostCopy(held.Version, w.store.BuildMissingTree(w.ctx, held.Version))
		if w.ctx.Err() != nil {
			return
		}
		if err != nil {
			w.diskLog.Do(func() { w.logger.Warn("cannot build a Merkle tree", "version", held.Version, "error", err) })
		}
	}
}

// ignoreLostCopy returns nil if err means that the copy is deleted or corrupt.
func (w *worker) ignoreLostCopy(version uint64, err error) error {
	switch {
	case errors.Is(err, chunkstore.ErrCorrupt):
		w.reportCorruption(version, err)
	case !errors.Is(err, chunkstore.ErrNotHeld):
		return err
	}
	return nil
}
