package scan

import (
	"errors"
	"math/bits"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"
)

// This file accounts for the memory of jobs. A job that runs ahead takes memory only from the
// scopes for read-ahead, or waits until it is current. So it never blocks a job that the client waits for.

const (
	// MaxJobMemory limits the memory for one footer or row group, and for the rows that await their turn in key order.
	MaxJobMemory = 256 << 20
	// One scan has separate limits for reading ahead, so that footers cannot displace row groups.
	maxPlanReadAhead, maxTaskReadAhead = 32 << 20, 128 << 20
	memoryPollInterval                 = 10 * time.Millisecond
	// Buffers between these sizes are rounded up to a power of two, and reused.
	minPooledBits, maxPooledBits = 12, 23
)

var bufferPools [maxPooledBits + 1]sync.Pool

// readAheadShare is a scan's limit for one kind of jobs.
type readAheadShare struct {
	freeBytes atomic.Int64
	// pollTurn lets one of the waiting jobs poll, in the order of their arrival.
	pollTurn chan struct{}
	// lastTurn is the nextReservationTurn of the newest job. It belongs to startJobs.
	lastTurn chan struct{}
}

func newReadAheadShare(limit int64) *readAheadShare {
	share := &readAheadShare{pollTurn: make(chan struct{}, 1)}
	share.freeBytes.Store(limit)
	return share
}

// reserveMemory raises the reservations to size bytes, and those for the queued batches. A job
// first reserves all that it expects to use, so that it seldom fails after it has read anything.
func (j *job) reserveMemory(size int) error {
	growth := size + int(j.queuedBytes.Load()) - j.requiredBytes - j.readAheadBytes
	if growth <= 0 || j.tryReserveMemory(growth) {
		return nil
	}
	return j.runBlocking(func() error {
		if isReserved, err := j.awaitReadAheadMemory(growth); isReserved || err != nil {
			return err
		}
		err := j.scan.pollMemory(j.scan.ctx, func(time.Duration) bool { return j.tryReserveMemory(growth) },
			func(elapsed time.Duration) bool { return elapsed >= maxHoldingWait })
		if !errors.Is(err, ErrNoMemory) {
			return err
		}
		required := &j.scan.required
		required.mutex.Lock()
		defer required.mutex.Unlock()
		return &memoryShortage{required.usedBytes + j.readAheadBytes + growth}
	})
}

// reserveInOrder is reserveMemory for what a job expects to use. It first lets the previous job do the same. Otherwise
// later jobs could hold all memory for reading ahead, while the earlier ones run one at a time.
func (j *job) reserveInOrder(size int) error {
	defer j.passReservationTurn()
	if turn := j.reservationTurn; turn != nil {
		j.reservationTurn = nil
		err := j.runBlocking(func() error {
			select {
			case <-turn:
				return nil
			case <-j.scan.ctx.Done():
				return j.scan.ctx.Err()
			}
		})
		if err != nil {
			return err
		}
	}
	return j.reserveMemory(size)
}

func (j *job) passReservationTurn() {
	if j.nextReservationTurn != nil {
		close(j.nextReservationTurn)
		j.nextReservationTurn = nil
	}
}

// awaitReadAheadMemory returns false once the job is current.
func (j *job) awaitReadAheadMemory(byteCount int) (isReserved bool, _ error) {
	select {
	case j.share.pollTurn <- struct{}{}:
		defer func() { <-j.share.pollTurn }()
	case <-j.isCurrent:
		return false, nil
	case <-j.scan.ctx.Done():
		return false, j.scan.ctx.Err()
	}
	ticker := time.NewTicker(memoryPollInterval)
	defer ticker.Stop()
	for !j.tryReserveMemory(byteCount) {
		select {
		case <-j.isCurrent:
			return false, nil
		case <-ticker.C:
		case <-j.scan.ctx.Done():
			return false, j.scan.ctx.Err()
		}
	}
	return true, nil
}

func (j *job) tryReserveMemory(byteCount int) bool {
	s := j.scan
	select {
	case <-j.isCurrent:
		if !s.changeRequiredMemory(byteCount) {
			return false
		}
		j.requiredBytes += byteCount
	default:
		if j.share.freeBytes.Add(-int64(byteCount)) < 0 || s.Budget.AddBytes(s.ReadAheadScopes, byteCount) != nil {
			j.share.freeBytes.Add(int64(byteCount))
			return false
		}
		j.readAheadBytes += byteCount
	}
	return true
}

// addMemory records a change of the memory in use.
func (j *job) addMemory(byteCount int) error {
	if j.usedBytes += byteCount; j.usedBytes > MaxJobMemory {
		return newError(ErrLimit, "a footer or row group needs over %d MiB of memory; request fewer fields, or write smaller row groups and pages", MaxJobMemory>>20)
	}
	return j.reserveMemory(j.usedBytes)
}

func (j *job) releaseUnusedMemory() {
	s, unusedCount := j.scan, max(j.requiredBytes+j.readAheadBytes-j.usedBytes-int(j.queuedBytes.Load()), 0)
	requiredCount := min(unusedCount, j.requiredBytes)
	s.changeRequiredMemory(-requiredCount)
	s.Budget.RemoveBytes(s.ReadAheadScopes, unusedCount-requiredCount)
	j.share.freeBytes.Add(int64(unusedCount - requiredCount))
	j.requiredBytes, j.readAheadBytes = j.requiredBytes-requiredCount, j.readAheadBytes-(unusedCount-requiredCount)
}

// releaseMemory follows the last use of the job's results.
func (j *job) releaseMemory() {
	j.usedBytes = 0
	j.queuedBytes.Store(0)
	j.releaseUnusedMemory()
}

// allocateBytes returns a buffer with any contents. It is valid until freeBytes, or the end of the job.
func (j *job) allocateBytes(length int64) ([]byte, error) {
	if length < 0 {
		return nil, newError(ErrUnsupported, "a size is %d", length)
	}
	capacity, class := int(min(length, MaxJobMemory+1)), max(bits.Len64(uint64(max(length, 1)-1)), minPooledBits)
	if class <= maxPooledBits {
		capacity = 1 << class
	}
	if err := j.addMemory(capacity); err != nil {
		return nil, err
	}
	var buffer []byte
	if class <= maxPooledBits {
		if pooled, isFound := bufferPools[class].Get().(*[]byte); isFound {
			buffer = *pooled
		}
	}
	if buffer == nil {
		buffer = make([]byte, capacity)
	}
	j.buffers[&buffer[0]] = buffer
	return buffer[:length], nil
}

// freeBytes takes nil, or a result of allocateBytes with any length.
func (j *job) freeBytes(buffer []byte) {
	if buffer = buffer[:cap(buffer)]; len(buffer) == 0 {
		return
	}
	delete(j.buffers, &buffer[0])
	j.usedBytes -= len(buffer)
	if len(buffer) <= 1<<maxPooledBits {
		bufferPools[bits.Len(uint(len(buffer)-1))].Put(&buffer)
	}
}

func (j *job) freeAllBytes() {
	for _, buffer := range j.buffers {
		j.freeBytes(buffer)
	}
}

// resizeSlice gives a slice of this job the length, and any contents.
func resizeSlice[T any](j *job, slice *[]T, length int) error {
	var element T
	size := int(unsafe.Sizeof(element))
	if length < 0 {
		return newError(ErrUnsupported, "a count is %d", length)
	}
	if cap(*slice) >= length {
		*slice = (*slice)[:length]
		return nil
	}
	j.freeBytes(castSlice[byte](*slice))
	*slice = nil
	buffer, err := j.allocateBytes(int64(length) * int64(size))
	if err == nil {
		*slice = castSlice[T](buffer)
	}
	return err
}

// castSlice reinterprets memory that holds no pointers.
func castSlice[To, From any](slice []From) []To {
	var from From
	var to To
	convert := func(count int) int { return count * int(unsafe.Sizeof(from)) / int(unsafe.Sizeof(to)) }
	return unsafe.Slice((*To)(unsafe.Pointer(unsafe.SliceData(slice))), convert(cap(slice)))[:convert(len(slice))]
}

// ResizeBuffer implements memorybudget.Account, for the long rows of Source.OpenRows.
func (j *job) ResizeBuffer(oldSize, newSize int) error { return j.addMemory(newSize - oldSize) }

// TryResizeBuffer implements memorybudget.Account.
func (j *job) TryResizeBuffer(oldSize, newSize int) bool {
	usedCount := j.usedBytes + newSize - oldSize
	if growth := usedCount + int(j.queuedBytes.Load()) - j.requiredBytes - j.readAheadBytes; newSize > oldSize && growth > 0 && !j.tryReserveMemory(growth) {
		return false
	}
	j.usedBytes = usedCount
	return true
}
