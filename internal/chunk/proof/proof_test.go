package proof

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"
	"lukechampine.com/blake3"
	"pgregory.net/rapid"
)

type testObject struct {
	data, tree []byte
	root       Root
	size       int64
}

func newTestObject(size int64) testObject {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	var builder Builder
	_, _ = builder.Write(data)
	root, tree := builder.Finish()
	return testObject{data, tree, root, size}
}

func (o testObject) encodeRange(t require.TestingT, start, end int64) []byte {
	var encoding bytes.Buffer
	require.NoError(t, Encode(&encoding, bytes.NewReader(o.data), bytes.NewReader(o.tree), o.size, start, end))
	return encoding.Bytes()
}

func (o testObject) decodeRange(encoding []byte, start, end int64) ([]byte, error) {
	output := bytes.NewBuffer(make([]byte, 0, end-start+GroupSize))
	_, err := output.ReadFrom(NewVerifier(bytes.NewReader(encoding), o.root, o.size, start, end))
	return output.Bytes(), err
}

func TestEveryRangeRoundTripsUnderTheBLAKE3Hash(t *testing.T) {
	for _, boundary := range []int64{1, LeafSize, 3 * LeafSize, GroupSize, 3 * GroupSize, 32 * GroupSize, 33 * GroupSize, 70 * GroupSize, 1024 * GroupSize, 1057 * GroupSize} {
		for size := boundary - 1; size <= boundary+1; size++ {
			object := newTestObject(size)
			require.Equal(t, Root(blake3.Sum256(object.data)), object.root, "size %d", size)
			require.Len(t, object.tree, int(GetTreeSize(size)))
			ranges := []byteRange{{0, size}, {size, size}, {max(0, size-1), size}}
			random := rand.New(rand.NewPCG(1, uint64(size)))
			for range 40 {
				start := random.Int64N(size + 1)
				ranges = append(ranges, byteRange{start, min(size, start+random.Int64N(1<<random.IntN(20)))})
			}
			for _, requested := range ranges {
				encoding := object.encodeRange(t, requested.start, requested.end)
				require.EqualValues(t, GetEncodedSize(size, requested.start, requested.end), len(encoding))
				data, err := object.decodeRange(encoding, requested.start, requested.end)
				require.NoError(t, err, "size %d, range %v", size, requested)
				require.True(t, bytes.Equal(object.data[requested.start:requested.end], data), "size %d, range %v", size, requested)
			}
		}
	}
}

func TestBuilderDoesNotDependOnWriteSizes(t *testing.T) {
	object := newTestObject(5*GroupSize + 7)
	rapid.Check(t, func(t *rapid.T) {
		var builder Builder
		for remaining := object.data; len(remaining) > 0; {
			count := rapid.IntRange(1, len(remaining)).Draw(t, "count")
			_, _ = builder.Write(remaining[:count])
			remaining = remaining[count:]
		}
		root, tree := builder.Finish()
		require.Equal(t, object.root, root)
		require.Equal(t, object.tree, tree)
	})
}

func TestCachedObjectHasTheSameEncoding(t *testing.T) {
	object := newTestObject(3*GroupSize + 7)
	boundaries := rapid.SampledFrom([]int64{0, 1, GroupSize - 1, GroupSize, 2 * GroupSize, 3 * GroupSize, object.size})
	ranges := rapid.Custom(func(t *rapid.T) byteRange {
		first, second := boundaries.Draw(t, "first"), boundaries.Draw(t, "second")
		return byteRange{min(first, second), max(first, second)}
	})
	rapid.Check(t, func(t *rapid.T) {
		cached, requested := ranges.Draw(t, "cached"), ranges.Draw(t, "requested")
		file := &CachedObject{Object: bytes.NewReader(object.data), Data: bytes.Clone(object.data[cached.start:cached.end]), Start: cached.start}
		var encoding bytes.Buffer
		require.NoError(t, Encode(&encoding, file, bytes.NewReader(object.tree), object.size, requested.start, requested.end))
		require.Equal(t, object.encodeRange(t, requested.start, requested.end), encoding.Bytes())
	})
}

func TestVerifierImplementsReader(t *testing.T) {
	object := newTestObject(3 * GroupSize)
	source := iotest.HalfReader(bytes.NewReader(object.encodeRange(t, 100, 40000)))
	require.NoError(t, iotest.TestReader(NewVerifier(source, object.root, object.size, 100, 40000), object.data[100:40000]))
}

func TestVerifierRejectsEveryFlippedByteAndTruncation(t *testing.T) {
	object := newTestObject(9*GroupSize + 5)
	const start, end = 2*GroupSize - 700, 2*GroupSize + 1500
	encoding := object.encodeRange(t, start, end)
	for index := range encoding {
		forged := bytes.Clone(encoding)
		forged[index] ^= 1
		data, err := object.decodeRange(forged, start, end)
		require.ErrorIs(t, err, ErrInvalid, "index %d", index)
		require.True(t, bytes.HasPrefix(object.data[start:], data))
		_, err = object.decodeRange(encoding[:index], start, end)
		require.ErrorIs(t, err, io.ErrUnexpectedEOF, "index %d", index)
	}
}

func TestVerifierRejectsEqualBytesFromAnotherOffset(t *testing.T) {
	var builder Builder
	object := testObject{data: make([]byte, 4*GroupSize), size: 4 * GroupSize}
	_, _ = builder.Write(object.data)
	object.root, object.tree = builder.Finish()
	_, err := object.decodeRange(object.encodeRange(t, 0, GroupSize), GroupSize, 2*GroupSize)
	require.ErrorIs(t, err, ErrInvalid)
}

func TestEncodeDetectsDamagedTree(t *testing.T) {
	object := newTestObject(40 * GroupSize)
	flipped := bytes.Clone(object.tree)
	flipped[40] ^= 1
	for _, tree := range [][]byte{flipped, object.tree[:pageSize], object.tree[pageSize:]} {
		require.ErrorIs(t, Encode(io.Discard, bytes.NewReader(object.data), bytes.NewReader(tree), object.size, 0, 1), ErrCorruptTree)
	}
}

func TestEncodingOverheadIsBounded(t *testing.T) {
	const size = 500_000_000
	for length, maxOverhead := range map[int64]int64{4 << 10: 2300, 8 << 20: 20000} {
		// A range across the boundary of the root's children needs two whole paths.
		for _, start := range []int64{0, 1023, 1<<28 - 2049, 123_456_789, size - length} {
			require.LessOrEqual(t, GetEncodedSize(size, start, start+length)-length, maxOverhead)
		}
	}
}

func TestParseRoot(t *testing.T) {
	expected := newTestObject(1).root
	root, err := ParseRoot(expected.String())
	require.NoError(t, err)
	require.Equal(t, expected, root)
	_, err = ParseRoot("abcd")
	require.ErrorContains(t, err, "64 hexadecimal digits")
}

// FuzzVerifier splices arbitrary bytes into a valid encoding.
func FuzzVerifier(f *testing.F) {
	object := newTestObject(5*GroupSize + 1234)
	f.Add(uint32(0), uint32(1), uint32(0), uint16(0), []byte{})
	f.Add(uint32(16000), uint32(40000), uint32(1300), uint16(32), make([]byte, 32))
	f.Fuzz(func(t *testing.T, offset, length, spliceOffset uint32, removedCount uint16, inserted []byte) {
		start := int64(offset) % object.size
		end := min(object.size, start+int64(length))
		encoding := object.encodeRange(t, start, end)
		cut := int(spliceOffset) % (len(encoding) + 1)
		forged := bytes.Join([][]byte{encoding[:cut], inserted, encoding[min(len(encoding), cut+int(removedCount)):]}, nil)
		data, err := object.decodeRange(forged, start, end)
		require.True(t, bytes.HasPrefix(object.data[start:end], data))
		if bytes.HasPrefix(forged, encoding) {
			require.NoError(t, err)
			require.Len(t, data, int(end-start))
		} else {
			require.True(t, errors.Is(err, ErrInvalid) || errors.Is(err, io.ErrUnexpectedEOF), "error %v", err)
		}
	})
}

func BenchmarkProof(b *testing.B) {
	object := newTestObject(500e6)
	b.Run("build", func(b *testing.B) {
		b.SetBytes(object.size)
		for b.Loop() {
			var builder Builder
			_, _ = builder.Write(object.data)
			builder.Finish()
		}
	})
	for _, length := range []int64{4 << 10, 1 << 20} {
		const start = 123_456_789
		encoding := object.encodeRange(b, start, start+length)
		b.Run(fmt.Sprintf("encode/%d", length), func(b *testing.B) {
			b.SetBytes(length)
			data, tree := bytes.NewReader(object.data), bytes.NewReader(object.tree)
			for b.Loop() {
				_ = Encode(io.Discard, data, tree, object.size, start, start+length)
			}
			b.ReportMetric(float64(len(encoding))/float64(length), "bytes/byte")
		})
		b.Run(fmt.Sprintf("verify/%d", length), func(b *testing.B) {
			b.SetBytes(length)
			verifier, source, buffer := new(Verifier), new(bytes.Reader), make([]byte, length)
			for b.Loop() {
				source.Reset(encoding)
				verifier.Reset(source, object.root, object.size, start, start+length)
				if _, err := io.ReadFull(verifier, buffer); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}

func TestEncodedSizeIsTheSumOfTheFrames(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	drawOffset := func(limit int64) int64 { return random.Int64N(limit+1) &^ (1<<random.IntN(20) - 1) }
	for range 5000 {
		size := drawOffset(4 << 20)
		start, end := drawOffset(size), min(size, drawOffset(2*size))
		var expected int64
		for offset := start; offset < end; {
			next := getFrame(size, byteRange{start, end}, offset)
			expected += int64(len(next.appendSiblings(nil, size)))*hashSize + next.leaves.getSize()
			offset = next.leaves.end
		}
		require.Equal(t, expected, GetEncodedSize(size, start, end), "bytes %d to %d of %d", start, end, size)
	}
}
