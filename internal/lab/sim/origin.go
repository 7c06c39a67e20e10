package sim

import (
	"encoding/binary"
	"encoding/hex"
	"strconv"
	"strings"

	"github.com/fathom-archive/chunksched/internal/chunk/format"
	"github.com/fathom-archive/chunksched/internal/chunk/proof"
	"github.com/fathom-archive/chunksched/internal/lab/scenario"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// The simulated origin stores no bytes. An object's number, which is the Content of
// a scenario.Chunk, stands for them, and determines its URL, SHA-256 and root.

const (
	objectURLPrefix = "http://o/"
	patchURLSuffix  = ".patch"
	digestLength    = 64
	// firstRootByte distinguishes an object's root from its SHA-256.
	firstRootByte = 0xb3
)

var zeroDigest = strings.Repeat("0", digestLength)

func formatDigest(object uint32) string {
	digits := strconv.FormatUint(uint64(object), 16)
	return zeroDigest[len(digits):] + digits
}

func computeRoot(object uint32) proof.Root {
	root := proof.Root{firstRootByte}
	binary.BigEndian.PutUint32(root[1:], object)
	return root
}

func encodeRoot(object uint32) []byte {
	root := computeRoot(object)
	return root[:]
}

func formatRoot(object uint32) string { return hex.EncodeToString(encodeRoot(object)) }

// hasRoot is formatRoot(object) == root, without an allocation.
func hasRoot(object uint32, root string) bool {
	var digits [digestLength]byte
	computed := computeRoot(object)
	hex.Encode(digits[:], computed[:])
	return string(digits[:]) == root
}

// describeObject describes a chunk of JSON Lines as `chunk put` does.
func describeObject(chunk scenario.Chunk, spec *pb.ChunkSpec) {
	spec.Url, spec.Format = objectURLPrefix+strconv.FormatUint(chunk.Content, 10), format.JSONLines
	spec.ValidatedKeys, spec.Tables = format.DescribeKeys(spec, ""), format.SummarizeRows(chunk.CountRows())
	spec.Sha256, spec.Root = formatDigest(uint32(chunk.Content)), formatRoot(uint32(chunk.Content))
}

// getPatchSize takes a patch to hold exactly the bytes that differ.
func getPatchSize(edit *scenario.Change, chunk scenario.Chunk) int64 {
	return max(1, int64(edit.ChangedFraction*float64(chunk.Size)))
}

// addPatches gives each addition of an edit's request a patch from the chunk that it replaces.
func addPatches(edit *scenario.Change, request *pb.ChangeRequest) {
	for index, spec := range request.Add {
		spec.Patch = &pb.Patch{
			BaseSha256: []string{formatDigest(uint32(edit.Remove[index].Content))},
			Url:        spec.Url + patchURLSuffix, Size: getPatchSize(edit, edit.Add[index]),
		}
	}
}

// findObject returns the object at url, or false if the origin has none.
func findObject(url string) (uint32, bool) {
	object, err := strconv.ParseUint(strings.TrimPrefix(url, objectURLPrefix), 10, 32)
	return uint32(object), err == nil
}
