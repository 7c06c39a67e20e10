package scan

import (
	"fmt"
	"strings"
	"testing"

	"github.com/parquet-go/parquet-go"
	metadata "github.com/parquet-go/parquet-go/format"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/chunk/format"
	"github.com/fathom-archive/chunksched/internal/chunk/format/formattest"
)

// parquet-go v0.32.1 omits the values that follow a dictionary's overflow, and arrow-go 18.7 all of a dictionary array.
func TestBloomFilterOfADictionaryColumnExcludesNoRow(t *testing.T) {
	type row struct {
		Key     int64  `parquet:"key"`
		Address string `parquet:"address,dict"`
	}
	for _, maxDictionarySize := range []int64{2000, 1 << 20} {
		var content strings.Builder
		writer := parquet.NewGenericWriter[row](&content, parquet.PageBufferSize(1000), parquet.DictionaryMaxBytes(maxDictionarySize),
			parquet.BloomFilters(parquet.SplitBlockFilter(10, "address")))
		for key := range int64(1000) {
			_, err := writer.Write([]row{{key, fmt.Sprintf("a%039d", key)}})
			require.NoError(t, err)
		}
		require.NoError(t, writer.Close())
		encodeWithEmptyFilter := func(createdBy string) string {
			return formattest.EditFooter(t, content.String(), func(file []byte, footer *metadata.FileMetaData) {
				column := footer.RowGroups[0].Columns[1].MetaData
				filter := file[column.BloomFilterOffset:][:column.BloomFilterLength]
				headerSize, err := format.DecodeThrift(filter, &metadata.BloomFilterHeader{})
				require.NoError(t, err)
				clear(filter[headerSize:])
				footer.CreatedBy = createdBy
			})
		}
		where := fmt.Sprintf("address:a%039d", 900)
		for _, createdBy := range []string{"github.com/parquet-go/parquet-go version 0.32.1(build )", "parquet-go version 18.7.0", "exporter"} {
			requireRows(t, encodeWithEmptyFilter(createdBy), where, "key", `{"key":900}`)
		}
		requireRows(t, encodeWithEmptyFilter("parquet-rs version 55.0.0"), where, "key")
	}
}
