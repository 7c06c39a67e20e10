package format_test

import (
	"io"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/chunk/format"
	"github.com/fathom-archive/chunksched/internal/chunk/format/formattest"
)

func readSchema[Row any](t *testing.T) format.Schema {
	file := formattest.EncodeParquet(t, make([]Row, 1))
	schema, err := format.ReadSchema(io.NewSectionReader(strings.NewReader(file), 0, int64(len(file))), format.Parquet)
	require.NoError(t, err)
	return schema
}

func TestSchemaDifferenceNamesTheColumn(t *testing.T) {
	type row[Value, Topic any] struct {
		Value  Value
		Topics []Topic `parquet:",list"`
	}
	type reorderedRow struct {
		Topics []string
		Value  *int64
	}
	type widerRow struct {
		reorderedRow
		Gas int64
	}
	expected := readSchema[row[int64, string]](t)
	for difference, actual := range map[string]format.Schema{
		"": readSchema[reorderedRow](t),
		`column "Value" has the type DOUBLE, expected INT64`:                          readSchema[row[float64, string]](t),
		`column "Value" has the type UINT64, expected INT64`:                          readSchema[row[uint64, string]](t),
		`column "Topics" has the type LIST<STRUCT<"A" INT32>>, expected LIST<STRING>`: readSchema[row[int64, struct{ A int32 }]](t),
		`column "Topics" is missing`:                                                  readSchema[struct{ Value int64 }](t),
		`column "Gas" is new`:                                                         readSchema[widerRow](t),
	} {
		assert.Equal(t, difference, actual.DescribeDifference(expected))
	}
}
