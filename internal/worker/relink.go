package worker

import (
	"cmp"
	"errors"
	"time"

	"github.com/fathom-archive/chunksched/internal/base/ctxtime"
	"github.com/fathom-archive/chunksched/internal/worker/chunkstore"
)

// defaultRelinkDelay leaves the disk to the reads that follow a start.
const defaultRelinkDelay = 15 * time.Second

// resumeRelinking finishes the work of a start that has reached its relink timeout. The
// delay doubles with each pass, because a pinned copy costs another verification of its base.
func (w *worker) resumeRelinking() {
	for delay := cmp.Or(w.config.relinkDelay, defaultRelinkDelay); ctxtime.Sleep(w.ctx, delay); delay *= 2 {
		// A download may have been linked to a file just before its replacement, so another pass follows.
		hasRelinked := false
		err := w.store.RelinkCopies(w.ctx, func(version, base uint64) {
			hasRelinked = true
			w.runEvent(func(now time.Duration) { w.core.CopyRelinked(version, base, now) })
		})
		if !hasRelinked && !errors.Is(err, chunkstore.ErrPinned) && !errors.Is(err, chunkstore.ErrNotHeld) {
			w.logger.Info("relinking has ended", "error", err)
			return
		}
	}
}
