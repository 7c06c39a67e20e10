package scan

import (
	"bytes"
	"cmp"
	"io"
	"math"
	"slices"

	"github.com/fathom-archive/chunksched/internal/chunk/format"
)

// This file reads a Parquet footer, checks the filter against its schema, and selects the row groups.

// footerExpansion bounds the memory of a decoded footer, relative to its size, for the files of real writers.
const footerExpansion = 8

// tailSize is the first read. It has the footers of most files, and all of a small one. Tests lower it.
var tailSize int64 = 64 << 10

// parquetFile is shared by the tasks of one chunk.
type parquetFile struct {
	file    *io.SectionReader
	footer  *format.Footer
	root    *field
	columns []*field
	key     *field
	// keyRange has the requested keys.
	keyRange span
	// alternatives has one without conditions for a filter that has none.
	alternatives [][]*columnCondition
	outputs      []*field
}

// tailReader answers the reads of a file's end from memory.
type tailReader struct {
	file       io.ReaderAt
	tail       []byte
	tailOffset int64
}

func (r tailReader) ReadAt(buffer []byte, offset int64) (int, error) {
	if offset < r.tailOffset {
		return r.file.ReadAt(buffer, offset)
	}
	return bytes.NewReader(r.tail).ReadAt(buffer, offset-r.tailOffset)
}

func planParquet(j *job, file *io.SectionReader, footers FooterCache) ([]task, error) {
	p, schema, err := openParquet(j, file, footers)
	if err != nil {
		return nil, err
	}
	// A file without rows need not have any column.
	if !p.hasRows() {
		return nil, nil
	}
	if err := j.addMemory(j.scan.estimateResolvedMemory()); err != nil {
		return nil, err
	}
	if err := p.resolveFilter(schema, j.scan.Filter, j.scan.KeyField); err != nil {
		return nil, err
	}
	if j.scan.jsonFilter.recordAllFields(); j.scan.Typed != nil {
		j.schema.Store(describeStruct(p.outputs))
	}
	p.keyRange.start, p.keyRange.end = j.getKeyRange()
	groups, err := p.listGroups(j)
	if err != nil {
		return nil, err
	}
	var tasks []task
	lowestLaterKey := int64(math.MaxInt64)
	for _, group := range slices.Backward(groups) {
		if err := group.checkBounds(j.chunk); err != nil {
			return nil, err
		}
		if group.highestKey < p.keyRange.start || group.lowestKey >= p.keyRange.end {
			continue
		}
		index, watermark, isKeyRangePartial := group.index, lowestLaterKey, group.lowestKey < p.keyRange.start || group.highestKey >= p.keyRange.end
		tasks = append(tasks, func(j *job) error {
			return (&groupScan{parquetFile: p, job: j, index: index, group: &p.footer.RowGroups[index], watermark: watermark, isKeyRangePartial: isKeyRangePartial}).scanGroup()
		})
		lowestLaterKey = min(lowestLaterKey, max(group.lowestKey, p.keyRange.start))
	}
	slices.Reverse(tasks)
	return tasks, nil
}

func (p *parquetFile) hasRows() bool {
	return slices.ContainsFunc(p.footer.RowGroups, func(group format.RowGroup) bool { return group.NumRows != 0 })
}

// groupPlan has the bounds of a row group's keys, or the extreme keys if they are unknown.
type groupPlan struct {
	index                 int
	lowestKey, highestKey int64
}

func (g *groupPlan) hasBounds() bool {
	return g.lowestKey != math.MinInt64 || g.highestKey != math.MaxInt64
}

func (g *groupPlan) checkBounds(chunk *Chunk) error {
	if !g.hasBounds() {
		return nil
	}
	return cmp.Or(chunk.checkKey(g.lowestKey), chunk.checkKey(g.highestKey))
}

// listGroups returns the row groups that may have a row for which the conditions hold.
func (p *parquetFile) listGroups(j *job) (groups []*groupPlan, err error) {
	var unbounded []*groupPlan
	for index := range p.footer.RowGroups {
		group := &p.footer.RowGroups[index]
		if group.NumRows == 0 {
			continue
		}
		if group.NumRows < 0 || group.NumRows > math.MaxInt32 || len(group.Columns) != len(p.columns) {
			return nil, newError(ErrUnsupported, "row group %d has %d rows and %d of %d columns", index, group.NumRows, len(group.Columns), len(p.columns))
		}
		mayMatch := func(conditions []*columnCondition) bool { return !p.isExcludedByStatistics(group, conditions) }
		if !slices.ContainsFunc(p.alternatives, mayMatch) {
			continue
		}
		plan := &groupPlan{index: index}
		if plan.lowestKey, plan.highestKey = p.findKeyBounds(group, j.chunk); !plan.hasBounds() {
			unbounded = append(unbounded, plan)
		}
		groups = append(groups, plan)
	}
	if len(groups) > 1 {
		err = p.readKeyBounds(j, unbounded)
	}
	return groups, err
}

func (p *parquetFile) resolveFilter(schema format.SchemaNode, filter Filter, keyField string) error {
	var builder fieldBuilder
	root := builder.buildStruct(schema, 0, 0)
	p.root, p.columns = root, builder.columns
	keyIndex := p.footer.FindKeyColumn(keyField)
	if keyIndex < 0 || keyIndex >= len(p.columns) || p.columns[keyIndex].defect != nil {
		return newError(ErrUnsupported, "it has no single numeric column %q", keyField)
	}
	p.key = p.columns[keyIndex]
	names := filter.Fields
	if len(names) == 0 {
		for _, child := range root.children {
			if !filter.omitsUnreadableFields || root.isReadableChild(child) {
				names = append(names, child.name)
			}
		}
	}
	for _, name := range names {
		output, err := root.findField(name)
		if err != nil {
			return err
		}
		p.outputs = append(p.outputs, output)
	}
	p.alternatives = make([][]*columnCondition, filter.countAlternatives())
	for _, condition := range filter.Conditions {
		converted, err := root.resolveCondition(&condition)
		if err != nil {
			return err
		}
		p.alternatives[condition.Alternative] = append(p.alternatives[condition.Alternative], converted)
	}
	return nil
}
