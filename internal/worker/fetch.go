package worker

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"

	"github.com/fathom-archive/chunksched/internal/origin"
	workercore "github.com/fathom-archive/chunksched/internal/worker/core"
)

// fetchBufferSize is two TLS records. A read of an HTTPS body returns one at most.
const fetchBufferSize = 32 << 10

var (
	errDisk      = errors.New("store the download")
	fetchBuffers = sync.Pool{New: func() any { return new([fetchBufferSize]byte) }}
)

// Fetch implements workercore.Output.
func (w *worker) Fetch(request workercore.FetchRequest) {
	ctx, cancel := context.WithCancel(w.ctx)
	w.cancelFetches[request.Version] = cancel
	w.startTask(func() {
		defer cancel()
		received, err := w.fetchRange(ctx, request)
		source := "origin"
		if request.FromPeer {
			source = "peer"
		}
		w.metrics.downloadedBytes.WithLabelValues(source).Add(float64(received))
		result := workercore.FetchResult{Received: received}
		if err != nil {
			classifyFetchError(&result, err, request.FromPeer)
			w.fetcher.forgetVersion(request.Version)
			w.metrics.fetchFailures.WithLabelValues(source).Inc()
			if ctx.Err() == nil && result.Fault != workercore.FaultNoPeer {
				w.fetchLog.Do(func() { w.logger.Warn("download failed", "version", request.Version, "source", source, "error", err) })
			}
		}
		w.runEvent(func(now time.Duration) {
			delete(w.cancelFetches, request.Version)
			w.core.FetchFinished(request.Version, result, now)
		})
	})
}

// CancelFetch implements workercore.Output.
func (w *worker) CancelFetch(version uint64) { w.cancelFetches[version]() }

func classifyFetchError(result *workercore.FetchResult, err error, fromPeer bool) {
	result.Fault, result.Message = workercore.FaultTransient, err.Error()
	if failure, ok := errors.AsType[*origin.Error](err); ok {
		result.Rejected, result.RetryAfter = failure.Rejected, failure.RetryAfter
	}
	switch {
	case errors.Is(err, errDisk):
		result.Fault = workercore.FaultDisk
	case errors.Is(err, errNoPeer):
		result.Fault = workercore.FaultNoPeer
	case !fromPeer && origin.GetKind(err) == origin.KindObject:
		result.Fault = workercore.FaultObject
	}
}

// fetchRange returns the number of bytes that it has appended to the partial file.
func (w *worker) fetchRange(ctx context.Context, request workercore.FetchRequest) (received int64, err error) {
	body, err := w.fetcher.openRange(ctx, request)
	if err != nil {
		return 0, err
	}
	defer body.Close()
	// The file is opened last, so a long queue holds no files open during an outage.
	partial, err := w.openPartial(request.Version, request.Order)
	if err == nil && partial.Offset() < request.Offset {
		err = fmt.Errorf("the partial file has %d bytes, expected %d", partial.Offset(), request.Offset)
	}
	if err != nil {
		return 0, fmt.Errorf("%w: %w", errDisk, err)
	}
	buffer := fetchBuffers.Get().(*[fetchBufferSize]byte)
	defer fetchBuffers.Put(buffer)
	for {
		byteCount, readErr := body.Read(buffer[:])
		if _, err := partial.WriteAt(buffer[:byteCount], request.Offset+received); err != nil {
			return received, fmt.Errorf("%w: %w", errDisk, err)
		}
		received += int64(byteCount)
		if errors.Is(readErr, io.EOF) && received == request.Length {
			return received, nil
		}
		if readErr != nil {
			return received, fmt.Errorf("read a range of version %d: %w", request.Version, readErr)
		}
		w.runEvent(func(now time.Duration) { w.core.FetchProgressed(request.Version, received, now) })
	}
}
