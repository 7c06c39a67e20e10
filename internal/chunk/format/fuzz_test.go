package format_test

import (
	"encoding/binary"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/chunk/format"
	"github.com/fathom-archive/chunksched/internal/chunk/format/formattest"
	"github.com/fathom-archive/chunksched/internal/lab/testenv"
)

func requireLinearMemory(t *testing.T, inputSize int, parse func()) {
	const baseBytes, bytesPerInputByte = 4 << 20, 500
	require.Less(t, testenv.MeasureAllocation(parse), baseBytes+bytesPerInputByte*inputSize)
}

func FuzzParquetFooterTakesLinearMemory(f *testing.F) {
	type row struct {
		Key    int64                          `parquet:"key"`
		Nested map[string]struct{ A []int32 } `parquet:"nested"`
	}
	for _, file := range []string{formattest.BuildParquet(f, 0, 2), formattest.EncodeParquet(f, []row{{}})} {
		offset, size, err := format.LocateFooter([]byte(file[len(file)-8:]), int64(len(file)))
		require.NoError(f, err)
		f.Add([]byte(file[offset : offset+size]))
	}
	f.Add([]byte("\x15\x02\x19\xfc\xff\xff\xff\x7f")) // It announces 268 million elements of the schema.
	f.Add([]byte(strings.Repeat("\x1c", 5000)))       // These are nested structs.
	f.Fuzz(func(t *testing.T, footer []byte) {
		file := string(binary.LittleEndian.AppendUint32(append([]byte("PAR1"), footer...), uint32(len(footer)))) + "PAR1"
		requireLinearMemory(t, len(footer), func() {
			_, _, _ = format.DecodeFooterAndSchema(footer)
			_, _ = format.ReadSchema(openText(file), format.Parquet)
		})
	})
}

func FuzzZipDirectoryTakesLinearMemory(f *testing.F) {
	var archive strings.Builder
	require.NoError(f, format.PackTables(&archive, formattest.BuildDirectory(map[string]string{"a.jsonl": "{\"key\":1}\n", "b.jsonl": ""})))
	f.Add(archive.String())
	f.Add("PK\x05\x06\x00\x00\x00\x00\xfe\xff\xfe\xff" + strings.Repeat("\x00", 10)) // It announces 65,534 files.
	f.Fuzz(func(t *testing.T, text string) {
		var tables []format.Table
		requireLinearMemory(t, len(text), func() { tables, _ = format.ListTables(openText(text)) })
		for _, table := range tables {
			require.True(t, table.Offset >= 0 && table.Size >= 0 && table.Offset+table.Size <= int64(len(text)), "%+v", table)
		}
	})
}
