package objectcheck

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"hash"

	"github.com/fathom-archive/chunksched/internal/chunk/parts"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// partHasher compares the bytes of an object with its parts. A worker that already holds a part never reads it from that object.
type partHasher struct {
	parts []*pb.ChunkPart
	// hash has byteCount bytes of the part at index.
	index     int
	hash      hash.Hash
	byteCount int64
	// objectHash has all bytes so far, if the parts have states.
	objectHash hash.Hash
	// err describes the first part that differs.
	err error
}

func newPartHasher(described []*pb.ChunkPart) *partHasher {
	return &partHasher{parts: described, hash: sha256.New(), objectHash: sha256.New()}
}

func (h *partHasher) Write(data []byte) (int, error) {
	for rest := data; len(rest) > 0 && h.index < len(h.parts) && h.err == nil; {
		part := h.parts[h.index]
		count := min(int64(len(rest)), max(part.GetSize()-h.byteCount, 0))
		h.hash.Write(rest[:count])
		if part.GetSha256State() != "" {
			h.objectHash.Write(rest[:count])
		}
		if rest, h.byteCount = rest[count:], h.byteCount+count; h.byteCount < part.GetSize() {
			break
		}
		if actual := hex.EncodeToString(h.hash.Sum(nil)); actual != part.GetSha256() {
			h.err = fmt.Errorf("%w: the SHA-256 of its part %d is %s, expected %s", errOtherContents, h.index, actual, part.GetSha256())
		} else if stated := part.GetSha256State(); stated != "" && stated != hex.EncodeToString(parts.GetEndState(h.objectHash, h.index == len(h.parts)-1)) {
			h.err = fmt.Errorf("%w: the bytes of its part %d do not lead to the stated state of its SHA-256", errOtherContents, h.index)
		}
		h.hash.Reset()
		h.index, h.byteCount = h.index+1, 0
	}
	return len(data), nil
}
