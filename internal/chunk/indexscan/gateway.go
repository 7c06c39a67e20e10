package indexscan

import (
	"bytes"
	"errors"
	"fmt"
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

// The refusals of CheckAnswer.
var (
	// ErrForged means that an answer contradicts the chunk's root. No honest worker sends such bytes.
	ErrForged = errors.New("the answer contradicts the chunk")
	// ErrUnproven means that an answer does not show what it claims. A worker of another release could send it.
	ErrUnproven = errors.New("the answer lacks a proof")
)

// maxExpansion bounds the memory of a chunk's rows by its size, for the number of pieces that a worker can demand.
const maxExpansion = 64

var (
	getDecoder = sync.OnceValue(func() *zstd.Decoder {
		// The options are valid.
		decoder, _ := zstd.NewReader(
			nil,
			zstd.WithDecodeAllCapLimit(true),
			zstd.WithDecoderConcurrency(0),
			zstd.WithDecoderMaxMemory(scan.MaxIndexAnswerSize),
		)
		return decoder
	})
	verifiers = sync.Pool{New: func() any { return new(proof.Verifier) }}
)

// CheckAnswer takes a worker's answer with the outcome ROWS, PAGES or TOO_LONG, for a chunk with root and size.
// It fails with ErrForged, with ErrUnproven, or with scan.ErrNeedsPages if the answer proves that.
func (q *Query) CheckAnswer(
	root proof.Root,
	size int64,
	target *pb.ScanTarget,
	answer *pb.ScanAnswer,
) (scan.IndexAnswer, error) {
	if answer.Outcome == pb.ScanOutcome_SCAN_OUTCOME_TOO_LONG {
		return convertPieces(answer.Pieces, target, size)
	}
	file, err := verifyRanges(root, size, answer.Ranges)
	if err != nil {
		return scan.IndexAnswer{}, err
	}
	var entries []index.Entry
	opened, err := q.openIndex(io.NewSectionReader(file, 0, size), target)
	if err == nil {
		entries, err = opened.checkLookups(answer.Lookups)
	}
	switch {
	case file.err != nil:
		return scan.IndexAnswer{}, file.err
	case errors.Is(err, index.ErrWrongPosition):
		return scan.IndexAnswer{}, fmt.Errorf("%w: %s", ErrUnproven, err.Error())
	case err != nil:
		return scan.IndexAnswer{}, requirePages(err)
	case answer.Outcome != pb.ScanOutcome_SCAN_OUTCOME_ROWS || answer.EntriesHash != hashEntries(entries) ||
		measureMemory(entries...) > target.MaxSize:
		return scan.IndexAnswer{}, fmt.Errorf(
			"%w: it does not have the rows of the %d entries that it proves",
			ErrUnproven,
			len(entries),
		)
	}
	rows, err := decodeRows(answer.Rows, entries)
	if err != nil {
		return scan.IndexAnswer{}, fmt.Errorf("%w: %s", ErrForged, err.Error())
	}
	return scan.IndexAnswer{
		Plan: opened.plan,
		Rows: rows,
		Size: measureMemory(entries...) - measureEncoding(entries...),
	}, nil
}

// checkLookups returns the entries that cover the filter.
func (o *openedIndex) checkLookups(stated []*pb.ScanLookup) ([]index.Entry, error) {
	var runs []entryRun
	for number, lookups := range o.plan.Alternatives {
		chosen := -1
		if number < len(stated) {
			chosen = slices.IndexFunc(
				lookups,
				func(lookup scan.IndexLookup) bool { return uint32(lookup.Condition) == stated[number].Condition },
			)
		}
		if chosen < 0 {
			return nil, fmt.Errorf("%w: alternative %d has no lookup", index.ErrWrongPosition, number)
		}
		added, err := o.listRuns(lookups[chosen], stated[number].Positions)
		if err != nil {
			return nil, err
		}
		runs = removeRepeatedRuns(append(runs, added...))
	}
	entries := listEntries(runs)
	return entries, o.checkCost(entries)
}

// decodeRows checks the rows of each entry, and merges them.
func decodeRows(compressed []byte, entries []index.Entry) (rows []index.Row, _ error) {
	data, err := getDecoder().DecodeAll(compressed, make([]byte, 0, measureEncoding(entries...)))
	if err != nil {
		return nil, fmt.Errorf("decompress the rows: %w", err)
	}
	for _, entry := range entries {
		first := len(rows)
		rows = slices.Grow(rows, int(entry.RowCount))[:first+int(entry.RowCount)]
		for number := first; number < len(rows); number++ {
			if rows[number], data, err = index.CutRow(data); err != nil {
				return nil, err
			}
		}
		if err := entry.CheckRows(rows[first:]); err != nil {
			return nil, err
		}
	}
	if len(data) > 0 {
		return nil, fmt.Errorf("%d bytes follow the rows of the last entry", len(data))
	}
	slices.SortFunc(rows, index.CompareRows)
	// Entries of two fields can share a row.
	return slices.CompactFunc(rows, func(a, b index.Row) bool { return index.CompareRows(a, b) == 0 }), nil
}

// convertPieces needs no proof: any pieces that tile the keys give the right answer.
func convertPieces(pieces []*pb.ScanPiece, target *pb.ScanTarget, chunkSize int64) (answer scan.IndexAnswer, _ error) {
	isValid := len(pieces) > 0 && int64(len(pieces)) <= 2+chunkSize/pieceSize*maxExpansion+maxExpansion &&
		pieces[0].From == target.From
	for number := 0; number < len(pieces) && isValid; number++ {
		keys := index.KeySpan{Start: pieces[number].From, End: target.To}
		if number+1 < len(pieces) {
			keys.End = pieces[number+1].From
		}
		isValid = keys.Start < keys.End && pieces[number].Size > 0
		answer.Pieces = append(
			answer.Pieces,
			scan.IndexRequest{
				Keys:    keys,
				MaxSize: min(pieces[number].Size, scan.MaxIndexAnswerSize),
				IsPiece: len(pieces) > 1,
			},
		)
	}
	if !isValid {
		return scan.IndexAnswer{}, fmt.Errorf(
			"%w: its %d pieces do not tile the keys, or are too many",
			ErrUnproven,
			len(pieces),
		)
	}
	return answer, nil
}

// provenFile has some verified ranges of a chunk, in ascending order.
type provenFile struct {
	starts   []int64
	contents [][]byte
	// err is set by a read of other bytes.
	err error
}

func verifyRanges(root proof.Root, size int64, ranges []*pb.ProvenRange) (*provenFile, error) {
	verifier := verifiers.Get().(*proof.Verifier)
	defer verifiers.Put(verifier)
	defer verifier.Reset(nil, root, 0, 0, 0)
	file, previousEnd := &provenFile{}, int64(0)
	for _, proven := range ranges {
		if proven.Start < previousEnd || proven.End <= proven.Start ||
			proven.End-proven.Start > int64(len(proven.Encoding)) {
			return nil, fmt.Errorf(
				"%w: the range [%d, %d) is misplaced or truncated",
				ErrForged,
				proven.Start,
				proven.End,
			)
		}
		content := make([]byte, proven.End-proven.Start)
		verifier.Reset(bytes.NewReader(proven.Encoding), root, size, proven.Start, proven.End)
		if _, err := io.ReadFull(verifier, content); err != nil {
			return nil, fmt.Errorf("%w: %s", ErrForged, err.Error())
		}
		file.starts, file.contents, previousEnd = append(
			file.starts,
			proven.Start,
		), append(
			file.contents,
			content,
		), proven.End
	}
	return file, nil
}

func (f *provenFile) ReadAt(buffer []byte, offset int64) (int, error) {
	if len(buffer) == 0 {
		return 0, nil
	}
	number := sort.Search(len(f.starts), func(number int) bool { return f.starts[number] > offset }) - 1
	if number < 0 || offset+int64(len(buffer)) > f.starts[number]+int64(len(f.contents[number])) {
		f.err = fmt.Errorf("%w of the %d bytes at offset %d", ErrUnproven, len(buffer), offset)
		return 0, f.err
	}
	return copy(buffer, f.contents[number][offset-f.starts[number]:]), nil
}
