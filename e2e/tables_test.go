package e2e

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"strings"
	"testing"
	"testing/fstest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/chunk/format"
	"github.com/fathom-archive/chunksched/internal/chunk/format/formattest"
	"github.com/fathom-archive/chunksched/internal/cli/localcluster"
)

func getTableURL(t *testing.T, gateway node, dataset, table string) string {
	var page struct{ Chunks []struct{ URL string } }
	require.NoError(t, json.Unmarshal([]byte(requireResponse(t, "GET", fmt.Sprintf("%s/v1/datasets/%s/chunks?table=%s", gateway.URL, dataset, table), "", 200)), &page))
	return page.Chunks[0].URL
}

func TestPutPublishesADirectoryAsTables(t *testing.T) {
	w := newWorkspace(t)
	cluster, gateway := w.openCluster(localcluster.Config{})
	addNode(t, cluster, newWorkerSpec())
	w.runCommand("dataset create events --replicas 1")
	logs := formattest.BuildRandomRows(0, 2000, 1)
	for _, directory := range []string{"old.parquet", "new"} {
		w.writeFile(directory+"/blocks.parquet", encodeValue(t, 0, int64(1)))
		w.writeFile(directory+"/logs.jsonl", logs)
	}
	assert.Contains(t, w.runFailingCommand("chunk put events new --range 0:1000"), "logs.jsonl: line 1001: key 1000 is outside")
	w.runCommand("chunk put events old.parquet --range 0:2000 --wait")
	w.runCommand("chunk put events new --range 0:2000 --wait") // The same bytes need no base.
	assert.Equal(t, logs, requireResponse(t, "GET", getTableURL(t, gateway, "events", "logs"), "", 200))

	w.writeFile("new/blocks.parquet", encodeValue(t, 0, 0.4))
	assert.Contains(t, w.runFailingCommand("chunk put events new --range 0:2000 --force"), `column "value" of table "blocks" has the type DOUBLE, expected INT64`)
	w.writeFile("partial/logs.jsonl", logs)
	assert.Contains(t, w.runFailingCommand("chunk put events partial --range 0:2000 --force"), `table "blocks" is missing`)
	w.writeFile("partial/blocks.parquet", encodeValue(t, 0, int64(1)))
	w.writeFile("partial/small.jsonl", buildRows(0, 10, 0))
	w.runCommand("chunk put events partial --range 0:2000 --force --allow-schema-change --wait")
	w.writeFile("partial/small.jsonl", "")
	assert.Contains(t, w.runFailingCommand("chunk put events partial --range 0:2000 --force"), `table "small": only 0`)
	w.runCommand("chunk put events old.parquet --range 0:2000 --force --allow-schema-change --wait")
	assert.Contains(t, w.runFailingCommand("chunk put events partial/logs.jsonl --range 0:2000 --force"), "has the format zip")

	corrected := encodeValue(t, 0, int64(2))
	w.writeFile("new/blocks.parquet", corrected)
	assert.Contains(t, w.runCommand("chunk put events new --range 0:2000 --force --base old.parquet --wait"), "its patch has")
	assert.Equal(t, corrected, requireResponse(t, "GET", getTableURL(t, gateway, "events", "blocks"), "", 200))

	w.runCommand("dataset create files --replicas 1 --format opaque")
	assert.Contains(t, w.runFailingCommand("chunk put files new --range 0:2000"), "has the format opaque")
}

func TestImportCannotTruncateATable(t *testing.T) {
	w := newWorkspace(t)
	origin := httptest.NewServer(http.FileServer(http.Dir(w.getPath("objects"))))
	t.Cleanup(origin.Close)
	cluster, gateway := w.openCluster(localcluster.Config{OriginURL: origin.URL})
	addNode(t, cluster, newWorkerSpec())
	w.runCommand("dataset create events --replicas 1")
	// describeObject returns the record of a chunk whose table blocks ends at blocksEnd.
	describeObject := func(start, end, blocksEnd, revision int) string {
		var object bytes.Buffer
		require.NoError(t, format.PackTables(&object, fstest.MapFS{
			"logs.jsonl":   {Data: []byte(formattest.BuildRandomRows(start, end, 1))},
			"blocks.jsonl": {Data: []byte(buildRows(start, blocksEnd, revision))},
		}))
		name := fmt.Sprint(start, "-", end, "-", blocksEnd, "-", revision)
		w.writeFile("objects/"+name, object.String())
		return fmt.Sprintf("%d,%d,%s/%s\n", start, end, origin.URL, name)
	}
	writeManifest := func(records ...string) {
		w.writeFile("list.csv", "start,end,url\n"+strings.Join(records, ""))
		w.writeFile("manifest.jsonl", w.runCommand("chunk manifest list.csv --jobs 1"))
	}
	const importCommand = "chunk import events manifest.jsonl --force --wait"
	writeManifest(describeObject(0, 2000, 20, 0))
	w.runCommand(importCommand)

	writeManifest(describeObject(0, 2000, 2, 1))
	for _, flags := range []string{"", " --allow-schema-change"} {
		assert.Contains(t, w.runFailingCommand("%s%s", importCommand, flags), `table "blocks": only`)
	}
	writeManifest(describeObject(0, 1000, 2, 1), describeObject(1000, 2000, 1002, 1))
	assert.Contains(t, w.runFailingCommand(importCommand+" --atomic --replace 0:2000"), `table "blocks": only`)
	assert.Equal(t, buildRows(0, 20, 0), requireResponse(t, "GET", getTableURL(t, gateway, "events", "blocks"), "", 200))

	// The chunks of a split count together, so the second one may have no block.
	writeManifest(describeObject(0, 1000, 20, 1), describeObject(1000, 2000, 1000, 1))
	w.runCommand(importCommand + " --atomic --replace 0:2000")
	writeManifest(describeObject(0, 1000, 2, 2))
	w.runCommand(importCommand + " --allow-shrink")
	assert.Equal(t, buildRows(0, 2, 2), requireResponse(t, "GET", getTableURL(t, gateway, "events", "blocks"), "", 200))

	// A missing object can be replaced, but waives no guard.
	require.NoError(t, os.Remove(w.getPath("objects", "0-1000-2-2")))
	writeManifest(describeObject(0, 1000, 0, 3))
	assert.Contains(t, w.runFailingCommand(importCommand), "--allow-shrink")
	w.runCommand(importCommand + " --allow-shrink")
}

func TestExampleIndexerFollowsAReorganization(t *testing.T) {
	w := newWorkspace(t)
	w.startDev("--workers", "3", "--gateways", "2")
	binary := w.getPath("example-indexer")
	output, err := exec.Command("go", "build", "-o", binary, "../examples/indexer").CombinedOutput()
	require.NoError(t, err, "%s", output)
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	output, err = w.newCommand(ctx, binary, "--config", w.getPath("cluster", "client.yaml")).CombinedOutput()
	require.NoError(t, err, "%s", output)
	logs := map[int]string{}
	for line := range strings.Lines(string(output)) {
		var from, to, height int
		if _, err := fmt.Sscanf(line, "replace %d:%d", &from, &to); err == nil {
			maps.DeleteFunc(logs, func(height int, _ string) bool { return height >= from && height < to })
			continue
		}
		_, err := fmt.Sscanf(line, "log %d", &height)
		require.NoError(t, err, line)
		logs[height] += line
	}
	assert.Equal(t, map[int]string{7: "log 7 a7 700\n", 17: "log 17 b17 1700\n", 27: "log 27 b27 2700\n"}, logs)

	const query = "query chain --table logs --where address:0x07,0x08 --where amount:700,1800 --fields block_hash"
	assert.Equal(t, "{\"block_hash\":\"a7\"}\n{\"block_hash\":\"b18\"}\n", w.runCommand(query))
	assert.Contains(t, w.runFailingCommand(query+",hash"), `unknown field: "hash" is none of "height", "block_hash"`)
}
