package blockcache

import (
	"cmp"
	"context"
	"errors"
	"io"
	"time"
)

// Stream returns verified bytes or whole rows, and io.EOF only after all of them.
type Stream interface {
	io.ReadCloser
	// WorkerName is valid after a Read.
	WorkerName() string
}

// BufferedStream is an optional extension of Stream.
type BufferedStream interface {
	// IsBuffered reports whether the whole answer has arrived.
	IsBuffered() bool
}

// Source is the access of one query to an object. Its methods are called concurrently, and only OpenStream may block.
type Source interface {
	// OpenStream returns once a worker answers. If isShared, the stream may outlast the query.
	OpenStream(ctx context.Context, from, to int64, isShared bool) (Stream, error)
	// CanShare reports whether the streams of other use the same replicas.
	CanShare(other Source) bool
	// SharesFailure reports whether err, of a stream of other, would also have ended a stream of this source.
	SharesFailure(other Source, err error) bool
	// GetDeadline returns the time from which reads fail, even of cached blocks, with NewTimeoutError.
	GetDeadline() time.Time
	NewTimeoutError() error
}

// Request is a read of the range [From, To), which is not empty.
type Request struct {
	Key      Key
	From, To int64
	// BytesPerKey is 1 for bytes, and an estimate for rows.
	BytesPerKey float64
	Source      Source
	// Extent, if not empty, contains the range. A miss then fetches all of it.
	Extent Range
}

// Reader is the Stream of a Request. It is not safe for concurrent use, and must be closed.
type Reader struct {
	cache   *Cache
	request Request
	ctx     context.Context
	isHit   bool

	// unread is the part of block, which is pinned, that precedes next.
	next       position
	block      *entry
	unread     []byte
	workerName string
	// fetch, if not nil, has this reader in its readerCount. isOwner means that this reader has started it.
	fetch   *fetch
	isOwner bool
	// fetchCount is that of the cache at the first wait since the last block, or -1.
	fetchCount int64
	// direct, if not nil, has the rest, because the memory was in use.
	direct Stream
	// err is returned by every further Read.
	err error
}

// Open returns once the cache has the whole range, or a worker has started to send what it lacks. That takes one
// request, however many blocks lie between the gaps. ctx also governs the Reader.
func (c *Cache) Open(ctx context.Context, request Request) (*Reader, error) {
	r := &Reader{cache: c, request: request, ctx: ctx, next: position{key: request.From}, fetchCount: -1}
	if err := r.checkQuery(); err != nil {
		return nil, err
	}
	c.mutex.Lock()
	err := r.awaitStart()
	c.mutex.Unlock()
	if errors.Is(err, errNoMemory) {
		err = r.openDirect()
	}
	if err != nil {
		r.Close()
		return nil, err
	}
	return r, nil
}

// IsHit reports whether the cache had the whole range at Open.
func (r *Reader) IsHit() bool { return r.isHit }

// WorkerName returns the worker that sent the first bytes, possibly to an earlier reader.
func (r *Reader) WorkerName() string { return r.workerName }

func (r *Reader) getEnd() position { return position{key: r.request.To} }

func (r *Reader) checkQuery() error {
	if !time.Now().Before(r.request.Source.GetDeadline()) {
		return r.request.Source.NewTimeoutError()
	}
	return r.ctx.Err()
}

// Read implements io.Reader. It waits only while it has no byte to return.
func (r *Reader) Read(buffer []byte) (byteCount int, err error) {
	if r.direct != nil {
		byteCount, err = r.direct.Read(buffer)
		r.workerName = cmp.Or(r.workerName, r.direct.WorkerName())
		return byteCount, err
	}
	if r.err == nil {
		r.err = r.checkQuery()
	}
	for r.err == nil {
		count := copy(buffer[byteCount:], r.unread)
		byteCount, r.unread = byteCount+count, r.unread[count:]
		switch {
		case len(r.unread) > 0:
			return byteCount, nil
		case !r.next.isBefore(r.getEnd()):
			r.err = io.EOF
			return byteCount, io.EOF
		}
		if r.err = r.takeBlock(byteCount == 0); r.err == nil && r.block == nil {
			return byteCount, nil
		}
	}
	if errors.Is(r.err, errNoMemory) {
		if r.err = r.openDirect(); r.err == nil {
			return r.Read(buffer)
		}
	}
	if byteCount > 0 {
		return byteCount, nil
	}
	return 0, r.err
}

// takeBlock replaces the block by the next one. Unless mayWait, that is nil if the cache lacks it.
func (r *Reader) takeBlock(mayWait bool) error {
	c := r.cache
	c.mutex.Lock()
	c.movePin(&r.block, nil)
	block := c.objects[r.request.Key].findBlock(r.next)
	for block == nil && mayWait {
		if err := r.awaitFetch(r.next); err != nil {
			c.mutex.Unlock()
			return err
		}
		block = c.objects[r.request.Key].findBlock(r.next)
	}
	if block == nil {
		c.mutex.Unlock()
		return nil
	}
	c.movePin(&r.block, block)
	if r.fetch != nil && r.fetch.newest == block {
		r.fetch.requestNextBlock()
	} else if r.fetch == nil || r.fetch.number != block.fetchNumber {
		block.recordHit()
	}
	c.mutex.Unlock()

	start, startErr := block.findIndex(r.next)
	end, endErr := block.findIndex(r.getEnd())
	if err := cmp.Or(startErr, endErr); err != nil {
		return err
	}
	r.unread, r.next, r.fetchCount = block.data[start:end], block.end, -1
	r.workerName = cmp.Or(r.workerName, block.workerName)
	c.returnedBytes.Add(int64(len(r.unread)))
	return nil
}

// openDirect continues at r.next on a stream of its own.
func (r *Reader) openDirect() error {
	r.releaseMemory()
	r.cache.bypassCount.Add(1)
	stream, err := r.request.Source.OpenStream(r.ctx, r.next.key, r.request.To, false)
	if err != nil {
		return err
	}
	if _, err := io.CopyN(io.Discard, stream, r.next.offset); err != nil {
		stream.Close()
		if err == io.EOF { //nolint:errorlint // A wrapped EOF is a broken connection.
			return io.ErrUnexpectedEOF
		}
		return err
	}
	r.direct = stream
	return nil
}

// Close ends the fetch if no other reader has it. It always returns nil.
func (r *Reader) Close() error {
	if r.direct != nil {
		r.direct.Close()
	}
	r.releaseMemory()
	return nil
}

func (r *Reader) releaseMemory() {
	r.cache.mutex.Lock()
	defer r.cache.mutex.Unlock()
	r.cache.movePin(&r.block, nil)
	r.unread = nil
	r.leaveFetch()
}

// The methods below require the mutex.

func (r *Reader) leaveFetch() {
	if r.fetch != nil {
		r.fetch.removeReader()
		r.fetch = nil
	}
}

func (r *Reader) awaitStart() error {
	c := r.cache
	gap := c.objects[r.request.Key].findGap(r.next, r.getEnd())
	if r.isHit = !gap.isBefore(r.getEnd()); r.isHit {
		c.statistics.Hits++
		return nil
	}
	if err := r.attachToFetch(gap); err != nil {
		return err
	} else if r.isOwner {
		c.statistics.Misses++
	} else {
		c.statistics.Merges++
	}
	for gap.isBefore(r.getEnd()) && !r.fetch.isStarted {
		if err := r.awaitFetch(gap); err != nil {
			return err
		}
		gap = c.objects[r.request.Key].findGap(r.next, r.getEnd())
	}
	return nil
}

// attachToFetch shares or starts one that covers gap and all later gaps of the request.
func (r *Reader) attachToFetch(gap position) error {
	c := r.cache
	r.leaveFetch()
	if r.fetchCount < 0 {
		r.fetchCount = c.fetchCount
	}
	cached := c.objects[r.request.Key]
	end := cached.findLastGapEnd(gap, r.getEnd()).roundUp()
	r.fetch = cached.findFetch(&r.request, gap, end)
	if r.isOwner = r.fetch == nil; r.isOwner {
		if r.fetch = c.startFetch(&r.request, keyRange{gap.key, end}); r.fetch == nil {
			return errNoMemory
		}
	}
	r.fetch.readerCount++
	return nil
}

// awaitFetch waits for the next event of a fetch of gap, which no block has. It releases the mutex meanwhile.
func (r *Reader) awaitFetch(gap position) error {
	f := r.fetch
	isExpected := f != nil && !gap.isBefore(f.next) && gap.key < f.end
	if isExpected && f.err != nil && r.acceptsFailure(f) {
		return f.err
	}
	if !isExpected || f.err != nil {
		if err := r.attachToFetch(gap); err != nil {
			return err
		}
		f = r.fetch
	}
	if f.changed == nil {
		f.changed = make(chan struct{})
	}
	changed := f.changed
	f.requestNextBlock()
	r.cache.mutex.Unlock()
	defer r.cache.mutex.Lock()
	// Its own fetch has the same deadline.
	var timeout <-chan time.Time
	if !r.isOwner {
		timer := time.NewTimer(time.Until(r.request.Source.GetDeadline()))
		defer timer.Stop()
		timeout = timer.C
	}
	select {
	case <-changed:
		return nil
	case <-timeout:
		return r.request.Source.NewTimeoutError()
	case <-r.ctx.Done():
		return r.ctx.Err()
	}
}

// acceptsFailure is false for a fetch that started before this reader waited, because that has spent a part of its
// retries earlier.
func (r *Reader) acceptsFailure(failed *fetch) bool {
	return r.isOwner || errors.Is(failed.err, errNoMemory) ||
		failed.number > r.fetchCount && r.request.Source.SharesFailure(failed.source, failed.err)
}

// isNear reports whether f reaches gap, which is not before f.next, about as soon as a new request would.
func (r *Request) isNear(f *fetch, gap position) bool {
	// The unsigned difference cannot overflow.
	return float64(uint64(gap.key-f.next.key))*r.BytesPerKey <= maxShareDistance
}
