package format_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/chunk/format"
	"github.com/fathom-archive/chunksched/internal/chunk/format/formattest"
)

func TestLeadingBlocksGiveAPrefixOfThePage(t *testing.T) {
	page := strings.Repeat("a", 300_000) + formattest.BuildRandomRows(0, 10_000, 1)
	data, buffer := []byte(formattest.CompressZstd(page)), make([]byte, len(page))
	formerLength := 0
	for _, storedSize := range []int{0, len(data) / 4, len(data) / 2} {
		length, isDecoded := format.DecompressLeadingBlocks(buffer, data, storedSize)
		require.True(t, isDecoded)
		assert.True(t, length > formerLength && length < len(page), "%d bytes", length)
		assert.True(t, strings.HasPrefix(page, string(buffer[:length])))
		formerLength = length
	}
	for _, refused := range [][]byte{data, data[:len(data)/3], data[:7], nil} {
		_, isDecoded := format.DecompressLeadingBlocks(buffer, refused, len(data))
		assert.False(t, isDecoded)
	}
}
