package gateway

import (
	"context"
	"errors"
	"net/url"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fathom-archive/chunksched/internal/base/memorybudget"
	"github.com/fathom-archive/chunksched/internal/base/runtimetuner"
	"github.com/fathom-archive/chunksched/internal/chunk/scan"
	"github.com/fathom-archive/chunksched/internal/transport/httpserver"
	"github.com/fathom-archive/chunksched/router"
)

// This file shares scans among the followers of one filter. A scan stores its rows in segments, and never
// waits for a client's socket. journal/followed-streams.md explains the design.

const (
	// A segment ends at the first key after segmentSize bytes or segmentInterval.
	segmentSize = 2 << 20
	// maxScannedChunkCount bounds the work before a scan's first row.
	maxScannedChunkCount = 4096
	// A scan that is one segment ahead of all followers ends after idleScanTimeout.
	idleScanTimeout = 5 * time.Second
	// The first maxCachedSize bytes of a scan stay for cacheDuration, for the followers that wake later.
	maxCachedSize, cacheDuration = 32 << 20, 500 * time.Millisecond
	// A scan of up to maxUnindexedChunkCount chunks of up to maxUnindexedChunkSize uses no index: all filters
	// share the cached blocks of a new chunk, but each would send its own request for an index.
	maxUnindexedChunkCount, maxUnindexedChunkSize = 1024, 8 << 20
)

// segmentInterval is a variable for the tests, which expect whole batches on a slow machine too.
var segmentInterval = time.Second

var errScanSuperseded = newProblem(codeChunkUnavailable, "no replica serves a chunk that has been replaced")

var errScanEnded = errors.New("the scan starts no further segment")

// selection is the rows that a group of followers has requested.
type selection struct {
	server  *server
	key     selectionKey
	dataset string
	// table is the values of that parameter.
	table        []string
	filter       scan.Filter
	filterSize   int
	filterScopes []memorybudget.Scope
	streamCount  atomic.Int64
	// ctx ends with the last stream.
	ctx    context.Context
	cancel context.CancelFunc

	mutex    sync.Mutex
	segments map[segmentKey]*segment
}

// segmentKey names the rows of keys in every snapshot in which the dataset has that fingerprint.
type segmentKey struct {
	fingerprint uint64
	keys        keyRange
}

// segment has the selected rows of a prefix of its key's range.
type segment struct {
	key segmentKey
	// Once completed is closed, rows has those below nextKey, unless err is set.
	completed chan struct{}
	rows      []byte
	nextKey   int64
	err       error
	// requested is closed for the first follower.
	requested chan struct{}
	// encodings has rows in the codings that followers have needed.
	encodingMutex sync.Mutex
	encodings     map[*blockCoding][]byte
	// The capacity of rows and of each encoding is reserved in scopes.
	scopes []memorybudget.Scope

	// These require selection.mutex.
	referenceCount int
	isRequested    bool
}

// acquireSegment starts a scan in the snapshot of query, unless the segment exists. releaseSegment must follow.
func (s *selection) acquireSegment(query *router.Query, client httpserver.Client, key segmentKey) *segment {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	found := s.segments[key]
	if found == nil {
		found = s.addSegment(key, listScopes(s.server.shares.followers, client))
		go (&segmentScan{selection: s, client: client, current: found, expiry: getPinExpiry(query)}).run(query)
	}
	if found.referenceCount++; !found.isRequested {
		found.isRequested = true
		close(found.requested)
	}
	return found
}

// addSegment requires the mutex. The segment starts with the reference of its scan.
func (s *selection) addSegment(key segmentKey, scopes []memorybudget.Scope) *segment {
	added := &segment{
		key: key, scopes: scopes, referenceCount: 1, completed: make(chan struct{}), requested: make(chan struct{}),
	}
	s.segments[key] = added
	return added
}

func (s *selection) releaseSegment(released *segment) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if released.referenceCount--; released.referenceCount == 0 {
		s.forgetSegment(released)
		size := cap(released.rows)
		for _, encoded := range released.encodings {
			size += cap(encoded)
		}
		s.server.memory.RemoveBytes(released.scopes, size)
	}
}

// forgetSegment requires the mutex.
func (s *selection) forgetSegment(forgotten *segment) {
	if s.segments[forgotten.key] == forgotten {
		delete(s.segments, forgotten.key)
	}
}

// segmentScan produces consecutive segments.
type segmentScan struct {
	*selection
	client httpserver.Client
	// current is the incomplete segment, or nil.
	current    *segment
	outputSize int
	// endKey is the end of the scanned keys.
	endKey int64
	// expiry is the time from which the scan starts no further segment.
	expiry time.Time
}

func (s *segmentScan) run(query *router.Query) {
	s.server.metrics.followScans.Inc()
	err := query.RunWithRestart(s.ctx, func(attempt *router.Query) error {
		if attempt.Snapshot() != query.Snapshot() {
			return errScanSuperseded
		}
		return s.scanRows(attempt)
	})
	if last := s.current; last != nil {
		last.nextKey, last.err = s.endKey, err
		s.completeSegment(last)
	}
}

func (s *segmentScan) scanRows(query *router.Query) error {
	// The scan can outlive the request that has started it.
	q := &rowsQuery{exchange: &exchange{server: s.server, client: s.client, query: query, parameters: url.Values{}}}
	if s.table != nil {
		q.parameters[tableParameter] = s.table
	}
	dataset, keys := query.Snapshot().Dataset(s.dataset), s.current.key.keys
	chunkCount, hasLargeChunk := 0, false
	for chunk := range q.listChunks(dataset, keys) {
		err := q.checkScanFormat(chunk)
		if err != nil && chunkCount == 0 {
			return err
		}
		if err != nil || chunkCount == maxScannedChunkCount {
			keys.End = chunk.Start
			break
		}
		chunkCount, hasLargeChunk = chunkCount+1, hasLargeChunk || chunk.Size > maxUnindexedChunkSize
	}
	if !hasLargeChunk && chunkCount <= maxUnindexedChunkCount {
		chunkCount = 0
	} else {
		runtimetuner.RequestParallelism()
	}
	request, _ := q.newScanRequest(dataset, keys, s.filter, chunkCount)
	request.Write, request.ReportProgress = s.appendRows, s.startNextSegment
	request.ProgressInterval, request.ProgressSize = segmentInterval, segmentSize
	s.endKey = keys.End
	return scan.Run(s.ctx, request)
}

// appendRows implements scan.Request.Write.
func (s *segmentScan) appendRows(rows []byte, isLast bool) error {
	current := s.current
	if size := len(current.rows) + len(rows); size > cap(current.rows) {
		if limit := s.server.shares.followers.Limit / 2; size > limit {
			return newProblem(codeScanLimit, "the selected rows of one key at or above %d exceed %d MiB",
				current.key.keys.Start, limit>>20)
		}
		if !isLast {
			size += size / 2
		}
		if err := s.reserveMemory(current.scopes, size-cap(current.rows)); err != nil {
			return err
		}
		current.rows = append(make([]byte, 0, size), current.rows...)
	}
	current.rows = append(current.rows, rows...)
	return nil
}

// startNextSegment implements scan.Request.ReportProgress. It waits until a follower has requested the finished one.
func (s *segmentScan) startNextSegment(nextKey int64) error {
	finished := s.current
	rest := segmentKey{finished.key.fingerprint, keyRange{Start: nextKey, End: finished.key.keys.End}}
	if nextKey >= s.endKey {
		return nil
	}
	finished.nextKey, s.current = nextKey, nil
	select {
	case <-finished.requested:
	case <-time.After(idleScanTimeout):
		s.completeSegment(finished)
		return errScanEnded
	case <-s.ctx.Done():
	}
	// The next segment must exist before a follower can ask for it.
	defer s.completeSegment(finished)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.segments[rest] != nil || time.Now().After(s.expiry) {
		return errScanEnded
	}
	s.current = s.addSegment(rest, finished.scopes)
	return nil
}

// completeSegment releases the scan's reference once no further follower is expected.
func (s *segmentScan) completeSegment(finished *segment) {
	s.mutex.Lock()
	isRequested := finished.isRequested
	if finished.err != nil {
		s.forgetSegment(finished)
	}
	s.mutex.Unlock()
	close(finished.completed)
	s.outputSize += len(finished.rows)
	if !isRequested && finished.err == nil && s.current == finished {
		select {
		case <-finished.requested:
		case <-time.After(idleScanTimeout):
		case <-s.ctx.Done():
		}
	}
	if s.outputSize <= maxCachedSize && s.streamCount.Load() > 1 {
		time.AfterFunc(cacheDuration, func() { s.releaseSegment(finished) })
	} else {
		s.releaseSegment(finished)
	}
}
