package objectcheck

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/fathom-archive/chunksched/internal/chunk/format"
	"github.com/fathom-archive/chunksched/internal/scheduler/objectcore"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
	api "github.com/fathom-archive/chunksched/proto/chunksched/v1/chunkschedv1connect"
)

// This file counts the JSON rows of one chunk. Unless its holders agree, a count reads all bytes and verifies their SHA-256. It is cached by that hash.

const (
	maxCachedRowCounts = 1 << 14
	// A count outlives its callers by countIdleTimeout, so that a repeated call, or the submission after a dry run, continues it.
	countIdleTimeout  = time.Minute
	countPollInterval = 250 * time.Millisecond
)

// ErrCountInProgress means that the caller's context has ended before a count of rows, which a repeated call continues.
var ErrCountInProgress = errors.New("the rows are still being counted")

// rowCounts has the rows of each JSON Lines table, by file name.
type rowCounts = map[string]int64

type contentsIdentity struct {
	sha256 string
	format pb.ChunkFormat
}

// countSource identifies a running count, which can fail for one object and succeed for another with the same hash.
type countSource struct {
	contentsIdentity
	url     string
	size    int64
	version uint64
}

func newCountSource(spec *pb.ChunkSpec, version uint64) countSource {
	return countSource{contentsIdentity{strings.ToLower(spec.GetSha256()), spec.GetFormat()}, spec.GetUrl(), spec.GetSize(), version}
}

type runningCount struct {
	idleTimer *time.Timer
	byteCount atomic.Int64
	// counts and err are set before done is closed.
	done   chan struct{}
	counts rowCounts
	err    error
}

type rowCountTable struct {
	mutex   sync.Mutex
	running map[countSource]*runningCount
	cached  *lru.Cache[contentsIdentity, rowCounts]
}

func newRowCountTable() *rowCountTable {
	cached, _ := lru.New[contentsIdentity, rowCounts](maxCachedRowCounts) // The size is positive.
	return &rowCountTable{running: map[countSource]*runningCount{}, cached: cached}
}

// awaitRowCounts returns the counts of a chunk. An added one has no Version. It passes the newly
// read bytes, also if there are none, to reportProgress, whose error ends the wait.
func (c *Checker) awaitRowCounts(ctx context.Context, chunk objectcore.Reference, reportProgress func(byteCount int64) error) (rowCounts, error) {
	counts, running := c.startRowCount(chunk)
	if running == nil {
		return counts, nil
	}
	ticker := time.NewTicker(countPollInterval)
	defer ticker.Stop()
	for reportedCount := running.byteCount.Load(); ; {
		running.idleTimer.Reset(countIdleTimeout)
		select {
		case <-running.done:
			return running.counts, running.err
		case <-ctx.Done():
			return nil, ErrCountInProgress
		case <-ticker.C:
			byteCount := running.byteCount.Load() - reportedCount
			reportedCount += byteCount
			if err := reportProgress(byteCount); err != nil {
				return nil, fmt.Errorf("%w: %w", ErrCountInProgress, err)
			}
		}
	}
}

func (c *Checker) isCountRunning(added *pb.ChunkSpec) bool {
	c.rowCounts.mutex.Lock()
	defer c.rowCounts.mutex.Unlock()
	return c.rowCounts.running[newCountSource(added, 0)] != nil
}

// startRowCount returns either the cached counts, or a running count.
func (c *Checker) startRowCount(chunk objectcore.Reference) (rowCounts, *runningCount) {
	table := c.rowCounts
	source := newCountSource(chunk.Spec, chunk.Version)
	table.mutex.Lock()
	defer table.mutex.Unlock()
	if counts, isCached := table.cached.Get(source.contentsIdentity); isCached {
		return counts, nil
	}
	if running := table.running[source]; running != nil {
		return nil, running
	}
	ctx, cancel := context.WithCancel(c.process.Context)
	running := &runningCount{idleTimer: time.AfterFunc(countIdleTimeout, cancel), done: make(chan struct{})}
	table.running[source] = running
	c.process.Go(func() {
		defer cancel()
		running.counts, running.err = c.countChunkRows(ctx, chunk, writerFunc(func(data []byte) (int, error) {
			running.byteCount.Add(int64(len(data)))
			return len(data), nil
		}))
		table.mutex.Lock()
		defer table.mutex.Unlock()
		if running.err == nil {
			table.cached.Add(source.contentsIdentity, running.counts)
		}
		delete(table.running, source)
		close(running.done)
	})
	return nil, running
}

func (c *Checker) countChunkRows(ctx context.Context, chunk objectcore.Reference, progress io.Writer) (rowCounts, error) {
	spec := chunk.Spec
	countInOrigin := func(ctx context.Context) (rowCounts, error) { return c.countRowsWithPeers(ctx, spec, progress) }
	if chunk.Version == 0 {
		return countInOrigin(ctx)
	}
	if counts := c.askHoldersForCounts(ctx, chunk); counts != nil {
		return counts, nil
	}
	return readOriginOrCopies(ctx, c, chunk, originFirst, spec.GetSize(), shrinkRemedy, countInOrigin, func(file *io.SectionReader) (rowCounts, error) {
		return countVerifiedRows(spec, file, func(output io.Writer) error {
			_, err := io.CopyBuffer(io.MultiWriter(output, progress), file, make([]byte, maxCopyReadSize))
			return err
		})
	})
}

func (c *Checker) countRowsWithPeers(ctx context.Context, spec *pb.ChunkSpec, progress io.Writer) (rowCounts, error) {
	type outcome struct {
		counts *pb.CountRowsResponse
		err    error
	}
	result := readWithPeers(ctx, c, spec, computeHedgeDelay(spec.GetSize()), func(ctx context.Context) (_ outcome, hasFailed bool) {
		counts, err := c.countObjectRows(ctx, spec, progress)
		return outcome{counts, err}, err != nil
	}, func(ctx context.Context, peer api.PeerServiceClient) (outcome, error) {
		if object, err := c.openObject(ctx, spec); err == nil && c.getHost(object.URL).isLimitingRequests() {
			return outcome{}, errors.New("another count would compete for the origin's limit of requests")
		}
		counts, err := peer.CountRows(ctx, &pb.CountRowsRequest{Object: spec})
		return outcome{counts, err}, err
	})
	if result.counts == nil {
		return nil, cmp.Or(result.err, ctx.Err(), errors.New("no scheduler has counted the rows"))
	}
	return result.counts.GetCounts(), nil
}

// CountRows needs no limit of its own, because each call belongs to one of the caller's checks.
func (c *Checker) CountRows(ctx context.Context, request *pb.CountRowsRequest) (*pb.CountRowsResponse, error) {
	return c.countObjectRows(ctx, request.GetObject(), io.Discard)
}

func (c *Checker) countObjectRows(ctx context.Context, spec *pb.ChunkSpec, progress io.Writer) (*pb.CountRowsResponse, error) {
	object, err := c.openObject(ctx, spec)
	if err != nil {
		return nil, err
	}
	counts, err := countVerifiedRows(spec, openCachedObject(object), func(output io.Writer) error {
		object.Progress = io.MultiWriter(progress, writerFunc(c.countCheckedBytes))
		return c.copyObject(object, output, countRetryTimeout)
	})
	if err != nil {
		return nil, err
	}
	return &pb.CountRowsResponse{Counts: counts}, nil
}

// countVerifiedRows reads only the directory of a ZIP chunk from file.
func countVerifiedRows(spec *pb.ChunkSpec, file *io.SectionReader, copyContents func(output io.Writer) error) (rowCounts, error) {
	counter, err := format.NewRowCounter(file, spec.GetFormat())
	if err != nil {
		return nil, err
	}
	hash := sha256.New()
	if err := copyContents(io.MultiWriter(counter, hash)); err != nil {
		return nil, err
	}
	return counter.GetCounts(), compareSHA256(spec, hex.EncodeToString(hash.Sum(nil)))
}
