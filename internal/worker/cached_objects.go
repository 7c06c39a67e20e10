package worker

import (
	"bytes"
	"context"
	"io"
	"time"

	"connectrpc.com/connect/v2"

	"github.com/fathom-archive/chunksched/internal/worker/workercore"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// openCachedRange reads a range of the origin's object from the worker's scheduler, within the same budget.
// It returns neither a body nor an error if the origin must be read instead.
func (w *worker) openCachedRange(ctx context.Context, t *transfer, request workercore.FetchRequest) (io.ReadCloser, error) {
	isOffered := request.Source == pb.TransferSource_TRANSFER_SOURCE_ORIGIN && request.Order.GetSources().GetIsCached()
	if resumeAt := w.streamResumeAt.Load(); !isOffered || t.hasMissedCache.Load() || resumeAt == nil || time.Now().Before(*resumeAt) {
		return nil, nil
	}
	data, err := w.fetcher.schedulers.ReadCachedObject(ctx, &pb.ReadCachedObjectRequest{
		Version: request.Version, Offset: request.Order.GetPartOffset() + request.Offset, Length: request.Length,
	})
	if err == nil {
		return io.NopCloser(bytes.NewReader(data)), nil
	}
	if t.hasMissedCache.Store(true); connect.CodeOf(err) == connect.CodeNotFound {
		return nil, nil
	}
	// The bytes may still arrive, so the range must fail and be charged.
	return nil, err
}
