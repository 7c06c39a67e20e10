package parts

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/minio/crc64nvme"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"lukechampine.com/blake3"
	"pgregory.net/rapid"

	"github.com/fathom-archive/chunksched/internal/chunk/format"
	"github.com/fathom-archive/chunksched/internal/chunk/rows"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func newObject(data []byte, partSize int64) Object {
	chunk := &pb.ChunkSpec{Start: -10, End: 1 << 40, Size: int64(len(data))}
	return Object{Chunk: chunk, Stream: bytes.NewReader(data), Content: bytes.NewReader(data), PartSize: partSize}
}

func buildRows(count int) (data []byte) {
	for key := range count {
		data = fmt.Appendf(data, "{\"key\":%d,\"hash\":\"%064x\",\"input\":\"%0136x\",\"value\":%d}\n", key, key, key, key)
	}
	return data
}

func TestEachPartIsAValidChunk(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		data, key, rowCount := []byte(rapid.SampledFrom([]string{"", "\ufeff", "\x00opaque"}).Draw(t, "prefix")), -10, rapid.Int64Range(1, 200).Draw(t, "rows")
		for range rowCount {
			key += rapid.IntRange(0, 2).Draw(t, "step")
			// A boundary can fall just before the nested object, which is no row.
			data = fmt.Appendf(data, `{"key":%d,"a":"%s","b":{"key":7}}`, key, strings.Repeat("x", rapid.IntRange(0, 300).Draw(t, "padding")))
			data = append(data, rapid.SampledFrom([]string{"\n", "\r\n", "\n\n \n"}).Draw(t, "line end")...)
		}
		if rapid.Bool().Draw(t, "is trimmed") {
			data = bytes.TrimSpace(data)
		}
		partSize := rapid.Int64Range(1, 3000).Draw(t, "part size")
		chunk, _, err := Describe(t.Context(), newObject(data, partSize))
		require.NoError(t, err)
		require.Equal(t, fmt.Sprintf("%x %x", sha256.Sum256(data), blake3.Sum256(data)), chunk.Sha256+" "+chunk.Root)
		objectDigest := sha256.Sum256(data)
		require.Equal(t, crc64nvme.Checksum(slices.Concat(data, objectDigest[:])), chunk.GetOriginChecksum())
		if len(chunk.Parts) == 0 {
			require.True(t, chunk.Size <= partSize || chunk.Format == format.JSONLines)
			return
		}
		require.NoError(t, Validate(chunk))
		require.NoError(t, verifyParts(chunk, data, ""))
		fragmented, err := newCutter(chunk, bytes.NewReader(data), "", GetCount(chunk.Size, partSize))
		require.NoError(t, err)
		for fragment := range slices.Chunk(data, rapid.IntRange(1, 100).Draw(t, "fragment size")) {
			fragmented.consumeBytes(fragment)
		}
		require.True(t, proto.Equal(&pb.ChunkSpec{Parts: chunk.Parts}, &pb.ChunkSpec{Parts: fragmented.finish()}))
		for index, part := range chunk.Parts {
			content := data[:part.Size]
			data = data[part.Size:]
			require.Equal(t, fmt.Sprintf("%x %x", sha256.Sum256(content), blake3.Sum256(content)), part.Sha256+" "+part.Root)
			if chunk.Format == format.JSONLines {
				partIndex, err := rows.Validate(bytes.NewReader(content), ToSpec(chunk, index), "")
				require.NoError(t, err)
				require.Positive(t, partIndex.RowCount)
				rowCount -= partIndex.RowCount
			}
		}
		require.Equal(t, chunk.Format == format.JSONLines, rowCount == 0)
	})
}

func TestPartsFitThePartSize(t *testing.T) {
	data := buildRows(20_000)
	for _, partSize := range []int64{100_000, int64(len(data)) / 2, int64(len(data)) - 1} {
		chunk, _, err := Describe(t.Context(), newObject(data, partSize))
		require.NoError(t, err)
		assert.Len(t, chunk.Parts, GetCount(chunk.Size, partSize))
		for _, part := range chunk.Parts {
			assert.LessOrEqual(t, part.Size, partSize)
		}
	}
}

func TestValidateRefusesAnEditedDescription(t *testing.T) {
	valid, _, err := Describe(t.Context(), newObject(buildRows(100), 5000))
	require.NoError(t, err)
	for _, test := range []struct {
		expected string
		edit     func(chunk *pb.ChunkSpec)
	}{
		{"has 1 parts", func(c *pb.ChunkSpec) { c.Parts = c.Parts[:1] }},
		{"needs a sha256 and a root", func(c *pb.ChunkSpec) { c.Root = "" }},
		{"part 1 has 0 bytes", func(c *pb.ChunkSpec) { c.Parts[1] = nil }},
		{"part 1 has 9223372036854775807 bytes", func(c *pb.ChunkSpec) { c.Parts[1].Size = 1<<63 - 1 }},
		{"part 1 needs a sha256", func(c *pb.ChunkSpec) { c.Parts[1].Sha256 = "00" }},
		{"the parts have", func(c *pb.ChunkSpec) { c.Parts[1].Size-- }},
		{"key range if and only if", func(c *pb.ChunkSpec) { c.Format = format.Opaque }},
		{"key range if and only if", func(c *pb.ChunkSpec) { c.Parts[1].Keys = nil }},
		{"part 0 has the keys", func(c *pb.ChunkSpec) { c.Start-- }},
		{"part 2 has the keys", func(c *pb.ChunkSpec) { c.Parts[1].Keys.End++ }},
		{"last part end", func(c *pb.ChunkSpec) { c.End++ }},
		{"parts_digest", func(c *pb.ChunkSpec) { c.Sha256 = c.Root }},
		{"parts_digest", func(c *pb.ChunkSpec) { c.Parts[1].Root = c.Root }},
		{"parts_digest", func(c *pb.ChunkSpec) { c.Parts[0].Keys.End++; c.Parts[1].Keys.Start++ }},
	} {
		edited := proto.CloneOf(valid)
		test.edit(edited)
		assert.ErrorContains(t, Validate(edited), test.expected)
	}
}

func BenchmarkDescribe(b *testing.B) {
	data := buildRows(2_000_000)
	for _, partSize := range []int64{0, DefaultSize} {
		b.Run(fmt.Sprint("partSize=", partSize), func(b *testing.B) {
			b.SetBytes(int64(len(data)))
			for b.Loop() {
				_, _, err := Describe(b.Context(), newObject(data, partSize))
				require.NoError(b, err)
			}
		})
	}
}
