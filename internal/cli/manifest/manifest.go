// Package manifest reads and completes lists of origin objects, in CSV or JSON Lines.
//
// Each record has the fields start, end, url, size and sha256, and optionally
// format, blake3, schema_hash, validated_keys, origin_checksum, part_hashes with parts_digest,
// and together patch_url, patch_size and base_sha256. Field names
// ignore letter case, spaces, hyphens and underscores, and other fields are
// ignored. A title above the records, blank lines and lines that
// start with # are skipped, unless they may be records. Every error names its line.
package manifest

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
	"google.golang.org/protobuf/proto"

	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

const (
	// MaxBytes is the limit on a manifest's size, about six million records.
	MaxBytes = 1 << 30
	// maxRecordBytes limits a line, and a CSV record of several lines. A record with 64 parts has about 10 kB.
	maxRecordBytes = 1 << 20
	// maxTitleLines is the number of lines that may precede the header or first record.
	maxTitleLines = 100
)

var errLongRecord = fmt.Errorf("the record exceeds the limit of %d MiB", maxRecordBytes>>20)

// entry is a chunk and the line that describes it.
type entry struct {
	chunk *pb.ChunkSpec
	line  int
}

// Read returns the chunks of a manifest in key order. It refuses the whole
// manifest if a record is invalid or two ranges overlap. A record that is
// repeated exactly counts once.
func Read(source io.Reader) ([]*pb.ChunkSpec, error) { return readRecords(source, formatField) }

// ReadList is Read for records that need only start, end and url.
func ReadList(source io.Reader) ([]*pb.ChunkSpec, error) { return readRecords(source, sizeField) }

func readRecords(source io.Reader, required requiredFields) ([]*pb.ChunkSpec, error) {
	var decoded strings.Builder
	size, err := io.Copy(&decoded, io.LimitReader(transform.NewReader(source, unicode.BOMOverride(unicode.UTF8.NewDecoder())), MaxBytes+1))
	if err != nil {
		return nil, err
	}
	if size > MaxBytes {
		return nil, fmt.Errorf("the manifest is larger than the limit of %d bytes: split it", MaxBytes)
	}
	entries, err := parseText(strings.ReplaceAll(strings.ReplaceAll(decoded.String(), "\r\n", "\n"), "\r", "\n"), required)
	if err != nil {
		return nil, err
	}
	return sortEntries(entries)
}

// parseText skips the title, and selects the format by the first line after it.
func parseText(text string, required requiredFields) ([]entry, error) {
	var headerError error
	var precedingLines []string
	for number := 1; text != "" && number <= maxTitleLines; number++ {
		line, rest, _ := strings.Cut(text, "\n")
		trimmed := strings.TrimSpace(line)
		if strings.HasPrefix(trimmed, "{") {
			return parseJSONLines(text, number, required)
		}
		if len(line) > maxRecordBytes && !strings.HasPrefix(trimmed, "[") {
			return nil, fmt.Errorf("line %d: %w", number, errLongRecord)
		}
		layout, err := detectLayout(line[:min(len(line), maxRecordBytes)], required)
		switch {
		case layout != nil:
			if resemblesRecord(line) { // There is no header.
				if err := cmp.Or(headerError, layout.checkTitle(precedingLines)); err != nil {
					return nil, err
				}
			}
			return layout.parseRecords(text, number)
		case isSkipped(trimmed):
		case trimmed == "[" || strings.HasPrefix(trimmed, "[{"):
			return nil, fmt.Errorf("line %d: found a JSON array: expected one JSON object on each line", number)
		case err != nil:
			headerError = fmt.Errorf("line %d: %w", number, err)
		case strings.ContainsRune(line, 0):
			return nil, fmt.Errorf("line %d: found a NUL byte: expected UTF-8 text, or UTF-16 with a byte order mark", number)
		case digestPattern.MatchString(line):
			// Skipping a record as if it were a title would lose a chunk.
			return nil, cmp.Or(headerError, fmt.Errorf("line %d: found a record before a header with the columns %s", number, required))
		case resemblesRecord(line):
			return nil, cmp.Or(headerError, newAmbiguousTitleError(number, required))
		}
		text, precedingLines = rest, append(precedingLines, line)
	}
	return nil, cmp.Or(headerError, fmt.Errorf("found no JSON object, and no CSV header with the columns %s", required))
}

func sortEntries(entries []entry) ([]*pb.ChunkSpec, error) {
	if len(entries) == 0 {
		return nil, errors.New("the manifest has no records")
	}
	slices.SortFunc(entries, func(a, b entry) int {
		return cmp.Or(cmp.Compare(a.chunk.Start, b.chunk.Start), cmp.Compare(a.line, b.line))
	})
	entries = slices.CompactFunc(entries, func(a, b entry) bool { return a.chunk.Start == b.chunk.Start && proto.Equal(a.chunk, b.chunk) })
	chunks := make([]*pb.ChunkSpec, len(entries))
	for index, current := range entries {
		if previous := entries[max(index-1, 0)]; index > 0 && current.chunk.Start < previous.chunk.End {
			return nil, fmt.Errorf("line %d: range %d:%d overlaps range %d:%d of line %d", current.line,
				current.chunk.Start, current.chunk.End, previous.chunk.Start, previous.chunk.End, previous.line)
		}
		chunks[index] = current.chunk
	}
	return chunks, nil
}
