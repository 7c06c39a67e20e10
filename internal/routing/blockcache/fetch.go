package blockcache

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"slices"

	"github.com/fathom-archive/chunksched/internal/base/memorybudget"
	"github.com/fathom-archive/chunksched/internal/chunk/rows"
)

const (
	// fetchMemory covers a fetch's buffer, goroutine and verifier.
	fetchMemory = maxBlockSize + 96<<10
	// maxShareDistance is the number of unneeded bytes for which a reader waits rather than start its own fetch.
	maxShareDistance = 256 << 10
	// A buffer of over 1/longRowDivisor of the capacity may not fit beside the two others of its row.
	longRowDivisor = 8
)

// errNoMemory makes the readers of a fetch continue without the cache.
var errNoMemory = errors.New("the memory of the block cache is in use")

// fetch turns one Stream into blocks, on its own goroutine. It stays one block ahead of its fastest reader, and
// ends when the last one leaves. A slower reader finds the blocks in the cache, or else starts another fetch.
type fetch struct {
	cache  *Cache
	object *object
	source Source
	// number orders the fetches of a cache by their start.
	number int64
	keyRange
	// isWidened means that it has bytes for later readers. It then counts as its own reader, and never pauses.
	isWidened bool
	cancel    context.CancelFunc
	// demand holds a token if a reader needs the next block.
	demand chan struct{}

	// Cache.mutex guards the fields below. Only the goroutine changes next.
	next        position
	readerCount int
	// newest is pinned while the fetch has readers, so that they find it.
	newest       *entry
	reservedSize int64
	// hasLongRow lasts from a row that needs LongRowCapacity until the last reader has left.
	hasLongRow bool
	// isStarted means that a worker is answering. err is io.EOF after the last block.
	isStarted bool
	err       error
	// changed is closed at the next change of those fields. It is nil while no reader waits.
	changed chan struct{}
}

// startFetch returns nil if the memory is in use. It requires the mutex.
func (c *Cache) startFetch(request *Request, needed keyRange) *fetch {
	if !c.tryFreeMemory(fetchMemory) {
		return nil
	}
	c.reservedSize += fetchMemory
	c.fetchCount++
	fetched := c.objects[request.Key].widenRange(needed)
	if extent := request.Extent; extent.From < extent.To {
		fetched = keyRange{extent.From, extent.To}
	}
	f := &fetch{
		cache: c, object: c.obtainObject(request.Key), source: request.Source, number: c.fetchCount, keyRange: fetched,
		demand: make(chan struct{}, 1), next: position{key: fetched.start}, reservedSize: fetchMemory,
	}
	if f.isWidened = fetched != needed; f.isWidened {
		f.readerCount++
	}
	f.object.fetches, f.object.latestRange = append(f.object.fetches, f), fetched
	var ctx context.Context
	ctx, f.cancel = context.WithCancel(memorybudget.WithAccount(context.Background(), f))
	go func() {
		growStack()
		f.finishFetch(f.transferBlocks(ctx))
	}()
	return f
}

// findFetch returns a running fetch that soon delivers all of [start, end), or nil. It requires the mutex.
func (o *object) findFetch(request *Request, start position, end int64) *fetch {
	if o == nil {
		return nil
	}
	for _, f := range o.fetches {
		if !start.isBefore(f.next) && end <= f.end && request.isNear(f, start) && request.Source.CanShare(f.source) {
			return f
		}
	}
	return nil
}

// transferBlocks returns io.EOF after the last block.
func (f *fetch) transferBlocks(ctx context.Context) error {
	stream, err := f.source.OpenStream(ctx, f.next.key, f.end, true)
	if err != nil {
		return err
	}
	defer stream.Close()
	// Otherwise the first block follows at once, and one wakeup serves for both.
	if buffered, canTell := stream.(BufferedStream); !canTell || !buffered.IsBuffered() {
		f.cache.mutex.Lock()
		f.isStarted = true
		f.wakeReaders()
		f.cache.mutex.Unlock()
	}

	pending := getBuffer(maxBlockSize)
	defer func() { recycleBuffer(pending) }()
	for {
		byteCount, err := stream.Read(pending[len(pending):min(cap(pending), len(pending)+maxBlockSize)])
		pending = pending[:len(pending)+byteCount]
		if err == io.EOF { //nolint:errorlint // A wrapped EOF is a broken connection.
			data := f.cutBlock(&pending, len(pending))
			return cmp.Or(f.addBlock(data, position{key: f.end}, stream.WorkerName()), io.EOF)
		} else if err != nil {
			return err
		}
		size, end, err := f.findBlockEnd(pending, byteCount)
		switch {
		case err != nil:
			return err
		case size == 0 && len(pending) == cap(pending):
			if pending, err = f.growBuffer(pending); err != nil {
				return err
			}
		case size > 0:
			if err := f.addBlock(f.cutBlock(&pending, size), end, stream.WorkerName()); err != nil {
				return err
			}
			select {
			case <-f.demand:
			case <-ctx.Done():
				return ctx.Err()
			}
		}
	}
}

// findBlockEnd returns the prefix of pending that makes a block, which is empty until a row is complete. Only the last
// newCount bytes can have a line feed. The last block of bytes waits for the end of the stream, so that its readers
// leave only once the connection is free.
func (f *fetch) findBlockEnd(pending []byte, newCount int) (size int, end position, err error) {
	keyField := f.object.key.KeyField
	if keyField == "" {
		if end.key = f.next.key + int64(len(pending)); end.key == f.end {
			return 0, end, nil
		}
		return len(pending), end, nil
	}
	lineFeed := bytes.LastIndexByte(pending[len(pending)-newCount:], '\n')
	if lineFeed < 0 {
		return 0, end, nil
	}
	size = len(pending) - newCount + lineFeed + 1
	lastKey, index, err := rows.FindLastKey(pending[:size], keyField)
	if end = (position{lastKey, int64(size - index)}); lastKey == f.next.key {
		end.offset += f.next.offset
	}
	return size, end, err
}

func (f *fetch) growBuffer(pending []byte) ([]byte, error) {
	if err := f.ResizeBuffer(cap(pending)-maxBlockSize, 2*cap(pending)-maxBlockSize); err != nil {
		return nil, err
	}
	return append(make([]byte, 0, 2*cap(pending)), pending...), nil
}

// cutBlock removes the first size bytes from *pending, and returns them. The rest is shorter than one read.
func (f *fetch) cutBlock(pending *[]byte, size int) []byte {
	buffer := *pending
	isPooled := cap(buffer) == maxBlockSize
	if isPooled && size < maxBlockSize*7/8 {
		data := cloneBuffer(buffer[:size])
		*pending = buffer[:copy(buffer, buffer[size:])]
		return data
	}
	*pending = append(getBuffer(maxBlockSize), buffer[size:]...)
	if isPooled {
		return buffer[:size]
	}
	f.TryResizeBuffer(cap(buffer)-maxBlockSize, 0)
	return cloneBuffer(buffer[:size])
}

// addBlock takes ownership of data, which reaches from f.next to end.
func (f *fetch) addBlock(data []byte, end position, workerName string) error {
	c, block := f.cache, &entry{object: f.object, start: f.next, end: end, data: data}
	block.size, block.workerName, block.fetchNumber = int64(cap(block.data))+entryOverhead, workerName, f.number
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if f.readerCount == 0 {
		return context.Canceled
	}
	if existing := f.object.findBlock(f.next); existing != nil && !existing.end.isBefore(end) {
		block = existing
	} else if f.tryFreeMemory(block.size) {
		f.object.insertBlock(block)
		c.probation.pushEntry(block)
	} else {
		return errNoMemory
	}
	c.statistics.FetchedBytes += int64(len(data))
	c.movePin(&f.newest, block)
	f.next, f.isStarted = end, true
	// That demand was for this block.
	select {
	case <-f.demand:
	default:
	}
	if f.isWidened {
		f.requestNextBlock()
	}
	f.wakeReaders()
	return nil
}

func (f *fetch) finishFetch(err error) {
	f.cancel()
	f.cache.mutex.Lock()
	defer f.cache.mutex.Unlock()
	f.cache.reservedSize -= f.reservedSize
	f.err = err
	f.cache.tryFreeMemory(0)
	if f.isWidened {
		f.removeReader()
	}
	f.unlistFetch()
	f.wakeReaders()
}

// ResizeBuffer implements memorybudget.Account for long rows. The account of a query could end before the fetch.
func (f *fetch) ResizeBuffer(oldSize, newSize int) error {
	growth := int64(newSize - oldSize)
	f.cache.mutex.Lock()
	defer f.cache.mutex.Unlock()
	if growth > 0 && !f.tryFreeMemory(growth) {
		return errNoMemory
	}
	f.reservedSize += growth
	f.cache.reservedSize += growth
	return nil
}

// TryResizeBuffer implements memorybudget.Account.
func (f *fetch) TryResizeBuffer(oldSize, newSize int) bool {
	return f.ResizeBuffer(oldSize, newSize) == nil
}

// The methods below require the mutex.

// tryFreeMemory raises the capacity for a row that would take a notable part of it, but not for many short ones.
func (f *fetch) tryFreeMemory(size int64) bool {
	c := f.cache
	if size > max(c.capacity/longRowDivisor, maxBlockSize+entryOverhead) && !f.hasLongRow && f.readerCount > 0 {
		f.hasLongRow = true
		c.longRowFetchCount++
	}
	return c.tryFreeMemory(size)
}

func (f *fetch) unlistFetch() {
	f.object.fetches = slices.DeleteFunc(f.object.fetches, func(other *fetch) bool { return other == f })
	f.cache.deleteIfUnused(f.object)
}

func (f *fetch) wakeReaders() {
	if f.changed != nil {
		close(f.changed)
		f.changed = nil
	}
}

func (f *fetch) requestNextBlock() {
	select {
	case f.demand <- struct{}{}:
	default:
	}
}

func (f *fetch) removeReader() {
	if f.readerCount--; f.readerCount > 0 {
		return
	}
	f.cancel()
	f.cache.movePin(&f.newest, nil)
	f.unlistFetch()
	if f.hasLongRow {
		f.hasLongRow = false
		f.cache.longRowFetchCount--
		f.cache.tryFreeMemory(0)
	}
}
