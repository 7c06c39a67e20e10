package worker

import (
	"context"
	"errors"
	"io"
	"sync"
	"sync/atomic"

	"github.com/fathom-archive/chunksched/internal/worker/chunkstore"
	"github.com/fathom-archive/chunksched/internal/worker/workercore"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// transfer is what the ranges of one version share, from its first Fetch to its Delete or successful Verify.
type transfer struct {
	store   *chunkstore.Store
	version uint64
	// ctx is that of the ranges in flight, or nil. worker.mutex guards it and cancel.
	ctx     context.Context
	cancel  context.CancelFunc
	sources sourceCache
	// hasMissedCache means that the scheduler has not served a range that it had offered.
	hasMissedCache atomic.Bool
	// supply is nil until the Verify of a patch.
	supply *patchSupply

	// mutex guards the files, which are opened at their first use.
	mutex   sync.Mutex
	partial *chunkstore.Partial
	patch   chunkstore.ScratchFile
}

// getTransfer and removeTransfer run under worker.mutex.
func (w *worker) getTransfer(version uint64) *transfer {
	if w.transfers[version] == nil {
		w.transfers[version] = &transfer{store: w.store, version: version}
	}
	return w.transfers[version]
}

func (w *worker) removeTransfer(version uint64) *transfer {
	t := w.getTransfer(version)
	t.cancelRanges()
	delete(w.transfers, version)
	return t
}

func (t *transfer) cancelRanges() {
	if t.ctx != nil {
		t.cancel()
		t.ctx = nil
	}
}

func (t *transfer) openPartial(order *pb.DownloadOrder) (partial *chunkstore.Partial, err error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.partial == nil {
		t.partial, err = t.store.OpenDownload(t.version, order)
	}
	return t.partial, err
}

func (t *transfer) openPatch() (file chunkstore.ScratchFile, err error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.patch == nil {
		t.patch, err = t.store.CreatePatchFile(t.version)
	}
	return t.patch, err
}

func (t *transfer) openDestination(request workercore.FetchRequest) (io.WriterAt, error) {
	if request.Source == sourcePatch {
		return t.openPatch()
	}
	return t.openPartial(request.Order)
}

// closeFiles ends the partial file, if it is open, with endPartial. No range may be in flight.
func (t *transfer) closeFiles(endPartial func(*chunkstore.Partial) error) (err error) {
	if t.patch != nil {
		err = t.patch.Close()
	}
	if t.partial != nil {
		err = errors.Join(err, endPartial(t.partial))
	}
	t.partial, t.patch = nil, nil
	return err
}

// suspendTransfers makes the bytes received so far resumable.
func (w *worker) suspendTransfers() {
	for version, t := range w.transfers {
		if err := t.closeFiles((*chunkstore.Partial).Close); err != nil {
			w.logger.Warn("cannot save a partial download", "version", version, "error", err)
		}
	}
}
