package parts

import (
	"cmp"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/fathom-archive/chunksched/internal/chunk/format"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// This file holds the publisher's claims about parts, and the leader's share of their checks. verifier.go has the
// holders'.

// maxTableNameLength bounds what a description adds to the log. CheckRowSpans compares the names.
const maxTableNameLength = 64

// FormatClaims returns the part's SHA-256 state, followed by /OFFSET,SIZE,START,END,ROWS[,TABLE] for each row span.
func FormatClaims(part *pb.ChunkPart) string {
	text := []byte(part.GetSha256State())
	for _, span := range part.GetRowSpans() {
		text = fmt.Appendf(
			text,
			"/%d,%d,%d,%d,%d",
			span.GetOffset(),
			span.GetSize(),
			span.GetKeys().GetStart(),
			span.GetKeys().GetEnd(),
			span.GetRowCount(),
		)
		if span.GetTable() != "" {
			text = fmt.Appendf(text, ",%s", span.GetTable())
		}
	}
	return string(text)
}

// ParseClaims is the inverse of FormatClaims.
func ParseClaims(part *pb.ChunkPart, text string) error {
	fields := strings.SplitN(text, "/", format.MaxTableCount+1)
	part.Sha256State = fields[0]
	for _, field := range fields[1:] {
		span := &pb.RowSpan{Keys: &pb.KeyRange{}}
		numbers := []*int64{&span.Offset, &span.Size, &span.Keys.Start, &span.Keys.End, &span.RowCount}
		rest := field
		for _, number := range numbers {
			var digits string
			var err error
			digits, rest, _ = strings.Cut(rest, ",")
			if *number, err = strconv.ParseInt(digits, 10, 64); err != nil {
				return fmt.Errorf("invalid row span %.100q: expected OFFSET,SIZE,START,END,ROWS[,TABLE]", field)
			}
		}
		span.Table = rest
		part.RowSpans = append(part.RowSpans, span)
	}
	return nil
}

// ListClaims returns those of each part of a validated chunk, or nil if it has no SHA-256 states.
func ListClaims(chunk *pb.ChunkSpec) (claims []*pb.PartClaims) {
	var startState []byte
	for _, part := range chunk.GetParts() {
		endState, _ := hex.DecodeString(part.GetSha256State())
		if len(endState) == 0 {
			return nil
		}
		claims = append(claims, &pb.PartClaims{
			StartState: startState,
			EndState:   endState,
			RowSpans:   part.GetRowSpans(),
			ChunkKeys:  &pb.KeyRange{Start: chunk.GetStart(), End: chunk.GetEnd()},
		})
		startState = endState
	}
	return claims
}

// validateClaims requires parts that tile the chunk.
func validateClaims(chunk *pb.ChunkSpec) error {
	hasClaims := slices.ContainsFunc(
		chunk.GetParts(),
		func(part *pb.ChunkPart) bool { return FormatClaims(part) != "" },
	)
	if !hasClaims && len(chunk.GetTables()) == 0 {
		return nil
	}
	var offset int64
	var spans []*pb.RowSpan
	for index, part := range chunk.GetParts() {
		if err := validateSpansOfPart(part, offset); err != nil {
			return fmt.Errorf("part %d: %w", index, err)
		}
		offset, spans = offset+part.GetSize(), append(spans, part.GetRowSpans()...)
		if offset == chunk.GetSize() {
			if !strings.EqualFold(part.GetSha256State(), chunk.GetSha256()) {
				return fmt.Errorf(
					"the last part ends with the SHA-256 %.80q, expected %s",
					part.GetSha256State(),
					chunk.GetSha256(),
				)
			}
			break
		}
		state, decodingError := hex.DecodeString(part.GetSha256State())
		if _, err := ResumeSHA256(state, offset); cmp.Or(decodingError, err) != nil {
			return fmt.Errorf("part %d has an invalid sha256_state: %w", index, cmp.Or(decodingError, err))
		}
	}
	switch {
	case len(spans) > MaxCount+format.MaxTableCount:
		return fmt.Errorf("the parts have %d row spans, expected at most %d", len(spans), MaxCount+format.MaxTableCount)
	case chunk.GetFormat() == format.JSONLines && len(chunk.GetTables()) > 0:
		return CheckRowSpans(chunk, spans, nil)
	case chunk.GetFormat() != format.JSONLines && chunk.GetFormat() != format.Zip && len(spans) > 0:
		return fmt.Errorf("the parts have row spans, but the format is %s", format.GetName(chunk.GetFormat()))
	}
	return nil
}

func validateSpansOfPart(part *pb.ChunkPart, offset int64) error {
	end := offset + part.GetSize()
	for _, span := range part.GetRowSpans() {
		isInside := span.GetOffset() >= offset && span.GetSize() > 0 && span.GetSize() <= end-span.GetOffset()
		if !isInside || span.GetKeys().GetStart() >= span.GetKeys().GetEnd() || span.GetRowCount() < 0 ||
			span.GetRowCount() > span.GetSize() {
			return fmt.Errorf(
				"the row span at offset %d is empty, has an invalid row count, or exceeds the bytes %d:%d",
				span.GetOffset(),
				offset,
				end,
			)
		}
		if len(span.GetTable()) > maxTableNameLength {
			return fmt.Errorf("the table of a row span has a name of over %d bytes", maxTableNameLength)
		}
		if keys := part.GetKeys(); keys != nil &&
			(span.GetSize() != part.GetSize() || !proto.Equal(span.GetKeys(), keys)) {
			return errors.New("a part of JSON Lines must have one row span, with its own bytes and keys")
		}
		offset = span.GetOffset() + span.GetSize()
	}
	return nil
}

// selectJSONTables returns those that have bytes, in the order of their offsets.
func selectJSONTables(tables []format.Table) []format.Table {
	tables = slices.DeleteFunc(
		tables,
		func(table format.Table) bool { return table.Format != format.JSONLines || table.Size == 0 },
	)
	slices.SortFunc(tables, func(a, b format.Table) int { return cmp.Compare(a.Offset, b.Offset) })
	return tables
}

// CheckRowSpans verifies that spans, which holders confirm, tile the bytes and the keys of each JSON Lines table, and
// sum to its count in chunk.Tables. It reads only the directory of a ZIP chunk from object. A mismatch is a
// format.ErrOtherTables.
func CheckRowSpans(chunk *pb.ChunkSpec, spans []*pb.RowSpan, object io.ReaderAt) error {
	tables, err := format.ListTablesOfFormat(io.NewSectionReader(object, 0, chunk.GetSize()), chunk.GetFormat())
	if err != nil {
		return err
	}
	rowCounts := map[string]int64{}
	for _, table := range selectJSONTables(tables) {
		nextKey := chunk.GetStart()
		for offset, end := table.Offset, table.Offset+table.Size; offset < end; spans = spans[1:] {
			if len(spans) == 0 || spans[0].GetTable() != table.Name || spans[0].GetOffset() != offset ||
				spans[0].GetSize() > end-offset || spans[0].GetKeys().GetStart() != nextKey {
				return fmt.Errorf(
					"%w: no row span of its parts starts at offset %d and key %d",
					format.ErrOtherTables,
					offset,
					nextKey,
				)
			}
			offset, nextKey = offset+spans[0].GetSize(), spans[0].GetKeys().GetEnd()
			rowCounts[table.Name] += spans[0].GetRowCount()
		}
		if nextKey != chunk.GetEnd() {
			return fmt.Errorf(
				"%w: the row spans of a table end at key %d, expected %d",
				format.ErrOtherTables,
				nextKey,
				chunk.GetEnd(),
			)
		}
	}
	for _, stated := range chunk.GetTables() {
		if actual := rowCounts[stated.GetName()]; stated.GetFormat() != format.Parquet &&
			actual != stated.GetRowCount() {
			return fmt.Errorf(
				"%w: the row spans of a table have %d rows, expected %d",
				format.ErrOtherTables,
				actual,
				stated.GetRowCount(),
			)
		}
	}
	return nil
}
