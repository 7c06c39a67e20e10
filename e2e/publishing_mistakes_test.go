package e2e

import (
	"strings"
	"testing"

	"github.com/parquet-go/parquet-go"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/client"
	"github.com/fathom-archive/chunksched/internal/chunk/format/formattest"
)

// An import submits through the API without reading the objects, so its cases test the
// checks of the schedulers and the workers.
func TestMistakenFilesDoNotReplaceRows(t *testing.T) {
	w := newWorkspace(t)
	dev := w.startDev("--workers", "3", "--gateways", "1")
	w.runCommand("dataset create events")
	w.putRows(100, 0)
	const page = "<html>502 Bad Gateway</html>\n"
	compressed := formattest.CompressGzip(t, buildRows(0, 100, 1))
	assert.Contains(t, w.runFailingCommand("chunk put events - --range 0:100 --force --wait"), "--allow-empty")
	for name, test := range map[string]struct{ content, putError, importError string }{
		"empty.jsonl":  {"", "--allow-empty", "--allow-empty"},
		"page":         {page, "has the format jsonl", "line 1"},
		"b.jsonl":      {page, "line 1", "line 1"},
		"cut.jsonl.gz": {compressed[:len(compressed)/2], "unexpected EOF", "line 1"},
		"a.parquet":    {formattest.BuildParquet(t, 0, 100), "has the format jsonl", "line 1"},
	} {
		w.requireRefusedFile(dev, name, test.content, test.putError, test.importError)
		require.Equal(t, buildRows(0, 100, 0), w.runCommand("query events"), name)
	}

	w.writeFile("a.jsonl.gz", compressed)
	w.writeFile("a.zst", formattest.CompressZstd(buildRows(0, 100, 2)))
	for arguments, expected := range map[string]string{"a.jsonl.gz": buildRows(0, 100, 1), "a.zst": buildRows(0, 100, 2), "- --allow-empty": ""} {
		w.runCommand("chunk put events %s --range 0:100 --force --wait", arguments)
		assert.Equal(t, expected, w.runCommand("query events"), arguments)
	}
	w.writeFile("data.bin", "binary")
	w.runCommand("chunk put events data.bin --range 0:100 --format opaque --allow-shrink --force --wait")
	assert.Equal(t, len("binary"), w.listChunks()[0].Size)
}

// requireRefusedFile puts and imports content as the chunk 0:100 of "events".
func (w workspace) requireRefusedFile(dev *devCluster, name, content, putError, importError string) {
	w.writeFile(name, content)
	w.writeFile("manifest.csv", manifestHeader+w.storeObject(dev, name, 0, 100, content))
	require.Contains(w.t, w.runFailingCommand("chunk put events %s --range 0:100 --force --wait", name), putError, name)
	require.Contains(w.t, w.runFailingCommand("chunk import events manifest.csv --allow-shrink --force --wait"), importError, name)
}

func TestIncompleteInputDoesNotReplaceRows(t *testing.T) {
	w := newWorkspace(t)
	dev := w.startDev("--workers", "1", "--gateways", "1")
	w.runCommand("dataset create events --replicas 1")
	w.putChunk(0, 100, 0)
	w.putChunk(100, 200, 0)
	w.writeFile("cut.jsonl", buildRows(0, 10, 1))
	w.writeFile("cut.csv", manifestHeader+w.storeObject(dev, "cut", 0, 100, buildRows(0, 10, 1))+w.storeObject(dev, "next", 200, 300, buildRows(200, 300, 1)))
	w.writeFile("first.csv", manifestHeader+w.storeObject(dev, "first", 0, 100, buildRows(0, 100, 2)))
	for command, expected := range map[string]string{
		"put events cut.jsonl --range 0:100":      "only 230 B would replace all 2.4 kB of the keys 0:100",
		"import events cut.csv":                   "only 230 B would replace all 2.4 kB of the keys 0:100",
		"import events first.csv --replace 0:200": "the keys 100:200 would be removed",
	} {
		assert.Contains(t, w.runFailingCommand("chunk %s --force --wait", command), expected)
	}
	require.Equal(t, buildRows(0, 200, 0), w.runCommand("query events"))

	w.runCommand("chunk import events cut.csv --allow-shrink --force --wait")
	w.runCommand("chunk import events first.csv --replace 0:200 --allow-shrink --force --wait")
	assert.Contains(t, w.runCommand("chunk import events cut.csv --skip-conflicts --wait"), "skips 1 chunk", "a rerun replaces nothing")
	assert.Equal(t, buildRows(0, 100, 2)+buildRows(200, 300, 1), w.runCommand("query events --allow-gaps"))
}

func TestTruncatedFileDoesNotReplaceAPendingChunk(t *testing.T) {
	w := newWorkspace(t)
	w.startDev("--workers", "1", "--gateways", "1")
	w.runCommand("dataset create events --replicas 1")
	w.runCommand("pause downloads")
	w.writeFile("rows.jsonl", buildRows(0, 100, 0))
	w.runCommand("chunk put events rows.jsonl --range 0:100")
	w.writeFile("cut.jsonl", buildRows(0, 10, 1))
	w.runConflictingCommand("chunk put events cut.jsonl --range 0:100 --force")
}

func TestRefusedPutHasNoEffectOnLaterCommands(t *testing.T) {
	w := newWorkspace(t)
	w.startDev("--workers", "1", "--gateways", "1")
	w.runCommand("dataset create events --replicas 1")
	w.putChunk(0, 100, 0)
	w.writeFile("small.jsonl", buildRows(0, 10, 1))
	assert.Contains(t, w.runFailingCommand("chunk put events small.jsonl --range 0:100 --force"), "--allow-shrink")
	assert.Contains(t, w.runConflictingCommand("chunk put events small.jsonl --range 0:100 --expect 0"), "expected to replace")
	w.runCommand("chunk delete events --range 0:100 --force --wait")
	w.runCommand("chunk put events small.jsonl --range 0:100 --force --wait")
	assert.Equal(t, buildRows(0, 10, 1), w.runCommand("query events"))
}

func TestOpaqueChunkWaitsForTheFormatOfTheFirstChunk(t *testing.T) {
	w := newWorkspace(t)
	dev := w.startDev("--workers", "3", "--gateways", "1", "--capacity", "1MB")
	w.runCommand("dataset create events")
	// The first chunk stays pending, because it cannot fit.
	rows := buildRows(1000, 100_000, 0)
	require.Greater(t, len(rows), 1<<20)
	w.writeFile("first.csv", manifestHeader+w.storeObject(dev, "first", 1000, 100_000, rows))
	w.runCommand("chunk import events first.csv")
	w.writeFile("page", "<html>404</html>")
	// The detection of the first format can precede the client's check, the submission, or the detection of the second.
	assert.Regexp(t, `has the format jsonl|line 1: invalid JSON|has the format opaque, and dataset "events" has jsonl`, w.runFailingCommand("chunk put events page --range 100:200 --wait --timeout 30s"))
	w.putChunk(200, 300, 0)
}

func TestFirstChunkWithAnExcessiveSizeBlocksNoOpaqueChunk(t *testing.T) {
	w := newWorkspace(t)
	dev := w.startDev("--workers", "3", "--gateways", "1", "--capacity", "1MB")
	record := w.storeObject(dev, "first", 0, 100, strings.Repeat("\x00", 2_000_000))
	w.writeFile("second", "\x00second")
	for dataset, size := range map[string]string{"exact": ",2000000,", "mistaken": ",1000000000000,"} {
		w.runCommand("dataset create %s", dataset)
		w.writeFile("first.csv", manifestHeader+strings.Replace(record, ",2000000,", size, 1))
		w.runCommand("chunk import %s first.csv", dataset)
		w.runCommand("chunk put %s second --range 100:200 --wait --timeout 30s", dataset)
	}
}

func TestReleasedClientShrinksAChunkOnlyWithForce(t *testing.T) {
	w := newWorkspace(t)
	w.startDev("--workers", "1", "--gateways", "1")
	w.writeFile("whole.jsonl", buildRows(0, 100, 0))
	w.writeFile("corrected.jsonl", buildRows(0, 100, 1))
	w.writeFile("truncated.jsonl", buildRows(0, 10, 2))
	for _, commit := range []string{"b376605", "673dc45"} {
		release := w.withRelease(commit)
		w.runCommand("dataset create events-%s --replicas 1", commit)
		release.runCommand("chunk put events-%s whole.jsonl --range 0:100 --wait", commit)
		getVersion := func() int {
			return runJSONCommand[struct{ Chunks []chunk }](w, "chunk list events-%s", commit).Chunks[0].Version
		}
		release.runCommand("chunk put events-%s corrected.jsonl --range 0:100 --expect %d --force --wait", commit, getVersion())
		assert.Contains(t, release.runFailingCommand("chunk put events-%s truncated.jsonl --range 0:100 --expect %d", commit, getVersion()), "--force in an earlier release")
		release.runCommand("chunk put events-%s truncated.jsonl --range 0:100 --expect %d --force --wait", commit, getVersion())
	}
}

func TestInvalidParquetIsNotPublished(t *testing.T) {
	w := newWorkspace(t)
	dev := w.startDev("--workers", "3", "--gateways", "1")
	w.runCommand("dataset create events")
	valid := formattest.BuildParquet(t, 0, 100)
	withoutBounds := formattest.EncodeParquet(t, []struct{ Key int64 }{{7000}}, parquet.SkipPageBounds("Key"))
	for _, extension := range []string{".parquet", ""} {
		w.requireRefusedFile(dev, "cut"+extension, valid[:len(valid)-10], "it is truncated", "it is truncated")
		w.requireRefusedFile(dev, "other"+extension, formattest.BuildParquet(t, 7000, 8000), "key 7000 is outside", "key 7000 is outside")
		w.requireRefusedFile(dev, "unbounded"+extension, withoutBounds, "key 7000 is outside", "key 7000 is outside")
	}
	require.Empty(t, w.listChunks())
	w.writeFile("valid.parquet", valid)
	w.runCommand("chunk put events valid.parquet --range 0:100 --wait")
	assert.Equal(t, len(valid), w.listChunks()[0].Size)
}

func TestQueryWithoutBoundsReadsEveryRowOrReportsAGap(t *testing.T) {
	w := newWorkspace(t)
	dev := w.startDev("--workers", "3", "--gateways", "1")
	w.runCommand("dataset create events")
	manifest := manifestHeader
	for name, start := range map[string]int{"first": -10, "middle": 0, "last": 10} {
		manifest += w.storeObject(dev, name, start, start+10, buildRows(start, start+10, 0))
	}
	w.writeFile("manifest.csv", manifest)
	w.runCommand("chunk import events manifest.csv --wait")
	cluster, err := client.Open(w.getPath("cluster", "client.yaml"))
	require.NoError(t, err)
	defer cluster.Close()
	rows, _, err := cluster.ReadRows(t.Context(), client.Query{Dataset: "events"})
	require.NoError(t, err)
	assert.Equal(t, buildRows(-10, 20, 0), string(rows))
	assert.Equal(t, buildRows(5, 20, 0), w.runCommand("query events --from 5"))

	w.runCommand("chunk delete events --range 0:10 --force --wait")
	_, _, err = cluster.ReadRows(t.Context(), client.Query{Dataset: "events"})
	assert.ErrorContains(t, err, "[0, 10)")
	assert.Contains(t, w.runFailingCommand("query events"), "[0, 10)")
	assert.Equal(t, buildRows(-10, 0, 0)+buildRows(10, 20, 0), w.runCommand("query events --allow-gaps"))
	assert.Contains(t, w.runFailingCommand("query events --from 10 --to %d", client.DatasetEnd), "[20, ")
}

func TestRowsOfAnotherFormatAreRefusedBeforeAnyData(t *testing.T) {
	w := newWorkspace(t)
	dev := w.startWithRows(1, 1, "cycle=100ms")
	w.writeFile("other.bin", "no rows")
	w.runCommand("chunk put events other.bin --format opaque --range 100:200 --wait")
	for _, method := range []string{"GET", "HEAD"} {
		requireResponse(t, method, dev.getNode("gateway-1").URL+"/v1/datasets/events/rows", "", 422)
	}
}
