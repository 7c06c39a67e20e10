package replacement

import (
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"

	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// buildSizedChunks takes the start, end and size of each chunk.
func buildSizedChunks(numbers ...int64) (chunks []*pb.ChunkSpec) {
	for fields := range slices.Chunk(numbers, 3) {
		chunks = append(chunks, &pb.ChunkSpec{Start: fields[0], End: fields[1], Size: fields[2]})
	}
	return chunks
}

func TestReplacementFindsLostKeysAndBytes(t *testing.T) {
	former := buildSizedChunks(0, 10, 100, 10, 20, 100, 30, 40, 100)
	for name, test := range map[string]struct {
		additions []*pb.ChunkSpec
		expected  []Shrinkage
	}{
		"half":           {buildSizedChunks(0, 10, 50, 10, 20, 50, 30, 40, 50), nil},
		"uneven split":   {buildSizedChunks(9, 10, 99, 0, 9, 1, 10, 40, 200), nil},
		"moved bounds":   {buildSizedChunks(0, 5, 1, 5, 15, 1, 15, 20, 198, 30, 40, 100), nil},
		"one truncated":  {buildSizedChunks(0, 10, 900, 10, 20, 49, 30, 40, 100), []Shrinkage{{10, 20, 100, 49, false}}},
		"truncated part": {buildSizedChunks(0, 5, 50, 5, 15, 1, 15, 20, 50, 30, 40, 100), []Shrinkage{{5, 15, 100, 1, false}}},
		"smaller parts":  {buildSizedChunks(0, 2, 12, 2, 10, 48, 10, 40, 200), nil},
		"smaller merge":  {buildSizedChunks(math.MinInt64, math.MaxInt64, 149), []Shrinkage{{math.MinInt64, math.MaxInt64, 300, 149, false}}},
		"missing record": {buildSizedChunks(0, 10, 100, 10, 20, 100), []Shrinkage{{30, 40, 0, 0, true}}},
		"missing part":   {buildSizedChunks(0, 4, 40, 6, 40, 240), []Shrinkage{{4, 6, 0, 0, true}}},
	} {
		assert.ElementsMatch(t, test.expected, New(test.additions, []*pb.KeyRange{{End: 40}}).CompareWith(former), name)
	}
}
