package indexscan

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/fathom-archive/chunksched/internal/chunk/index"
	"github.com/fathom-archive/chunksched/internal/chunk/scan"
	"github.com/fathom-archive/chunksched/internal/lab/testenv"
)

// getSeed lets CHUNKSCHED_SCAN_SEED select other files and filters.
func getSeed() string { return cmp.Or(os.Getenv("CHUNKSCHED_SCAN_SEED"), "1") }

// runWriter returns the files with the extension that a script has written.
func runWriter(t *testing.T, script, extension string) []string {
	if exec.Command("python3", "-c", "import duckdb, polars, pyarrow").Run() != nil {
		testenv.SkipUnlessRequired(t, "python3 with duckdb, polars and pyarrow is not on PATH")
	}
	directory := t.TempDir()
	output, err := exec.Command("python3", script, directory, getSeed()).CombinedOutput()
	require.NoError(t, err, "%s", output)
	paths, err := filepath.Glob(filepath.Join(directory, "*"+extension))
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	return paths
}

func readFile(t *testing.T, path string) string {
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	return string(content)
}

func TestAlternativesElementsAndRangesGiveTheRowsOfDuckDB(t *testing.T) {
	t.Parallel()
	paths := runWriter(t, "testdata/write_logs.py", ".table")
	var cases []struct {
		scanCase
		IDs map[string][]int64
	}
	require.NoError(t, json.Unmarshal([]byte(readFile(t, filepath.Join(filepath.Dir(paths[0]), "cases.json"))), &cases))
	for _, path := range paths {
		name := strings.TrimSuffix(filepath.Base(path), ".table")
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			chunk := newChunk(t, readFile(t, path), "address", "topics[0]", "topics[2]", "amount", "call.depth")
			for number, current := range cases {
				answer, err := comparePaths(t, current.scanCase, chunk)
				require.NoError(t, err)
				ids := []int64{}
				for line := range strings.Lines(answer) {
					ids = append(ids, gjson.Get(line, "id").Int())
				}
				expected, hasOwnOrder := current.IDs[name]
				if !hasOwnOrder {
					expected = current.IDs["pyarrow"]
				}
				require.Equal(t, expected, ids, "case %d", number)
			}
			assert.Greater(t, chunk.rowsCount.Load(), int64(len(cases)/8))
			assert.Positive(t, chunk.pieceCount.Load())
		})
	}
}

// The test of package scan compares the pages of these files, which have every type, with DuckDB.
func TestEveryParquetTypeGivesTheSameBytesWithAnIndex(t *testing.T) {
	t.Parallel()
	for _, path := range runWriter(t, "../scan/testdata/write_cases.py", ".cases") {
		t.Run(filepath.Base(path), func(t *testing.T) {
			t.Parallel()
			var reference struct {
				Cases []struct {
					From, To      int64
					Where, Fields []string
				}
			}
			require.NoError(t, json.Unmarshal([]byte(readFile(t, path)), &reference))
			casesByField := map[string][]scanCase{}
			for _, current := range reference.Cases {
				conditions, err := scan.ParseConditions(current.Where)
				require.NoError(t, err)
				if len(conditions) == 0 {
					continue
				}
				var names []string
				for _, name := range conditions[0].Path {
					names = append(names, strconv.Quote(name))
				}
				field := strings.Join(names, ".")
				filter := scan.Filter{Conditions: conditions, Fields: current.Fields}
				casesByField[field] = append(casesByField[field], scanCase{filter, current.From, current.To, false})
				if strings.HasSuffix(path, ".parquet.cases") {
					casesByField[field] = append(casesByField[field], scanCase{filter, current.From, current.To, true})
				}
			}
			for fields := range slices.Chunk(slices.Sorted(maps.Keys(casesByField)), index.MaxIndexCount) {
				chunk := newChunk(t, readFile(t, strings.TrimSuffix(path, ".cases")), fields...)
				for _, field := range fields {
					for _, current := range casesByField[field] {
						_, err := comparePaths(t, current, chunk)
						require.NoError(t, err)
					}
				}
				assert.Positive(t, chunk.rowsCount.Load()+chunk.pieceCount.Load(), fields)
			}
		})
	}
}

// Rows lack fields, repeat them and mix their types, each only rarely, so that both answers and errors are common.
func TestIrregularJSONLinesGiveTheSameBytesOrTheSameError(t *testing.T) {
	t.Parallel()
	seed, err := strconv.ParseUint(getSeed(), 10, 64)
	require.NoError(t, err)
	random := rand.New(rand.NewPCG(seed, 1))
	drawText := func(texts ...string) string { return texts[random.IntN(len(texts))] }
	valuesByType := [][]string{
		{
			`"a"`,
			`"\u0061"`,
			`"1"`,
			`"true"`,
			`"\ud800"`,
			`""`,
		},
		{`1`, `1.0`, `10e-1`, `0`, `-0`, `2`},
		{`true`, `false`},
		{
			`["a",1]`,
			`[]`,
			`[ "b" , "a" ]`,
		},
		{`["a"]`, `[null,"a"]`},
		{`{"n":"a"}`, `{"n":1}`, `{}`},
		{`{"n":"a"}`, `{"n":null}`},
		{`null`},
	}
	var answerCount, errorCount, indexedCount int64
	for range 150 {
		var chunks []*storedChunk
		types := []int{random.IntN(3), random.IntN(3), 3 + random.IntN(2), 5 + random.IntN(2)}
		for start := int64(0); start < 30; start += 10 {
			var content strings.Builder
			absenceRate := []float64{0, 0, 0.3, 1}[random.IntN(4)]
			for key := start + random.Int64N(3); key < start+10; key += random.Int64N(3) {
				fmt.Fprintf(&content, `{"key":%d`, key)
				for number, name := range []string{"a", "b", "list", "object", "a"} {
					valueType := types[number%len(types)]
					if random.IntN(100) == 0 {
						valueType = random.IntN(len(valuesByType))
					}
					if number < len(types) && (number == 0 || random.Float64() >= absenceRate) ||
						random.IntN(200) == 0 {
						fmt.Fprintf(&content, `, %q: %s`, name, drawText(valuesByType[valueType]...))
					}
				}
				content.WriteString(drawText("}\n", "} \r\n", "}\n\n"))
			}
			chunk := newChunk(t, content.String(), "a", "b", "list[0]", "object.n")
			chunk.start, chunk.end, chunks = start, start+10, append(chunks, chunk)
		}
		for range 20 {
			var where string
			for range 1 + random.IntN(2) {
				where += drawText(
					"a",
					"a",
					"b",
					"b",
					"list[0]",
					"list[1]",
					"object.n",
					"list",
				) + ":" + drawText(
					"a",
					"1",
					"1,0",
					"true",
					`"\ud800"`,
					"1,null",
				) + " "
			}
			current := parseCase(t, where, drawText("", "", "", "key", "b a", "object", "other"))
			current.From = random.Int64N(30)
			current.To, current.AllowsUnknownFields = current.From+1+random.Int64N(30), random.IntN(8) == 0
			if answer, err := comparePaths(t, current, chunks...); err != nil {
				errorCount++
			} else if answer != "" {
				answerCount++
			}
		}
		for _, chunk := range chunks {
			indexedCount += chunk.rowsCount.Load()
		}
	}
	assert.Greater(
		t,
		min(answerCount, errorCount, indexedCount),
		int64(200),
		"%d answers, %d errors, %d from indexes",
		answerCount,
		errorCount,
		indexedCount,
	)
}
