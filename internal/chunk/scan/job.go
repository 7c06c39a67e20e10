package scan

import (
	"cmp"
	"io"
	"runtime"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	// timeSlice is how long a job keeps its processor. It ends after the current page or block of rows.
	timeSlice = time.Millisecond
	// maxShortScanTime is the CPU time up to which a scan precedes the others.
	maxShortScanTime = 50 * time.Millisecond
	// maxQueuedBatchCount is how far a job computes ahead of the client.
	maxQueuedBatchCount = 32
)

// job is a goroutine that plans a chunk, or scans one piece of it. Jobs run concurrently, and their output is used in order.
type job struct {
	scan  *scan
	chunk *Chunk
	share *readAheadShare
	// isCurrent is closed once the output of all earlier jobs has been used.
	isCurrent chan struct{}
	// output is closed at the job's end. err and tasks are valid from then on.
	output chan *batch
	err    error
	tasks  []task

	// sliceStart is zero while the job has no processor.
	sliceStart time.Time
	// usedBytes is covered by the job's reservations in the two kinds of scopes.
	usedBytes, requiredBytes, readAheadBytes int
	// consumedBytes is the part of usedBytes that belongs to batches which have left output.
	consumedBytes atomic.Int64
	// buffers are the results of allocateBytes, by their first byte.
	buffers map[*byte][]byte
}

// task is the work of a job.
type task func(*job) error

func (s *scan) newJob(chunk *Chunk, share *readAheadShare) *job {
	return &job{scan: s, chunk: chunk, share: share, isCurrent: make(chan struct{}), output: make(chan *batch, maxQueuedBatchCount), buffers: map[*byte][]byte{}}
}

func (j *job) runTask(work task) {
	defer close(j.output)
	defer func() {
		// A panic in a decoder must not end the process.
		if failure := recover(); failure != nil {
			j.err = newError(ErrUnsupported, "it cannot be decoded: %.200v", failure)
		}
		j.releaseProcessor()
	}()
	if j.err = j.acquireProcessor(); j.err == nil {
		j.err = work(j)
	}
	if j.err == nil {
		for _, buffer := range j.buffers {
			j.freeBytes(buffer)
		}
		j.releaseUnusedMemory()
	}
}

func (j *job) acquireProcessor() error {
	s := j.scan
	usedTime := time.Duration(s.cpuTime.Load())
	if usedTime > s.MaxCPUTime {
		return newError(ErrLimit, "it has used %s of CPU time; request a smaller key range", s.MaxCPUTime)
	}
	if err := s.Processors.acquire(s.ctx, usedTime < maxShortScanTime); err != nil {
		return err
	}
	j.sliceStart = time.Now()
	return nil
}

func (j *job) releaseProcessor() {
	if !j.sliceStart.IsZero() {
		j.scan.cpuTime.Add(int64(time.Since(j.sliceStart)))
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

// readRanges reads concurrently.
func (j *job) readRanges(file *io.SectionReader, reads ...byteRead) error {
	if len(reads) == 0 {
		return nil
	}
	for _, read := range reads {
		if read.offset < 0 || int64(len(read.buffer)) > file.Size()-read.offset {
			return newError(ErrUnsupported, "%d bytes at offset %d exceed the file", len(read.buffer), read.offset)
		}
	}
	return j.runBlocking(func() error {
		var group errgroup.Group
		for _, read := range reads {
			select {
			case j.scan.readSlots <- struct{}{}:
			case <-j.scan.ctx.Done():
				return cmp.Or(group.Wait(), j.scan.ctx.Err())
			}
			group.Go(func() error {
				defer func() { <-j.scan.readSlots }()
				_, err := io.ReadFull(io.NewSectionReader(file, read.offset, int64(len(read.buffer))), read.buffer)
				return err
			})
		}
		return group.Wait()
	})
}

// sendBatch passes rows on, and resets them.
func (j *job) sendBatch(rows *batch, watermark int64) error {
	sent := *rows
	*rows, sent.watermark = batch{}, watermark
	sent.sortRows()
	if err := j.addMemory(sent.getSize()); err != nil {
		return err
	}
	select {
	case j.output <- &sent:
		return nil
	default:
	}
	return j.runBlocking(func() error {
		select {
		case j.output <- &sent:
			return nil
		case <-j.scan.ctx.Done():
			return j.scan.ctx.Err()
		}
	})
}
