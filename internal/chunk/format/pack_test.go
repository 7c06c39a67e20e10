package format_test

import (
	"io"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/fathom-archive/chunksched/internal/chunk/format"
	"github.com/fathom-archive/chunksched/internal/chunk/format/formattest"
)

func TestCompressedTableWithoutBytesIsRefused(t *testing.T) {
	packTable := func(name, content string) error {
		return format.PackTables(io.Discard, formattest.BuildDirectory(map[string]string{"blocks.jsonl": "{\"key\":0}\n", name: content}))
	}
	for _, name := range []string{"logs.jsonl.gz", "logs.jsonl.ZST"} {
		assert.ErrorContains(t, packTable(name, ""), "truncated")
	}
	assert.NoError(t, packTable("logs.jsonl", ""))
	assert.NoError(t, packTable("logs.jsonl.gz", formattest.CompressGzip(t, "")))
}
