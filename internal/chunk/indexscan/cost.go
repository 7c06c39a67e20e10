package indexscan

import (
	"cmp"
	"fmt"
	"slices"
	"sort"

	"github.com/fathom-archive/chunksched/internal/chunk/index"
	"github.com/fathom-archive/chunksched/internal/chunk/scan"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// This file chooses between an index and the pages, by the bytes that a worker would send, and divides long answers.

const (
	// compressionRatio is that of rows with hashes in hexadecimal.
	compressionRatio = 4
	// pagesOverhead stands for the further round trips of the pages.
	pagesOverhead = 1 << 20
	// rowMemory is the size of an index.Row.
	rowMemory = 40
)

// pieceSize is the memory of the entries that start in one piece. Tests lower it.
var pieceSize int64 = 8 << 20

// measureEncoding bounds the size of the entries' rows after index.AppendRow.
func measureEncoding(entries ...index.Entry) (size int64) {
	for _, entry := range entries {
		size = min(size+entry.Size+entry.RowCount*index.MaxRowOverhead, 1<<60)
	}
	return size
}

// measureMemory bounds what the entries' rows add to an answer: compressed, decompressed and parsed.
func measureMemory(entries ...index.Entry) int64 {
	size := 2 * measureEncoding(entries...)
	for _, entry := range entries {
		size = min(size+entry.RowCount*rowMemory, 1<<61)
	}
	return size
}

// cutPieces divides keys, so that each piece has about pieceSize of the entries that overlap them. An entry that
// overlaps several pieces is sent for each, so there is only one piece if that would double the bytes.
func cutPieces(entries []index.Entry, keys index.KeySpan) []*pb.ScanPiece {
	entries = slices.SortedFunc(
		slices.Values(entries),
		func(a, b index.Entry) int { return cmp.Compare(a.FirstKey, b.FirstKey) },
	)
	pieces, startedSize := []*pb.ScanPiece{{From: keys.Start}}, int64(0)
	for _, entry := range entries {
		if startedSize >= pieceSize && entry.FirstKey > pieces[len(pieces)-1].From {
			pieces, startedSize = append(pieces, &pb.ScanPiece{From: entry.FirstKey}), 0
		}
		startedSize += measureMemory(entry)
	}
	wholeSize, totalSize := measureMemory(entries...), int64(0)
	for _, entry := range entries {
		first := max(
			sort.Search(len(pieces), func(number int) bool { return pieces[number].From > entry.FirstKey })-1,
			0,
		)
		for number := first; number == first || number < len(pieces) && pieces[number].From <= entry.LastKey; number++ {
			pieces[number].Size += measureMemory(entry)
			if totalSize += measureMemory(entry); totalSize > 2*wholeSize {
				return []*pb.ScanPiece{{From: keys.Start, Size: wholeSize}}
			}
		}
	}
	return pieces
}

// checkCost returns scan.ErrNeedsPages if the rows of entries should not be requested.
func (o *openedIndex) checkCost(entries []index.Entry) error {
	if o.target.IsPiece {
		return nil
	}
	if sentSize := measureEncoding(entries...) / compressionRatio; sentSize > o.plan.PagesSize+pagesOverhead {
		return fmt.Errorf(
			"%w: the index would send about %d bytes, and they have about %d",
			scan.ErrNeedsPages,
			sentSize,
			o.plan.PagesSize,
		)
	}
	for _, piece := range cutPieces(entries, o.getKeys()) {
		// The rest is for the proofs.
		if piece.Size > scan.MaxIndexAnswerSize*3/4 {
			return fmt.Errorf("%w: the values have too many rows to merge", scan.ErrNeedsPages)
		}
	}
	return nil
}
