package manifest

import (
	"cmp"
	"fmt"
	"strconv"
	"strings"

	"github.com/fathom-archive/chunksched/internal/chunk/parts"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// The field part_hashes has SIZE:SHA256:BLAKE3 for each part, separated by spaces. A part
// of JSON Lines also has :END, the end of its key range. The field part_claims has parts.FormatClaims for each part.

func formatParts(chunk *pb.ChunkSpec) string {
	texts := make([]string, len(chunk.Parts))
	for index, part := range chunk.Parts {
		texts[index] = fmt.Sprintf("%d:%s:%s", part.Size, part.Sha256, part.Root)
		if part.Keys != nil {
			texts[index] += fmt.Sprint(":", part.Keys.End)
		}
	}
	return strings.Join(texts, " ")
}

func formatPartClaims(chunk *pb.ChunkSpec) string {
	texts := make([]string, len(chunk.Parts))
	for index, part := range chunk.Parts {
		texts[index] = parts.FormatClaims(part)
	}
	return strings.TrimSpace(strings.Join(texts, " "))
}

// addParts requires that chunk has every other field of the record.
func (r record) addParts(chunk *pb.ChunkSpec) error {
	startKey := chunk.Start
	for text := range strings.FieldsSeq(strings.ToLower(r[partsField])) {
		values := strings.SplitN(text, ":", 4)
		if len(values) < 3 || len(chunk.Parts) == parts.MaxCount {
			return fmt.Errorf("part_hashes has the invalid element %.200q: expected up to %d of SIZE:SHA256:BLAKE3[:END]", text, parts.MaxCount)
		}
		part := &pb.ChunkPart{Sha256: values[1], Root: values[2]}
		var sizeError, keyError error
		part.Size, sizeError = strconv.ParseInt(values[0], 10, 64)
		if len(values) == 4 {
			part.Keys = &pb.KeyRange{Start: startKey}
			startKey, keyError = strconv.ParseInt(values[3], 10, 64)
			part.Keys.End = startKey
		}
		if cmp.Or(sizeError, keyError) != nil {
			return fmt.Errorf("part_hashes has the invalid element %.200q: SIZE and END must be 64-bit integers", text)
		}
		chunk.Parts = append(chunk.Parts, part)
	}
	claims := strings.Fields(r[partClaimsField])
	if len(claims) > 0 && len(claims) != len(chunk.Parts) {
		return fmt.Errorf("part_claims has %d elements, expected %d", len(claims), len(chunk.Parts))
	}
	for index, text := range claims {
		if err := parts.ParseClaims(chunk.Parts[index], text); err != nil {
			return fmt.Errorf("part_claims: %w", err)
		}
	}
	chunk.PartsDigest = strings.ToLower(r[partsDigestField])
	return parts.Validate(chunk)
}
