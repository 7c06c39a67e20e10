package e2e

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"regexp"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/chunk/format/formattest"
	"github.com/fathom-archive/chunksched/internal/cli/localcluster"
)

type valueRow[Value any] struct {
	Key   int64 `parquet:"key"`
	Value Value `parquet:"value"`
}

func encodeValue[Value any](t *testing.T, key int64, value Value) string {
	return formattest.EncodeParquet(t, []valueRow[Value]{{key, value}})
}

const changedColumnMessage = `column "value" has the type DOUBLE, expected INT64`

func TestPutRefusesAChangedSchema(t *testing.T) {
	w := newWorkspace(t)
	w.startDev("--workers", "1", "--gateways", "1")
	w.runCommand("dataset create events --replicas 1")
	w.writeFile("first.parquet", encodeValue(t, 0, int64(1)))
	w.writeFile("second.parquet", encodeValue(t, 1, 0.4))
	w.runCommand("chunk put events first.parquet --range 0:1")
	assert.Contains(t, w.runFailingCommand("chunk put events second.parquet --range 1:2"), changedColumnMessage)
	w.runCommand("chunk put events first.parquet --range 0:1 --wait")
	w.writeFile("other.parquet", formattest.BuildParquet(t, 0, 1))
	assert.Contains(t, w.runFailingCommand("chunk put events other.parquet --range 0:1 --force --allow-shrink"), `column "value" is missing`)
	require.Len(t, w.listChunks(), 1)

	w.runCommand("chunk put events second.parquet --range 1:2 --allow-schema-change --wait")
	w.writeFile("third.parquet", encodeValue(t, 2, 0.5))
	w.runCommand("chunk put events third.parquet --range 2:3 --wait")
	w.writeFile("first.parquet", encodeValue(t, 0, int64(2)))
	w.runCommand("chunk put events first.parquet --range 0:1 --force --wait")
	assert.Len(t, w.listChunks(), 3)
}

func TestImportWithAChangedSchemaFails(t *testing.T) {
	w := newWorkspace(t)
	origin := httptest.NewServer(http.FileServer(http.Dir(w.getPath("objects"))))
	t.Cleanup(origin.Close)
	cluster, _ := w.openCluster(localcluster.Config{OriginURL: origin.URL})
	addNode(t, cluster, newWorkerSpec())
	w.runCommand("dataset create events --replicas 1")
	list := "start,end,url\n"
	for key, content := range []string{encodeValue(t, 0, int64(1)), encodeValue(t, 1, int64(2)), encodeValue(t, 2, 0.4)} {
		w.writeFile(fmt.Sprint("objects/", key), content)
		list += fmt.Sprintf("%d,%d,%s/%d\n", key, key+1, origin.URL, key)
	}
	w.writeFile("list.csv", list)
	complete := w.runCommand("chunk manifest list.csv --jobs 1")
	minimal := regexp.MustCompile(`,"(blake3|format|schema_hash)":"\w+"`).ReplaceAllString(complete, "")
	for _, manifest := range []string{complete, minimal} {
		w.writeFile("manifest.jsonl", manifest)
		assert.Contains(t, w.runFailingCommand("chunk import events manifest.jsonl --atomic --wait"), changedColumnMessage)
		require.Empty(t, w.listChunks())
	}
	assert.Contains(t, w.runFailingCommand("chunk import events manifest.jsonl --wait"), changedColumnMessage)
	waitUntil(t, "the two chunks with the first schema are visible", func() bool { return len(w.listChunks()) == 2 })
	w.runCommand("chunk import events manifest.jsonl --allow-schema-change --wait")
	assert.Len(t, w.listChunks(), 3)
}

func TestWritersOfOneTableAgreeOnItsSchema(t *testing.T) {
	c := startPythonCluster(t, "duckdb, pyarrow.parquet")
	c.runScript("e2e/testdata/write_same_table.py")
	c.writeFile("list.csv", fmt.Sprintf("0,1,%[1]s/0.parquet\n1,2,%[1]s/1.parquet\n2,3,%[1]s/2.parquet\n", c.originURL))
	hashes := regexp.MustCompile(`"schema_hash":"\w+"`).FindAllString(c.runCommand("chunk manifest list.csv --local %s=.", c.originURL), -1)
	require.Len(t, hashes, 3)
	assert.Len(t, slices.Compact(hashes), 1)
}

func TestEmptyBatchWithOtherColumnsIsNoReferenceByItself(t *testing.T) {
	type keyRow struct {
		Key int64 `parquet:"key"`
	}
	w := newWorkspace(t)
	w.startDev("--workers", "1", "--gateways", "1")
	w.runCommand("dataset create events --replicas 1")
	w.writeFile("first.parquet", encodeValue(t, 0, int64(1)))
	w.writeFile("empty.parquet", formattest.EncodeParquet(t, []keyRow{}))
	w.writeFile("changed.parquet", encodeValue(t, 3, 0.4))
	w.writeFile("next.parquet", encodeValue(t, 3, int64(2)))
	w.runCommand("chunk put events first.parquet --range 0:1 --wait")
	w.runCommand("chunk put events empty.parquet --range 1:2 --allow-empty --allow-schema-change --wait")
	w.runCommand("chunk put events empty.parquet --range 2:3 --allow-empty --wait")
	assert.Contains(t, w.runFailingCommand("chunk put events changed.parquet --range 3:4 --wait"), "the schema differs")
	w.runCommand("chunk put events next.parquet --range 3:4 --wait")
	assert.Len(t, w.listChunks(), 4)
}
