package index

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"

	"google.golang.org/protobuf/proto"

	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// maxEntrySize bounds Entry.RowCount and Entry.Size, so that sums of them cannot overflow.
const maxEntrySize = 1 << 40

// ErrWrongPosition means that the entries at a position neither start those of a hash nor prove that it has none.
var ErrWrongPosition = errors.New("the index entries belong to another value")

// Reader reads the indexes of one table. It reads only the bytes that a result depends on. An error
// of the member's ReadAt is wrapped.
type Reader struct {
	Header *pb.IndexHeader
	// Sections correspond to Header.Indexes.
	Sections []Section
}

// Section reads the index of one field.
type Section struct {
	codec                       entryCodec
	entries, hintOffsets, hints *io.SectionReader
}

// NewReader reads the header of a member.
func NewReader(member *io.SectionReader) (*Reader, error) {
	var prefix [prefixSize]byte
	if err := readBytes(member, prefix[:], 0); err != nil {
		return nil, err
	}
	version, headerSize := binary.BigEndian.Uint32(
		prefix[len(memberMagic):],
	), binary.BigEndian.Uint32(
		prefix[prefixSize-4:],
	)
	switch {
	case string(prefix[:len(memberMagic)]) != memberMagic:
		return nil, fmt.Errorf("%w: it starts with %q, expected %q", ErrInvalid, prefix[:len(memberMagic)], memberMagic)
	case version != EncodingVersion:
		return nil, fmt.Errorf("%w %d: expected %d", ErrUnknownVersion, version, EncodingVersion)
	case headerSize > MaxHeaderSize:
		return nil, fmt.Errorf(
			"%w: its header has %d bytes, expected at most %d",
			ErrInvalid,
			headerSize,
			MaxHeaderSize,
		)
	}
	encoded, reader := make([]byte, headerSize), &Reader{Header: &pb.IndexHeader{}}
	if err := readBytes(member, encoded, int64(prefixSize)); err != nil {
		return nil, err
	}
	if err := proto.Unmarshal(encoded, reader.Header); err != nil || len(reader.Header.Indexes) > MaxIndexCount {
		return nil, fmt.Errorf("%w: its header cannot be decoded, or has over %d indexes", ErrInvalid, MaxIndexCount)
	}
	return reader, reader.locateSections(member, int64(prefixSize)+int64(headerSize))
}

func (r *Reader) locateSections(member *io.SectionReader, offset int64) error {
	isValid := true
	cutRecords := func(count, recordSize int64) *io.SectionReader {
		if isValid = isValid && count >= 0 && count <= (member.Size()-offset)/recordSize; !isValid {
			return nil
		}
		offset += count * recordSize
		return io.NewSectionReader(member, offset-count*recordSize, count*recordSize)
	}
	for _, layout := range r.Header.Indexes {
		codec := entryCodec{layout, r.Header.FirstKey}
		widths := codec.listWidths()
		isValid = isValid && slices.Max(widths[:]) <= 8
		r.Sections = append(r.Sections, Section{
			codec:   codec,
			entries: cutRecords(layout.EntryCount, codec.getEntrySize()),
			hintOffsets: cutRecords(
				(layout.EntryCount+hintStride-1)/hintStride,
				hintOffsetSize,
			),
			hints: cutRecords(layout.HintSize, 1),
		})
	}
	if !isValid || offset != member.Size() {
		return fmt.Errorf("%w: its header does not describe its %d bytes", ErrInvalid, member.Size())
	}
	return nil
}

func readBytes(file *io.SectionReader, buffer []byte, offset int64) error {
	if offset < 0 || int64(len(buffer)) > file.Size()-offset {
		return fmt.Errorf("%w: it is truncated", ErrInvalid)
	}
	if count, err := file.ReadAt(buffer, offset); count < len(buffer) {
		return fmt.Errorf("read the index: %w", err)
	}
	return nil
}

// CheckTable returns ErrInvalid if the index was built from other bytes than those with this size and CRC-32.
func (r *Reader) CheckTable(size int64, checksum uint32, isParquet bool) error {
	if header := r.Header; header.TableSize != size || header.TableChecksum != checksum ||
		header.IsParquet != isParquet {
		return fmt.Errorf("%w: it was built from %d bytes with the CRC-32 %08x, but its table has %d bytes with %08x",
			ErrInvalid, header.TableSize, header.TableChecksum, size, checksum)
	}
	return nil
}

func (s *Section) readEntry(position int64) (Entry, error) {
	var buffer [hashSize + 4*8 + DigestSize]byte
	size := s.codec.getEntrySize()
	if err := readBytes(s.entries, buffer[:size], position*size); err != nil {
		return Entry{}, err
	}
	entry := s.codec.decodeEntry(buffer[:size])
	if entry.LastKey < entry.FirstKey || entry.LastKey == math.MaxInt64 || entry.RowCount <= 0 ||
		entry.RowCount > entry.Size ||
		entry.Size > maxEntrySize {
		return Entry{}, fmt.Errorf("%w: entry %d has an invalid span or size", ErrInvalid, position)
	}
	return entry, nil
}

// FindPositions returns the argument of ListEntries for each of hashes, which ascend, and the keys from firstKey on.
func (s *Section) FindPositions(hashes []uint64, firstKey int64) ([]int64, error) {
	positions := make([]int64, len(hashes))
	var low int64
	var lowHash uint64
	for number, hash := range hashes {
		position, err := s.findPosition(hash, firstKey, low, lowHash)
		if err != nil {
			return nil, err
		}
		positions[number], low, lowHash = position, position, hash
	}
	return positions, nil
}

// findPosition searches from low on, where the hashes are near lowHash. They are uniform, so it
// interpolates, and a cold disk seeks few times. Later steps bisect, which bounds the worst case.
func (s *Section) findPosition(hash uint64, firstKey, low int64, lowHash uint64) (int64, error) {
	const interpolatedStepCount = 8
	high, highHash := s.codec.layout.EntryCount, uint64(1)<<(8*hashSize)
	for step := 1; low < high; step++ {
		fraction := 0.5
		if step <= interpolatedStepCount && lowHash <= hash && hash <= highHash && lowHash < highHash {
			fraction = float64(hash-lowHash) / float64(highHash-lowHash)
		}
		middle := min(low+int64(fraction*float64(high-low)), high-1)
		entry, err := s.readEntry(middle)
		if err != nil {
			return 0, err
		}
		if entry.precedes(hash, firstKey) {
			low, lowHash = middle+1, entry.Hash
		} else {
			high, highHash = middle, entry.Hash
		}
	}
	return low, nil
}

// ListEntries returns all entries of hash that overlap keys. They start at position, which need not be trusted:
// the entries before and after the result prove that it is complete, also if it is empty.
func (s *Section) ListEntries(hash uint64, keys KeySpan, position int64) (entries []Entry, _ error) {
	count := s.codec.layout.EntryCount
	if position < 0 || position > count {
		return nil, fmt.Errorf("%w: position %d is outside its %d entries", ErrWrongPosition, position, count)
	}
	for next := max(position-1, 0); next < count; next++ {
		entry, err := s.readEntry(next)
		switch {
		case err != nil:
			return nil, err
		case entry.precedes(hash, keys.Start) != (next < position):
			return nil, fmt.Errorf("%w: hash %012x does not start at position %d", ErrWrongPosition, hash, position)
		case next < position:
		case entry.Hash != hash || entry.FirstKey >= keys.End:
			return entries, nil
		default:
			entries = append(entries, entry)
		}
	}
	return entries, nil
}

// AppendHints appends the keys that may have rows of entries, which are a result of ListEntries for position.
func (s *Section) AppendHints(keys []KeySpan, entries []Entry, position int64) ([]KeySpan, error) {
	if len(entries) == 0 {
		return keys, nil
	}
	var encoded [hintOffsetSize]byte
	if err := readBytes(s.hintOffsets, encoded[:], position/hintStride*hintOffsetSize); err != nil {
		return nil, err
	}
	offset := int64(min(binary.BigEndian.Uint64(encoded[:]), uint64(s.hints.Size())))
	hints := bufio.NewReader(io.NewSectionReader(s.hints, offset, s.hints.Size()-offset))
	for number := -int(position % hintStride); number < len(entries); number++ {
		var entry Entry
		if number >= 0 {
			entry = entries[number]
		}
		differenceCount, err := binary.ReadUvarint(hints)
		span := KeySpan{entry.FirstKey, entry.LastKey + 1}
		for ; err == nil && differenceCount > 0; differenceCount-- {
			var difference uint64
			if difference, err = binary.ReadUvarint(hints); number >= 0 {
				keys = append(keys, KeySpan{span.Start, span.Start + 1})
				span.Start += int64(min(difference, uint64(entry.LastKey-span.Start)))
			}
		}
		if err != nil {
			return nil, fmt.Errorf("read the hint of entry %d: %w", position+int64(number), err)
		}
		if number >= 0 {
			keys = append(keys, span)
		}
	}
	return keys, nil
}
