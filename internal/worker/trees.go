package worker

import (
	"errors"

	"github.com/fathom-archive/chunksched/internal/worker/chunkstore"
)

// buildMissingTrees gives a tree to each copy of an earlier release.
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
