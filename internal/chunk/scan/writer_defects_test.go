package scan

import (
	"encoding/binary"
	"fmt"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/parquet-go/parquet-go"
	metadata "github.com/parquet-go/parquet-go/format"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/chunk/format/formattest"
	"github.com/fathom-archive/chunksched/internal/lab/testenv"
)

// writeWithPython returns the file that script writes to path, and its output.
func writeWithPython(t *testing.T, script string) (file, output string) {
	if exec.Command("python3", "-c", "import duckdb, polars").Run() != nil {
		testenv.SkipUnlessRequired(t, "python3 with duckdb and polars is not on PATH")
	}
	path := filepath.Join(t.TempDir(), "table.parquet")
	printed, err := exec.Command("python3", "-c", "import duckdb, polars as pl, sys\npath = sys.argv[1]\n"+script, path).CombinedOutput()
	require.NoError(t, err, "%s", printed)
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	return string(content), string(printed)
}

// DuckDB writes an entry for each element of a null array.
func TestNullArraysOfDuckDBShiftNoValue(t *testing.T) {
	t.Parallel()
	file, expected := writeWithPython(t, `
duckdb.sql("""CREATE TABLE t (key INT, points STRUCT(id INT, xy INT[2])[], pairs INT[2][], grid INT[2][2], named MAP(TEXT, INT[2]), xy INT[3], structs STRUCT(a INT, b INT)[2][]);
INSERT INTO t VALUES
	(1, [{id: 1, xy: NULL}, {id: 2, xy: [20, 21]}, NULL, {id: 3, xy: [30, NULL]}], [NULL, [1, 2], NULL], [NULL, [3, 4]], MAP {'a': NULL, 'b': [5, 6]}, NULL, [NULL, [{a: 1, b: 2}, NULL]]),
	(2, NULL, NULL, NULL, NULL, [1, 2, 3], NULL),
	(3, [], [[7, 8], NULL], [[9, 10], NULL], MAP {'c': [1, NULL], 'd': NULL}, NULL, [])""")
duckdb.sql(f"COPY t TO '{path}'")
for (row,) in duckdb.sql("SELECT to_json(r) FROM (SELECT * REPLACE (map_entries(named) AS named) FROM t) r").fetchall():
	print(row)`)
	rows := strings.Fields(expected)
	requireRows(t, file, "", "", rows...)
	requireRows(t, file, "key:1,3", "", rows[0], rows[2])
}

func TestLevelsThatContradictTheirPositionAreRefused(t *testing.T) {
	type levels struct{ repetition, definition int }
	type pair struct {
		A *int32 `parquet:"a"`
		B *int32 `parquet:"b"`
	}
	type row struct {
		Key   int64  `parquet:"key"`
		Pairs []pair `parquet:"pairs"`
	}
	encode := func(columns ...[]levels) string {
		entries := parquet.Row{parquet.Int64Value(1).Level(0, 0, 0)}
		for index, column := range columns {
			for _, entry := range column {
				value := parquet.NullValue()
				if entry.definition == 2 {
					value = parquet.Int32Value(7)
				}
				entries = append(entries, value.Level(entry.repetition, entry.definition, 1+index))
			}
		}
		var file strings.Builder
		writer := parquet.NewGenericWriter[row](&file, parquet.DataPageVersion(1))
		_, err := writer.WriteRows([]parquet.Row{entries})
		require.NoError(t, err)
		require.NoError(t, writer.Close())
		return file.String()
	}
	one, two, empty := []levels{{0, 2}}, []levels{{0, 2}, {1, 2}}, []levels{{0, 0}}
	requireRows(t, encode(two, []levels{{0, 1}, {1, 2}}), "", "pairs", `{"pairs":[{"a":7,"b":null},{"a":7,"b":7}]}`)
	for name, columns := range map[string][][]levels{
		"another column has more elements":    {one, two},
		"another column starts a row":         {two, {{0, 2}, {0, 2}}},
		"another column has no list":          {one, empty},
		"another column has a value":          {empty, one},
		"an empty list continues with values": {{{0, 0}, {1, 2}}, {{0, 0}, {1, 2}}},
		"an element is outside its list":      {{{0, 2}, {1, 0}}, {{0, 2}, {1, 0}}},
		"the columns have a further row":      {{{0, 2}, {0, 2}}, {{0, 2}, {0, 2}}},
	} {
		t.Run(name, func(t *testing.T) { requireRefusal(t, encode(columns...), "", "", ErrUnsupported, "levels") })
	}
}

// polars merges the unsigned bounds of its pages as signed numbers.
func TestUnsignedBoundsOfPolarsExcludeNoRow(t *testing.T) {
	t.Parallel()
	for _, bitCount := range []int{32, 64} {
		// The first row group has the highest bit only in its last page, and the second lacks it only in its first.
		file, _ := writeWithPython(t, fmt.Sprintf(`
half = 2 ** (%d - 1)
values = [*range(0, 3990), *range(half, half + 10), *range(5000, 5010), *range(half + 5000, half + 8990)]
pl.DataFrame({"key": range(8000), "v": pl.Series(values, dtype=pl.UInt%[1]d)}).write_parquet(path, row_group_size=4000, data_page_size=1000)`, bitCount))
		half := uint64(1) << (bitCount - 1)
		for key, value := range map[int]uint64{0: 0, 3989: 3989, 3990: half, 4000: 5000, 4010: half + 5000, 7999: half + 8989} {
			requireRows(t, file, fmt.Sprint("v:", value), "key", fmt.Sprintf(`{"key":%d}`, key))
		}
	}
}

func TestUnsignedKeyBoundsCountOnlyWithinOneSign(t *testing.T) {
	type row struct {
		Key uint32 `parquet:"key"`
	}
	file := formattest.EditFooter(t, formattest.EncodeParquet(t, []row{{1}, {math.MaxInt32 + 1}, {2}}, parquet.MaxRowsPerRowGroup(2)), func(_ []byte, footer *metadata.FileMetaData) {
		footer.RowGroups[0].Columns[0].MetaData.Statistics.MaxValue = binary.LittleEndian.AppendUint32(nil, 1)
	})
	request := newRequest(t, nil, nil, (&countingFile{content: file}).getChunk(0, math.MaxUint32))
	request.From = 2
	actual, err := runRequest(t, request)
	require.NoError(t, err)
	require.Equal(t, "{\"key\":2}\n{\"key\":2147483648}\n", actual)
}

// polars stores these values in little-endian order, and their bounds in big-endian order.
func TestIntegersOf128BitsAreNumbers(t *testing.T) {
	t.Parallel()
	file, _ := writeWithPython(t, `
signed, unsigned = pl.Series([300, -(2**127), 2**127 - 1], dtype=pl.Int128), pl.Series([300, 1, 2**128 - 1], dtype=pl.UInt128)
pl.DataFrame({"key": range(3), "signed": signed, "unsigned": unsigned}).with_columns(items=pl.concat_list("signed")).write_parquet(path, row_group_size=1)`)
	const lowest, highest, highestUnsigned = "-170141183460469231731687303715884105728", "170141183460469231731687303715884105727", "340282366920938463463374607431768211455"
	requireRows(t, file, "signed:300 unsigned:300", "", `{"key":0,"signed":300,"unsigned":300,"items":[300]}`)
	requireRows(t, file, "signed:"+lowest+","+highest, "signed unsigned", `{"signed":`+lowest+`,"unsigned":1}`, `{"signed":`+highest+`,"unsigned":`+highestUnsigned+`}`)
	requireRows(t, file, "unsigned:"+highestUnsigned, "key", `{"key":2}`)
	for _, where := range []string{"signed:" + highestUnsigned, "unsigned:-1", "unsigned:" + highestUnsigned + "0", "signed:0.5", "signed:0x2c"} {
		requireRefusal(t, file, where, "", ErrWrongType, "INT(128")
	}
	withoutArrowSchema := strings.Replace(file, "ARROW:schema", "OTHER:schema", 1)
	requireRows(t, withoutArrowSchema, "signed:0x2c01"+strings.Repeat("00", 14), "key", `{"key":0}`)
}

// polars up to 1.36 omits a page from its row group's minimum if the page's own is a prefix of that.
func TestStringMinimumOfPolarsExcludesNoRow(t *testing.T) {
	type row struct {
		Key  int64  `parquet:"key"`
		Name string `parquet:"name"`
	}
	file := formattest.EditFooter(t, formattest.EncodeParquet(t, []row{{0, "abc"}, {1, "ab"}, {2, "aba"}}), func(_ []byte, footer *metadata.FileMetaData) {
		footer.CreatedBy, footer.RowGroups[0].Columns[1].MetaData.Statistics.MinValue = "Polars", []byte("abc")
	})
	requireRows(t, file, "name:ab,aba", "key", `{"key":1}`, `{"key":2}`)
}
