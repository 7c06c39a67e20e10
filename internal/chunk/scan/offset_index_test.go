package scan

import (
	"fmt"
	"strings"
	"testing"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/encoding/thrift"
	metadata "github.com/parquet-go/parquet-go/format"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/chunk/format/formattest"
)

const indexedRowCount = 1000

// encodeWithFirstRows returns rows whose value is 7 times their key, with the offset indexes' first rows from getFirstRow.
func encodeWithFirstRows(t *testing.T, getFirstRow func(pageNumber, firstRow int64) int64) string {
	type row struct {
		Key   int64 `parquet:"key"`
		Value int64 `parquet:"value"`
	}
	var content strings.Builder
	writer := parquet.NewGenericWriter[row](&content, parquet.PageBufferSize(1000))
	for key := range int64(indexedRowCount) {
		_, err := writer.Write([]row{{key, 7 * key}})
		require.NoError(t, err)
	}
	require.NoError(t, writer.Close())
	return formattest.EditFooter(t, content.String(), func(file []byte, footer *metadata.FileMetaData) {
		for number := range footer.RowGroups[0].Columns {
			column := &footer.RowGroups[0].Columns[number]
			encoded := file[column.OffsetIndexOffset:][:column.OffsetIndexLength]
			var index metadata.OffsetIndex
			require.NoError(t, thrift.Unmarshal(&thrift.CompactProtocol{}, encoded, &index))
			require.Greater(t, len(index.PageLocations), 3)
			for pageNumber := range index.PageLocations {
				page := &index.PageLocations[pageNumber]
				page.FirstRowIndex = getFirstRow(int64(pageNumber), page.FirstRowIndex)
			}
			edited, err := thrift.Marshal(&thrift.CompactProtocol{}, &index)
			require.NoError(t, err)
			require.LessOrEqual(t, len(edited), len(encoded))
			column.OffsetIndexLength = int32(copy(encoded, edited))
		}
	})
}

// The npm package @dsnp/parquetjs gives every page the first row 0.
func TestOffsetIndexWithRepeatedFirstRowsIsIgnored(t *testing.T) {
	for name, getFirstRow := range map[string]func(pageNumber, firstRow int64) int64{
		"every page": func(int64, int64) int64 { return 0 },
		"one page":   func(pageNumber, firstRow int64) int64 { return firstRow * min(max(pageNumber-1, 0), 1) },
	} {
		t.Run(name, func(t *testing.T) {
			file := encodeWithFirstRows(t, getFirstRow)
			for key := 0; key < indexedRowCount; key += 37 {
				expected := fmt.Sprintf(`{"key":%d,"value":%d}`, key, 7*key)
				requireRows(t, file, fmt.Sprint("key:", key), "", expected)
				requireRows(t, file, fmt.Sprint("value:", 7*key), "", expected)
			}
		})
	}
}

func TestPageWithAnotherRowCountThanItsOffsetIndexIsRefused(t *testing.T) {
	file := encodeWithFirstRows(t, func(_, firstRow int64) int64 { return firstRow / 2 })
	requireRefusal(t, file, fmt.Sprint("value:", 7*300), "", ErrUnsupported, "offset index")
}
