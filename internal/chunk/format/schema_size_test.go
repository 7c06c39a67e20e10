package format_test

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"github.com/parquet-go/parquet-go/encoding/thrift"
	parquet "github.com/parquet-go/parquet-go/format"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/chunk/format"
	"github.com/fathom-archive/chunksched/internal/chunk/format/formattest"
)

// encodeFields returns a file without rows, whose fields are inside depth groups.
func encodeFields(t *testing.T, depth int, names ...string) string {
	elements := []parquet.SchemaElement{{}}
	for range depth {
		elements[len(elements)-1].NumChildren = thrift.New[int32](1)
		elements = append(elements, parquet.SchemaElement{Name: "group"})
	}
	elements[depth].NumChildren = thrift.New(int32(len(names)))
	for _, name := range names {
		elements = append(elements, parquet.SchemaElement{Name: name, Type: thrift.New(parquet.Int64)})
	}
	footer, err := thrift.Marshal(&thrift.CompactProtocol{}, &parquet.FileMetaData{Schema: elements})
	require.NoError(t, err)
	return "PAR1" + string(binary.LittleEndian.AppendUint32(footer, uint32(len(footer)))) + "PAR1"
}

func TestOversizedSchemaIsRefused(t *testing.T) {
	for _, name := range []string{strings.Repeat("\x01", 2<<20), strings.Repeat("<", 2<<20), strings.Repeat("a", 9<<20)} {
		for _, depth := range []int{0, 3} {
			_, err := format.ReadSchema(openText(encodeFields(t, depth, name)), format.Parquet)
			require.ErrorIs(t, err, format.ErrInvalidParquet)
			assert.ErrorContains(t, err, "exceed the limit of 8 MiB")
		}
	}
	table := encodeFields(t, 0, strings.Repeat("a", 5<<20))
	var tables bytes.Buffer
	require.NoError(t, format.PackTables(&tables, formattest.BuildDirectory(map[string]string{"a.parquet": table, "b.parquet": table})))
	_, err := format.ReadSchema(openText(tables.String()), format.Zip)
	assert.ErrorIs(t, err, format.ErrInvalidZip)
}

func TestWideSchemaIsWithinItsEstimatedSize(t *testing.T) {
	names := []string{"\x01<\"é\xff"}
	for index := range 150_000 {
		names = append(names, fmt.Sprintf("sample_%06d", index))
	}
	schema, err := format.ReadSchema(openText(encodeFields(t, 0, names...)), format.Parquet)
	require.NoError(t, err)
	encoded, err := json.Marshal(schema)
	require.NoError(t, err)
	assert.LessOrEqual(t, len(encoded), schema.EstimateSize())
}
