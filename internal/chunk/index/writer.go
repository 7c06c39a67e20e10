package index

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"
	"sync"

	"google.golang.org/protobuf/proto"

	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

const (
	// An entry ends at the first change of key after entrySplitSize bytes of rows. A query
	// of a few keys then receives few other rows of a frequent value.
	entrySplitSize = 64 << 10
	// An entry has no hint if at least one of denseKeyRatio keys in its span has a row.
	denseKeyRatio = 4
)

// RowSummary is what an index keeps of a row.
type RowSummary struct {
	Key, Size int64
	Hash      RowHash
}

// Table is the input of Build. Its rows are in the order of the file.
type Table struct {
	Rows []RowSummary
	// ValueHashes has, for each row, one HashValue for each index.
	ValueHashes []uint64
}

// posting says that the row at a position in key order has a value.
type posting struct {
	hash uint64
	rank int
}

// sortedRow locates a row in Table.Rows.
type sortedRow struct {
	position int
	ordinal  int64
}

// Build returns the member for a table. header names the indexed fields, and Build adds the row count, the outer keys
// and the layouts. Equal input gives equal bytes, and an entry depends only on its rows, so a small edit has a small
// patch.
func Build(header *pb.IndexHeader, table Table) ([]byte, error) {
	sorted := sortRows(table.Rows)
	if header.RowCount = int64(len(sorted)); len(sorted) > 0 {
		header.FirstKey = table.Rows[sorted[0].position].Key
		header.LastKey = table.Rows[sorted[len(sorted)-1].position].Key
	}
	sections := make([][]byte, len(header.Indexes))
	var builds sync.WaitGroup
	for number, layout := range header.Indexes {
		builds.Go(func() {
			postings := make([]posting, 0, len(sorted))
			for rank, row := range sorted {
				if hash := table.ValueHashes[row.position*len(sections)+number]; hash != NoValue {
					postings = append(postings, posting{hash, rank})
				}
			}
			sortPostings(postings)
			sections[number] = buildSection(entryCodec{layout, header.FirstKey}, table.Rows, sorted, postings)
		})
	}
	builds.Wait()
	encoded, err := proto.MarshalOptions{Deterministic: true}.Marshal(header)
	if err != nil {
		return nil, err
	}
	if len(encoded) > MaxHeaderSize {
		return nil, fmt.Errorf("the index's header has %d bytes, expected at most %d", len(encoded), MaxHeaderSize)
	}
	prefix := binary.BigEndian.AppendUint32(
		binary.BigEndian.AppendUint32([]byte(memberMagic), EncodingVersion),
		uint32(len(encoded)),
	)
	return slices.Concat(append([][]byte{prefix, encoded}, sections...)...), nil
}

// sortPostings is a stable radix sort by hash. Comparisons take four times as long for a large table.
func sortPostings(postings []posting) {
	// The number of passes is even.
	const digitBitCount = 8
	source, target := postings, make([]posting, len(postings))
	for shift := 0; shift < 8*hashSize; shift += digitBitCount {
		var starts [1 << digitBitCount]int
		for _, next := range source {
			starts[uint8(next.hash>>shift)]++
		}
		start := 0
		for digit, count := range starts {
			starts[digit], start = start, start+count
		}
		for _, next := range source {
			digit := uint8(next.hash >> shift)
			target[starts[digit]] = next
			starts[digit]++
		}
		source, target = target, source
	}
}

// gatheredRow has all that an entry needs of a row.
type gatheredRow struct {
	RowSummary
	ordinal int64
}

// gatherRows returns the rows of the first postings, in buffer. Their cache misses overlap in this short loop.
func gatherRows(buffer []gatheredRow, tableRows []RowSummary, sorted []sortedRow, postings []posting) []gatheredRow {
	buffer = buffer[:min(len(buffer), len(postings))]
	for number := range buffer {
		located := sorted[postings[number].rank]
		buffer[number] = gatheredRow{tableRows[located.position], located.ordinal}
	}
	return buffer
}

func sortRows(tableRows []RowSummary) []sortedRow {
	sorted := make([]sortedRow, len(tableRows))
	for position := range sorted {
		sorted[position].position = position
	}
	slices.SortFunc(sorted, func(a, b sortedRow) int {
		return cmp.Or(cmp.Compare(tableRows[a.position].Key, tableRows[b.position].Key), a.position-b.position)
	})
	for rank := 1; rank < len(sorted); rank++ {
		if previous := sorted[rank-1]; tableRows[previous.position].Key == tableRows[sorted[rank].position].Key {
			sorted[rank].ordinal = previous.ordinal + 1
		}
	}
	return sorted
}

// buildSection completes codec.layout.
func buildSection(codec entryCodec, tableRows []RowSummary, sorted []sortedRow, postings []posting) []byte {
	var entries []Entry
	var hintOffsets, hints []byte
	var digest digester
	var keys []int64
	var buffer [256]gatheredRow
	var gathered []gatheredRow
	for len(postings) > 0 {
		entry := Entry{Hash: postings[0].hash}
		for keys = keys[:0]; len(postings) > 0 && postings[0].hash == entry.Hash; postings = postings[1:] {
			if len(gathered) == 0 {
				gathered = gatherRows(buffer[:], tableRows, sorted, postings)
			}
			row := &gathered[0]
			if len(keys) == 0 || row.Key != keys[len(keys)-1] {
				if entry.Size >= entrySplitSize {
					break
				}
				keys = append(keys, row.Key)
			}
			entry.RowCount, entry.Size = entry.RowCount+1, entry.Size+row.Size
			digest.addRow(row.Key, row.ordinal, &row.Hash)
			gathered = gathered[1:]
		}
		entry.FirstKey, entry.LastKey, entry.Digest = keys[0], keys[len(keys)-1], digest.finishDigest()
		if len(entries)%hintStride == 0 {
			hintOffsets = binary.BigEndian.AppendUint64(hintOffsets, uint64(len(hints)))
		}
		codec.widenLayout(&entry)
		entries, hints = append(entries, entry), appendHint(hints, keys)
	}
	codec.layout.EntryCount, codec.layout.HintSize = int64(len(entries)), int64(len(hints))
	section := make([]byte, 0, len(entries)*int(codec.getEntrySize())+len(hintOffsets)+len(hints))
	for number := range entries {
		section = codec.appendEntry(section, &entries[number])
	}
	return append(append(section, hintOffsets...), hints...)
}

// appendHint appends varints: the number of differences, and the differences of consecutive keys. None stands for all
// keys of the span.
func appendHint(output []byte, keys []int64) []byte {
	if uint64(keys[len(keys)-1]-keys[0])/denseKeyRatio < uint64(len(keys)) {
		return append(output, 0)
	}
	output = binary.AppendUvarint(output, uint64(len(keys)-1))
	for number, key := range keys[1:] {
		output = binary.AppendUvarint(output, uint64(key-keys[number]))
	}
	return output
}
