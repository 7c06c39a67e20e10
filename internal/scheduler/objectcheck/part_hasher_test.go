package objectcheck

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"

	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func TestPartHasherFindsTheFirstWrongPart(t *testing.T) {
	var parts []*pb.ChunkPart
	for _, content := range []string{"abc", "d", "efgh"} {
		parts = append(parts, &pb.ChunkPart{Size: int64(len(content)), Sha256: fmt.Sprintf("%x", sha256.Sum256([]byte(content)))})
	}
	for object, expected := range map[string]string{"abcdefgh": "<nil>", "Xbcdefgh": "part 0", "abcXefgX": "part 1", "abcdefgX": "part 2"} {
		for writeSize := 1; writeSize <= len(object); writeSize++ {
			hasher := newPartHasher(parts)
			for data := range slices.Chunk([]byte(object), writeSize) {
				_, _ = hasher.Write(data)
			}
			assert.Contains(t, fmt.Sprint(hasher.err), expected)
		}
	}
}
