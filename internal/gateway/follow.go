package gateway

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"net/http"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/fathom-archive/chunksched/internal/gateway/admission"
	"github.com/fathom-archive/chunksched/internal/transport/httpserver"
	"github.com/fathom-archive/chunksched/router"
)

// This file serves rows?follow=true. A client that applies each batch whole has exactly the
// selected rows in [from, next_key) of the snapshot that the batch's last marker names.

const followParameter = "follow"

const (
	// maxFollowSilence is below the idle timeouts of proxies; see maxHoldTime.
	maxFollowSilence = 15 * time.Second
	// maxCorrectionSize limits the rows of a batch that replace voided ones.
	maxCorrectionSize = 32 << 20
	// maxConcurrentRanges limits the scans for the corrections of one batch.
	maxConcurrentRanges = 8
	// maxPinDuration is how long a stream that is catching up stays with one snapshot, so that its scan can continue.
	maxPinDuration = 10 * time.Second
	// A stream ends after maxFollowAttempts consecutive failures of reads, so that its client tries another gateway.
	maxFollowAttempts, followRetryDelay = 3, time.Second
	// followWriteSize is the progress that a client must make within writeStallTimeout.
	followWriteSize = 256 << 10
)

var followKeepAliveMarker = append(slices.Clip(keepAliveMarker), '\n')

// followedStream is one request with follow=true.
type followedStream struct {
	*exchange
	dataset    string
	selection  *selection
	allowsGaps bool
	// cursor, finalizedKey and gap are those of the last batch, if hasBatch.
	cursor       followCursor
	finalizedKey *int64
	gap          keyRange
	hasBatch     bool
	// wasStale is Query.IsStale at the previous pin.
	wasStale bool
	// pinExpiry is the time from which no further segment is requested in the snapshot of query.
	pinExpiry time.Time

	// coding is nil for none.
	coding     *blockCoding
	codingName string
	silence    *time.Timer
	// These are reused by each batch. encodedRows has those of segments that are not empty.
	segments, readAhead []*segment
	encodedRows         [][]byte
	markers             []byte
	// sendingSince is nil unless the stream holds rows while it writes. The hub reads it, and sets isEvicted.
	sendingSince atomic.Pointer[time.Time]
	isEvicted    atomic.Bool
}

// serveFollowedRows never returns nil for GET or POST: the stream has no regular end.
func (q *rowsQuery) serveFollowedRows() error {
	s := &followedStream{exchange: q.exchange, dataset: q.request.PathValue("dataset")}
	q.isFollowed = true
	if q.isArrow {
		return newProblem(codeInvalidParameter, "follow=true sends only JSON Lines, not the format arrow")
	}
	if err := s.setStart(); err != nil {
		return err
	}
	if err := s.joinSelection(q); err != nil {
		return err
	}
	defer s.server.followers.hub.removeStream(s)
	s.describeRows()
	if s.request.Method == http.MethodHead {
		return nil
	}
	leave, err := s.enterFollowers()
	if err != nil {
		return err
	}
	defer leave()
	s.selectCoding()
	// nginx would otherwise hold a batch until its buffer is full.
	s.writer.Header().Set("X-Accel-Buffering", "no")
	s.keepAlive.interval = min(cmp.Or(s.keepAlive.interval, maxFollowSilence), maxFollowSilence)
	s.silence = time.NewTimer(s.keepAlive.interval)
	defer s.silence.Stop()
	err = s.sendBatches()
	failure := convertError(err)
	if s.headerSent && failure.Code != codeClientClosed && s.request.Context().Err() == nil {
		_ = s.writeMarker(append([]byte(problemSeparator), failure.encode()...)) // The abort follows in any case.
	}
	return err
}

// setStart validates the parameters that select keys, and sets the first cursor.
func (s *followedStream) setStart() error {
	for _, name := range []string{toParameter, limitParameter, snapshotParameter, explainParameter} {
		if s.parameters.Has(name) {
			return newProblem(codeInvalidParameter, "parameter %s cannot be combined with follow=true", name)
		}
	}
	request, err := s.parseRangeRequest()
	if err != nil {
		return err
	}
	if s.allowsGaps = request.allowGaps; s.parameters.Has(cursorParameter) {
		if request.hasFrom {
			return newProblem(codeInvalidParameter, "expected either from or cursor, which contains the first key")
		}
		return s.resumeAtCursor()
	}
	// The cluster ID is known once a snapshot is, and must not be newer than the cursor's snapshot.
	if err := s.pinSnapshot(0); err != nil {
		return err
	}
	clusterHash := xxhash.Sum64String(s.server.router.ClusterID())
	dataset, err := s.pinDataset(0)
	if err != nil {
		return err
	}
	if !request.hasFrom {
		request.Start = math.MinInt64
	}
	s.wasStale, s.cursor = s.query.IsStale(), followCursor{
		clusterHash: clusterHash, createdAt: dataset.CreatedAt, snapshot: s.query.Snapshot().Number(),
		fingerprint: dataset.Fingerprint(), from: request.Start, nextKey: request.Start, reachedKey: request.Start,
	}
	return s.pinNewestSnapshot()
}

// resumeAtCursor checks the cursor before min_snapshot, which is often from the same lost history.
func (s *followedStream) resumeAtCursor() (err error) {
	if s.cursor, err = decodeFollowCursor(s.parameters.Get(cursorParameter), s.dataset); err != nil {
		return err
	}
	for _, s.minSnapshot = range []uint64{0, s.minSnapshot} {
		if err := s.pinSnapshot(0); err != nil {
			return err
		}
		s.wasStale = s.query.IsStale()
		if err := s.pinNewestSnapshot(); err != nil {
			return err
		}
	}
	return nil
}

// joinSelection parses the filter, and then frees the request's buffers.
func (s *followedStream) joinSelection(q *rowsQuery) error {
	filterSize := q.estimateFilterMemory()
	if err := s.reserveQueuedBuffer(filterSize); err != nil {
		return err
	}
	if err := s.admitQuery(admission.ClassSmall); err != nil {
		return err
	}
	filter, err := q.parseFilter()
	if err != nil {
		return err
	}
	filter.AllowsUnknownFields, q.body = true, rowsBody{}
	defer s.releaseBuffers()
	return s.server.followers.hub.addStream(s, filter, filterSize)
}

// pinNewestSnapshot fails unless that snapshot continues the cursor's history.
func (s *followedStream) pinNewestSnapshot() error {
	checkCluster := func() error {
		if id := s.server.router.ClusterID(); xxhash.Sum64String(id) != s.cursor.clusterHash {
			return newLostCursorProblem("the cursor is from another cluster than %q", id)
		}
		return nil
	}
	// Another cluster's snapshot must not be waited for.
	if err := checkCluster(); err != nil {
		return err
	}
	pin := (*router.Router).Pin
	if s.allowStale && s.wasStale {
		pin = (*router.Router).PinAllowingStale
	}
	query, err := pin(s.server.router, s.request.Context(), s.cursor.snapshot)
	if errors.Is(err, router.ErrSnapshotLost) {
		return newLostCursorProblem("a recovery or a restore has lost snapshot %d", s.cursor.snapshot)
	} else if err = cmp.Or(err, checkCluster()); err != nil {
		return err
	}
	if s.query, s.wasStale = query, query.IsStale(); !s.headerSent {
		s.setQuery(query)
	}
	s.pinExpiry = getPinExpiry(query)
	dataset, err := s.findDataset()
	if err == nil && dataset.CreatedAt != s.cursor.createdAt {
		return newLostCursorProblem("dataset %q was created again in snapshot %d", s.dataset, dataset.CreatedAt)
	}
	return err
}

// getPinExpiry leaves half of the query's time to its last segment.
func getPinExpiry(query *router.Query) time.Time {
	now := time.Now()
	return now.Add(min(query.Deadline().Sub(now)/2, maxPinDuration))
}

func (s *followedStream) sendBatches() error {
	all := s.server.followers
	for failureCount := 0; ; {
		if all.drained.Err() != nil {
			return newProblem(codeNotReady, "%v: resume on another gateway", errShuttingDown)
		}
		isCurrent, err := s.sendBatch()
		switch {
		case err == nil && isCurrent:
			failureCount, err = 0, s.awaitChange()
		case err == nil:
			if failureCount = 0; time.Now().Before(s.pinExpiry) {
				continue
			}
		case errors.Is(err, errScanSuperseded):
			err = nil
		case s.headerSent && isTransient(err) && failureCount+1 < maxFollowAttempts:
			delay, cancel := context.WithTimeout(all.drained, followRetryDelay)
			failureCount, err = failureCount+1, s.awaitSignal(delay.Done())
			cancel()
		}
		if err == nil {
			err = s.pinNewestSnapshot()
		}
		if err != nil {
			return err
		}
	}
}

func isTransient(err error) bool {
	status := convertError(err).Status
	return status == http.StatusTooManyRequests || status > http.StatusInternalServerError
}

// awaitChange also returns when the gateway turns stale or shuts down.
func (s *followedStream) awaitChange() error {
	all, pinned := s.server.followers, s.query.Snapshot()
	watch := all.joinWatch(s.dataset, pinned)
	defer all.leaveWatch(s.dataset, watch)
	if err := s.pinNewestSnapshot(); err != nil || hasDatasetChanged(s.dataset, pinned, s.query.Snapshot()) {
		return err
	}
	// A pinned snapshot would keep all of its memory for the whole wait.
	s.query = nil
	return s.awaitSignal(watch.ended.Done())
}

// awaitSignal sends keep-alive markers meanwhile.
func (s *followedStream) awaitSignal(signal <-chan struct{}) error {
	for {
		select {
		case <-signal:
			return nil
		case <-s.request.Context().Done():
			return newProblem(codeClientClosed, "the client closed the connection")
		case <-s.silence.C:
			if err := s.writeMarker(followKeepAliveMarker); err != nil {
				return err
			}
		}
	}
}

// sendBatch sends the next batch of the pinned snapshot, if it has anything new. isCurrent means that none follows.
// It writes nothing of a batch before it has all rows, so a failed read leaves the stream intact.
func (s *followedStream) sendBatch() (isCurrent bool, _ error) {
	pinned := s.query.Snapshot()
	dataset := pinned.Dataset(s.dataset)
	changed, err := s.server.followers.hub.listChangedRows(pinned, dataset, s.cursor)
	if err != nil {
		return false, err
	}
	plan := planBatch(pinned, dataset, s.cursor, changed, s.allowsGaps, s.gap)
	if s.hasBatch && len(plan.reads) == 0 && s.cursor.fingerprint == dataset.Fingerprint() &&
		isSameKey(s.finalizedKey, dataset.FinalizedKey) {
		return true, nil
	}
	defer s.releaseSegments()
	nextKey, err := s.collectSegments(dataset, plan)
	if err != nil {
		return false, err
	}
	plan.lowerNextKey(nextKey, s.cursor.nextKey)
	s.cursor.snapshot, s.cursor.fingerprint = pinned.Number(), dataset.Fingerprint()
	s.cursor.nextKey, s.cursor.reachedKey = nextKey, plan.reachedKey
	s.finalizedKey, s.gap, s.hasBatch = dataset.FinalizedKey, plan.gap, true
	return nextKey == plan.reachedKey, s.writeBatch(plan.voided)
}

// collectSegments reads all voided keys if it can, and one segment of the others. It returns the batch's next_key.
func (s *followedStream) collectSegments(dataset *router.Dataset, plan batchPlan) (nextKey int64, _ error) {
	size, maxSize := 0, min(maxCorrectionSize, s.server.shares.followers.Limit/8)
	for index, keys := range plan.reads {
		// The scans of the next ranges run meanwhile.
		for _, later := range plan.reads[len(s.readAhead):min(index+maxConcurrentRanges, len(plan.reads))] {
			key := segmentKey{dataset.Fingerprint(), later}
			s.readAhead = append(s.readAhead, s.selection.acquireSegment(s.query, s.client, key))
		}
		for keys.Start < keys.End {
			// Half of max_query_duration is left for the running scan.
			if len(s.segments) > 0 && (size >= maxSize || s.segments[len(s.segments)-1].nextKey >= s.cursor.nextKey ||
				time.Until(s.query.Deadline()) < s.server.router.MaxQueryDuration()/2) {
				return keys.Start, nil
			}
			next := s.selection.acquireSegment(s.query, s.client, segmentKey{dataset.Fingerprint(), keys})
			s.segments = append(s.segments, next)
			if err := s.awaitSignal(next.completed); err != nil {
				return 0, err
			}
			if next.err != nil {
				return 0, next.err
			}
			encoded, err := s.selection.encodeSegment(next, s.coding)
			if err != nil {
				return 0, err
			}
			if len(encoded) > 0 {
				s.encodedRows = append(s.encodedRows, encoded)
			}
			size, keys.Start = size+len(next.rows), next.nextKey
		}
	}
	return plan.reachedKey, nil
}

func (s *followedStream) releaseSegments() {
	for _, held := range [...]*[]*segment{&s.segments, &s.readAhead} {
		for _, released := range *held {
			s.selection.releaseSegment(released)
		}
		*held = slices.Delete(*held, 0, len(*held))
	}
	s.encodedRows = slices.Delete(s.encodedRows, 0, len(s.encodedRows))
}

func (s *followedStream) writeBatch(voided []keyRange) error {
	var voids []byte
	for _, keys := range voided {
		voids = fmt.Appendf(voids, `%s{"status":%d,"from":%d,"to":%d}`+"\n",
			problemSeparator, http.StatusResetContent, keys.Start, keys.End)
	}
	if len(s.encodedRows) > 0 {
		s.sendingSince.Store(new(time.Now()))
		defer s.sendingSince.Store(nil)
	}
	s.markers = s.appendBatchEnd(s.markers[:0])
	parts := append(append(make([][]byte, 0, 4), s.coding.storeBlocks(voids)), s.encodedRows...)
	return s.writeParts(append(parts, s.coding.storeBlocks(s.markers))...)
}

func (s *followedStream) writeMarker(marker []byte) error {
	return s.writeParts(s.coding.storeBlocks(marker))
}

func (s *followedStream) appendBatchEnd(text []byte) []byte {
	text = strconv.AppendUint(append(text, problemSeparator+`{"status":206,"snapshot":`...), s.cursor.snapshot, 10)
	text = strconv.AppendInt(append(text, `,"next_key":`...), s.cursor.nextKey, 10)
	if s.finalizedKey != nil {
		text = strconv.AppendInt(append(text, `,"finalized_key":`...), *s.finalizedKey, 10)
	}
	if s.gap.Start < s.gap.End && s.gap.Start == s.cursor.nextKey {
		text = strconv.AppendInt(append(text, `,"gap_end":`...), s.gap.End, 10)
	}
	return append(s.cursor.appendEncoded(append(text, `,"cursor":"`...), s.dataset), "\"}\n"...)
}

// writeParts flushes after the last part. Only a lack of progress limits its duration.
func (s *followedStream) writeParts(parts ...[]byte) error {
	if !s.headerSent {
		if s.headerSent = true; s.coding != nil {
			s.writer.Header().Set("Content-Encoding", s.codingName)
			s.writer.Header().Set("Vary", "Accept-Encoding")
			parts = slices.Concat([][]byte{s.coding.header}, parts)
		}
		s.writer.WriteHeader(s.status)
	}
	defer s.silence.Reset(s.keepAlive.interval)
	unmonitoredSize := followWriteSize
	for index, part := range parts {
		for piece := range slices.Chunk(part, followWriteSize) {
			if unmonitoredSize += len(piece); unmonitoredSize > followWriteSize {
				unmonitoredSize = len(piece)
				setWriteDeadline(s.writer, time.Now().Add(writeStallTimeout))
			}
			// The hub sets isEvicted before the deadline, so one of them ends the write.
			if s.isEvicted.Load() {
				return newProblem(codeClientClosed, "the client reads too slowly")
			}
			var err error
			if index < len(parts)-1 {
				_, err = s.writer.Write(piece)
			} else {
				_, err = httpserver.WriteAndFlush(s.writer, s.request, piece)
			}
			if err != nil {
				return newProblem(codeClientClosed, "write to the client: %v", err)
			}
			s.sentBytes += int64(len(piece))
		}
	}
	return nil
}
