package router

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"time"

	"github.com/fathom-archive/chunksched/internal/base/ctxtime"
	"github.com/fathom-archive/chunksched/internal/base/hedge"
	"github.com/fathom-archive/chunksched/internal/protocol/workerapi"
	"github.com/fathom-archive/chunksched/internal/transport/httpcodec"
)

// A worker may have to read the range from its disk, so each duration grows with the range.
const (
	minChecksumHedgeDelay, expectedChecksumBytesPerSecond = 250 * time.Millisecond, 200e6
	minChecksumTimeout, minChecksumBytesPerSecond         = 5 * time.Second, 20e6
)

const minChecksumRetryDelay, maxChecksumRetryDelay = 100 * time.Millisecond, time.Second

// FetchChecksum returns the CRC-32 of length bytes of a chunk from offset on, as its holders state it. That
// statement has no proof. An overloaded holder is asked again. If that lasts until the timeout,
// the error is ErrOverloaded.
func (q *Query) FetchChecksum(ctx context.Context, chunk *Chunk, offset, length int64) (checksum uint32, err error) {
	if err := q.checkChunk(chunk); err != nil {
		return 0, err
	}
	parts := q.snapshot.Parts(chunk)
	if parts == nil || hasWholeCopies(q.router.selector.Snapshot(), chunk) {
		return q.extendChecksum(ctx, chunk, offset, offset+length, 0)
	}
	selected, targets := selectParts(parts, readTarget{kind: kindBytes, from: offset, to: offset + length})
	for _, part := range selected {
		if checksum, err = q.extendChecksum(ctx, part, targets[part].inPart.from, targets[part].inPart.to, checksum); err != nil {
			return 0, err
		}
	}
	return checksum, nil
}

// extendChecksum returns the CRC-32 of the bytes [start, end) of chunk, after bytes whose CRC-32 is seed.
func (q *Query) extendChecksum(ctx context.Context, chunk *Chunk, start, end int64, seed uint32) (uint32, error) {
	workers := q.rankReplicas(chunk)
	if len(workers) == 0 {
		return 0, fmt.Errorf("%w: version %d has no reachable replica", ErrUnavailable, chunk.Version)
	}
	computeReadDuration := func(bytesPerSecond float64) time.Duration {
		return time.Duration(float64(end-start) / bytesPerSecond * float64(time.Second))
	}
	ctx, cancel := context.WithTimeout(ctx, minChecksumTimeout+computeReadDuration(minChecksumBytesPerSecond))
	defer cancel()
	path := workerapi.Request{
		Kind:    workerapi.Checksum,
		Version: chunk.Version,
		From:    start,
		To:      end,
		Seed:    seed,
	}.GetPath()
	delay := minChecksumHedgeDelay + computeReadDuration(expectedChecksumBytesPerSecond)
	checksum, err := hedge.Race(ctx, len(workers), delay, func(ctx context.Context, index int, startNext func()) (checksum uint32, err error) {
		for retryDelay := minChecksumRetryDelay; ; retryDelay = min(2*retryDelay, maxChecksumRetryDelay) {
			request := &attempt{worker: workers[index], request: httpcodec.Request{Method: http.MethodGet, URI: path}}
			if !request.runExchange(ctx, q.router.pool) {
				return 0, cmp.Or(err, ctx.Err())
			}
			if checksum, err = request.readChecksum(ctx); !errors.Is(err, ErrOverloaded) {
				return checksum, err
			}
			startNext()
			if !ctxtime.Sleep(ctx, retryDelay/2+rand.N(retryDelay/2)) {
				return 0, err
			}
		}
	}, nil)
	if err == nil {
		return checksum, nil
	}
	cause := ErrUnavailable
	if errors.Is(err, ErrOverloaded) {
		cause = ErrOverloaded
	}
	return 0, fmt.Errorf("%w: no worker states a checksum of version %d: %s", cause, chunk.Version, err.Error())
}

// readChecksum follows runExchange, and releases the connection.
func (a *attempt) readChecksum(ctx context.Context) (checksum uint32, _ error) {
	defer a.releaseConnection()
	if a.cause != nil {
		return 0, fmt.Errorf("%w: %s", a.cause, a.detail)
	}
	a.connection.AbortOnCancel(ctx)
	err := binary.Read(a.connection, binary.BigEndian, &checksum)
	return checksum, err
}
