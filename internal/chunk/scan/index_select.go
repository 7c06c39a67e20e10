package scan

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"
	"sync/atomic"
	"unsafe"

	"github.com/fathom-archive/chunksched/internal/chunk/index"
)

// This file finds the rows of index entries in a local table.

// selectConcurrency is the number of row groups or segments of one table that are read at once.
const selectConcurrency = 4

// Selection names rows by their keys and by the hashes of their values.
type Selection struct {
	// Keys may overlap, and have any order.
	Keys []index.KeySpan
	// A row is selected if it belongs to an entry of one of Fields, which are like results of ParseField.
	Fields []Condition
	// Entries has, for each field, the consecutive entries of some hashes.
	Entries []map[uint64][]index.Entry
	// MaxSize limits the JSON of the rows, which the caller has reserved.
	MaxSize int64
}

// SelectedRow is a row with the hash of each of Selection.Fields, or index.NoValue where no entry has the row.
type SelectedRow struct {
	index.Row
	Hashes []uint64
}

// selector is shared by the tasks of SelectRows.
type selector struct {
	*localTable
	Selection
	keys []span
	size atomic.Int64
}

// selectedPiece is the result of one task. Its ordinals count only its own rows.
type selectedPiece struct {
	rows []SelectedRow
	// rowCounts counts all rows of the requested keys.
	rowCounts map[int64]int64
}

// SelectRows returns the selected rows of a local table, in the order of index.CompareRows.
func SelectRows(
	ctx context.Context,
	resources Resources,
	source Source,
	keyField string,
	selection Selection,
) (selected []SelectedRow, _ error) {
	table, err := openLocalTable(ctx, resources, source, keyField)
	defer table.closeTable()
	if err != nil {
		return nil, err
	}
	s := &selector{localTable: table, Selection: selection}
	for _, keys := range selection.Keys {
		s.keys = append(s.keys, span{keys.Start, keys.End})
	}
	s.keys = uniteSpans(s.keys)
	var pieces []*selectedPiece
	var tasks []task
	addPiece := func(read func(*job, *selectedPiece) error) {
		piece := &selectedPiece{rowCounts: map[int64]int64{}}
		pieces, tasks = append(pieces, piece), append(tasks, func(j *job) error { return read(j, piece) })
	}
	for _, group := range table.groups {
		if next := findSpan(s.keys, group.lowestKey); next < len(s.keys) && s.keys[next].start <= group.highestKey {
			addPiece(func(j *job, piece *selectedPiece) error { return s.selectInGroup(j, group.index, piece) })
		}
	}
	if !source.IsParquet {
		var ranges []span
		if err := table.runPieces(
			[]task{func(j *job) (err error) { ranges, err = locateKeys(j, source.File, s.keys); return err }},
			1,
		); err != nil {
			return nil, err
		}
		for _, segment := range listSegments(ranges...) {
			addPiece(func(j *job, piece *selectedPiece) error { return s.selectInSegment(j, segment, piece) })
		}
	}
	if err := table.runPieces(tasks, selectConcurrency); err != nil {
		return nil, err
	}
	earlierCounts := map[int64]int64{}
	for _, piece := range pieces {
		for _, row := range piece.rows {
			row.Ordinal += earlierCounts[row.Key]
			selected = append(selected, row)
		}
		for key, count := range piece.rowCounts {
			earlierCounts[key] += count
		}
	}
	slices.SortFunc(selected, func(a, b SelectedRow) int { return index.CompareRows(a.Row, b.Row) })
	return selected, nil
}

func (s *selector) isKeyRequested(key int64) bool {
	next := findSpan(s.keys, key)
	return next < len(s.keys) && s.keys[next].start <= key
}

// addRow copies the row if it belongs to an entry.
func (s *selector) addRow(piece *selectedPiece, hasher valueHasher, row index.Row) error {
	var buffer [index.MaxIndexCount]uint64
	hashes, err := hasher.appendHashes(buffer[:0], row.JSON)
	isSelected := false
	for number, hash := range hashes {
		if entries := s.Entries[number][hash]; entries != nil && row.Key >= entries[0].FirstKey &&
			row.Key <= entries[len(entries)-1].LastKey {
			isSelected = true
		} else {
			hashes[number] = index.NoValue
		}
	}
	if !isSelected {
		return err
	}
	if s.size.Add(int64(len(row.JSON))) > s.MaxSize {
		return fmt.Errorf("%w: they exceed %d bytes", index.ErrWrongRows, s.MaxSize)
	}
	row.JSON = bytes.Clone(row.JSON)
	piece.rows = append(piece.rows, SelectedRow{row, slices.Clone(hashes)})
	return nil
}

// locateKeys returns the byte ranges of JSON Lines that have all rows of keys. It halves the keys, so that each search
// narrows the others.
func locateKeys(j *job, file *io.SectionReader, keys []span) ([]span, error) {
	var ranges []span
	var locate func(keys []span, bytes span) error
	locate = func(keys []span, bytes span) error {
		if len(keys) == 0 {
			return nil
		}
		middle := len(keys) / 2
		start, earlierEnd, err := searchKey(j, file, keys[middle].start, bytes)
		if err != nil {
			return err
		}
		laterStart, end, err := searchKey(j, file, keys[middle].end, span{start, bytes.end})
		if err != nil {
			return err
		}
		ranges = append(ranges, span{start, end})
		return cmp.Or(
			locate(keys[:middle], span{bytes.start, earlierEnd}),
			locate(keys[middle+1:], span{laterStart, bytes.end}),
		)
	}
	err := locate(keys, span{0, file.Size()})
	return uniteSpans(ranges), err
}

func (s *selector) selectInSegment(j *job, segment span, piece *selectedPiece) error {
	hasher := newValueHasher(s.Fields, s.scan.KeyField)
	return s.visitSegment(j, segment, func(key int64, row []byte) error {
		if !s.isKeyRequested(key) {
			return nil
		}
		piece.rowCounts[key]++
		return s.addRow(piece, hasher, index.Row{Key: key, Ordinal: piece.rowCounts[key] - 1, JSON: row})
	})
}

// keyRun has consecutive rows of one key.
type keyRun struct {
	rows              span
	key, firstOrdinal int64
}

func (s *selector) selectInGroup(j *job, groupIndex int, piece *selectedPiece) error {
	hasher := newValueHasher(s.Fields, s.scan.KeyField)
	var ordinals []int64
	g, err := s.startGroupScan(j, groupIndex, func(key int64, row []byte) error {
		ordinal := ordinals[0]
		ordinals = ordinals[1:]
		return s.addRow(piece, hasher, index.Row{Key: key, Ordinal: ordinal, JSON: row})
	})
	if err != nil {
		return err
	}
	for _, column := range g.listOutputColumns() {
		g.readers[column.firstColumn].locatePages(s.source.Footers)
	}
	var runs []keyRun
	var candidates, selected []span
	err = g.visitCachedKeyRuns(s.source.Footers, func(key int64, rows span) error {
		if !s.isKeyRequested(key) {
			return nil
		}
		runs, candidates = append(runs, keyRun{rows, key, piece.rowCounts[key]}), appendSpan(candidates, rows, 0)
		piece.rowCounts[key] += rows.end - rows.start
		return j.addMemory(keyRunMemory)
	})
	for number := 0; number < len(s.Fields) && err == nil; number++ {
		g.selection = candidates
		err = g.runSteps(func() error { return g.applyHashes(&s.Fields[number], s.Entries[number]) })
		selected = uniteSpans(append(selected, g.selection...))
	}
	if err != nil {
		return err
	}
	g.selection = selected
	for _, rows := range selected {
		for row := rows.start; row < rows.end; row++ {
			for runs[0].rows.end <= row {
				runs = runs[1:]
			}
			g.keys, ordinals = append(
				g.keys,
				runs[0].key,
			), append(
				ordinals,
				runs[0].firstOrdinal+row-runs[0].rows.start,
			)
		}
	}
	return g.sendSelection(func() error { return g.prefetchColumns(g.listOutputColumns()...) })
}

// keyRunMemory covers a keyRun, its span and its row count.
const keyRunMemory = 96

// applyHashes keeps the selected rows whose field has the hash of some entries.
func (g *groupScan) applyHashes(field *Condition, entries map[uint64][]index.Entry) error {
	condition, err := g.root.resolveCondition(field)
	if err != nil {
		return err
	}
	g.readers[condition.column.firstColumn].keepsPages = true
	var text []byte
	condition.match = func(value []byte) bool {
		// A value without JSON is in no entry.
		text, _ = condition.column.valueType.appendJSON(text[:0], value)
		return entries[index.HashValue(text)] != nil
	}
	return g.applyCondition(condition)
}

// keyEnd has the key of a run, and the row after it.
type keyEnd struct{ key, endRow int64 }

// visitCachedKeyRuns is visitKeyRuns, and reads the keys only if the cache lacks them.
func (g *groupScan) visitCachedKeyRuns(footers FooterCache, visit func(key int64, rows span) error) error {
	const maxCachedCount = 1 << 16
	slot, hasCache := footers.(localSlot)
	if !hasCache {
		return g.visitKeyRuns(visit)
	}
	slot.key.columnOffset = g.readers[g.key.firstColumn].extent.start
	slot.key.hasKeys = true
	runs, isCached := slot.GetFooter().([]keyEnd)
	if !isCached {
		err := g.visitKeyRuns(func(key int64, rows span) error {
			if len(runs) <= maxCachedCount {
				runs = append(runs, keyEnd{key, rows.end})
			}
			return visit(key, rows)
		})
		if err == nil && len(runs) <= maxCachedCount {
			slot.AddFooter(runs, int64(cap(runs))*int64(unsafe.Sizeof(keyEnd{})))
		}
		return err
	}
	var rows span
	for _, run := range runs {
		rows = span{rows.end, run.endRow}
		if err := visit(run.key, rows); err != nil {
			return err
		}
	}
	return nil
}

// visitKeyRuns visits all rows of the row group, in runs of equal keys.
func (g *groupScan) visitKeyRuns(visit func(key int64, rows span) error) error {
	reader := g.readers[g.key.firstColumn]
	reader.selectRows(nil)
	entries := reader.newCursor()
	defer entries.freeBuffers()
	for row := int64(0); row < g.group.NumRows; {
		if err := entries.seekRow(row); err != nil {
			return err
		}
		if entries.hasNulls {
			return reader.newDefect("a key is null")
		}
		key, isInteger := g.key.valueType.decodeKey(entries.getValue())
		if !isInteger {
			return reader.newDefect("a key is no 64-bit integer")
		}
		end := min(row+int64(entries.countEqualValues()), g.group.NumRows)
		if err := visit(key, span{row, end}); err != nil {
			return err
		}
		row = end
	}
	return nil
}
