package scan

import (
	"cmp"
	"encoding/json"
	"math/big"
	"os"
	"os/exec"
	"path/filepath"
	"reflect"
	"strconv"
	"strings"
	"testing"

	"github.com/parquet-go/parquet-go"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/lab/testenv"
)

// exactNumber is a JSON number as a fraction in lowest terms.
type exactNumber string

func convertNumbers(value any) any {
	switch typed := value.(type) {
	case json.Number:
		number, _ := new(big.Rat).SetString(typed.String())
		return exactNumber(number.RatString())
	case []any:
		for index := range typed {
			typed[index] = convertNumbers(typed[index])
		}
	case map[string]any:
		for name := range typed {
			typed[name] = convertNumbers(typed[name])
		}
	}
	return value
}

func decodeJSON(t *testing.T, text string, target any) {
	decoder := json.NewDecoder(strings.NewReader(text))
	decoder.UseNumber()
	require.NoError(t, decoder.Decode(target), "%.500s", text)
}

// writeParquetGoFiles writes one table with each option of parquet-go for statistics and indexes.
func writeParquetGoFiles(t *testing.T, directory string) {
	type inner struct {
		N *int64  `parquet:"n"`
		S *string `parquet:"s"`
	}
	type row struct {
		Key    int64   `parquet:"key"`
		Amount *int32  `parquet:"amount"`
		Text   string  `parquet:"text"`
		Label  *string `parquet:"label,dict"`
		Struct struct {
			Inner *inner `parquet:"inner"`
		} `parquet:"struct"`
	}
	rows := make([]row, 1200)
	for index := range rows {
		rows[index] = row{Key: int64(index/3 - 200), Text: strings.Repeat("p", index%3*20) + strconv.Itoa(index/50)}
		if index/100%3 != 0 {
			rows[index].Amount, rows[index].Label = new(int32(index/7-90)), new(strconv.Itoa(index%5))
			rows[index].Struct.Inner = &inner{new(int64(index % 4)), rows[index].Label}
		}
	}
	for name, options := range map[string][]parquet.WriterOption{
		"default":   nil,
		"unbounded": {parquet.SkipPageBounds("key"), parquet.SkipPageBounds("amount"), parquet.SkipPageBounds("text")},
		"truncated": {parquet.ColumnIndexSizeLimit(func([]string) int { return 1 }), parquet.DataPageVersion(1)},
		"unstated":  {parquet.DataPageStatistics(false), parquet.SkipPageStatistics("key"), parquet.SkipPageStatistics("label")},
		"bloom":     {parquet.BloomFilters(parquet.SplitBlockFilter(10, "amount"), parquet.SplitBlockFilter(10, "text"), parquet.SplitBlockFilter(10, "label"))},
	} {
		options = append(options, parquet.PageBufferSize(128), parquet.MaxRowsPerRowGroup(500))
		require.NoError(t, parquet.WriteFile(filepath.Join(directory, "go-"+name+".parquet"), rows, options...))
	}
}

// CHUNKSCHED_SCAN_SEED selects other files and filters.
func TestRandomFiltersGiveTheRowsOfDuckDB(t *testing.T) {
	t.Parallel()
	if exec.Command("python3", "-c", "import duckdb, polars, pyarrow").Run() != nil {
		testenv.SkipUnlessRequired(t, "python3 with duckdb, polars and pyarrow is not on PATH")
	}
	directory := t.TempDir()
	writeParquetGoFiles(t, directory)
	output, err := exec.Command("python3", "testdata/write_cases.py", directory, cmp.Or(os.Getenv("CHUNKSCHED_SCAN_SEED"), "1")).CombinedOutput()
	require.NoError(t, err, "%s", output)
	paths, err := filepath.Glob(filepath.Join(directory, "*.cases"))
	require.NoError(t, err)
	require.Len(t, paths, 25)
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) {
			t.Parallel()
			compareWithCases(t, strings.TrimSuffix(path, ".cases"))
		})
	}
}

func compareWithCases(t *testing.T, path string) {
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	encoded, err := os.ReadFile(path + ".cases")
	require.NoError(t, err)
	var reference struct {
		Rows  []map[string]any
		Cases []struct {
			From, To      int64
			Where, Fields []string
			Rows          []int
		}
	}
	decodeJSON(t, string(encoded), &reference)
	for _, row := range reference.Rows {
		convertNumbers(row)
	}
	nonEmptyCount := 0
	for _, current := range reference.Cases {
		request := newRequest(t, current.Where, current.Fields, newChunk(string(content)))
		request.From, request.To = current.From, current.To
		answer, err := runRequest(t, request)
		require.NoError(t, err, "%v %v", current.Where, current.Fields)
		require.Equal(t, len(current.Rows), strings.Count(answer, "\n"), "[%d, %d) %v", current.From, current.To, current.Where)
		nonEmptyCount += min(len(current.Rows), 1)
		for line := range strings.Lines(answer) {
			var actual map[string]any
			decodeJSON(t, line, &actual)
			expected := reference.Rows[current.Rows[0]]
			require.Len(t, actual, cmp.Or(len(current.Fields), len(expected)))
			for name, value := range actual {
				if !reflect.DeepEqual(expected[name], convertNumbers(value)) {
					require.Equal(t, expected[name], convertNumbers(value), "field %s of row %d for %v", name, current.Rows[0], current.Where)
				}
			}
			current.Rows = current.Rows[1:]
		}
	}
	require.Greater(t, nonEmptyCount, len(reference.Cases)/2)
}
