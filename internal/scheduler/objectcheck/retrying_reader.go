package objectcheck

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"hash"
	"io"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/fathom-archive/chunksched/internal/base/ctxtime"
	"github.com/fathom-archive/chunksched/internal/origin"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// This file has the readers for a count of rows, which needs many requests to succeed.

const (
	maxConcurrentRangeReads = 16
	// retryTimeout ends the retries of an object of which no byte has arrived for that long.
	retryTimeout                 = 2 * time.Second
	minRetryDelay, maxRetryDelay = 10 * time.Millisecond, 320 * time.Millisecond
)

// retryingReader is an io.ReaderAt that retries transient errors. Each of those lowers
// its concurrency by one, down to one request, because the origin may limit it.
type retryingReader struct {
	object origin.ObjectReader
	// cancel ends all reads after the first final error.
	cancel       context.CancelCauseFunc
	slots        *semaphore.Weighted
	failureCount atomic.Int64
	progressAt   atomic.Pointer[time.Time]
}

// newRetryingReader returns a reader whose cancel the caller must call.
func newRetryingReader(object origin.ObjectReader) *retryingReader {
	r := &retryingReader{object: object, slots: semaphore.NewWeighted(maxConcurrentRangeReads)}
	r.object.Context, r.cancel = context.WithCancelCause(object.Context)
	r.progressAt.Store(new(time.Now()))
	return r
}

func (r *retryingReader) ReadAt(buffer []byte, offset int64) (total int, _ error) {
	ctx := r.object.Context
	for delay := minRetryDelay; r.slots.Acquire(ctx, 1) == nil; delay = min(2*delay, maxRetryDelay) {
		count, err := r.object.ReadAt(buffer[total:], offset+int64(total))
		if total += count; count > 0 {
			r.progressAt.Store(new(time.Now()))
		}
		if err == nil || offset+int64(total) >= r.object.Size {
			r.slots.Release(1)
			return total, err
		}
		if origin.GetKind(err) != origin.KindTransient || delay > minRetryDelay && time.Since(*r.progressAt.Load()) > retryTimeout {
			r.cancel(err)
		}
		if r.failureCount.Add(1) >= maxConcurrentRangeReads {
			r.slots.Release(1)
		}
		ctxtime.Sleep(ctx, delay/2+rand.N(delay/2))
	}
	return total, context.Cause(ctx)
}

// hashingReader is an io.ReaderAt that hashes the reads which continue its prefix. It is not safe for concurrent use.
type hashingReader struct {
	source     io.ReaderAt
	hash       hash.Hash
	prefixSize int64
}

func newHashingReader(source io.ReaderAt) *hashingReader {
	return &hashingReader{source: source, hash: sha256.New()}
}

func (r *hashingReader) ReadAt(buffer []byte, offset int64) (int, error) {
	count, err := r.source.ReadAt(buffer, offset)
	if offset == r.prefixSize {
		r.hash.Write(buffer[:count])
		r.prefixSize += int64(count)
	}
	return count, err
}

// verifySHA256 reads what follows the prefix.
func (r *hashingReader) verifySHA256(object *pb.ChunkSpec) error {
	remaining := object.GetSize() - r.prefixSize
	if _, err := io.CopyBuffer(r.hash, io.NewSectionReader(r.source, r.prefixSize, remaining), make([]byte, min(remaining+1, hashRangeSize))); err != nil {
		return err
	}
	if actual := hex.EncodeToString(r.hash.Sum(nil)); !strings.EqualFold(actual, object.GetSha256()) {
		return fmt.Errorf("%w: its SHA-256 is %s, expected %s", errOtherContents, actual, object.GetSha256())
	}
	return nil
}
