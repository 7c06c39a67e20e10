package worker

import (
	"errors"
	"time"

	"github.com/fathom-archive/chunksched/internal/base/ctxtime"
	workercore "github.com/fathom-archive/chunksched/internal/worker/core"
	chunkstore "github.com/fathom-archive/chunksched/internal/worker/store"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// Defaults of Config. The pass over 200 GB takes about two days.
const (
	DefaultScrubRate     = 1 << 20
	DefaultScrubInterval = 10 * time.Minute
)

// maxVerifyCount bounds the threads that wait for an fsync.
const maxVerifyCount = 16

// openPartial returns the open partial file of a version. The core runs one
// operation at a time on a version, so the file cannot be opened twice.
func (w *worker) openPartial(version uint64, order *pb.DownloadOrder) (*chunkstore.Partial, error) {
	if partial, isOpen := w.partials.Load(version); isOpen {
		return partial.(*chunkstore.Partial), nil
	}
	partial, err := w.store.OpenPartial(version, order.Chunk, order.KeyField)
	if err == nil {
		w.partials.Store(version, partial)
	}
	return partial, err
}

// closePartials makes the bytes received so far resumable.
func (w *worker) closePartials() {
	for version, partial := range w.partials.Range {
		if err := partial.(*chunkstore.Partial).Close(); err != nil {
			w.logger.Warn("cannot save a partial download", "version", version, "error", err)
		}
	}
}

// Verify implements workercore.Output.
func (w *worker) Verify(request workercore.VerifyRequest) {
	w.startTask(func() {
		verify := w.commitPartial
		if request.Local {
			verify = w.adoptFile
		}
		fault, message := workercore.FaultNone, ""
		if err := verify(request.Version, request.Order); err != nil {
			fault, message = workercore.FaultDisk, err.Error()
			if errors.Is(err, chunkstore.ErrInvalidObject) {
				fault = workercore.FaultObject
			}
			if w.ctx.Err() == nil && !errors.Is(err, errNoLocalFile) {
				w.logger.Warn("verification failed", "version", request.Version, "local", request.Local, "error", err)
			}
		}
		w.runEvent(func(now time.Duration) { w.core.VerifyFinished(request.Version, fault, message, now) })
	})
}

func (w *worker) commitPartial(version uint64, order *pb.DownloadOrder) error {
	if err := w.verifySlots.Acquire(w.ctx, 1); err != nil {
		return err
	}
	defer w.verifySlots.Release(1)
	w.fetcher.forgetVersion(version)
	partial, err := w.openPartial(version, order)
	if err != nil {
		return err
	}
	w.partials.Delete(version)
	return partial.Commit()
}

// Delete implements workercore.Output.
func (w *worker) Delete(version uint64, cause workercore.DeleteCause) {
	retryInterval := w.core.GetSettings().HeartbeatInterval
	w.startTask(func() {
		for {
			err := w.deleteFile(version, cause)
			if err == nil {
				break
			}
			if w.ctx.Err() == nil {
				w.logger.Error("cannot delete a file", "version", version, "error", err)
			}
			if !ctxtime.Sleep(w.ctx, retryInterval) {
				return
			}
		}
		w.runEvent(func(now time.Duration) { w.core.DeleteFinished(version, now) })
	})
}

func (w *worker) deleteFile(version uint64, cause workercore.DeleteCause) error {
	if cause != workercore.DeletePartial {
		return w.store.Delete(w.ctx, version)
	}
	w.fetcher.forgetVersion(version)
	if partial, isOpen := w.partials.LoadAndDelete(version); isOpen {
		return partial.(*chunkstore.Partial).Discard()
	}
	return w.store.DeletePartial(version)
}

// reportCorruption can be late, when the version has been downloaded again, so it
// asks the store about the current copy.
func (w *worker) reportCorruption(version uint64, cause error) {
	w.runEvent(func(now time.Duration) {
		pin, err := w.store.Pin(version)
		if err == nil {
			pin.Release()
		}
		if errors.Is(err, chunkstore.ErrCorrupt) && w.core.CopyCorrupted(version, now) {
			w.metrics.corruptCopies.Inc()
			w.logger.Error("discarding a corrupt copy", "version", version, "error", cause)
		}
	})
}
