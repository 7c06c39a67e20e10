// Package scan filters chunks in JSON Lines and Parquet, and writes the selected rows as JSON Lines in key order.
//
// The answer is exact, or the scan fails: no row is skipped because it cannot be read or compared. The package
// trusts the bytes that it is given, and those bounds and Bloom filters of a Parquet file that nothing in it contradicts.
// journal/filters.md explains the design.
package scan

import (
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"math"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/fathom-archive/chunksched/internal/base/memorybudget"
)

const (
	// A scan plans up to maxPlanCount chunks ahead, and runs up to maxJobCount jobs.
	maxPlanCount, maxJobCount = 32, 64
	// Rows are written once they have outputSize bytes, or after outputInterval.
	outputSize, outputInterval = 120 << 10, time.Second
)

// Chunk is one input of a scan.
type Chunk struct {
	// Start and End are its key range.
	Start, End int64
	// Open is called once for each pass, concurrently with other chunks' calls. ctx governs the Source.
	Open func(ctx context.Context) (Source, error)
	// ScanIndex, if not nil, is tried before Open.
	ScanIndex IndexFunc
}

// Source is the file of a Chunk. Its reads must be safe for concurrent use.
type Source struct {
	File      *io.SectionReader
	IsParquet bool
	// Footers, if not nil, keeps the decoded footer of a Parquet file for later scans.
	Footers FooterCache
	// OpenRows, if not nil, replaces the reads of a JSON Lines file. It returns the rows with keys in [from, to).
	OpenRows func(ctx context.Context, from, to int64) (io.ReadCloser, error)
}

// Resources are shared among scans.
type Resources struct {
	Processors *Processors
	Budget     *memorybudget.Budget
	// RequiredScopes limit the memory that a scan needs to advance, and ReadAheadScopes that which only makes it faster.
	RequiredScopes, ReadAheadScopes []memorybudget.Scope
	// Client names the share of Processors.
	Client string
	// MaxCPUTime limits the time for which one scan holds processors.
	MaxCPUTime time.Duration
}

// Request describes a scan.
type Request struct {
	Resources
	Filter
	// Chunks are in key order, and overlap [From, To). They are iterated once for each pass.
	Chunks iter.Seq[Chunk]
	// IndexedChunkCount counts those with ScanIndex.
	IndexedChunkCount int
	From, To          int64
	KeyField          string
	// QueuedTime is how long the query has waited for its start. It counts toward the timeout for memory.
	QueuedTime time.Duration
	// Write receives the answer in pieces of bounded size. isLast is set in the call that completes the answer, which may have none.
	Write func(rows []byte, isLast bool) error
	// Typed, if not nil, replaces Write and ReportProgress. It gets empty batches only with a ProgressInterval.
	Typed TypedOutput
	// Limit, if not zero, ends the answer after that many rows, and the other rows of the last one's key.
	Limit int64
	// ReportProgress, if not nil, is called about once in each ProgressInterval in which the scan has
	// advanced. The answer so far then has exactly the selected rows below nextKey.
	ReportProgress   func(nextKey int64) error
	ProgressInterval time.Duration
	// ProgressSize, if not zero, also makes a report due once that many bytes have been written since the last.
	ProgressSize int
	// NextKey, if not nil, receives that key for the whole answer, before the last Write.
	NextKey *int64
}

// scan makes one or more passes over the chunks of a request.
type scan struct {
	*Request
	// ctx is that of the current pass.
	ctx        context.Context
	readWindow readWindow
	required   requiredMemory
	cpuTime    atomic.Int64
	jsonFilter *jsonFilter
	// isLocal means that a small read is cheap.
	isLocal bool
	// openSlots limits the calls of Chunk.Open, which may read.
	openSlots *semaphore.Weighted
	// waitedTime sums the waits for required memory.
	waitedTime atomic.Int64

	// The fields below belong to the goroutine of Run.
	merger     merger
	progress   progress
	window     keyWindow
	output     []byte
	hasWritten bool
	// typedSize is the last result of Typed.AppendRow, or zero after a flush.
	typedSize int
	hasSchema bool
	// The answer so far ends with lastKeyCount rows of lastKey. The current pass has yet to repeat repeatedCount of those.
	lastKey                     int64
	lastKeyCount, repeatedCount int
	// isSearching means that output has been discarded, and that the pass continues only until each field has occurred.
	isSearching bool
}

var errFieldsFound = errors.New("every field has occurred")

// Run writes the complete answer, or returns an error. Errors of the request's functions are wrapped.
func Run(ctx context.Context, request Request) error {
	return runWithMergeLimit(ctx, request, MaxJobMemory)
}

func runWithMergeLimit(ctx context.Context, request Request, maxPendingSize int) error {
	s := &scan{Request: &request, jsonFilter: newJSONFilter(request.Filter, request.KeyField), lastKey: request.From}
	firstKey := request.From
	s.window = keyWindow{endKey: request.To, maxPendingSize: maxPendingSize}
	s.progress.reportedKey, s.progress.reportedAt = firstKey, time.Now()
	s.openSlots = semaphore.NewWeighted(maxPlanCount)
	s.waitedTime.Store(int64(request.QueuedTime))
	s.required.queue = s.Budget.GetQueue(s.getTotalScope())
	defer s.setMinimum(0)
	// JSON Lines has no schema, so only the whole range shows that a field is unknown. No row
	// is written before each field has occurred. If that takes long, a second pass follows.
	for {
		err := s.runPass(ctx)
		if errors.Is(err, errWindowEnd) {
			s.advanceWindow()
			continue
		}
		overflow, hasOverflowed := errors.AsType[*mergeOverflow](err)
		if shortage, isShortage := errors.AsType[*memoryShortage](err); isShortage {
			if err := s.awaitMemory(ctx, shortage.neededBytes); err != nil {
				return err
			}
		} else if !hasOverflowed && !errors.Is(err, errFieldsFound) {
			return err
		}
		if s.isSearching {
			s.isSearching, s.lastKey, s.lastKeyCount, s.progress.rowCount = false, firstKey, 0, 0
		}
		s.From, s.repeatedCount, s.progress.isAtBoundary = s.lastKey, s.lastKeyCount, false
		if hasOverflowed {
			s.narrowWindow(overflow)
		}
	}
}

// step is a job whose output comes next, or the end of the chunk that a job has planned.
type step struct {
	job        *job
	isChunkEnd bool
}

func (s *scan) runPass(ctx context.Context) error {
	var cancel context.CancelFunc
	s.ctx, cancel = context.WithCancel(ctx)
	s.merger = merger{
		account: s.newJob(nil, newReadAheadShare(0)),
		lastKey: math.MinInt64,
		maxSize: s.window.maxPendingSize,
	}
	close(s.merger.account.isCurrent)
	steps := make(chan step, maxJobCount)
	go s.startJobs(steps)
	ticker := time.NewTicker(outputInterval)
	defer ticker.Stop()
	var err error
	// After an error, the loop only releases the jobs.
	for next := range steps {
		if next.isChunkEnd {
			next.job.releaseMemory()
			if err == nil && s.ctx.Err() == nil {
				if err = s.passBoundary(next.job.keys.end); err != nil {
					cancel()
				}
			}
			continue
		}
		close(next.job.isCurrent)
		if err == nil {
			formerKey, formerCount := s.lastKey, s.lastKeyCount
			if err = s.consumeJob(next.job, ticker.C); err != nil {
				cancel()
			} else if (s.lastKey != formerKey || s.lastKeyCount != formerCount) && len(s.merger.pending) == 0 && !s.isSearching {
				s.yieldMinimum()
			}
		}
		for range next.job.output { //nolint:revive // It waits for the end of the job.
		}
		if next.job.tasks == nil {
			next.job.releaseMemory()
		}
	}
	s.merger.account.releaseMemory()
	cancel()
	nextKey := s.To
	switch {
	case errors.Is(err, errLimitReached):
		nextKey = s.lastKey + 1
	case err != nil:
		return err
	case ctx.Err() != nil: // startJobs has omitted jobs.
		return ctx.Err()
	case s.To < s.window.endKey:
		return errWindowEnd
	}
	if err := s.checkFields(); err != nil {
		return err
	}
	if s.NextKey != nil {
		*s.NextKey = nextKey
	}
	if s.Typed != nil {
		return nil
	}
	return s.Write(s.output, true)
}

// startJobs sends every job that it starts to steps, and then closes that.
func (s *scan) startJobs(steps chan<- step) {
	defer close(steps)
	planCount, planShare, releasePlans := s.reservePlans()
	defer releasePlans()
	taskShare := newReadAheadShare(maxTaskReadAhead)
	startJob := func(chunk *Chunk, share *readAheadShare, work task) *job {
		started := s.newJob(chunk, share)
		started.reservationTurn, share.lastTurn = share.lastTurn, make(chan struct{})
		started.nextReservationTurn = share.lastTurn
		go started.runTask(work)
		return started
	}
	var plans []*job
	startOldestPlan := func() {
		plan := plans[0]
		plans = plans[1:]
		steps <- step{job: plan}
		<-plan.output // A plan has no rows.
		for _, work := range plan.tasks {
			if s.ctx.Err() == nil {
				steps <- step{job: startJob(plan.chunk, taskShare, work)}
			}
		}
		steps <- step{job: plan, isChunkEnd: true}
	}
	for chunk := range s.Chunks {
		if s.ctx.Err() != nil || chunk.Start >= s.To {
			break
		}
		if chunk.End <= s.From {
			continue // An earlier pass has written its rows.
		}
		if plans = append(plans, startJob(&chunk, planShare, planChunk)); len(plans) == planCount {
			// Requests to indexes are combined only if they start together.
			for keptCount := max(len(plans)*3/4, maxPlanCount-1); len(plans) > keptCount; {
				startOldestPlan()
			}
		}
	}
	for len(plans) > 0 {
		startOldestPlan()
	}
}

// planChunk sets the job's tasks. Each ends with a batch, and the last one with the watermark math.MaxInt64.
func planChunk(j *job) (err error) {
	if j.chunk.ScanIndex != nil {
		if j.tasks, err = planIndexScan(j); !errors.Is(err, ErrNeedsPages) {
			return err
		}
	}
	j.tasks, err = planPages(j)
	return err
}

func planPages(j *job) ([]task, error) {
	j.passReservationTurn()
	var source Source
	err := j.runBlocking(func() (err error) {
		if err := j.scan.openSlots.Acquire(j.scan.ctx, 1); err != nil {
			return err
		}
		defer j.scan.openSlots.Release(1)
		source, err = j.chunk.Open(j.scan.ctx)
		return err
	})
	switch {
	case err != nil:
		return nil, err
	case source.IsParquet:
		return planParquet(j, source.File, source.Footers)
	case j.scan.Typed != nil:
		if source.File.Size() > 0 {
			j.schema.Store(jsonLinesSchema)
		}
		return nil, nil
	}
	return planJSONLines(j, source)
}

// getKeyRange returns the requested keys of the job's chunk.
func (j *job) getKeyRange() (from, to int64) { return j.keys.start, j.keys.end }

// checkKey refuses a row that no key range would return. Earlier releases have published such files.
func (c *Chunk) checkKey(key int64) error {
	if key < c.Start || key >= c.End {
		return newError(ErrUnsupported, "key %d is outside its range", key)
	}
	return nil
}

func (s *scan) consumeJob(current *job, ticks <-chan time.Time) (err error) {
	for err == nil {
		select {
		case <-ticks:
			err = s.handleTick()
		case rows, isOpen := <-current.output:
			if err := s.applySchema(current); err != nil {
				return err
			}
			if !isOpen {
				return current.annotateError(current.err)
			}
			size := rows.size
			s.recordProgress()
			if !s.isSearching {
				err = current.annotateError(s.merger.addBatch(rows, s.writeRow))
				if overflow, hasOverflowed := errors.AsType[*mergeOverflow](err); hasOverflowed {
					overflow.chunkEnd = current.chunk.End
				}
			} else if s.jsonFilter.findUnknownField() == nil {
				err = errFieldsFound
			}
			current.recordConsumption(size)
		}
	}
	return err
}

// annotateError names the chunk in an error of this package.
func (j *job) annotateError(err error) error {
	for _, kind := range []error{ErrUnknownField, ErrWrongType, ErrUnsupported, ErrLimit} {
		if errors.Is(err, kind) {
			return fmt.Errorf("chunk [%d, %d): %w", j.chunk.Start, j.chunk.End, err)
		}
	}
	return err
}

func (s *scan) writeRow(key int64, row []byte) error {
	if s.repeatedCount > 0 {
		s.repeatedCount--
		return nil
	}
	if key != s.lastKey {
		if err := s.passBoundary(key); err != nil {
			return err
		}
		s.lastKey, s.lastKeyCount = key, 0
	}
	s.lastKeyCount++
	s.progress.rowCount, s.progress.isAtBoundary = s.progress.rowCount+1, false
	if s.Typed != nil {
		return s.writeTypedRow(row)
	}
	// output has no reservation, so a long row passes through it in pieces.
	for len(row) > 0 && !s.isSearching {
		count := min(len(row), outputSize)
		if s.output, row = append(s.output, row[:count]...), row[count:]; len(s.output) < outputSize {
			break
		}
		if s.jsonFilter.findUnknownField() != nil {
			s.isSearching, s.output = true, nil
		} else if err := s.flushOutput(); err != nil {
			return err
		}
	}
	return nil
}

func (s *scan) flushOutput() error {
	err := s.Write(s.output, false)
	s.hasWritten = true
	s.progress.unreportedSize += len(s.output)
	s.output = s.output[:0]
	return err
}

// checkFields follows the last row.
func (s *scan) checkFields() error {
	if name := s.jsonFilter.findUnknownField(); name != nil {
		return newError(ErrUnknownField, "no row of the key range has the field %.80q", *name)
	}
	if s.isSearching {
		return errFieldsFound
	}
	return nil
}
