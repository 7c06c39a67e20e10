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
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/fathom-archive/chunksched/internal/base/ctxtime"
	"github.com/fathom-archive/chunksched/internal/origin"
	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// This file has the readers for a count of rows, which needs many requests to succeed.

const (
	// maxHostRequests limits the concurrent requests of all counts to one host.
	maxHostRequests = 64
	// successesPerSlot raise a lowered limit by one.
	successesPerSlot = 8
	// A read is retried for retryTimeout, unless its host has answered no read for hostFailureTimeout.
	retryTimeout, hostFailureTimeout = 30 * time.Second, 2 * time.Second
	minRetryDelay, maxRetryDelay     = 10 * time.Millisecond, 320 * time.Millisecond
)

// hostLimiter lowers its limit by one for each transient error, down to one request, because the origin may limit the concurrency.
type hostLimiter struct {
	slots *semaphore.Weighted

	mutex                       sync.Mutex
	withheldSlots, successCount int64
	succeededAt, releasedAt     time.Time
}

// getHostLimiter restores the limit of a host that has been idle.
func (c *Checker) getHostLimiter(objectURL string) *hostLimiter {
	stored, _ := c.hostLimiters.LoadOrStore(nodeprotocol.GetOriginHost(objectURL), &hostLimiter{slots: semaphore.NewWeighted(maxHostRequests)})
	l := stored.(*hostLimiter)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if time.Since(l.releasedAt) > hostFailureTimeout {
		l.slots.Release(l.withheldSlots)
		l.withheldSlots = 0
	}
	return l
}

// releaseSlot returns the time of the host's last request without a transient error.
func (l *hostLimiter) releaseSlot(hasTransientError bool) (succeededAt time.Time) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.releasedAt = time.Now()
	previous := l.withheldSlots
	if hasTransientError {
		l.withheldSlots = min(previous+1, maxHostRequests-1)
	} else if l.successCount, l.succeededAt = l.successCount+1, l.releasedAt; l.successCount%successesPerSlot == 0 {
		l.withheldSlots = max(previous-1, 0)
	}
	l.slots.Release(1 + previous - l.withheldSlots)
	return l.succeededAt
}

// retryingReader is an io.ReaderAt that retries transient errors.
type retryingReader struct {
	object  origin.ObjectReader
	limiter *hostLimiter
	// cancel ends all reads after the first final error.
	cancel context.CancelCauseFunc
}

// newRetryingReader returns a reader whose cancel the caller must call.
func newRetryingReader(object origin.ObjectReader, limiter *hostLimiter) *retryingReader {
	r := &retryingReader{object: object, limiter: limiter}
	r.object.Context, r.cancel = context.WithCancelCause(object.Context)
	return r
}

func (r *retryingReader) ReadAt(buffer []byte, offset int64) (total int, _ error) {
	ctx := r.object.Context
	var firstFailedAt time.Time
	for delay := minRetryDelay; r.limiter.slots.Acquire(ctx, 1) == nil; delay = min(2*delay, maxRetryDelay) {
		count, err := r.object.ReadAt(buffer[total:], offset+int64(total))
		total += count
		isComplete := err == nil || offset+int64(total) >= r.object.Size
		isTransient := !isComplete && origin.GetKind(err) == origin.KindTransient
		succeededAt := r.limiter.releaseSlot(isTransient)
		if isComplete {
			return total, err
		}
		if firstFailedAt.IsZero() {
			firstFailedAt = time.Now()
		}
		if elapsed := time.Since(firstFailedAt); !isTransient || elapsed > retryTimeout || min(elapsed, time.Since(succeededAt)) > hostFailureTimeout {
			r.cancel(err)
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
