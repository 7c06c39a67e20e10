package proof

import (
	"testing"

	"github.com/stretchr/testify/require"
	"lukechampine.com/blake3/guts"
)

func TestLanesEqualTheLibrary(t *testing.T) {
	if !canCompressLanes {
		t.Skip("the processor has no AVX-512")
	}
	data := newTestObject(laneCount * LeafSize).data
	for _, offset := range []int64{0, 5 * LeafSize, (1<<32 - 3) * LeafSize, 1 << 62} {
		for leafCount := 1; leafCount <= laneCount; leafCount++ {
			var expected, actual [laneCount]chainingValue
			for index := range leafCount {
				expected[index] = guts.ChainingValue(hashLeaves(data[index*LeafSize:][:LeafSize], offset+int64(index)*LeafSize))
			}
			hashEachLeaf(&actual, data[:leafCount*LeafSize], offset)
			require.Equal(t, expected, actual, "offset %d, %d leaves", offset, leafCount)
		}
	}
}

func TestEveryRunOfLeavesIsVerifiedWithAndWithoutLanes(t *testing.T) {
	object, isSupported := newTestObject(GroupSize+7*LeafSize), canCompressLanes
	defer func() { canCompressLanes = isSupported }()
	for _, usesLanes := range []bool{false, isSupported} {
		canCompressLanes = usesLanes
		for start := int64(0); start < object.size; start += LeafSize {
			for end := start + LeafSize; end <= object.size; end += LeafSize {
				encoding := object.encodeRange(t, start, end)
				data, err := object.decodeRange(encoding, start, end)
				require.NoError(t, err)
				require.Equal(t, object.data[start:end], data)
				for index := len(encoding) - 1; index >= 0; index -= LeafSize {
					encoding[index] ^= 1
					_, err = object.decodeRange(encoding, start, end)
					require.ErrorIs(t, err, ErrInvalid, "range [%d, %d), index %d", start, end, index)
					encoding[index] ^= 1
				}
			}
		}
	}
}
