package chunkdata

import (
	"bytes"
	"encoding/json"
	"io"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/fathom-archive/chunksched/internal/lab/scenario"
)

func drawObject(t *rapid.T, id uint64, start int64) Object {
	size := rapid.Int64Range(2*RowSize, 50*RowSize).Draw(t, "size")
	keyCount := rapid.Int64Range(size/RowSize, 500).Draw(t, "keyCount")
	return Object{Chunk: scenario.Chunk{Object: id, Start: start, End: start + keyCount, Size: size}, Seed: 1}
}

// filterRows is the naive form of a rows query.
func filterRows(t *rapid.T, object Object, from, to int64) (rows []byte) {
	content, err := io.ReadAll(object.NewReader())
	require.NoError(t, err)
	require.Len(t, content, int(object.Size))
	previous := object.Start - 1
	for line := range bytes.Lines(content) {
		var row struct{ Key, Object int64 }
		require.NoError(t, json.Unmarshal(line, &row))
		require.Greater(t, row.Key, previous)
		require.LessOrEqual(t, row.Key-previous-1, object.GetMaxKeyGap())
		if previous = row.Key; from <= row.Key && row.Key < to {
			rows = append(rows, line...)
		}
	}
	require.Equal(t, object.End-1, previous)
	return rows
}

func TestVerifierAcceptsOnlyTheExactAnswer(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		first := drawObject(t, 1, 1<<52)
		second := drawObject(t, 2, first.End)
		var store Store
		store.Add(first)
		store.Add(second)
		from := rapid.Int64Range(first.Start, first.End-1).Draw(t, "from")
		to := rapid.Int64Range(second.Start+1, second.End).Draw(t, "to")
		answer := slices.Concat(filterRows(t, first, from, to), filterRows(t, second, from, to))
		readSize := rapid.IntRange(1, 5000).Draw(t, "readSize")
		var verifier Verifier
		isAccepted := func(answer []byte) bool {
			verifier.Reset(&store, from, to)
			for part := range slices.Chunk(answer, readSize) {
				_ = verifier.Add(part)
			}
			return verifier.Finish() == nil && slices.Equal(verifier.GetObjects(), []int64{1, 2})
		}
		require.True(t, isAccepted(answer))

		index := rapid.IntRange(0, len(answer)-1).Draw(t, "index")
		require.False(t, isAccepted(answer[:index]), "truncated")
		require.False(t, isAccepted(slices.Concat(answer, answer[index:])), "repeated")
		answer[index] ^= 1
		require.False(t, isAccepted(answer), "changed")
	})
}

func TestVerifierAcceptsOnlyOneEditOfAChunk(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var store Store
		original := drawObject(t, 1, 0)
		store.Add(original)
		const objectCount = 5
		for id := uint64(2); id <= objectCount; id++ {
			edit := original
			edit.Object = id
			edit.DrawEdit(store.Get(rapid.Uint64Range(1, id-1).Draw(t, "base")), rapid.Float64Range(0, 1).Draw(t, "fraction"))
			store.Add(edit)
		}
		from := rapid.Int64Range(0, original.End-1).Draw(t, "from")
		var answers [][]byte
		for id := range uint64(objectCount) {
			answers = append(answers, filterRows(t, *store.Get(id + 1), from, original.End))
		}
		// The answer continues with another object's rows, as a wrong resume would.
		head, tail := rapid.SampledFrom(answers).Draw(t, "head"), rapid.SampledFrom(answers).Draw(t, "tail")
		offset := rapid.IntRange(0, len(head)/RowSize-1).Draw(t, "row") * RowSize
		answer := slices.Concat(head[:offset], tail[offset:])

		var verifier Verifier
		verifier.Reset(&store, from, original.End)
		_ = verifier.Add(answer)
		oldest := slices.IndexFunc(answers, func(other []byte) bool { return bytes.Equal(other, answer) })
		require.Equal(t, oldest >= 0, verifier.Finish() == nil)
		if oldest >= 0 {
			require.Equal(t, []int64{int64(oldest + 1)}, verifier.GetObjects())
		}
	})
}

func TestContentDependsOnSeedAndObject(t *testing.T) {
	chunk := scenario.Chunk{Object: 1, End: 100, Size: 1000}
	hash := Object{Chunk: chunk, Seed: 1}.ComputeSHA256()
	require.Equal(t, hash, Object{Chunk: chunk, Seed: 1}.ComputeSHA256())
	require.NotEqual(t, hash, Object{Chunk: chunk, Seed: 2}.ComputeSHA256())
	chunk.Object = 2
	require.NotEqual(t, hash, Object{Chunk: chunk, Seed: 1}.ComputeSHA256())
}

func BenchmarkReadAt(b *testing.B) {
	object := Object{Chunk: scenario.Chunk{Object: 1234, Start: 1 << 36, End: 1<<36 + scenario.KeysPerChunk, Size: 1 << 20}, Seed: 1}
	buffer := make([]byte, 4096)
	b.SetBytes(int64(len(buffer)))
	for b.Loop() {
		_, _ = object.ReadAt(buffer, 8192)
	}
}
