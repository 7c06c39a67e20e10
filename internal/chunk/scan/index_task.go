package scan

import (
	"cmp"
	"context"
	"errors"
	"math"

	"github.com/fathom-archive/chunksched/internal/chunk/index"
)

// This file runs the chunks of a scan whose rows a worker finds by an index.

const (
	// MaxIndexAnswerSize limits IndexRequest.MaxSize.
	MaxIndexAnswerSize = 48 << 20
	// maxIndexPlanCount chunks are asked at once. Their first requests share firstAnswersSize, within these limits for
	// each.
	maxIndexPlanCount                                        = 1024
	firstAnswersSize, minFirstAnswerSize, maxFirstAnswerSize = 16 << 20, 16 << 10, 512 << 10
	// maxExtraPlanCount further chunks make a request to one of 200 workers cover about eight chunks instead of two.
	// planJobMemory covers the stack and the state of each.
	maxExtraPlanCount, planJobMemory = 3072, 12 << 10
)

// IndexRequest asks for the rows of some keys of a chunk.
type IndexRequest struct {
	Keys index.KeySpan
	// MaxSize is the memory that is reserved for the answer.
	MaxSize int64
	// IsPiece means that Keys are those of an IndexPiece, one of several.
	IsPiece bool
}

// IndexAnswer has either Plan or Pieces.
type IndexAnswer struct {
	Plan *IndexPlan
	// Rows are proven to include all that the filter selects. They are distinct, and in the order of index.CompareRows.
	Rows []index.Row
	// Size is the memory of Rows.
	Size int64
	// Pieces tile the requested keys, whose answer exceeds MaxSize. Their sizes are only a worker's claim.
	Pieces []IndexRequest

	// typedRow converts the selected rows, if the scan has a TypedOutput.
	typedRow *field
}

// IndexFunc fails with ErrNeedsPages if the chunk's pages must be read instead. It is called concurrently.
type IndexFunc func(ctx context.Context, request IndexRequest) (IndexAnswer, error)

// reservePlans returns the number of chunks that are planned at once, and their limit for reading ahead. A long scan
// gets more than maxIndexPlanCount if the memory for their jobs is free. release follows the start of the last job.
func (s *scan) reservePlans() (count int, share *readAheadShare, release func()) {
	count = min(max(s.IndexedChunkCount, maxPlanCount), maxIndexPlanCount)
	extraCount := min(max(s.IndexedChunkCount-count, 0), maxExtraPlanCount)
	if extraCount == 0 || s.Budget.AddBytes(s.ReadAheadScopes, extraCount*planJobMemory) != nil {
		return count, newReadAheadShare(maxPlanReadAhead), func() {}
	}
	release = func() { s.Budget.RemoveBytes(s.ReadAheadScopes, extraCount*planJobMemory) }
	return count + extraCount, newReadAheadShare(int64(maxPlanReadAhead + extraCount*minFirstAnswerSize)), release
}

// planIndexScan fails with ErrNeedsPages.
func planIndexScan(j *job) (tasks []task, _ error) {
	from, to := j.getKeyRange()
	size := firstAnswersSize / min(max(j.scan.IndexedChunkCount, 1), maxIndexPlanCount)
	answer, err := j.fetchIndexAnswer(
		IndexRequest{
			Keys:    index.KeySpan{Start: from, End: to},
			MaxSize: int64(min(max(size, minFirstAnswerSize), maxFirstAnswerSize)),
		},
	)
	if err == nil && len(answer.Pieces) == 1 {
		answer, err = j.fetchPiece(answer.Pieces[0])
	}
	if err != nil {
		return nil, err
	}
	if len(answer.Rows) > 0 {
		return []task{func(j *job) error { return j.filterIndexRows(answer) }}, nil
	}
	for _, piece := range answer.Pieces {
		tasks = append(tasks, func(j *job) error { return j.scanPiece(piece) })
	}
	return tasks, nil
}

// fetchIndexAnswer holds the memory of the result until the job is released.
func (j *job) fetchIndexAnswer(request IndexRequest) (answer IndexAnswer, err error) {
	if err := j.reserveInOrder(j.usedBytes + int(request.MaxSize)); err != nil {
		return answer, err
	}
	if err := j.addMemory(int(request.MaxSize)); err != nil {
		return answer, err
	}
	err = j.runBlocking(func() (err error) { answer, err = j.chunk.ScanIndex(j.scan.ctx, request); return err })
	j.usedBytes += int(answer.Size - request.MaxSize)
	if errors.Is(err, ErrNeedsPages) {
		// runBlocking keeps the processor only after a success.
		return answer, cmp.Or(j.acquireProcessor(), err)
	}
	if err != nil || answer.Plan == nil {
		return answer, err
	}
	// This takes all requested keys of the chunk, because a worker has chosen those of a piece without a proof.
	hasAllFields, err := answer.Plan.checkOccurrences(j.keys, j.scan.AllowsUnknownFields)
	if header := answer.Plan.header; err == nil && j.scan.Typed != nil && header.RowCount > 0 {
		if answer.typedRow, err = buildTypedRow(header, j.scan.Fields); err == nil {
			j.schema.Store(describeStruct(answer.typedRow.children))
		}
	}
	if err != nil {
		j.usedBytes -= int(answer.Size)
		return IndexAnswer{}, err
	}
	if hasAllFields {
		j.scan.jsonFilter.recordAllFields()
	}
	return answer, nil
}

// fetchPiece returns an answer with a Plan. If the size was understated, it asks once more with the largest one.
func (j *job) fetchPiece(piece IndexRequest) (IndexAnswer, error) {
	for ; ; piece.MaxSize = MaxIndexAnswerSize {
		if answer, err := j.fetchIndexAnswer(piece); err != nil || answer.Plan != nil {
			return answer, err
		}
		if piece.MaxSize == MaxIndexAnswerSize {
			return IndexAnswer{}, newError(ErrNeedsPages, "the rows exceed %d MiB", MaxIndexAnswerSize>>20)
		}
	}
}

// scanPiece reads the pages of a piece that no worker answers, one task after another.
func (j *job) scanPiece(piece IndexRequest) error {
	answer, err := j.fetchPiece(piece)
	j.keys = span{piece.Keys.Start, piece.Keys.End}
	if err == nil {
		return j.filterIndexRows(answer)
	}
	if !errors.Is(err, ErrNeedsPages) {
		return err
	}
	tasks, err := planPages(j)
	for planBytes := j.usedBytes; len(tasks) > 0 && err == nil; tasks = tasks[1:] {
		if err = tasks[0](j); err == nil {
			j.freeAllBytes()
			j.usedBytes = planBytes
		}
	}
	return err
}

// filterIndexRows applies the key range and all conditions.
func (j *job) filterIndexRows(answer IndexAnswer) error {
	if len(answer.Rows) == 0 {
		return nil
	}
	matcher, err := answer.Plan.rowFilter.newMatcher(j)
	if err != nil {
		return err
	}
	output := &batch{}
	matcher.typedRow = answer.typedRow
	for _, row := range answer.Rows {
		if !matcher.readRow(row.JSON) {
			return newInvalidRowError(row.JSON)
		}
		if err = matcher.filterRow(output, row.Key, row.JSON); err == nil && len(output.data) >= batchSize {
			if err = j.sendBatch(output, math.MaxInt64); err == nil {
				err = j.yieldProcessor()
			}
		}
		if err != nil {
			return err
		}
	}
	return j.sendBatch(output, math.MaxInt64)
}
