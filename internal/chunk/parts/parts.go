// Package parts divides a chunk's object into byte ranges that workers can download and
// serve separately, and validates such a description.
//
// JSON Lines is cut between keys, also as a table of a ZIP file, so that holders can validate and count the rows
// of each part. Other bytes are cut anywhere. Each part has the state of the object's SHA-256 at its end. Its holders
// confirm that its bytes lead there from the previous state, and Validate that the last state is the object's hash.
package parts

import (
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"strings"

	"github.com/fathom-archive/chunksched/internal/chunk/format"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

const (
	// MaxCount limits the parts of one chunk.
	MaxCount = 64
	// MaxCountInChange limits the descriptions that the leader keeps for one change, to about 11 MB.
	// A large change needs them for the few chunks that lose a worker, for which all others wait.
	MaxCountInChange = MaxPendingCount / 2
	// MaxPendingCount is the limit for all pending changes. Each takes at most half of what remains.
	MaxPendingCount = 1 << 18
	// DefaultSize is what a worker with a budget of 50 GB/h receives in the default cycle.
	DefaultSize = 50_000_000_000 / 3600
	// A part is 1/slackDivisor below its limit, because its last key's rows, or its proof, add to it.
	slackDivisor = 32
)

// GetCount returns the number of parts of at most partSize bytes for an object, up to MaxCount.
// It is zero if the object needs no parts, or partSize is not positive.
func GetCount(objectSize, partSize int64) int {
	if partSize <= 0 || objectSize <= partSize {
		return 0
	}
	return int(min((objectSize-1)/(partSize-partSize/slackDivisor)+1, MaxCount))
}

// GetBoundary returns the offset of the part at index among count equal parts. index may be count.
func GetBoundary(objectSize int64, count, index int) int64 {
	return objectSize/int64(count)*int64(index) + min(objectSize%int64(count), int64(index))
}

// ComputeDigest returns the value for chunk.PartsDigest. Manifests store it, so it never changes for a given description.
func ComputeDigest(chunk *pb.ChunkSpec) string {
	text := fmt.Appendf(nil, "parts 1\n%d %d %d %d %s %s\n", chunk.GetStart(), chunk.GetEnd(), chunk.GetSize(), chunk.GetFormat(), chunk.GetSha256(), chunk.GetRoot())
	for _, part := range chunk.GetParts() {
		text = fmt.Appendf(text, "%d %d %d %s %s\n", part.GetKeys().GetStart(), part.GetKeys().GetEnd(), part.GetSize(), part.GetSha256(), part.GetRoot())
		if claims := FormatClaims(part); claims != "" {
			text = fmt.Appendf(text, "claims %s\n", claims)
		}
	}
	digest := sha256.Sum256([]byte(strings.ToLower(string(text))))
	return hex.EncodeToString(digest[:])
}

// Validate checks that the parts of chunk tile its bytes, and for JSON Lines its keys, and that they match its digest, SHA-256 and tables.
func Validate(chunk *pb.ChunkSpec) error {
	if count := len(chunk.GetParts()); count < 2 || count > MaxCount {
		return fmt.Errorf("the chunk has %d parts, expected 2 to %d", count, MaxCount)
	}
	if !isHash(chunk.GetSha256()) || !isHash(chunk.GetRoot()) {
		return errors.New("a chunk with parts needs a sha256 and a root (blake3)")
	}
	hasKeys := chunk.GetFormat() == format.JSONLines
	remainingSize, nextKey := chunk.GetSize(), chunk.GetStart()
	for index, part := range chunk.GetParts() {
		keys := part.GetKeys()
		switch {
		case part.GetSize() <= 0 || part.GetSize() > remainingSize:
			return fmt.Errorf("part %d has %d bytes, expected 1 to %d", index, part.GetSize(), remainingSize)
		case !isHash(part.GetSha256()) || !isHash(part.GetRoot()):
			return fmt.Errorf("part %d needs a sha256 and a root of 64 hexadecimal digits each", index)
		case hasKeys != (keys != nil):
			return fmt.Errorf("part %d must have a key range if and only if the format is jsonl, but it is %s", index, format.GetName(chunk.GetFormat()))
		case hasKeys && (keys.GetStart() != nextKey || keys.GetEnd() <= nextKey):
			return fmt.Errorf("part %d has the keys %d:%d, expected a non-empty range from %d", index, keys.GetStart(), keys.GetEnd(), nextKey)
		}
		remainingSize, nextKey = remainingSize-part.GetSize(), keys.GetEnd()
	}
	switch {
	case remainingSize > 0:
		return fmt.Errorf("the parts have %d bytes, expected %d", chunk.GetSize()-remainingSize, chunk.GetSize())
	case hasKeys && nextKey != chunk.GetEnd():
		return fmt.Errorf("the keys of the last part end at %d, expected %d", nextKey, chunk.GetEnd())
	case !strings.EqualFold(chunk.GetPartsDigest(), ComputeDigest(chunk)):
		return errors.New("parts_digest does not match the chunk's range, size, format, hashes and parts")
	}
	return validateClaims(chunk)
}

func isHash(text string) bool {
	decoded, err := hex.DecodeString(text)
	return err == nil && len(decoded) == sha256.Size
}

// ToSpec returns the part at index as a chunk with the same URL. A part without keys is opaque, and has the whole range.
func ToSpec(chunk *pb.ChunkSpec, index int) *pb.ChunkSpec {
	part := chunk.GetParts()[index]
	spec := &pb.ChunkSpec{
		Start: chunk.GetStart(), End: chunk.GetEnd(), Url: chunk.GetUrl(),
		Size: part.GetSize(), Sha256: part.GetSha256(), Root: part.GetRoot(), Format: format.Opaque,
	}
	if keys := part.GetKeys(); keys != nil {
		spec.Start, spec.End, spec.Format = keys.GetStart(), keys.GetEnd(), format.JSONLines
	}
	return spec
}
