package parts

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"fmt"
	"math"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	"github.com/fathom-archive/chunksched/internal/chunk/format"
	"github.com/fathom-archive/chunksched/internal/chunk/format/formattest"
	"github.com/fathom-archive/chunksched/internal/chunk/rows"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// verifyParts makes the checks of the leader and of each holder.
func verifyParts(chunk *pb.ChunkSpec, data []byte, keyField string) error {
	if err := Validate(chunk); err != nil {
		return err
	}
	var offset int64
	var spans []*pb.RowSpan
	for index, claims := range ListClaims(chunk) {
		order := &pb.DownloadOrder{
			Chunk:      ToSpec(chunk, index),
			PartOffset: offset,
			ObjectSize: chunk.Size,
			PartClaims: claims,
			KeyField:   keyField,
		}
		content, verifier := data[offset:offset+order.Chunk.Size], NewVerifier(order)
		_, _ = verifier.Write(content)
		rowIndex, err := rows.Validate(bytes.NewReader(content), order.Chunk, "")
		if err := cmp.Or(err, verifier.Finish(bytes.NewReader(content), rowIndex)); err != nil {
			return err
		}
		offset, spans = offset+order.Chunk.Size, append(spans, claims.RowSpans...)
	}
	return CheckRowSpans(chunk, spans, bytes.NewReader(data))
}

func packTables(t require.TestingT, files map[string]string) []byte {
	var packed bytes.Buffer
	require.NoError(t, format.PackTables(&packed, formattest.BuildDirectory(files)))
	return packed.Bytes()
}

func TestHoldersConfirmTheTablesOfAnyZIPFile(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		files := map[string]string{}
		for index := range rapid.IntRange(1, 4).Draw(t, "tables") {
			lines := rapid.SampledFrom(
				[]string{"", "\ufeff", "\ufeff\n"},
			).Draw(
				t,
				"prefix",
			) + string(
				buildRows(rapid.IntRange(0, 20).Draw(t, "rows")),
			)
			files[fmt.Sprintf("t%d.jsonl", index)] = strings.TrimSuffix(
				lines,
				rapid.SampledFrom([]string{"", "\n"}).Draw(t, "suffix"),
			)
		}
		data := packTables(t, files)
		chunk, _, err := Describe(
			t.Context(),
			newObject(data, rapid.Int64Range(1, int64(len(data))/2).Draw(t, "part size")),
		)
		require.NoError(t, err)
		require.Len(t, chunk.Tables, len(files))
		require.Len(t, ListClaims(chunk), len(chunk.Parts))
		require.NoError(t, verifyParts(chunk, data, ""))
		for _, part := range chunk.Parts {
			parsed := &pb.ChunkPart{Size: part.Size, Sha256: part.Sha256, Root: part.Root}
			require.NoError(t, ParseClaims(parsed, FormatClaims(part)))
			require.True(t, proto.Equal(part, parsed))
		}
	})
}

func TestEveryFalseClaimIsDetected(t *testing.T) {
	lines := buildRows(100)
	for name, data := range map[string][]byte{"jsonl": lines, "zip": packTables(t, map[string]string{"logs.jsonl": string(lines)})} {
		valid, _, err := Describe(t.Context(), newObject(data, 5000))
		require.NoError(t, err)
		for _, test := range []struct {
			expected string
			edit     func(chunk *pb.ChunkSpec)
		}{
			{"do not lead to the stated state", func(c *pb.ChunkSpec) { c.Parts[1].Sha256State = c.Root + c.Parts[1].Sha256State[64:] }},
			{"last part ends with the SHA-256", func(c *pb.ChunkSpec) { c.Sha256 = c.Root }},
			{"part 1 has an invalid sha256_state", func(c *pb.ChunkSpec) { c.Parts[1].Sha256State = "" }},
			{"have 100 rows, expected 101", func(c *pb.ChunkSpec) { c.Tables[0].RowCount++ }},
			{"row counts are wrong: it has", func(c *pb.ChunkSpec) { c.Tables[0].RowCount++; c.Parts[2].RowSpans[0].RowCount++ }},
			{"no row span of its parts starts", func(c *pb.ChunkSpec) { c.Parts[1].RowSpans = nil }},
			{"exceeds the bytes", func(c *pb.ChunkSpec) { c.Parts[1].RowSpans[0].Size = math.MaxInt64 }},
			{"exceeds the bytes", func(c *pb.ChunkSpec) { c.Parts[1].RowSpans[0].Offset = math.MaxInt64 }},
			{"one row span|outside the chunk's range", func(c *pb.ChunkSpec) { c.Parts[1].RowSpans[0].Keys.End--; c.Parts[2].RowSpans[0].Keys.Start-- }},
		} {
			edited := proto.CloneOf(valid)
			test.edit(edited)
			UpdateDigest(edited)
			assert.Regexp(t, test.expected, verifyParts(edited, data, ""), name)
		}
		valid.Parts[1].RowSpans[0].RowCount++
		assert.ErrorContains(t, Validate(valid), "parts_digest")
	}
}

// Each of these spans is valid by itself, and invalid in its table.
func TestSpanMustConsistOfWholeLines(t *testing.T) {
	for line, expected := range map[string]string{`{"key":5}`: "continues in the next part", "\ufeff{\"key\":5}\n": "byte order mark"} {
		objectHash := sha256.New()
		objectHash.Write([]byte(line))
		verifier := NewVerifier(&pb.DownloadOrder{PartClaims: &pb.PartClaims{
			EndState: objectHash.Sum(nil), ChunkKeys: &pb.KeyRange{End: 10},
			RowSpans: []*pb.RowSpan{{Size: int64(len(line)), Keys: &pb.KeyRange{Start: 5, End: 6}, RowCount: 1}},
		}})
		_, _ = verifier.Write([]byte(line))
		assert.ErrorContains(t, verifier.Finish(strings.NewReader(line), nil), expected)
	}
}

func TestSpanIsValidatedWithTheKeyFieldOfItsTable(t *testing.T) {
	lines := string(buildRows(100))
	data := packTables(
		t,
		map[string]string{"Blocks.jsonl": strings.ReplaceAll(lines, `"key"`, `"number"`), "logs.jsonl": lines},
	)
	object := newObject(data, 5000)
	object.KeyField = "key,Blocks=number"
	chunk, _, err := Describe(t.Context(), object)
	require.NoError(t, err)
	assert.Len(t, chunk.Parts, GetCount(chunk.Size, 5000))
	require.NoError(t, verifyParts(chunk, data, object.KeyField))
	chunk.Parts[1].RowSpans[0].Table = "logs"
	UpdateDigest(chunk)
	assert.ErrorIs(t, verifyParts(chunk, data, object.KeyField), ErrFalseClaim)
}
