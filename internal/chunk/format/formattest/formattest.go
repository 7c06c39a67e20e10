// Package formattest builds files of each format for tests.
package formattest

import (
	"bytes"
	"compress/gzip"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"testing/fstest"

	"github.com/klauspost/compress/zstd"
	"github.com/parquet-go/parquet-go"
	"github.com/stretchr/testify/require"
)

// EncodeParquet returns a file with row groups of 100 rows.
func EncodeParquet[Row any](t testing.TB, rows []Row, options ...parquet.WriterOption) string {
	var file strings.Builder
	require.NoError(t, parquet.Write(&file, rows, append(options, parquet.MaxRowsPerRowGroup(100))...))
	return file.String()
}

// BuildParquet returns a file whose column "key" has the values in [start, end).
func BuildParquet(t testing.TB, start, end int64) string {
	type row struct {
		Key int64 `parquet:"key"`
	}
	var rows []row
	for key := start; key < end; key++ {
		rows = append(rows, row{key})
	}
	return EncodeParquet(t, rows)
}

// BuildRandomRows returns a JSON row of about 100 bytes for each key in [start, end).
// A row depends only on its key and seed.
func BuildRandomRows(start, end int, seed uint64) string {
	var text strings.Builder
	for key := start; key < end; key++ {
		random := rand.NewPCG(uint64(key), seed)
		fmt.Fprintf(&text, "{\"key\":%d,\"data\":\"%d%d%d%d\"}\n", key, random.Uint64(), random.Uint64(), random.Uint64(), random.Uint64())
	}
	return text.String()
}

// CompressGzip returns text as a gzip file.
func CompressGzip(t testing.TB, text string) string {
	var file bytes.Buffer
	writer := gzip.NewWriter(&file)
	_, err := writer.Write([]byte(text))
	require.NoError(t, errors.Join(err, writer.Close()))
	return file.String()
}

// CompressZstd returns text as a zstd file.
func CompressZstd(text string) string { return string(zstd.EncodeTo(nil, []byte(text))) }

// BuildDirectory takes the contents of files by name.
func BuildDirectory(files map[string]string) fstest.MapFS {
	directory := fstest.MapFS{}
	for name, content := range files {
		directory[name] = &fstest.MapFile{Data: []byte(content)}
	}
	return directory
}
