package e2e

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/chunk/format/formattest"
	"github.com/fathom-archive/chunksched/internal/cli/localcluster"
)

type keyRow struct {
	Key int64 `parquet:"key"`
}

// encodeKeys returns a file with the keys [start, end), and the column "value" unless hasValue is false.
func encodeKeys(t *testing.T, start, end int64, hasValue bool, value int64) string {
	var narrow []keyRow
	var wide []valueRow[int64]
	for key := start; key < end; key++ {
		narrow, wide = append(narrow, keyRow{key}), append(wide, valueRow[int64]{key, value})
	}
	if hasValue {
		return formattest.EncodeParquet(t, wide)
	}
	return formattest.EncodeParquet(t, narrow)
}

// importCluster has one worker, and an origin that serves the directory "objects".
type importCluster struct {
	// statesTables keeps the row counts in each record. Without them, as in a manifest of v0.5.0, the leader obtains them.
	statesTables bool
	workspace
	originURL string
	// failsFormerObjects makes the origin answer 503 for the names that start with "former".
	failsFormerObjects *atomic.Bool
	// requestedBytes sums the ranges that have been requested of the names that start with "former".
	requestedBytes *atomic.Int64
	worker         *localcluster.Node
}

func startImportCluster(t *testing.T) importCluster {
	c := importCluster{workspace: newWorkspace(t), failsFormerObjects: new(atomic.Bool), requestedBytes: new(atomic.Int64)}
	files := http.FileServer(http.Dir(c.getPath("objects")))
	origin := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		var first, last int64
		if _, err := fmt.Sscanf(request.Header.Get("Range"), "bytes=%d-%d", &first, &last); err == nil && strings.HasPrefix(request.URL.Path, "/former") {
			c.requestedBytes.Add(last - first + 1)
		}
		if c.failsFormerObjects.Load() && strings.HasPrefix(request.URL.Path, "/former") {
			writer.WriteHeader(http.StatusServiceUnavailable)
		} else {
			files.ServeHTTP(writer, request)
		}
	}))
	t.Cleanup(origin.Close)
	c.originURL = origin.URL
	cluster, _ := c.openCluster(localcluster.Config{OriginURL: origin.URL, Settings: map[string]string{"cycle": "100ms"}})
	c.worker = cluster.GetNode(addNode(t, cluster, newWorkerSpec()).Name)
	c.runCommand("dataset create events --replicas 1")
	return c
}

// hideFormerChunks sets failsFormerObjects, and stops the worker while check runs.
func (c importCluster) hideFormerChunks(check func()) {
	c.failsFormerObjects.Store(true)
	c.worker.Stop()
	check()
	require.NoError(c.t, c.worker.Start())
}

// writeManifest stores an object, and returns its record, which it also writes to manifest.jsonl.
func (c importCluster) writeManifest(name string, start, end int, content string) (record map[string]any) {
	c.writeFile("objects/"+name, content)
	c.writeFile("list.csv", fmt.Sprintf("start,end,url\n%d,%d,%s/%s\n", start, end, c.originURL, name))
	text := c.runCommand("chunk manifest list.csv")
	if !c.statesTables {
		text = strings.Replace(text, "table_summaries", "ignored", 1)
	}
	c.writeFile("manifest.jsonl", text)
	require.NoError(c.t, json.Unmarshal([]byte(text), &record))
	return record
}

const forcedImport = "chunk import events manifest.jsonl --force --wait"

// requireRefusal runs the import of manifest.jsonl, and its dry run.
func (c importCluster) requireRefusal(message string) {
	c.t.Helper()
	assert.Contains(c.t, c.runFailingCommand("chunk import events manifest.jsonl --force --dry-run"), message)
	assert.Contains(c.t, c.runFailingCommand(forcedImport), message)
}

func TestNeighborDoesNotLetACorrectionDropAColumnOrTable(t *testing.T) {
	w := newWorkspace(t)
	w.startDev("--workers", "1", "--gateways", "1")
	for dataset, message := range map[string]string{"columns": `column "value" is missing`, "tables": `table "traces" is missing`} {
		writeInput := func(start int64, isExtended bool, revision int64) string {
			name := fmt.Sprintf("%s-%d-%t-%d", dataset, start, isExtended, revision)
			if dataset == "columns" {
				w.writeFile(name, encodeKeys(t, start, start+10, isExtended, revision))
				return name
			}
			w.writeFile(name+"/blocks.parquet", encodeKeys(t, start, start+10, true, revision))
			if isExtended {
				w.writeFile(name+"/traces.parquet", encodeKeys(t, start, start+10, true, revision))
			}
			return name
		}
		w.runCommand("dataset create %s --replicas 1", dataset)
		w.runCommand("chunk put %s %s --range 0:10 --wait", dataset, writeInput(0, false, 0))
		w.runCommand("chunk put %s %s --range 10:20 --wait --allow-schema-change", dataset, writeInput(10, true, 0))
		assert.Contains(t, w.runFailingCommand("chunk put %s %s --range 10:20 --force --wait", dataset, writeInput(10, false, 1)), message)
		// A backfill of what the neighbor has loses nothing.
		w.runCommand("chunk put %s %s --range 0:10 --force --wait", dataset, writeInput(0, true, 1))
	}
}

func TestImportCannotDropAColumnThatItsNeighborLacks(t *testing.T) {
	c := startImportCluster(t)
	c.writeManifest("narrow", 0, 10, encodeKeys(t, 0, 10, false, 0))
	c.runCommand(forcedImport)
	c.writeManifest("wide", 10, 20, encodeKeys(t, 10, 20, true, 0))
	c.runCommand(forcedImport + " --allow-schema-change")
	c.writeManifest("correction", 10, 20, encodeKeys(t, 10, 20, false, 0))
	c.requireRefusal(`column "value" is missing`)
}

func TestShrinkGuardComparesTheRowsOfParquet(t *testing.T) {
	c := startImportCluster(t)
	for key := range 6 {
		c.writeManifest(fmt.Sprint(key), key, key+1, encodeKeys(t, int64(key), int64(key+1), true, 0))
		c.runCommand(forcedImport)
	}
	// The merged file has one footer instead of six.
	c.writeManifest("merged", 0, 6, encodeKeys(t, 0, 6, true, 0))
	c.runCommand(forcedImport + " --replace 0:6")
	c.writeManifest("truncated", 0, 6, encodeKeys(t, 0, 2, true, 0))
	c.requireRefusal("only 2 rows would replace all 6 rows")
	assert.Contains(t, c.runFailingCommand(forcedImport+" --allow-schema-change"), "only 2 rows")
	c.runCommand(forcedImport + " --allow-shrink")
}

func TestPutCannotEmptyASmallTable(t *testing.T) {
	w := newWorkspace(t)
	w.startDev("--workers", "1", "--gateways", "1")
	w.runCommand("dataset create events --replicas 1")
	w.writeFile("tables/logs.jsonl", buildRows(0, 4, 0))
	w.writeFile("tables/blocks.parquet", encodeKeys(t, 0, 4, true, 0))
	w.runCommand("chunk put events tables --range 0:4 --wait")
	w.writeFile("tables/blocks.parquet", encodeKeys(t, 0, 1, true, 0))
	for _, flag := range []string{"--dry-run", "--wait"} {
		assert.Contains(t, w.runFailingCommand("chunk put events tables --range 0:4 --force %s", flag), `table "blocks": only 1 rows`)
	}
}

func TestNeitherAStatedHashNorAMissingObjectWaivesTheSchemaGuard(t *testing.T) {
	c := startImportCluster(t)
	first := c.writeManifest("first", 0, 1, encodeValue(t, 0, int64(1)))
	c.runCommand(forcedImport)
	second := c.writeManifest("second", 1, 2, encodeValue(t, 1, 0.4))
	require.NoError(t, os.Remove(c.getPath("objects", "first")))
	c.requireRefusal("--allow-schema-change")

	second["schema_hash"] = first["schema_hash"]
	record, err := json.Marshal(second)
	require.NoError(t, err)
	c.writeFile("manifest.jsonl", string(record))
	c.requireRefusal("schema_hash")

	// The stored hash stands for the missing object.
	c.writeManifest("third", 1, 2, encodeValue(t, 1, int64(2)))
	c.runCommand(forcedImport)
}

func TestDistantPendingChunkIsNoSchemaReference(t *testing.T) {
	w := newWorkspace(t)
	w.startDev("--workers", "1", "--gateways", "1")
	w.runCommand("dataset create events --replicas 1")
	w.writeFile("first.parquet", encodeValue(t, 0, int64(1)))
	w.runCommand("chunk put events first.parquet --range 0:1 --wait")
	w.runCommand("pause downloads")
	w.writeFile("distant.parquet", encodeValue(t, 9000, 0.4))
	w.runCommand("chunk put events distant.parquet --range 9000:9001 --allow-schema-change")
	for key := range int64(2) {
		w.writeFile("near.parquet", encodeValue(t, key, 0.4))
		assert.Contains(t, w.runFailingCommand("chunk put events near.parquet --range %d:%d --force", key, key+1), changedColumnMessage)
	}
	w.writeFile("next.parquet", encodeValue(t, 9001, 0.4))
	w.runCommand("chunk put events next.parquet --range 9001:9002")
}

func TestUnreadableReplacedObjectDelaysNoChangeForEver(t *testing.T) {
	c := startImportCluster(t)
	content := encodeKeys(t, 0, 10, true, 0)
	c.writeManifest("former-0", 0, 10, content)
	c.runCommand(forcedImport)
	c.writeManifest("former-1", 10, 20, encodeKeys(t, 10, 20, true, 0))
	c.runCommand(forcedImport)
	c.failsFormerObjects.Store(true)

	c.writeFile("objects/moved", content)
	c.writeFile("manifest.jsonl", fmt.Sprintf("start,end,url,size,sha256\n0,10,%s/moved,%d,%x\n", c.originURL, len(content), sha256.Sum256([]byte(content))))
	c.runCommand(forcedImport)
	c.writeManifest("correction", 10, 20, encodeKeys(t, 10, 20, true, 1))
	c.hideFormerChunks(func() { c.requireRefusal("--allow-shrink") })
	c.runCommand(forcedImport + " --allow-shrink")
}

func TestChunkOfNullsDoesNotConnectTwoTypes(t *testing.T) {
	c := startPythonCluster(t, "pyarrow.parquet")
	c.runScript("e2e/testdata/write_null_columns.py", c.objectDirectory)
	c.runCommand("dataset create nulls --replicas 1")
	importFile := func(name string, key int) string {
		c.writeFile("list.csv", fmt.Sprintf("%d,%d,%s/%s.parquet\n", key, key+1, c.originURL, name))
		c.writeFile("manifest.jsonl", c.runCommand("chunk manifest list.csv"))
		return "chunk import nulls manifest.jsonl --wait"
	}
	c.runCommand("%s", importFile("first", 0))
	assert.Contains(t, c.runFailingCommand("%s", importFile("nulls", 1)), `column "memo" has the type NULL, expected STRING`)
	c.runCommand("%s --allow-schema-change", importFile("nulls", 1))
	assert.Contains(t, c.runFailingCommand("%s", importFile("number", 2)), `column "memo" has the type INT64, expected NULL`)
	c.runCommand("%s --allow-schema-change", importFile("text", 2))
}
