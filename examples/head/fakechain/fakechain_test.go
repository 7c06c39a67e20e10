package fakechain

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReorganizationsKeepOneForkAndTheFinalBlocks(t *testing.T) {
	chain := New(Config{Seed: 1, RowsPerBlock: 2, ReorganizationShare: 0.3})
	reorganizationCount := 0
	for range 200 {
		final, former := chain.EncodeBlocks(0, chain.GetFinalizedKey()), chain.EncodeBlocks(0, chain.GetEnd())
		start, isReorganization := chain.Advance()
		current := chain.EncodeBlocks(0, chain.GetEnd())
		end, err := CheckRows(current, 2)
		require.NoError(t, err)
		require.Equal(t, chain.GetEnd(), end)
		require.True(t, bytes.HasPrefix(current, final))
		require.True(t, bytes.HasPrefix(former, chain.EncodeBlocks(0, start)))
		if isReorganization {
			reorganizationCount++
			_, err = CheckRows(slices.Concat(chain.EncodeBlocks(0, start+1), selectBlock(former, start+1)), 2)
			require.Equal(t, len(selectBlock(former, start+1)) > 0, err != nil, "a block of the former fork must not fit")
		}
	}
	require.Greater(t, reorganizationCount, 30)
	_, err := CheckRows(slices.Concat(chain.EncodeBlocks(0, 1), chain.EncodeBlocks(2, 3)), 2)
	require.ErrorContains(t, err, "does not follow")
}

// selectBlock returns the two rows of key, if lines has them.
func selectBlock(lines []byte, key int64) []byte {
	rows := slices.Collect(bytes.Lines(lines))
	return slices.Concat(rows[min(int(2*key), len(rows)):min(int(2*key+2), len(rows))]...)
}
