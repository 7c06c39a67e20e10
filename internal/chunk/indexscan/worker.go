package indexscan

import (
	"bytes"
	"cmp"
	"context"
	"io"
	"slices"
	"sort"
	"sync"

	"github.com/klauspost/compress/zstd"

	"github.com/fathom-archive/chunksched/internal/chunk/index"
	"github.com/fathom-archive/chunksched/internal/chunk/proof"
	"github.com/fathom-archive/chunksched/internal/chunk/scan"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

const (
	// answerOverhead bounds an answer without its ranges, positions and rows. rangeOverhead and positionSize bound what
	// each of those adds.
	answerOverhead, rangeOverhead, positionSize = 256, 32, 10
	// windowSize is the read of an index. It covers the last steps of a search.
	windowSize = 8 << 10
)

var getEncoder = sync.OnceValue(func() *zstd.Encoder {
	// The options are valid.
	encoder, _ := zstd.NewWriter(
		nil,
		zstd.WithEncoderLevel(zstd.SpeedFastest),
		zstd.WithEncoderCRC(false),
		zstd.WithEncoderConcurrency(4),
		zstd.WithWindowSize(1<<20),
	)
	return encoder
})

// Copy is a chunk on a worker's disk.
type Copy struct {
	File *io.SectionReader
	// Tree is that of proof.Builder.Finish.
	Tree io.ReaderAt
	// Cache may be nil.
	Cache *scan.LocalCache
}

// Lookup is the first half of an answer: all that needs only the index.
type Lookup struct {
	query  *Query
	copy   Copy
	answer *pb.ScanAnswer
	// These are set if the answer needs rows.
	index *openedIndex
	table scan.Source
	runs  []entryRun
	keys  []index.KeySpan
}

// LookUp reads the index of a copy. An error is one of reading that, or of the resources.
func (q *Query) LookUp(
	ctx context.Context,
	resources scan.Resources,
	held Copy,
	target *pb.ScanTarget,
) (*Lookup, error) {
	lookup := &Lookup{query: q, copy: held, answer: &pb.ScanAnswer{Outcome: pb.ScanOutcome_SCAN_OUTCOME_ROWS}}
	return lookup, scan.Compute(ctx, resources, func(yield func() error) error {
		file := &recordingFile{file: held.File, yield: yield, isRecording: true}
		err := lookup.findEntries(file, target)
		if file.err != nil {
			return file.err
		}
		if err != nil {
			lookup.answer.Outcome, lookup.runs = pb.ScanOutcome_SCAN_OUTCOME_PAGES, nil
		}
		if err := lookup.proveRanges(file, target); err != nil || len(lookup.runs) == 0 {
			return err
		}
		file.isRecording = false
		offset, size, err := lookup.index.table.LocateTable()
		if err != nil {
			return cmp.Or(file.err, err)
		}
		lookup.table = scan.Source{
			File:      io.NewSectionReader(held.File, offset, size),
			IsParquet: lookup.index.Header.IsParquet,
			Footers:   held.Cache.SelectTable(target.Version, offset),
		}
		for _, run := range lookup.runs {
			if lookup.keys, err = lookup.index.Sections[run.section].AppendHints(
				lookup.keys,
				run.entries,
				run.position,
			); err != nil {
				return cmp.Or(file.err, err)
			}
		}
		return nil
	})
}

// findEntries takes the lookup with the fewest bytes for each alternative. Any error means that the pages must be read.
func (l *Lookup) findEntries(file *recordingFile, target *pb.ScanTarget) (err error) {
	if l.index, err = l.query.openIndex(io.NewSectionReader(file, 0, l.copy.File.Size()), target); err != nil {
		return err
	}
	for _, lookups := range l.index.plan.Alternatives {
		var best scan.IndexLookup
		var bestPositions []int64
		bestSize := int64(-1)
		file.isRecording = false
		for _, lookup := range lookups {
			positions, err := l.index.Sections[lookup.Section].FindPositions(lookup.Hashes, target.From)
			var runs []entryRun
			if err == nil && len(lookups) > 1 {
				runs, err = l.index.listRuns(lookup, positions)
			}
			if err != nil {
				return err
			}
			if size := measureEncoding(
				listEntries(runs)...) + int64(
				len(positions),
			)*proof.LeafSize; bestSize < 0 ||
				size < bestSize {
				best, bestPositions, bestSize = lookup, positions, size
			}
		}
		file.isRecording = true
		l.answer.Lookups = append(
			l.answer.Lookups,
			&pb.ScanLookup{Condition: uint32(best.Condition), Positions: bestPositions},
		)
		runs, err := l.index.listRuns(best, bestPositions)
		if err != nil {
			return err
		}
		l.runs = removeRepeatedRuns(append(l.runs, runs...))
	}
	entries := listEntries(l.runs)
	l.answer.EntriesHash = hashEntries(entries)
	return l.index.checkCost(entries)
}

// proveRanges adds the recorded bytes to the answer, or replaces an answer that would be too long.
func (l *Lookup) proveRanges(file *recordingFile, target *pb.ScanTarget) error {
	ranges, size, entries := file.listRanges(), l.copy.File.Size(), listEntries(l.runs)
	proofSize := int64(answerOverhead)
	for _, proven := range ranges {
		proofSize += rangeOverhead + proof.GetEncodedSize(size, proven.Start, proven.End)
	}
	for _, lookup := range l.answer.Lookups {
		proofSize += rangeOverhead + positionSize*int64(len(lookup.Positions))
	}
	if proofSize+measureMemory(entries...) > min(target.MaxSize, scan.MaxIndexAnswerSize) {
		pieces := cutPieces(entries, index.KeySpan{Start: target.From, End: target.To})
		for _, piece := range pieces {
			piece.Size += proofSize
		}
		l.answer, l.runs = &pb.ScanAnswer{Outcome: pb.ScanOutcome_SCAN_OUTCOME_TOO_LONG, Pieces: pieces}, nil
		return nil
	}
	for _, proven := range ranges {
		var encoding bytes.Buffer
		if err := cmp.Or(
			proof.Encode(&encoding, l.copy.File, l.copy.Tree, size, proven.Start, proven.End),
			file.yield(),
		); err != nil {
			return err
		}
		proven.Encoding = encoding.Bytes()
	}
	l.answer.Ranges = ranges
	return nil
}

// MeasureRows returns the size of the rows that Finish reads. If it is zero, Finish uses no resources.
func (l *Lookup) MeasureRows() int64 { return measureEncoding(listEntries(l.runs)...) }

// Finish reads the rows, and returns the answer. It fails with index.ErrWrongRows if they are not those that the index
// states.
func (l *Lookup) Finish(ctx context.Context, resources scan.Resources) (*pb.ScanAnswer, error) {
	if len(l.runs) == 0 {
		return l.answer, nil
	}
	selection := scan.Selection{Keys: l.keys, MaxSize: l.MeasureRows()}
	// runsByHash has a map for each element of selection.Fields.
	var runsByHash []map[uint64]int
	for number, run := range l.runs {
		if number == 0 || run.section != l.runs[number-1].section {
			field := l.index.Header.Indexes[run.section]
			selection.Fields = append(selection.Fields, scan.Condition{Path: field.Path, Element: field.Element})
			selection.Entries, runsByHash = append(
				selection.Entries,
				map[uint64][]index.Entry{},
			), append(
				runsByHash,
				map[uint64]int{},
			)
		}
		last, hash := len(runsByHash)-1, run.entries[0].Hash
		selection.Entries[last][hash], runsByHash[last][hash] = run.entries, number
	}
	selected, err := scan.SelectRows(ctx, resources, l.table, l.index.Header.KeyField, selection)
	if err != nil {
		return nil, err
	}
	runRows := make([][]index.Row, len(l.runs))
	for _, row := range selected {
		for number, hash := range row.Hashes {
			if hash != index.NoValue {
				run := runsByHash[number][hash]
				runRows[run] = append(runRows[run], row.Row)
			}
		}
	}
	return l.answer, l.encodeRows(runRows, selection.MaxSize)
}

// encodeRows takes the rows of each run, and checks them as the gateway will.
func (l *Lookup) encodeRows(runRows [][]index.Row, size int64) error {
	encoded := make([]byte, 0, size)
	for number, run := range l.runs {
		rows := runRows[number]
		for _, entry := range run.entries {
			count := sort.Search(len(rows), func(position int) bool { return rows[position].Key > entry.LastKey })
			if err := entry.CheckRows(rows[:count]); err != nil {
				return err
			}
			for _, row := range rows[:count] {
				encoded = index.AppendRow(encoded, row)
			}
			rows = rows[count:]
		}
	}
	l.answer.Rows = getEncoder().EncodeAll(encoded, nil)
	return nil
}

// recordingFile notes the leaves that are read from a copy.
type recordingFile struct {
	file        *io.SectionReader
	yield       func() error
	isRecording bool
	ranges      []*pb.ProvenRange
	window      proof.CachedObject
	// err is the first failure.
	err error
}

func (f *recordingFile) ReadAt(buffer []byte, offset int64) (int, error) {
	end := offset + int64(len(buffer))
	if f.isRecording && len(buffer) > 0 {
		f.recordRange(offset&^(proof.LeafSize-1), min((end+proof.LeafSize-1)&^(proof.LeafSize-1), f.file.Size()))
	}
	if window := &f.window; f.err == nil && (offset < window.Start || end > window.Start+int64(len(window.Data))) {
		window.Start = offset &^ (windowSize - 1)
		size := int(min((end+windowSize-1)&^(windowSize-1), f.file.Size()) - window.Start)
		window.Data = slices.Grow(window.Data[:0], size)[:size]
		_, err := f.file.ReadAt(window.Data, window.Start)
		f.err = cmp.Or(err, f.yield())
	}
	if f.err != nil {
		return 0, f.err
	}
	return copy(buffer, f.window.Data[offset-f.window.Start:]), nil
}

// recordRange extends the last range if it can.
func (f *recordingFile) recordRange(start, end int64) {
	if last := len(f.ranges) - 1; last >= 0 && start >= f.ranges[last].Start && start <= f.ranges[last].End {
		f.ranges[last].End = max(f.ranges[last].End, end)
	} else {
		f.ranges = append(f.ranges, &pb.ProvenRange{Start: start, End: end})
	}
}

// listRanges returns disjoint ranges, in ascending order.
func (f *recordingFile) listRanges() []*pb.ProvenRange {
	recorded := f.ranges
	slices.SortFunc(recorded, func(a, b *pb.ProvenRange) int { return cmp.Compare(a.Start, b.Start) })
	f.ranges = nil
	for _, next := range recorded {
		f.recordRange(next.Start, next.End)
	}
	return f.ranges
}
