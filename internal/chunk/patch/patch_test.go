package patch

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"testing/iotest"

	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func generateBytes(seed byte, size int) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(data)
	return data
}

// generateRows gives every editInterval-th row another value.
func generateRows(seed byte, editInterval int) []byte {
	var text []byte
	for key, payload := range slices.Collect(slices.Chunk(generateBytes(seed, 1<<20), 64)) {
		value := key * 7
		if editInterval > 0 && key%editInterval == 0 {
			value = key%1000 + 1
		}
		text = fmt.Appendf(text, `{"key":%d,"value":%d,"payload":"%x"}`+"\n", key, value, payload)
	}
	return text
}

func openFiles(contents [][]byte) (files []File, readers []io.ReaderAt) {
	for _, content := range contents {
		files, readers = append(files, bytes.NewReader(content)), append(readers, bytes.NewReader(content))
	}
	return files, readers
}

func encodePatch(t testing.TB, target []byte, bases ...[]byte) []byte {
	files, _ := openFiles(bases)
	var encoded bytes.Buffer
	require.NoError(t, Encode(context.Background(), &encoded, bytes.NewReader(target), files))
	return encoded.Bytes()
}

func applyPatch(encoded []byte, outputSize int, bases ...[]byte) ([]byte, error) {
	_, readers := openFiles(bases)
	reader := NewReader(bytes.NewReader(encoded), readers, int64(outputSize))
	defer reader.Close()
	return io.ReadAll(reader)
}

// buildPatch returns a patch with one base.
func buildPatch(t testing.TB, outputSize int64, instructions []byte, options ...zstd.EOption) []byte {
	var encoded bytes.Buffer
	require.NoError(t, binary.Write(&encoded, binary.LittleEndian, header{magic, formatVersion, outputSize, 1}))
	defaults := []zstd.EOption{zstd.WithEncoderConcurrency(1), zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithWindowSize(zstd.MinWindowSize)}
	compressor, err := zstd.NewWriter(&encoded, append(defaults, options...)...)
	require.NoError(t, err)
	_, err = compressor.Write(instructions)
	require.NoError(t, errors.Join(err, compressor.Close()))
	return encoded.Bytes()
}

func TestPatchHasTheSizeOfTheChange(t *testing.T) {
	const megabyte = 1 << 20
	base, other, rows := generateBytes(1, 9*megabyte), generateBytes(2, megabyte), generateRows(3, 0)
	for name, test := range map[string]struct {
		bases       [][]byte
		target      []byte
		maxSize     int
		commonShare float64
	}{
		"identical":      {[][]byte{base}, base, 100, 1},
		"insert":         {[][]byte{base}, slices.Concat(base[:5000], other[:300], base[5000:]), 450, 1},
		"delete":         {[][]byte{base}, slices.Concat(base[:5000], base[9000:]), 150, 1},
		"append":         {[][]byte{base}, slices.Concat(base, other), megabyte + 200, 0.9},
		"reorder":        {[][]byte{base}, slices.Concat(base[megabyte:], base[:megabyte]), 150, 1},
		"split":          {[][]byte{base}, base[6*megabyte:], 100, 1},
		"merge":          {[][]byte{other, nil, base}, slices.Concat(base, other), 150, 1},
		"zeros":          {[][]byte{make([]byte, megabyte)}, make([]byte, megabyte+1), 100, 1},
		"scattered rows": {[][]byte{rows}, generateRows(3, 100), len(rows) / 1000, 1},
		"one column":     {[][]byte{rows}, generateRows(3, 1), len(rows) / 30, 0.95},
		"rewritten rows": {[][]byte{rows}, generateRows(4, 1), len(rows) * 6 / 10, 0},
		"unrelated":      {[][]byte{base}, other, megabyte + 200, 0},
		"no base":        {nil, other[:10], 100, 0},
	} {
		t.Run(name, func(t *testing.T) {
			encoded := encodePatch(t, test.target, test.bases...)
			assert.LessOrEqual(t, len(encoded), test.maxSize)
			output, err := applyPatch(encoded, len(test.target), test.bases...)
			require.NoError(t, err)
			assert.True(t, bytes.Equal(test.target, output))

			files, _ := openFiles(test.bases)
			commonBytes, err := EstimateCommonBytes(t.Context(), bytes.NewReader(test.target), files)
			require.NoError(t, err)
			assert.InDelta(t, test.commonShare, float64(commonBytes)/float64(len(test.target)), 0.1)
		})
	}
}

func TestVersion1StaysReadable(t *testing.T) {
	// A raw zstd block: copy 3 bytes from offset 4, insert "xy", copy 2 bytes from 7 bytes earlier.
	const encoded = "CSPATCH\x01\x07\x00\x00\x00\x00\x00\x00\x00\x01\x00\x00\x00" +
		"\x28\xb5\x2f\xfd\x00\x00\x41\x00\x00" + "\x0d\x00\x04" + "\x08xy" + "\x0a\x0d"
	output, err := applyPatch([]byte(encoded), 7, []byte("0123456789"))
	require.NoError(t, err)
	assert.Equal(t, "456xy01", string(output))
}

func TestReaderRefusesInvalidPatches(t *testing.T) {
	base := generateBytes(1, 100)
	valid := buildPatch(t, 4, []byte("\x10abcd"))
	for expected, encoded := range map[string][]byte{
		"it starts with":         []byte("<html>404 Not Found</html>"),
		"format version 2":       slices.Concat(valid[:7], []byte{2}, valid[8:]),
		"base count 2":           slices.Concat(valid[:16], []byte{2}, valid[17:]),
		"output size 5":          buildPatch(t, 5, []byte("\x14abcde")),
		"instruction length 5":   buildPatch(t, 4, []byte("\x14abcde")),
		"instruction length 0":   buildPatch(t, 4, []byte{0}),
		"unknown opcode 3":       buildPatch(t, 4, []byte{0x13}),
		"base index 1":           buildPatch(t, 4, []byte{0x11, 1, 0}),
		"base offset -1":         buildPatch(t, 4, []byte{0x12, 1}),
		"ends before offset 101": buildPatch(t, 4, []byte{0x11, 0, 97}),
		"data follows":           buildPatch(t, 4, []byte("\x10abcd\x04e")),
	} {
		_, err := applyPatch(encoded, 4, base)
		assert.ErrorIs(t, err, ErrInvalid)
		assert.ErrorContains(t, err, expected)
	}
	for length := range valid {
		_, err := applyPatch(valid[:length], 4, base)
		assert.ErrorIs(t, err, ErrInvalid, "length %d", length)
	}
}

type failingFile struct{ File }

func (failingFile) ReadAt([]byte, int64) (int, error) { return 0, assert.AnError }

func TestReadErrorsArePassedOn(t *testing.T) {
	base := generateBytes(1, 1000)
	encoded, file := encodePatch(t, base, base), bytes.NewReader(base)
	for _, reader := range []*Reader{
		NewReader(io.MultiReader(bytes.NewReader(encoded[:25]), iotest.ErrReader(assert.AnError)), []io.ReaderAt{file}, 1000),
		NewReader(bytes.NewReader(encoded), []io.ReaderAt{failingFile{}}, 1000),
	} {
		_, err := io.ReadAll(reader)
		assert.Equal(t, assert.AnError, err)
	}
	assert.ErrorIs(t, Encode(t.Context(), io.Discard, file, []File{failingFile{file}}), assert.AnError)
	assert.ErrorIs(t, Encode(t.Context(), io.Discard, failingFile{file}, []File{file}), assert.AnError)
}

func TestReaderMemoryIsBounded(t *testing.T) {
	const outputSize = 80 << 20
	instructions := appendInsert(nil, make([]byte, outputSize))
	for windowSize, expected := range map[int]error{maxWindowSize: nil, 2 * maxWindowSize: ErrInvalid} {
		encoded := buildPatch(t, outputSize, instructions, zstd.WithWindowSize(windowSize))
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		_, err := io.Copy(io.Discard, NewReader(bytes.NewReader(encoded), []io.ReaderAt{nil}, outputSize))
		runtime.ReadMemStats(&after)
		assert.ErrorIs(t, err, expected)
		assert.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(32e6))
	}
}

func FuzzReaderBoundsItsOutput(f *testing.F) {
	base := generateBytes(1, 1000)
	f.Add(encodePatch(f, slices.Concat(base[:400], []byte("edit"), base[500:]), base), uint16(904))
	f.Add([]byte("\x0d\x00\x04\x08xy\x0a\x0d"), uint16(7))
	f.Fuzz(func(t *testing.T, data []byte, outputSize uint16) {
		for _, encoded := range [][]byte{data, buildPatch(t, int64(outputSize), data)} {
			output, err := applyPatch(encoded, int(outputSize), base)
			if err == nil {
				require.Len(t, output, int(outputSize))
			} else {
				require.ErrorIs(t, err, ErrInvalid)
				require.LessOrEqual(t, len(output), int(outputSize))
			}
		}
	})
}

func FuzzPatchReproducesItsTarget(f *testing.F) {
	f.Add(generateBytes(1, 100), generateBytes(2, 70), uint8(200), uint16(50))
	f.Fuzz(func(t *testing.T, first, second []byte, repeatCount uint8, offset uint16) {
		base := slices.Concat(bytes.Repeat(first, int(repeatCount)), second, first)
		split := min(int(offset), len(base))
		target := slices.Concat(base[:split], second, base[split:], first)
		output, err := applyPatch(encodePatch(t, target, base, second), len(target), base, second)
		require.NoError(t, err)
		require.True(t, bytes.Equal(target, output))
	})
}
