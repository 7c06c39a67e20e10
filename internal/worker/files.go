package worker

import (
	"context"
	"errors"
	"io"
	"time"

	"github.com/fathom-archive/chunksched/internal/base/ctxtime"
	"github.com/fathom-archive/chunksched/internal/worker/chunkstore"
	"github.com/fathom-archive/chunksched/internal/worker/workercore"
)

// Defaults of Config. The pass over 200 GB takes about two days.
const (
	DefaultScrubRate     = 1 << 20
	DefaultScrubInterval = 10 * time.Minute
)

// maxVerifyCount bounds the threads that wait for an fsync.
const maxVerifyCount = 16

// maxBuildRate, in bytes per second, is that of the hashes and the validation on four cores.
const maxBuildRate = 500e6

// A build from a patch may take as long as a download of the whole object, within these limits.
const (
	minBuildTimeout = 30 * time.Second
	maxBuildTimeout = time.Hour
)

var methodNames = map[workercore.Method]string{
	workercore.VerifyDownload: "download", workercore.VerifyAdopted: "adoption", workercore.VerifyLink: "link", workercore.VerifyPatch: "patch",
}

// Verify implements workercore.Output.
func (w *worker) Verify(request workercore.VerifyRequest) {
	t := w.getTransfer(request.Version)
	if request.Method == workercore.VerifyPatch {
		t.supply = newPatchSupply(w.ctx, request.Order.Chunk.Patch.Size, request.MissingBytes)
	} else {
		w.removeTransfer(request.Version)
	}
	w.startFileTask(func() {
		err := w.createCopy(t, request)
		fault, message := w.classifyVerification(request, err)
		if errors.Is(err, chunkstore.ErrCorrupt) {
			for _, base := range request.Bases {
				w.reportCorruption(base, err)
			}
		}
		w.runEvent(func(now time.Duration) {
			if err == nil {
				w.removeTransfer(request.Version)
			} else if !w.store.HasCopy(request.Version) {
				// The failure may have followed the deletion of an unreadable copy.
				w.core.CopyCorrupted(request.Version, now)
			}
			// A build reads as many bytes as it writes.
			w.core.SetBuildRateEstimate(min(w.store.GetFlushRate()/2, maxBuildRate))
			w.core.VerifyFinished(request.Version, fault, message, now)
		})
	})
}

// classifyVerification also counts and logs the outcome.
func (w *worker) classifyVerification(request workercore.VerifyRequest, err error) (fault workercore.Fault, message string) {
	method := methodNames[request.Method]
	if err == nil {
		w.metrics.createdCopies.WithLabelValues(method).Inc()
		return workercore.FaultNone, ""
	}
	if w.ctx.Err() == nil && !errors.Is(err, errNoLocalFile) && !errors.Is(err, errBuildCancelled) {
		w.metrics.failedCopies.WithLabelValues(method).Inc()
		w.logger.Warn("verification failed", "version", request.Version, "method", method, "error", err)
	}
	if errors.Is(err, chunkstore.ErrInvalidObject) {
		return workercore.FaultObject, err.Error()
	}
	return workercore.FaultDisk, err.Error()
}

func (w *worker) createCopy(t *transfer, request workercore.VerifyRequest) error {
	switch request.Method {
	case workercore.VerifyAdopted:
		return w.adoptFile(request.Version, request.Order)
	case workercore.VerifyLink:
		ctx, cancel := context.WithTimeout(w.ctx, w.getBuildTimeout(request))
		defer cancel()
		return w.store.ShareCopy(ctx, w.describeBuild(request, nil))
	case workercore.VerifyPatch:
		return w.applyPatch(t, request)
	}
	if err := w.verifySlots.Acquire(w.ctx, 1); err != nil {
		return err
	}
	defer w.verifySlots.Release(1)
	partial, err := t.openPartial(request.Order)
	if err != nil {
		return err
	}
	return partial.Commit()
}

// applyPatch leaves the file of a failed build to Delete, because ranges may still be writing it.
func (w *worker) applyPatch(t *transfer, request workercore.VerifyRequest) error {
	supply := t.supply
	defer supply.cancel(nil)
	patch, err := t.openPatch()
	if err != nil {
		return err
	}
	go supply.cancelAfterLastByte(w.getBuildTimeout(request))
	if err := w.store.BuildCopy(supply.ctx, w.describeBuild(request, suppliedPatch{patch, supply})); err != nil {
		return errors.Join(err, context.Cause(supply.ctx))
	}
	// The file has no name, and the copy is complete.
	_ = t.closeFiles(nil)
	return nil
}

// getBuildTimeout keeps a patch of tiny, scattered copies from delaying the next builds for hours.
func (w *worker) getBuildTimeout(request workercore.VerifyRequest) time.Duration {
	downloadSeconds := float64(request.Order.Chunk.Size) / w.state.getState().Limits.DownloadBudget
	return max(time.Duration(min(downloadSeconds, maxBuildTimeout.Seconds()))*time.Second, minBuildTimeout)
}

func (w *worker) describeBuild(request workercore.VerifyRequest, patch io.ReaderAt) chunkstore.Build {
	return chunkstore.Build{
		Version: request.Version, Order: request.Order, Patch: patch, Bases: request.Bases,
		OnProgress: func(byteCount int64) {
			w.runEvent(func(time.Duration) { w.core.VerifyProgressed(request.Version, byteCount) })
		},
	}
}

// retryFileOperation repeats operation until it succeeds, or reports false if the worker stops.
func (w *worker) retryFileOperation(description string, operation func() error) bool {
	for {
		err := operation()
		if err == nil {
			return true
		}
		if w.ctx.Err() == nil {
			w.diskLog.Do(func() { w.logger.Error("cannot "+description+"; retrying", "error", err) })
		}
		if !ctxtime.Sleep(w.ctx, w.settings.Load().HeartbeatInterval) {
			return false
		}
	}
}

// Delete implements workercore.Output.
func (w *worker) Delete(version uint64, cause workercore.DeleteCause) {
	t := w.removeTransfer(version)
	deleteFiles := func() error {
		switch {
		case cause != workercore.DeletePartial:
			return w.store.Delete(w.ctx, version)
		case t.partial != nil:
			return t.closeFiles((*chunkstore.Partial).Discard)
		}
		return errors.Join(t.closeFiles(nil), w.store.DeletePartial(version))
	}
	w.startFileTask(func() {
		if w.retryFileOperation("delete a file", deleteFiles) {
			w.runEvent(func(now time.Duration) { w.core.DeleteFinished(version, now) })
		}
	})
}

// reportCorruption can be late, when the version has been downloaded again, so it
// asks the store about the current copy.
func (w *worker) reportCorruption(version uint64, cause error) {
	w.runEvent(func(now time.Duration) {
		if w.store.IsCorrupt(version) {
			w.discardCopy(version, cause, now)
		}
	})
}

// discardCopy runs under worker.mutex.
func (w *worker) discardCopy(version uint64, cause error, now time.Duration) {
	isDiscarded := w.core.CopyCorrupted(version, now)
	if isDiscarded {
		w.metrics.corruptCopies.Inc()
		w.logger.Error("discarding a corrupt copy", "version", version, "error", cause)
	}
}

// monitorDisk passes each change of the disk's condition to the core.
func (w *worker) monitorDisk() {
	var reported string
	w.store.MonitorDisk(w.ctx, func(err error) {
		var message string
		if err != nil {
			message = err.Error()
		}
		if message == reported {
			return
		}
		reported = message
		w.runEvent(func(now time.Duration) {
			w.core.SetDiskError(message, now)
			if err == nil {
				// The repair of the disk may have lost copies.
				w.startTask(func() { w.store.InspectCopies(w.reportCorruption) })
			}
		})
	})
}
