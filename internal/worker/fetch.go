package worker

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http/httptrace"
	"sync"
	"time"

	"github.com/fathom-archive/chunksched/internal/base/enumname"
	"github.com/fathom-archive/chunksched/internal/chunk/proof"
	"github.com/fathom-archive/chunksched/internal/origin"
	"github.com/fathom-archive/chunksched/internal/worker/workercore"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

const (
	// fetchBufferSize is two TLS records. A read of an HTTPS body returns one at most.
	fetchBufferSize = 32 << 10
	// connectionWindow is what TCP's slow start reaches in five round trips.
	connectionWindow = 256 << 10
	// stalledLinkCycles exceeds the one cycle for which an exhausted budget silences a link.
	stalledLinkCycles = 2

	sourcePeer  = pb.TransferSource_TRANSFER_SOURCE_PEER
	sourcePatch = pb.TransferSource_TRANSFER_SOURCE_PATCH
)

var (
	errDisk      = errors.New("store the download")
	fetchBuffers = sync.Pool{New: func() any { return new([fetchBufferSize]byte) }}
)

// Fetch implements workercore.Output.
func (w *worker) Fetch(request workercore.FetchRequest) {
	t := w.getTransfer(request.Version)
	if t.ctx == nil {
		t.ctx, t.cancel = context.WithCancel(w.ctx)
	}
	ctx := t.ctx
	w.startFileTask(func() {
		var result workercore.FetchResult
		requestedAt := time.Since(w.startedAt)
		err := w.fetchRange(ctx, t, request, &result)
		source := enumname.Format(request.Source)
		w.metrics.downloadedBytes.WithLabelValues(source).Add(float64(result.Received))
		if !errors.Is(err, errNoPeer) {
			w.metrics.downloadRequests.WithLabelValues(source).Inc()
		}
		if err != nil {
			classifyFetchError(&result, err, request.Source)
			if !result.Rejected {
				w.detectStalledLink(requestedAt)
			}
			t.sources.isCurrent.Store(false)
			t.sources.holderLookups.Clear()
			go w.fetcher.refreshPartHolders(ctx, request.Copy.Version)
			w.metrics.fetchFailures.WithLabelValues(source).Inc()
			if ctx.Err() == nil && result.Fault != workercore.FaultNoPeer {
				w.fetchLog.Do(func() { w.logger.Warn("download failed", "version", request.Version, "source", source, "error", err) })
			}
		}
		w.runEvent(func(now time.Duration) { w.core.RangeFinished(request.Version, request.Offset, result, now) })
	})
}

// CancelFetch implements workercore.Output.
func (w *worker) CancelFetch(version uint64) { w.getTransfer(version).cancelRanges() }

func classifyFetchError(result *workercore.FetchResult, err error, source pb.TransferSource) {
	result.Fault, result.Message = workercore.FaultTransient, err.Error()
	if failure, ok := errors.AsType[*origin.Error](err); ok {
		result.Rejected, result.IsThrottled, result.RetryAfter = failure.Rejected, failure.IsThrottled, failure.RetryAfter
	}
	switch {
	case errors.Is(err, errDisk):
		result.Fault = workercore.FaultDisk
	case errors.Is(err, errNoPeer):
		result.Fault = workercore.FaultNoPeer
	case errors.Is(err, proof.ErrInvalid):
		result.Fault = workercore.FaultInvalidProof
	case source == sourcePeer:
		// What a peer says is no evidence about the object.
	case origin.GetKind(err) == origin.KindObject:
		result.Fault = workercore.FaultObject
	case origin.GetKind(err) == origin.KindAccess:
		result.Fault = workercore.FaultAccess
	}
}

func addErrorResponse(result *workercore.FetchResult, err error) {
	if failure, ok := errors.AsType[*origin.Error](err); ok {
		result.ErrorResponseBytes += failure.ResponseSize
	}
}

// fetchRange sets the fields of result that do not describe an error.
func (w *worker) fetchRange(ctx context.Context, t *transfer, request workercore.FetchRequest, result *workercore.FetchResult) (err error) {
	sentAt := time.Now()
	var address string
	// progressedAt is zero until the request has a connection.
	var progressedAt time.Time
	tracedContext := httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{
		GetConn: func(hostPort string) { address = hostPort },
		GotConn: func(httptrace.GotConnInfo) {
			linkResumeAt := w.recordLinkConnection()
			w.waitForStalledSource(ctx, address, linkResumeAt)
			sentAt, progressedAt = time.Now(), time.Now()
		},
	})
	defer func() {
		failure, isOriginError := errors.AsType[*origin.Error](err)
		if err != nil && !progressedAt.IsZero() && (!isOriginError || !failure.Rejected) {
			w.detectStalledSource(address, request.Length-result.Received, time.Since(progressedAt))
		}
	}()
	var body io.ReadCloser
	if request.Source == sourcePeer {
		body, result.PeerID, err = w.fetcher.openPeerRange(tracedContext, &t.sources, request)
		addErrorResponse(result, err)
		if errors.Is(err, errNoPeer) && request.Copy.Version != request.Version {
			body, err = w.openOwnPart(request)
		}
	} else if body, err = w.openCachedRange(ctx, t, request); body == nil && err == nil {
		body, err = w.fetcher.openOriginRange(tracedContext, &t.sources, request, result)
	}
	if err != nil {
		return err
	}
	defer body.Close()
	result.ResponseDelay = time.Since(sentAt)
	// The file is opened last, so a long queue holds no files open during an outage.
	destination, err := t.openDestination(request)
	if err != nil {
		return fmt.Errorf("%w: %w", errDisk, err)
	}
	result.Received, err = w.storeRange(destination, body, request, &progressedAt)
	return err
}

// detectStalledLink follows an interrupted range. If no range has received a byte for
// stalledLinkCycles, the link may still hold its bytes, and an idle connection does not show otherwise.
func (w *worker) detectStalledLink(requestedAt time.Duration) {
	silence := time.Since(w.startedAt) - max(requestedAt, time.Duration(w.lastReceivedAt.Load()))
	if silence > stalledLinkCycles*w.settings.Load().Cycle {
		w.fetcher.closeConnections()
		w.resumeAt.Store(nil)
		w.streamResumeAt.Store(nil)
	}
}

// recordLinkConnection covers the interrupted ranges of this or an earlier process, which a stalled link
// can deliver at any time until a new connection has crossed it. They may use the cycle that follows, whose end it returns.
func (w *worker) recordLinkConnection() time.Time {
	resumeAt := new(time.Now().Add(w.settings.Load().Cycle))
	w.resumeAt.CompareAndSwap(nil, resumeAt)
	w.streamResumeAt.CompareAndSwap(nil, resumeAt)
	return *cmp.Or(w.resumeAt.Load(), resumeAt)
}

func (w *worker) storeRange(destination io.WriterAt, body io.Reader, request workercore.FetchRequest, progressedAt *time.Time) (received int64, err error) {
	buffer := fetchBuffers.Get().(*[fetchBufferSize]byte)
	defer fetchBuffers.Put(buffer)
	for {
		byteCount, readErr := body.Read(buffer[:])
		if byteCount > 0 {
			*progressedAt = time.Now()
			w.lastReceivedAt.Store(int64(progressedAt.Sub(w.startedAt)))
		}
		if _, err := destination.WriteAt(buffer[:byteCount], request.Offset+received); err != nil {
			return received, fmt.Errorf("%w: %w", errDisk, err)
		}
		received += int64(byteCount)
		if errors.Is(readErr, io.EOF) && received == request.Length {
			return received, nil
		}
		if readErr != nil {
			return received, fmt.Errorf("read a range of version %d: %w", request.Version, readErr)
		}
		w.runEvent(func(now time.Duration) { w.core.RangeProgressed(request.Version, request.Offset, received, now) })
	}
}
