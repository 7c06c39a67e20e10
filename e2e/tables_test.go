package e2e

import (
	"encoding/json"
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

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
