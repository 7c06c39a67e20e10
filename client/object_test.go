package client

import (
	"io"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/chunk/format"
	"github.com/fathom-archive/chunksched/internal/chunk/format/formattest"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func TestObjectHasTheFormatOfItsDatasetUnlessItStatesOne(t *testing.T) {
	const none, jsonl, parquet, opaque = format.Unspecified, format.JSONLines, format.Parquet, format.Opaque
	gzipRows, gzipHTML := formattest.CompressGzip(t, sortedRows), formattest.CompressGzip(t, "<html>")
	largeRows := strings.ReplaceAll(formattest.BuildRandomRows(0, 3000, 1), `"key"`, `"height"`)
	largeGzip, largeZstd := formattest.CompressGzip(t, largeRows), formattest.CompressZstd(largeRows)
	for name, test := range map[string]struct {
		dataset, stated   pb.ChunkFormat
		fileName, content string
		expectedFormat    pb.ChunkFormat
		// expected is the published content or, without expectedFormat, part of the error.
		expected string
	}{
		"first gzip rows":       {none, none, "", gzipRows, jsonl, sortedRows},
		"first other gzip":      {none, none, "a.gz", gzipHTML, opaque, gzipHTML},
		"first by extension":    {none, none, "A.JSONL.GZ", gzipHTML, jsonl, "<html>"},
		"zstd rows":             {jsonl, none, "a.zst", formattest.CompressZstd(sortedRows), jsonl, sortedRows},
		"concatenated gzip":     {jsonl, none, "", formattest.CompressGzip(t, sortedRows[:5]) + formattest.CompressGzip(t, sortedRows[5:]), jsonl, sortedRows},
		"opaque dataset":        {opaque, none, "a.jsonl.gz", gzipRows, opaque, gzipRows},
		"stated opaque":         {jsonl, opaque, "a.jsonl.gz", gzipRows, opaque, gzipRows},
		"truncated gzip":        {jsonl, none, "", largeGzip[:len(largeGzip)-8], none, "decompress: unexpected EOF"},
		"truncated zstd":        {jsonl, none, "", largeZstd[:len(largeZstd)-8], none, "decompress: unexpected EOF"},
		"HTML":                  {jsonl, none, "", "<html>", none, `has the format jsonl, but the file is opaque and starts with "<html>"`},
		"rows in Parquet":       {parquet, none, "", sortedRows, none, "has the format parquet, but the file is jsonl"},
		"named rows for opaque": {opaque, none, "a.jsonl", sortedRows, none, "has the format opaque, but the file is jsonl"},
	} {
		t.Run(name, func(t *testing.T) {
			object := newObject(0, 3000, test.content)
			object.Name, object.Format = test.fileName, test.stated
			content, actualFormat, err := object.openContent(t.Context(), &pb.Dataset{Format: test.dataset, KeyField: "height"})
			if test.expectedFormat == none {
				require.ErrorContains(t, err, test.expected)
				return
			}
			require.NoError(t, err)
			defer content.close()
			actual, err := io.ReadAll(io.NewSectionReader(content, 0, content.Size()))
			require.NoError(t, err)
			assert.Equal(t, test.expected, string(actual))
			assert.Equal(t, test.expectedFormat, actualFormat)
		})
	}
}

func TestPutRefusesEmptyContentAndAWrongSize(t *testing.T) {
	client, events := newPutClient(t)
	for _, content := range []string{"", "\ufeff\r\n", formattest.CompressGzip(t, ""), formattest.BuildParquet(t, 0, 0)} {
		_, err := client.Put(t.Context(), "blocks", newObject(0, 10, content), PutOptions{})
		assert.ErrorIs(t, err, ErrEmpty)
	}
	for _, size := range []int64{-1, 0, 13, 27} {
		object := newObject(0, 10, sortedRows)
		object.Size = size
		_, err := client.Put(t.Context(), "blocks", object, PutOptions{ChangeOptions: ChangeOptions{AllowEmpty: true}})
		assert.ErrorContains(t, err, "Object.Size")
	}
	assert.Empty(t, events)
}
