package scan

import (
	"context"
	"math"

	"golang.org/x/sync/errgroup"

	"github.com/fathom-archive/chunksched/internal/chunk/index"
	"github.com/fathom-archive/chunksched/internal/chunk/rows"
)

// This file reads the whole rows of a table on a local disk, for those who build its indexes or answer from them.

// localWindowSize covers a page header, so that a skipped page of a local file is not read.
const localWindowSize = 1 << 10

// localTable is used by one goroutine, which runPieces multiplies.
type localTable struct {
	scan   *scan
	source Source
	// plan holds the memory of the footer.
	plan *job
	// parquet is nil for JSON Lines. groups are its row groups that have rows.
	parquet *parquetFile
	groups  []*groupPlan
}

// keyedRowVisitor takes a row, whose bytes are valid only during the call.
type keyedRowVisitor func(key int64, row []byte) error

func newLocalTable(ctx context.Context, resources Resources, source Source, keyField string) *localTable {
	request := &Request{Resources: resources, KeyField: keyField, From: math.MinInt64, To: math.MaxInt64}
	t := &localTable{scan: &scan{Request: request, ctx: ctx, isLocal: true}, source: source}
	t.scan.required.queue = resources.Budget.GetQueue(t.scan.getTotalScope())
	return t
}

// Compute runs work on the shared processors, within their limit of CPU time. work calls yield between its steps, and
// ends if that fails.
func Compute(ctx context.Context, resources Resources, work func(yield func() error) error) error {
	return newLocalTable(
		ctx,
		resources,
		Source{},
		"",
	).runPieces(
		[]task{func(j *job) error { return work(j.yieldProcessor) }},
		1,
	)
}

// openLocalTable must be followed by closeTable, also after an error.
func openLocalTable(ctx context.Context, resources Resources, source Source, keyField string) (*localTable, error) {
	t := newLocalTable(ctx, resources, source, keyField)
	t.plan = t.newJob()
	t.plan.runTask(func(j *job) error {
		if !source.IsParquet {
			return nil
		}
		p, schema, err := openParquet(j, source.File, source.Footers)
		if t.parquet = p; err != nil || !p.hasRows() {
			return err
		}
		if err := p.resolveFilter(schema, Filter{omitsUnreadableFields: true}, keyField); err != nil {
			return err
		}
		t.groups, err = p.listGroups(j)
		return err
	})
	return t, t.plan.err
}

func (t *localTable) closeTable() { t.plan.releaseMemory() }

func (t *localTable) newJob() *job {
	j := t.scan.newJob(&Chunk{Start: math.MinInt64, End: math.MaxInt64}, newReadAheadShare(0))
	close(j.isCurrent)
	return j
}

// runPieces runs up to concurrency of the tasks at once, and returns the first error.
func (t *localTable) runPieces(pieces []task, concurrency int) error {
	group, ctx := errgroup.WithContext(t.scan.ctx)
	group.SetLimit(concurrency)
	for _, piece := range pieces {
		group.Go(func() error {
			if ctx.Err() != nil {
				return ctx.Err()
			}
			j := t.newJob()
			defer j.releaseMemory()
			j.runTask(piece)
			return j.err
		})
	}
	return group.Wait()
}

// startGroupScan returns a scan whose sendSelection calls visit, in the order of the file.
func (t *localTable) startGroupScan(j *job, groupIndex int, visit keyedRowVisitor) (*groupScan, error) {
	j.consumeBatch = func(full *batch) error {
		for _, row := range full.rows {
			if err := visit(row.key, full.data[row.start:row.end-1]); err != nil {
				return err
			}
		}
		return nil
	}
	g := &groupScan{parquetFile: t.parquet, job: j, index: groupIndex, group: &t.parquet.footer.RowGroups[groupIndex]}
	return g, g.openColumns(g.listOutputColumns())
}

// listSegments divides byte ranges of JSON Lines.
func listSegments(ranges ...span) (segments []span) {
	for _, bytes := range ranges {
		for start := bytes.start; start < bytes.end; start += segmentSize {
			segments = append(segments, span{start, min(start+segmentSize, bytes.end)})
		}
	}
	return segments
}

// visitSegment visits the rows of JSON Lines that start in a segment.
func (t *localTable) visitSegment(j *job, segment span, visit keyedRowVisitor) error {
	return readLines(
		j,
		t.source.File,
		segment.start,
		segment.end,
		segment.end-segment.start+probeSize,
		func(row []byte) (bool, error) {
			key, isRow := rows.ReadKey(row, t.scan.KeyField)
			if !isRow {
				return false, newInvalidRowError(row)
			}
			if err := visit(key, row); err != nil {
				return false, err
			}
			return true, j.yieldProcessor()
		},
	)
}

// valueHasher computes the index.HashValue of some fields of each row.
type valueHasher struct{ *jsonMatcher }

func newValueHasher(fields []Condition, keyField string) valueHasher {
	filter := newJSONFilter(Filter{Conditions: fields}, keyField)
	return valueHasher{&jsonMatcher{jsonFilter: filter, values: make([][]byte, len(filter.fields))}}
}

// appendHashes appends one for each field. The type of a value is no error here: the index's header has it.
func (h valueHasher) appendHashes(hashes []uint64, row []byte) ([]uint64, error) {
	if !h.readRow(row) {
		return nil, newInvalidRowError(row)
	}
	for number := range h.conditions {
		hashes = append(hashes, index.HashValue(h.getOperand(&h.conditions[number])))
	}
	return hashes, nil
}
