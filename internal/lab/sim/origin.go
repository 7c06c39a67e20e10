package sim

import (
	"strconv"
	"strings"

	"github.com/fathom-archive/chunksched/internal/lab/scenario"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// The simulated origin stores no bytes. An object's number stands for its
// content, and determines its URL and its SHA-256.

const (
	objectURLPrefix = "http://o/"
	digestLength    = 64
)

var zeroDigest = strings.Repeat("0", digestLength)

func formatDigest(object uint32) string {
	digits := strconv.FormatUint(uint64(object), 16)
	return zeroDigest[len(digits):] + digits
}

func describeObject(chunk scenario.Chunk, spec *pb.ChunkSpec) {
	spec.Url = objectURLPrefix + strconv.FormatUint(chunk.Content, 10)
	spec.Sha256, spec.Format = formatDigest(uint32(chunk.Content)), pb.ChunkFormat_CHUNK_FORMAT_OPAQUE
}

// findObject returns the object at url, or false if the origin has none.
func findObject(url string) (uint32, bool) {
	object, err := strconv.ParseUint(strings.TrimPrefix(url, objectURLPrefix), 10, 32)
	return uint32(object), err == nil
}
