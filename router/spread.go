package router

import (
	"cmp"
	"context"
	"errors"
	"io"
	"math"
	"sync"
	"sync/atomic"

	"github.com/fathom-archive/chunksched/internal/routing/blockcache"
	"github.com/fathom-archive/chunksched/internal/routing/blockowner"
)

// This file reads the segments of a large fetch from several replicas at once (journal/spread-reads.md).

const (
	// maxRoundSize is the most that the segments of one round cover. A longer fetch has several rounds.
	maxRoundSize = 24 << 20
	// A hot fetch of up to maxHotSize bytes is cut at multiples of hotSegmentSize, the same in every gateway.
	maxHotSize, hotSegmentSize = 9 << 20, 1 << 20
	segmentBufferSize          = 128 << 10
)

var segmentBuffers = sync.Pool{New: func() any { return new([segmentBufferSize]byte) }}

// segment is a range of a spreadStream. Until its turn, a goroutine reads it into buffers.
type segment struct {
	target readTarget
	// reservedSize is a part of readAheadBytes, and limits buffers.
	reservedSize int64
	isNeeded     atomic.Bool
	// done is nil without a goroutine. The fields after it are valid once it is closed.
	done    chan struct{}
	buffers [][]byte
	// readCount bytes of the first buffer have been returned.
	readCount int
	stream    blockcache.Stream
	// err follows the buffers.
	err error
}

// spreadStream concatenates segments. It implements blockcache.Stream.
type spreadStream struct {
	query  *Query
	chunk  *Chunk
	ctx    context.Context
	cancel context.CancelFunc
	// rest follows the segments, of which the first is being read.
	rest       readTarget
	segments   []*segment
	workerName string
}

// openSpread opens a fetch of the cache.
func (q *Query) openSpread(ctx context.Context, chunk *Chunk, target readTarget) (blockcache.Stream, error) {
	size, sharing := target.estimateSize(chunk), &q.router.sharing
	if size <= blockowner.MaxBlockSize {
		return q.openBlock(ctx, chunk, target)
	}
	s := &spreadStream{query: q, chunk: chunk, rest: target}
	s.ctx, s.cancel = context.WithCancel(ctx)
	mayRedirect := size <= maxHotSize && sharing.countOwners() > 0 && !sharing.isHot(chunk, q.router.getTime())
	s.startRound()
	s.segments[0].target.mayRedirect = mayRedirect
	err := s.startSegment()
	if err == nil {
		return s, nil
	}
	s.Close()
	if errors.Is(err, errRedirected) {
		sharing.recordRedirect(chunk, q.router.getTime())
		return q.openSpread(ctx, chunk, target)
	}
	return nil, err
}

// cutSegments returns the segments of the next round, without the start of each, or nil for one that has all the rest.
func (s *spreadStream) cutSegments() (cuts []readTarget) {
	chunk, router := s.chunk, s.query.router
	origin, end, unitSize := int64(0), s.rest.to, 1.0
	if s.rest.kind == kindRows {
		origin, end, unitSize = chunk.Start, min(end, chunk.End), getBytesPerKey(chunk)
	}
	start := max(s.rest.from, origin)
	if start >= end {
		return nil
	}
	// The unsigned differences cannot overflow.
	unitCount := float64(uint64(end - start))
	addCut := func(distance float64, workerID uint32) {
		cut := readTarget{to: s.rest.to, preferredWorkerID: workerID}
		if distance < unitCount {
			cut.to = start + int64(uint64(distance))
		}
		cuts = append(cuts, cut)
	}
	if unitCount*unitSize <= maxHotSize && router.sharing.isHot(chunk, router.getTime()) {
		step := max(uint64(hotSegmentSize/unitSize), 1)
		for distance := -float64(uint64(start-origin) % step); distance < unitCount; {
			distance += float64(step)
			addCut(distance, 0)
		}
		return cuts
	}
	request := s.query.newReadRequest(chunk)
	roundUnitCount := unitCount / math.Ceil(unitCount*unitSize/maxRoundSize)
	// As in openStream, gateways should ask the same holder first.
	request.Size, request.Seed = int64(roundUnitCount*unitSize), uint64(start)
	fraction := 0.0
	for _, share := range router.selector.DivideRead(request, router.getTime()) {
		fraction += share.Fraction
		addCut(math.Round(fraction*roundUnitCount), share.WorkerID)
	}
	return cuts
}

// startRound adds at least one segment. Without the memory for all, that has the rest.
func (s *spreadStream) startRound() {
	var reservedSize int64
	rest := s.rest
	for _, cut := range s.cutSegments() {
		if cut.to <= rest.from {
			continue
		}
		added := &segment{target: rest}
		added.target.to, added.target.preferredWorkerID, rest.from = cut.to, cut.preferredWorkerID, cut.to
		if len(s.segments) > 0 {
			added.reservedSize = added.target.estimateSize(s.chunk) + segmentBufferSize
		}
		s.segments, reservedSize = append(s.segments, added), reservedSize+added.reservedSize
	}
	// The other half is left to OpenInOrder, whatever slow readers hold.
	if isRefused := readAheadBytes.Add(reservedSize) > maxReadAheadBytes/2; isRefused || len(s.segments) < 2 {
		readAheadBytes.Add(-reservedSize)
		s.segments, rest.from = []*segment{{target: s.rest}}, s.rest.to
	}
	s.rest = rest
	for _, later := range s.segments[1:] {
		later.done = make(chan struct{})
		go s.fillSegment(later)
	}
}

func (s *spreadStream) fillSegment(filled *segment) {
	defer close(filled.done)
	filled.stream, filled.err = s.query.openBlock(s.ctx, s.chunk, filled.target)
	for size := int64(0); filled.err == nil && size < filled.reservedSize && !filled.isNeeded.Load(); {
		buffer := segmentBuffers.Get().(*[segmentBufferSize]byte)
		var count int
		count, filled.err = filled.stream.Read(buffer[:])
		filled.buffers, size = append(filled.buffers, buffer[:count]), size+segmentBufferSize
	}
}

// startSegment takes over the first segment. It opens one again that has failed, because its replicas may have
// recovered since, and a started answer waits longer for them.
func (s *spreadStream) startSegment() error {
	current := s.segments[0]
	if current.done != nil {
		current.isNeeded.Store(true)
		<-current.done
		if !errors.Is(current.err, ErrUnavailable) && !errors.Is(current.err, ErrOverloaded) {
			return nil
		}
		current.release()
	}
	current.stream, current.err = s.query.openBlock(s.ctx, s.chunk, current.target)
	return current.err
}

// release requires that the goroutine has ended.
func (s *segment) release() {
	if s.stream != nil {
		s.stream.Close()
	}
	for len(s.buffers) > 0 {
		s.dropBuffer()
	}
	readAheadBytes.Add(-s.reservedSize)
	s.stream, s.reservedSize = nil, 0
}

func (s *segment) dropBuffer() {
	segmentBuffers.Put((*[segmentBufferSize]byte)(s.buffers[0][:segmentBufferSize]))
	s.buffers, s.readCount = s.buffers[1:], 0
}

func (s *spreadStream) Read(buffer []byte) (byteCount int, err error) {
	for {
		current := s.segments[0]
		if len(current.buffers) > 0 {
			byteCount = copy(buffer, current.buffers[0][current.readCount:])
			if current.readCount += byteCount; current.readCount == len(current.buffers[0]) {
				current.dropBuffer()
			}
		} else if current.err == nil {
			byteCount, current.err = current.stream.Read(buffer)
		}
		if byteCount > 0 {
			s.workerName = cmp.Or(s.workerName, current.stream.WorkerName())
		}
		switch isLast := len(s.segments) == 1 && s.rest.from == s.rest.to; {
		case len(current.buffers) > 0 || current.err == nil:
			return byteCount, nil
		case isLast || current.err != io.EOF: //nolint:errorlint // A wrapped EOF is a broken connection.
			return byteCount, current.err
		case byteCount > 0:
			return byteCount, nil
		}
		current.release()
		if s.segments = s.segments[1:]; len(s.segments) == 0 {
			s.startRound()
		}
		_ = s.startSegment() // The segment keeps its error.
	}
}

func (s *spreadStream) WorkerName() string { return s.workerName }

// Close always returns nil.
func (s *spreadStream) Close() error {
	s.cancel()
	for _, remaining := range s.segments {
		if remaining.done != nil {
			<-remaining.done
		}
		remaining.release()
	}
	return nil
}
