package compaction

import (
	"bytes"
	"io"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/chunk/format"
	"github.com/fathom-archive/chunksched/internal/chunk/format/formattest"
	"github.com/fathom-archive/chunksched/internal/lab/testenv"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func openText(text string) *io.SectionReader {
	return io.NewSectionReader(strings.NewReader(text), 0, int64(len(text)))
}

func mergeTexts(t *testing.T, chunkFormat pb.ChunkFormat, dataset *pb.Dataset, texts ...string) string {
	t.Helper()
	var files []*io.SectionReader
	for _, text := range texts {
		files = append(files, openText(text))
	}
	file, size, err := Merge(t.Context(), files, chunkFormat, dataset)
	require.NoError(t, err)
	defer file.Close()
	merged, err := io.ReadAll(io.NewSectionReader(file, 0, size))
	require.NoError(t, err)
	return string(merged)
}

func packTables(t *testing.T, files map[string]string) string {
	var packed bytes.Buffer
	require.NoError(t, format.PackTables(&packed, formattest.BuildDirectory(files)))
	return packed.String()
}

func TestGroupsHaveTouchingChunksOfOneLayout(t *testing.T) {
	var chunks []Chunk
	for _, key := range []int64{0, 1, 3, 4, 5, 6, 7, 8, 9, 10, 11} {
		chunks = append(chunks, Chunk{Start: key, End: key + 1, Size: 10})
	}
	chunks[4].IsExcluded, chunks[7].Layout, chunks[8].Layout = true, 1, 1
	groups, firstOpen := Policy{ChunkSize: 1000}.SelectGroups(chunks)
	require.Equal(t, []Group{{0, 2}, {2, 4}, {5, 7}, {7, 9}, {9, 11}}, groups)
	require.Equal(t, 9, firstOpen)
	groups, _ = Policy{ChunkSize: 1000, IsGrowing: true}.SelectGroups(chunks)
	require.Len(t, groups, 4, "the last run waits for a full tier")
	groups, _ = Policy{ChunkSize: 19}.SelectGroups(chunks)
	require.Empty(t, groups)
}

func TestTiersBoundTheChunksAndTheRewrittenBytes(t *testing.T) {
	// The first is an hour of 200 appends a second, with a pass every two seconds.
	for _, load := range []struct{ passCount, appendCount, meanSize int64 }{{1800, 400, 10_000}, {20_000, 1, 30_000}} {
		random, policy := rand.New(rand.NewPCG(1, 2)), Policy{ChunkSize: DefaultChunkSize, IsGrowing: true}
		var chunks []Chunk
		var end, appendedBytes, rewrittenBytes int64
		for range load.passCount {
			for range load.appendCount {
				size := 1 + int64(random.ExpFloat64()*float64(load.meanSize))
				chunks, end, appendedBytes = append(chunks, Chunk{Start: end, End: end + 1, Size: size}), end+1, appendedBytes+size
			}
			// A tier waits for tierFactor times its largest chunk, which is up to ten times the mean here.
			require.Less(t, int64(len(chunks)), 20*tierFactor+load.appendCount+2*appendedBytes/DefaultChunkSize)
			groups, _ := policy.SelectGroups(chunks)
			for _, group := range slices.Backward(groups) {
				merged := Chunk{Start: chunks[group.Start].Start, End: chunks[group.End-1].End}
				for _, source := range chunks[group.Start:group.End] {
					merged.Size += source.Size
				}
				require.LessOrEqual(t, merged.Size, policy.ChunkSize)
				chunks, rewrittenBytes = slices.Replace(chunks, group.Start, group.End, merged), rewrittenBytes+merged.Size
			}
		}
		t.Logf("%d appends: %d chunks, each byte rewritten %.1f times", end, len(chunks), float64(rewrittenBytes)/float64(appendedBytes))
		require.Less(t, rewrittenBytes, 5*appendedBytes)
	}
}

func TestMergedLinesHaveOneRowEach(t *testing.T) {
	require.Equal(t, "{\"key\":0}\n{\"key\":1}\r\n{\"key\":2}\n",
		mergeTexts(t, format.JSONLines, nil, "\ufeff{\"key\":0}", "", "\ufeff", "\ufeff{\"key\":1}\r\n", "{\"key\":2}\n"))
}

func TestMergedTablesGetTheDatasetsIndexes(t *testing.T) {
	first := packTables(t, map[string]string{"a.jsonl": `{"key":0,"id":1}`, "b.parquet": formattest.BuildParquet(t, 0, 5)})
	second := packTables(t, map[string]string{"a.jsonl": `{"key":5,"id":2}`, "b.parquet": formattest.BuildParquet(t, 5, 8)})
	dataset := &pb.Dataset{Indexes: []*pb.TableIndexes{{Table: "a", Fields: []string{"id"}}, {Table: "new", Fields: []string{"id"}}}}
	lacksIndexes := func(chunk string) bool {
		result, err := LacksIndexes(openText(chunk), dataset)
		require.NoError(t, err)
		return result
	}
	merged := mergeTexts(t, format.Zip, dataset, first, second)
	tables, err := format.ReadTables(openText(merged), format.Zip)
	require.NoError(t, err)
	require.Equal(t, []int64{34, 8}, []int64{tables[0].GetSize(), tables[1].GetRowCount()})
	require.True(t, lacksIndexes(first))
	require.False(t, lacksIndexes(merged))
	dataset.Indexes[0].Fields = []string{"id", "key"}
	require.True(t, lacksIndexes(merged))
	require.False(t, lacksIndexes(mergeTexts(t, format.Zip, dataset, merged)))
}

func TestLayoutTellsColumnOrdersApart(t *testing.T) {
	readLayout := func(file string) uint64 {
		layout, err := ReadLayout(openText(file), format.Parquet)
		require.NoError(t, err)
		return layout
	}
	layout := readLayout(formattest.EncodeParquet(t, []struct{ A, B int64 }{{1, 2}}))
	require.Equal(t, layout, readLayout(formattest.EncodeParquet(t, []struct{ A, B int64 }{{3, 4}, {5, 6}})))
	require.NotEqual(t, layout, readLayout(formattest.EncodeParquet(t, []struct{ B, A int64 }{{1, 2}})))
	require.NotEqual(t, layout, readLayout(formattest.EncodeParquet(t, []struct{ A, B *int64 }{{}})))
}

func requirePythonReaders(t *testing.T) {
	t.Helper()
	if exec.Command("python3", "-c", "import duckdb, polars, pyarrow").Run() != nil {
		testenv.SkipUnlessRequired(t, "python3 with duckdb, polars and pyarrow is not on PATH")
	}
}

func TestMergeKeepsTheTypesOfTheArrowSchema(t *testing.T) {
	requirePythonReaders(t)
	directory := t.TempDir()
	output, err := exec.Command("python3", "testdata/arrow_types.py", "write", directory).CombinedOutput()
	require.NoError(t, err, "%s", output)
	// Zero means that the two files must have different layouts.
	for name, expectedGroupCount := range map[string]int{
		"time-zone": 0, "list-size": 0, "different-enums": 0, "wide-dictionary": 1,
		"narrow-dictionary": 2, "nested-dictionary": 2, "ordered-dictionary": 2, "equal-enums": 2,
	} {
		t.Run(name, func(t *testing.T) {
			var sources [2]string
			var layouts [2]uint64
			for index, suffix := range []string{".0", ".1"} {
				source, err := os.ReadFile(filepath.Join(directory, name+suffix))
				require.NoError(t, err)
				sources[index] = string(source)
				layouts[index], err = ReadLayout(openText(sources[index]), format.Parquet)
				require.NoError(t, err)
			}
			if expectedGroupCount == 0 {
				require.NotEqual(t, layouts[0], layouts[1])
				return
			}
			require.Equal(t, layouts[0], layouts[1])
			merged := mergeTexts(t, format.Parquet, nil, sources[:]...)
			require.NoError(t, os.WriteFile(filepath.Join(directory, name+".merged"), []byte(merged), 0o600))
			opened, err := openParquet(openText(merged))
			require.NoError(t, err)
			require.Len(t, opened.RowGroups(), expectedGroupCount)
		})
	}
	output, err = exec.Command("python3", "testdata/arrow_types.py", "check", directory).CombinedOutput()
	require.NoError(t, err, "%s", output)
}

func TestOtherReadersFindTheSameRowsInMergedParquet(t *testing.T) {
	requirePythonReaders(t)
	directory := t.TempDir()
	// With this seed, the library decodes a column of duckdb-v2.parquet to other values.
	output, err := exec.Command("python3", "../scan/testdata/write_cases.py", directory, "2").CombinedOutput()
	require.NoError(t, err, "%s", output)
	paths, err := filepath.Glob(filepath.Join(directory, "*.parquet"))
	require.NoError(t, err)
	require.Greater(t, len(paths), 10)
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) {
			source, err := os.ReadFile(path)
			require.NoError(t, err)
			merged := mergeTexts(t, format.Parquet, nil, string(source), string(source))
			require.NoError(t, os.WriteFile(path+".merged", []byte(merged), 0o600))
			if strings.Contains(path, "default") {
				// The next tier reads this package's own output.
				second := mergeTexts(t, format.Parquet, nil, merged, merged)
				opened, err := openParquet(openText(second))
				require.NoError(t, err)
				require.Len(t, opened.RowGroups(), 1, "the row groups were copied, and not merged")
			}
		})
	}
	output, err = exec.Command("python3", "testdata/compare_merged.py", directory).CombinedOutput()
	require.NoError(t, err, "%s", output)
}
