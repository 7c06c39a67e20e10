package format_test

import (
	"io"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/fathom-archive/chunksched/internal/chunk/format"
	"github.com/fathom-archive/chunksched/internal/chunk/format/formattest"
	"github.com/fathom-archive/chunksched/internal/chunk/rows"
)

func TestDecompressionOfATableStopsAtTheFirstInvalidLine(t *testing.T) {
	packTable := func(content string) error {
		return format.PackTables(io.Discard, formattest.BuildDirectory(map[string]string{"logs.jsonl.zst": content}))
	}
	for text, message := range map[string]string{"a": "line 1: the line exceeds the limit", "{}\na\n": "line 2: invalid JSON", "1234567\n": "line 1: expected a JSON object"} {
		// Only a reader that continues to the end finds the damaged frame.
		assert.ErrorContains(t, packTable(formattest.CompressZstd(strings.Repeat(text, 2*rows.MaxLineSize/len(text)))+"damaged"), "logs.jsonl.zst: "+message)
	}
	assert.NoError(t, packTable(formattest.CompressZstd("\ufeff{\"height\":1}\r\n\n {\"height\":2}")))
}
