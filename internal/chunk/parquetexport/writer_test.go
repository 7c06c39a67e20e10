package parquetexport

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/apache/arrow-go/v18/arrow"
	"github.com/apache/arrow-go/v18/arrow/array"
	"github.com/apache/arrow-go/v18/arrow/memory"
	"github.com/parquet-go/parquet-go"
	"github.com/stretchr/testify/require"
)

// The tests of clients/python compare every type with pyarrow.
func TestFileWithSeveralRowGroupsHasEveryRow(t *testing.T) {
	type row struct {
		Key  int64  `parquet:"key,optional"`
		Text string `parquet:"text,optional"`
	}
	const batchRowCount, rowCount = 2000, 300_000
	formatText := func(key int64) string { return fmt.Sprintf("%0500d", key) }
	schema := arrow.NewSchema([]arrow.Field{
		{Name: "key", Type: arrow.PrimitiveTypes.Int64}, {Name: "text", Type: arrow.BinaryTypes.String},
	}, nil)
	var output bytes.Buffer
	writer, err := NewWriter(&output, schema)
	require.NoError(t, err)
	builder := array.NewRecordBuilder(memory.DefaultAllocator, schema)
	for key := range int64(rowCount) {
		builder.Field(0).(*array.Int64Builder).Append(key)
		builder.Field(1).(*array.StringBuilder).Append(formatText(key))
		if (key+1)%batchRowCount == 0 {
			require.NoError(t, writer.WriteBatch(builder.NewRecordBatch()))
		}
	}
	require.NoError(t, writer.Close())
	file, err := parquet.OpenFile(bytes.NewReader(output.Bytes()), int64(output.Len()))
	require.NoError(t, err)
	require.Len(t, file.RowGroups(), 3)
	rows, err := parquet.Read[row](bytes.NewReader(output.Bytes()), int64(output.Len()))
	require.NoError(t, err)
	require.Len(t, rows, rowCount)
	for key, actual := range rows {
		if expected := (row{int64(key), formatText(int64(key))}); actual != expected {
			require.Equal(t, expected, actual)
		}
	}
}
