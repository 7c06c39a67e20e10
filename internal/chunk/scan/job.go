package scan

import (
	"cmp"
	"io"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	// timeSlice is how long a job keeps its processor. It ends after the current page or block of rows.
	timeSlice = time.Millisecond
	// maxShortScanTime is the CPU time up to which a scan precedes the others.
	maxShortScanTime = 50 * time.Millisecond
	// maxSliceCharge limits the CPU time that one slice counts as. A longer one has probably spanned a pause of the process.
	maxSliceCharge = 100 * time.Millisecond
	// A job computes ahead of the client by at most maxQueuedBatchCount batches, and maxQueuedBytes or one batch.
	maxQueuedBatchCount, maxQueuedBytes = 32, 32 * fullBatchCapacity
)

// job is a goroutine that plans a chunk, or scans one piece of it. Jobs run concurrently, and their output is used in order.
type job struct {
	scan  *scan
	chunk *Chunk
	// keys are the requested ones of chunk.
	keys  span
	share *readAheadShare
	// consumeBatch, if not nil, replaces output. It gets the rows in the order of the file.
	consumeBatch func(*batch) error
	// isCurrent is closed once the output of all earlier jobs has been used.
	isCurrent chan struct{}
	// output is closed at the job's end. err and tasks are valid from then on.
	output chan *batch
	err    error
	tasks  []task
	// schema is set before the first batch of typed rows, or before the end of a plan.
	schema atomic.Pointer[Type]

	// sliceStart is zero while the job has no processor.
	sliceStart time.Time
	// usedBytes and queuedBytes are covered by the job's reservations in the two kinds of scopes.
	usedBytes, requiredBytes, readAheadBytes int
	// queuedBytes belongs to the batches that have been sent, until the merger has passed them. consumed signals that.
	queuedBytes atomic.Int64
	consumed    chan struct{}
	load        readLoad
	prefetches  sync.WaitGroup
	// reservationTurn is closed once the previous job of the share has reserved its memory, or has ended.
	reservationTurn, nextReservationTurn chan struct{}
	// buffers are the results of allocateBytes, by their first byte.
	buffers map[*byte][]byte
}

// task is the work of a job.
type task func(*job) error

func (s *scan) newJob(chunk *Chunk, share *readAheadShare) *job {
	j := &job{
		scan: s, chunk: chunk, share: share, buffers: map[*byte][]byte{},
		isCurrent: make(chan struct{}), output: make(chan *batch, maxQueuedBatchCount), consumed: make(chan struct{}, 1),
	}
	if chunk != nil {
		j.keys = span{max(s.From, chunk.Start), min(s.To, chunk.End)}
	}
	return j
}

func (j *job) runTask(work task) {
	defer close(j.output)
	defer j.passReservationTurn()
	defer func() {
		// A panic in a decoder must not end the process.
		if failure := recover(); failure != nil {
			j.err = newError(ErrUnsupported, "it cannot be decoded: %.200v", failure)
		}
		j.releaseProcessor()
		j.prefetches.Wait()
	}()
	if j.err = j.acquireProcessor(); j.err == nil {
		j.err = work(j)
	}
	if j.err == nil {
		j.freeAllBytes()
		j.releaseUnusedMemory()
	}
}

func (j *job) acquireProcessor() error {
	s := j.scan
	usedTime := time.Duration(s.cpuTime.Load())
	if usedTime > s.MaxCPUTime {
		return newError(ErrLimit, "it has used %s of CPU time; request a smaller key range", s.MaxCPUTime)
	}
	if err := s.Processors.acquire(s.ctx, s.Client, usedTime < maxShortScanTime); err != nil {
		return err
	}
	j.sliceStart = time.Now()
	return nil
}

func (j *job) releaseProcessor() {
	if !j.sliceStart.IsZero() {
		j.scan.cpuTime.Add(int64(min(time.Since(j.sliceStart), maxSliceCharge)))
		j.sliceStart = time.Time{}
		j.scan.Processors.release()
	}
}

// runBlocking calls wait without a processor.
func (j *job) runBlocking(wait func() error) error {
	if j.sliceStart.IsZero() {
		return wait()
	}
	j.releaseProcessor()
	if err := wait(); err != nil {
		return err
	}
	return j.acquireProcessor()
}

// yieldProcessor lets other scans and queries run if the time slice has ended.
func (j *job) yieldProcessor() error {
	if time.Since(j.sliceStart) < timeSlice {
		return nil
	}
	return j.runBlocking(func() error { runtime.Gosched(); return nil })
}

// byteRead is a request for the bytes of buffer.
type byteRead struct {
	buffer []byte
	offset int64
}

func (r byteRead) fillBuffer(file io.ReaderAt) error {
	_, err := io.ReadFull(io.NewSectionReader(file, r.offset, int64(len(r.buffer))), r.buffer)
	return err
}

// readRanges reads concurrently, unless the file is local.
func (j *job) readRanges(file *io.SectionReader, reads ...byteRead) error {
	if len(reads) == 0 {
		return nil
	}
	for _, read := range reads {
		if read.offset < 0 || int64(len(read.buffer)) > file.Size()-read.offset {
			return newError(ErrUnsupported, "%d bytes at offset %d exceed the file", len(read.buffer), read.offset)
		}
	}
	if j.scan.isLocal {
		return j.runBlocking(func() error {
			for _, read := range reads {
				if err := read.fillBuffer(file); err != nil {
					return err
				}
			}
			return nil
		})
	}
	return j.runBlocking(func() error {
		var group errgroup.Group
		for _, read := range reads {
			if err := j.startRead(int64(len(read.buffer))); err != nil {
				return cmp.Or(group.Wait(), err)
			}
			group.Go(func() error {
				startedAt := time.Now()
				defer func() { j.finishRead(int64(len(read.buffer)), time.Since(startedAt)) }()
				return read.fillBuffer(file)
			})
		}
		return group.Wait()
	})
}

// growBatch makes room for byteCount more bytes, and reserves the memory before it allocates it.
func (j *job) growBatch(rows *batch, byteCount int) error {
	length := len(rows.data) + byteCount
	if length <= rows.size {
		return nil
	}
	capacity := max(length, rows.size*3/2)
	// A batch that has outgrown a few rows is likely to fill.
	if length > batchSize/16 {
		capacity = max(capacity, fullBatchCapacity)
	}
	if err := j.addMemory(capacity - rows.size); err != nil {
		return err
	}
	rows.data, rows.size = append(make([]byte, 0, capacity), rows.data...), capacity
	return nil
}

// sendBatch passes rows on, and resets them.
func (j *job) sendBatch(rows *batch, watermark int64) error {
	if j.consumeBatch != nil {
		err := j.consumeBatch(rows)
		rows.data, rows.rows = rows.data[:0], rows.rows[:0]
		return err
	}
	sent, size := *rows, rows.measureSize()
	*rows, sent.watermark = batch{}, watermark
	sent.sortRows()
	if err := j.addMemory(size - sent.size); err != nil {
		return err
	}
	sent.size = size
	for queuedBytes := j.queuedBytes.Load(); len(j.output) == maxQueuedBatchCount || queuedBytes > 0 && queuedBytes+int64(size) > maxQueuedBytes; queuedBytes = j.queuedBytes.Load() {
		if err := j.runBlocking(j.awaitConsumer); err != nil {
			return err
		}
	}
	j.usedBytes -= size
	j.queuedBytes.Add(int64(size))
	j.output <- &sent
	return nil
}

func (j *job) awaitConsumer() error {
	select {
	case <-j.consumed:
		return nil
	case <-j.scan.ctx.Done():
		return j.scan.ctx.Err()
	}
}

// recordConsumption is called by the consumer of output, with the size that a batch was sent with.
func (j *job) recordConsumption(size int) {
	j.queuedBytes.Add(int64(-size))
	select {
	case j.consumed <- struct{}{}:
	default:
	}
}
