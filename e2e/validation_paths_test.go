package e2e

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	metadata "github.com/parquet-go/parquet-go/format"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/client"
	"github.com/fathom-archive/chunksched/internal/chunk/format"
	"github.com/fathom-archive/chunksched/internal/chunk/format/formattest"
	"github.com/fathom-archive/chunksched/internal/chunk/parts"
	"github.com/fathom-archive/chunksched/internal/cli/localcluster"
	"github.com/fathom-archive/chunksched/internal/cli/manifest"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// Each file has pathRowCount rows of about 1 kB, which a worker of the path "parts" needs six cycles for.
const pathRowCount, pathPartSize = 300, 50e3

// indexedRow is valid with the key field "index", whatever its key.
type indexedRow struct {
	Key   int64  `parquet:"key"`
	Index int64  `parquet:"index"`
	Value string `parquet:"value"`
}

// sampleFile is a chunk for the range 0:pathRowCount.
type sampleFile struct {
	name    string
	format  pb.ChunkFormat
	content string
}

func buildSampleFiles(t *testing.T) (valid, invalid []sampleFile) {
	buildTables := func(getKey func(index int64) int64) (lines, parquet string) {
		var rows []indexedRow
		random, value := rand.NewChaCha8([32]byte{}), make([]byte, 500)
		for index := range int64(pathRowCount) {
			_, _ = random.Read(value)
			rows = append(rows, indexedRow{getKey(index), index, fmt.Sprintf("%x", value)})
			lines += fmt.Sprintf("{\"key\":%d,\"index\":%d,\"value\":\"%x\"}\n", getKey(index), index, value)
		}
		return lines, formattest.EncodeParquet(t, rows)
	}
	packTables := func(lines, parquet string) string {
		var packed bytes.Buffer
		require.NoError(t, format.PackTables(&packed, formattest.BuildDirectory(map[string]string{"logs.jsonl": lines, "blocks.parquet": parquet})))
		return packed.String()
	}
	lines, parquet := buildTables(func(index int64) int64 { return index })
	shiftedLines, shiftedParquet := buildTables(func(index int64) int64 { return index + 1 })
	unsortedLines, _ := buildTables(func(index int64) int64 { return index ^ 1 })
	tables := packTables(lines, parquet)
	valid = []sampleFile{{"jsonl", format.JSONLines, lines}, {"parquet", format.Parquet, parquet}, {"zip", format.Zip, tables}}
	return valid, []sampleFile{
		{"unsorted-jsonl", format.JSONLines, unsortedLines},
		{"shifted-jsonl", format.JSONLines, shiftedLines},
		{"shifted-parquet", format.Parquet, shiftedParquet},
		{"truncated-parquet", format.Parquet, parquet[:len(parquet)-100]},
		{"concatenated-parquet", format.Parquet, parquet + parquet},
		{"shifted-parquet-table", format.Zip, packTables(lines, shiftedParquet)},
		{"unsorted-jsonl-table", format.Zip, packTables(unsortedLines, parquet)},
		{"truncated-zip", format.Zip, tables[:len(tables)-100]},
	}
}

// describeAsValid returns the complete record of a publisher who wrongly claims to have validated file.
func describeAsValid(t *testing.T, file sampleFile, url string, partSize int64) *pb.ChunkSpec {
	describe := func(chunkFormat pb.ChunkFormat) (*pb.ChunkSpec, error) {
		chunk, _, err := parts.Describe(t.Context(), parts.Object{
			Chunk:  &pb.ChunkSpec{End: pathRowCount, Url: url, Size: int64(len(file.content)), Format: chunkFormat},
			Stream: strings.NewReader(file.content), Content: strings.NewReader(file.content), KeyField: "index", PartSize: partSize,
		})
		return chunk, err
	}
	chunk, err := describe(file.format)
	if err != nil {
		chunk, err = describe(format.Opaque)
	}
	require.NoError(t, err)
	chunk.Format, chunk.ValidatedKeys = file.format, format.DescribeKeys(chunk, "key")
	parts.UpdateDigest(chunk)
	return chunk
}

// pathCluster publishes sample files by one path, each in a dataset with its name.
type pathCluster struct {
	workspace
	path, originURL string
	validFiles      []sampleFile
	gateway         node
	// schedulerBytes counts the bytes of objects that schedulers have received, without the 404 of a probe.
	schedulerBytes *atomic.Int64
}

func startPathCluster(t *testing.T, path string, valid, invalid []sampleFile) pathCluster {
	c := pathCluster{workspace: newWorkspace(t), path: path, validFiles: valid, schedulerBytes: new(atomic.Int64)}
	for _, file := range slices.Concat(valid, invalid) {
		c.writeFile("objects/"+file.name, file.content)
	}
	origin := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		_, err := os.Stat(c.getPath("objects", request.URL.Path))
		if err == nil && strings.Contains(request.UserAgent(), "scheduler") {
			writer = byteCountingWriter{writer, c.schedulerBytes}
		}
		http.FileServer(http.Dir(c.getPath("objects"))).ServeHTTP(writer, request)
	}))
	t.Cleanup(origin.Close)
	c.originURL = origin.URL
	config, worker, workerCount := localcluster.Config{OriginURL: origin.URL, Settings: map[string]string{"cycle": "100ms"}}, newWorkerSpec(), 1
	switch path {
	case "put":
		config.OriginURL = ""
	case "parts":
		config.Settings["cycle"], worker.DownloadBudget, workerCount = "500ms", 2*pathPartSize, 8
	case "two workers":
		workerCount = 2
	case "adoption":
		worker = newWorkerSpec("--adopt", c.getPath("objects"))
	}
	cluster, gateway := c.openCluster(config)
	c.gateway = gateway
	for range workerCount {
		addNode(t, cluster, worker)
	}
	if path == "adoption" {
		// A migration would keep a chunk that no worker can adopt pending. Adoption continues without it.
		c.runCommand("migration finish --force")
	}
	return c
}

func (c pathCluster) writeRecord(chunk *pb.ChunkSpec) {
	var record strings.Builder
	require.NoError(c.t, manifest.WriteRecord(&record, chunk))
	c.writeFile("manifest", record.String())
}

// prepareCommand returns the command that publishes file. The paths that need a visible chunk publish that first.
func (c pathCluster) prepareCommand(file sampleFile) string {
	c.runCommand("dataset create %s --replicas 1 --format %s", file.name, format.GetName(file.format))
	command := fmt.Sprintf("chunk import %s manifest --force --wait", file.name)
	chunk := describeAsValid(c.t, file, c.originURL+"/"+file.name, 0)
	valid := c.validFiles[slices.IndexFunc(c.validFiles, func(valid sampleFile) bool { return valid.format == file.format })]
	switch c.path {
	case "put":
		return fmt.Sprintf("chunk put %[1]s objects/%[1]s --range 0:%d --wait", file.name, pathRowCount)
	case "plain manifest":
		c.writeFile("manifest", fmt.Sprintf("start,end,url,size,sha256\n0,%d,%s,%d,%s\n", pathRowCount, chunk.Url, chunk.Size, chunk.Sha256))
		return command
	case "parts":
		chunk = describeAsValid(c.t, file, chunk.Url, pathPartSize)
	case "patch":
		base := sampleFile{file.name + "-base", format.Opaque, valid.content + "\n"}
		c.writeFile("objects/"+base.name, base.content)
		c.writeRecord(describeAsValid(c.t, base, c.originURL+"/"+base.name, 0))
		c.runCommand("%s --format opaque", command)
		var patch bytes.Buffer
		described, err := client.WritePatch(c.t.Context(), &patch, strings.NewReader(file.content), []client.File{strings.NewReader(base.content)})
		require.NoError(c.t, err)
		c.writeFile("objects/"+file.name+".patch", patch.String())
		chunk.Patch, described.Patch.Url = described.Patch, chunk.Url+".patch"
	case "move":
		c.writeFile("objects/"+file.name+"-former", valid.content)
		c.writeRecord(describeAsValid(c.t, valid, chunk.Url+"-former", 0))
		c.runCommand("%s", command)
		// The record describes the visible bytes, which the new URL has only if file is valid.
		c.writeFile("objects/"+file.name+"-moved", (file.content + strings.Repeat("\n", len(valid.content)))[:len(valid.content)])
		chunk = describeAsValid(c.t, valid, chunk.Url+"-moved", 0)
	}
	c.writeRecord(chunk)
	return command
}

func (c pathCluster) listDataset(name string) []chunk {
	return runJSONCommand[struct{ Chunks []chunk }](c.workspace, "chunk list %s", name).Chunks
}

func TestEveryPathRefusesEveryInvalidFile(t *testing.T) {
	t.Parallel()
	valid, invalid := buildSampleFiles(t)
	for _, path := range []string{"put", "plain manifest", "complete manifest", "patch", "parts", "adoption", "move"} {
		t.Run(path, func(t *testing.T) {
			c := startPathCluster(t, path, valid, invalid)
			for _, file := range invalid {
				if path == "move" && file.name == "concatenated-parquet" {
					continue // Its prefix of the visible size is the valid file.
				}
				command := c.prepareCommand(file)
				expected := c.listDataset(file.name)
				assert.Regexp(t, `invalid|line \d+|SHA-256`, c.runFailingCommand("%s", command), file.name)
				assert.Equal(t, expected, c.listDataset(file.name), file.name)
			}
			expectedHashes := map[string]string{}
			for _, file := range valid {
				c.runCommand("%s", c.prepareCommand(file))
				expectedHashes[file.name] = fmt.Sprintf("%x", sha256.Sum256([]byte(file.content)))
			}
			requireValidFiles := func() {
				for name, expected := range expectedHashes {
					chunks := c.listDataset(name)
					require.Len(t, chunks, 1, name)
					assert.Equal(t, expected, chunks[0].SHA256, name)
				}
			}
			requireValidFiles()
			for _, name := range slices.Sorted(maps.Keys(expectedHashes)) {
				deletion := runJSONCommand[struct{ ID uint64 }](c.workspace, "chunk delete %s --range 0:%d --force --wait", name, pathRowCount)
				c.runCommand("change revert %d --wait", deletion.ID)
			}
			requireValidFiles()
			c.runCommand("backup cluster.backup")
			for name := range expectedHashes {
				c.runCommand("chunk delete %s --range 0:%d --force --wait", name, pathRowCount)
			}
			c.runCommand("restore cluster.backup --force")
			requireValidFiles()
		})
	}
}

// Only a read of all bytes shows these defects, which v0.4.0 did not check. Its records have no validated_keys.
func TestEveryPathRefusesAFileThatContradictsItself(t *testing.T) {
	t.Parallel()
	valid, _ := buildSampleFiles(t)
	parquet, tables := valid[1].content, valid[2].content
	value := regexp.MustCompile(`[0-9a-f]{1000}`).FindString(valid[0].content)
	damageValue := func(content string) string { return strings.ReplaceAll(content, value[500:], strings.Repeat("0", 500)) }
	invalid := []sampleFile{
		{"page-checksum", format.Parquet, damageValue(parquet)},
		{"key-statistics", format.Parquet, formattest.EditFooter(t, parquet, func(_ []byte, footer *metadata.FileMetaData) {
			footer.RowGroups[1].Columns[0].MetaData.Statistics.MaxValue = binary.LittleEndian.AppendUint64(nil, 198)
		})},
		{"table-checksum", format.Zip, damageValue(tables)},
		{"concatenated-zip", format.Zip, tables + tables},
	}
	for _, path := range []string{"put", "plain manifest", "complete manifest", "patch", "parts", "adoption"} {
		t.Run(path, func(t *testing.T) {
			c := startPathCluster(t, path, valid, invalid)
			for _, file := range invalid {
				command := c.prepareCommand(file)
				if record, err := os.ReadFile(c.getPath("manifest")); err == nil {
					c.writeFile("manifest", strings.Replace(string(record), "validated_keys", "ignored", 1))
				}
				expected := c.listDataset(file.name)
				assert.Regexp(t, "its checksum|its statistics|concatenation", c.runFailingCommand("%s", command), file.name)
				assert.Equal(t, expected, c.listDataset(file.name), file.name)
			}
		})
	}
}

func TestPartsOfAnotherFileAreRefused(t *testing.T) {
	valid, _ := buildSampleFiles(t)
	file := sampleFile{"events", format.Opaque, valid[0].content}
	c := startPathCluster(t, "parts", []sampleFile{file}, nil)
	command := c.prepareCommand(file)
	chunk := describeAsValid(t, file, c.originURL+"/events", pathPartSize)
	chunk.Sha256 = strings.Repeat("a", 64)
	parts.UpdateDigest(chunk)
	c.writeRecord(chunk)
	assert.Contains(t, c.runFailingCommand("%s", command), "SHA-256")
	assert.Empty(t, c.listChunks())
}

// Holders could confirm it without a check, so the import must fail before any of them exists.
func TestLeaderValidatesRowsThatThePublisherHasNot(t *testing.T) {
	w := newWorkspace(t)
	_, invalid := buildSampleFiles(t)
	origin := httptest.NewServer(http.FileServer(http.Dir(w.getPath("objects"))))
	t.Cleanup(origin.Close)
	w.openCluster(localcluster.Config{OriginURL: origin.URL, Settings: map[string]string{"cycle": "100ms"}})
	w.runCommand("dataset create events")
	w.writeFile("objects/rows.jsonl", invalid[0].content)
	w.writeFile("list.csv", fmt.Sprintf("0,%d,%s/rows.jsonl\n", pathRowCount, origin.URL))
	record := w.runCommand("chunk manifest list.csv --key-field index")
	require.Contains(t, record, `"validated_keys":"index:0:300"`)
	for _, text := range []string{record, strings.Replace(record, "validated_keys", "ignored", 1)} {
		w.writeFile("manifest.jsonl", text)
		assert.Contains(t, w.runFailingCommand("chunk import events manifest.jsonl --wait"), "line 2")
	}
}

func TestAdoptedChunkWithAWrongObjectSurvivesItsOldFile(t *testing.T) {
	w := newWorkspace(t)
	origin := httptest.NewServer(http.FileServer(http.Dir(w.getPath("objects"))))
	t.Cleanup(origin.Close)
	cluster, _ := w.openCluster(localcluster.Config{OriginURL: origin.URL, Settings: map[string]string{"cycle": "100ms", "heartbeat_interval": "500ms"}})
	list := "start,end,url\n"
	for key := range 2 {
		w.writeFile(fmt.Sprint("objects/", key), buildRows(key, key+1, 0))
		w.writeFile(fmt.Sprint("old/", key), buildRows(key, key+1, 0))
		list += fmt.Sprintf("%d,%d,%s/%d\n", key, key+1, origin.URL, key)
	}
	w.writeFile("list.csv", list)
	w.writeFile("manifest.jsonl", w.runCommand("chunk manifest list.csv"))
	w.writeFile("objects/0", buildRows(0, 1, 1))
	w.runCommand("migration start")
	w.runCommand("dataset create events --replicas 1")
	w.runCommand("chunk import events manifest.jsonl --priority bulk")
	worker := addNode(t, cluster, newWorkerSpec("--adopt", w.getPath("old")))
	waitUntil(t, "both chunks are visible", func() bool { return len(w.listChunks()) == 2 })
	isRegular := func(stored chunk) bool {
		info, err := os.Lstat(filepath.Join(worker.DataDirectory, "chunks", stored.SHA256))
		return err == nil && info.Mode().IsRegular()
	}
	chunks := w.listChunks()
	waitUntil(t, "the chunk with the wrong object has a copy", func() bool { return isRegular(chunks[0]) })
	assert.False(t, isRegular(chunks[1]), "the other stays a link")
	require.NoError(t, os.RemoveAll(w.getPath("old")))
	assert.Equal(t, []string{buildRows(0, 1, 0)}, readCopies(worker))
}
