package e2e

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/lab/testenv"
)

func TestRerunWithDefaultFlagsKeepsLaterChanges(t *testing.T) {
	w := newWorkspace(t)
	dev := w.startDev("--workers", "3", "--gateways", "1")
	w.runCommand("dataset create events")
	manifest := manifestHeader
	for start := 0; start < 40; start += 10 {
		manifest += w.storeObject(dev, fmt.Sprint("part-", start), start, start+10, buildRows(start, start+10, 0))
	}
	w.writeFile("manifest.csv", manifest)
	w.writeFile("first.jsonl", buildRows(0, 10, 1))
	w.writeFile("second.jsonl", buildRows(0, 10, 2))
	w.writeFile("refill.jsonl", buildRows(30, 40, 3))
	const (
		importManifest = "chunk import events manifest.csv --wait"
		putFirst       = "chunk put events first.jsonl --range 0:10 --wait"
		deleteLast     = "chunk delete events --range 30:40 --wait"
	)
	queryAll := func() string { return w.runCommand("query events --from 0 --to 40 --allow-gaps") }
	for _, command := range []string{importManifest, putFirst, strings.Replace(putFirst, "first", "second", 1), deleteLast} {
		w.runCommand("%s", command)
		assert.Contains(t, w.runCommand("%s", command), "changes nothing")
	}

	assert.Regexp(t, "^nothing was imported\n.*\n.*skips 2 outdated chunks.*\n.*chunk 0:10 is outdated", w.runCommand(importManifest))
	assert.Contains(t, w.runCommand(importManifest+" --json"), `"skipped_count": 2`)
	assert.Regexp(t, "chunk 0:10 is outdated.*--force", w.runFailingCommand(importManifest+" --atomic"))
	assert.Regexp(t, "chunk 0:10 is outdated.*--force", w.runFailingCommand(putFirst))
	w.writeFile("undo.csv", manifestHeader+w.storeObject(dev, "part-0", 0, 10, buildRows(0, 10, 0)))
	assert.Regexp(t, "nothing was imported.*chunk 0:10 is outdated.*change revert", w.runFailingCommand("chunk import events undo.csv --wait"))
	assert.Equal(t, buildRows(0, 10, 2)+buildRows(10, 30, 0), queryAll())

	w.runCommand("chunk put events refill.jsonl --range 30:40 --wait")
	assert.Regexp(t, "would remove chunk 30:40.*--force", w.runFailingCommand(deleteLast))
	w.runCommand(putFirst + " --force")
	assert.Equal(t, buildRows(0, 10, 1)+buildRows(10, 30, 0)+buildRows(30, 40, 3), queryAll())
	w.runCommand(deleteLast + " --force")
	assert.Contains(t, w.runCommand(importManifest+" --force"), "adds 2 chunks")
	assert.Equal(t, buildRows(0, 40, 0), queryAll())
}

func TestIdempotencyKeyNeverHidesAFailureOrOtherContents(t *testing.T) {
	w := newWorkspace(t)
	dev := w.startDev("--workers", "3", "--gateways", "1")
	w.runCommand("dataset create events")
	w.runCommand("pause downloads")
	first, second := w.storeObject(dev, "first", 0, 10, buildRows(0, 10, 0)), w.storeObject(dev, "second", 10, 20, buildRows(10, 20, 0))
	w.writeFile("one.csv", manifestHeader+first)
	w.writeFile("two.csv", manifestHeader+first+second)
	const importBoth = "chunk import events two.csv --idempotency-key job"
	assert.Equal(t, w.runCommand(importBoth), w.runCommand(importBoth))
	assert.Contains(t, w.runFailingCommand("chunk import events one.csv --idempotency-key job"), "other contents")

	w.runCommand("change cancel 2")
	assert.Regexp(t, "change 2 was cancelled.*new --idempotency-key", w.runFailingCommand(importBoth))
	assert.Contains(t, w.runCommand("change status 2"), "cancelled")
}

func TestChangedManifestWithAnExpectationKeepsALaterDeletion(t *testing.T) {
	w := newWorkspace(t)
	dev := w.startWithRows(1, 1, "heartbeat_interval=2s")
	manifest := manifestHeader + w.storeObject(dev, "first", 0, 100, buildRows(0, 100, 1)) + w.storeObject(dev, "second", 100, 200, buildRows(100, 200, 1))
	w.writeFile("job.csv", manifest)
	const command = "chunk import events job.csv --expect 1 --wait"
	w.restartSchedulers(dev, func() { require.Contains(t, w.runFailingCommand("%s --timeout 1s", command), "timed out") })
	w.putChunk(100, 200, 2)
	w.runCommand("chunk delete events --range 100:200 --wait")
	w.writeFile("job.csv", manifest+w.storeObject(dev, "third", 200, 300, buildRows(200, 300, 1)))
	assert.Contains(t, w.runFailingCommand("%s", command), "is outdated")
}

func TestRefusedRerunOfAnImportCommitsNothing(t *testing.T) {
	w := newWorkspace(t)
	dev := w.startWithRows(1, 1, "heartbeat_interval=2s")
	w.writeFile("job.csv", manifestHeader+w.storeObject(dev, "first", 100, 200, buildRows(100, 200, 1))+w.storeObject(dev, "second", 200, 300, buildRows(200, 300, 1)))
	const command = "chunk import events job.csv"
	w.restartSchedulers(dev, func() { require.Contains(t, w.runFailingCommand("%s --timeout 1s", command), "timed out") })
	w.writeFile("forced.jsonl", buildRows(200, 300, 2))
	w.runCommand("chunk put events forced.jsonl --range 200:300 --force --wait")
	for _, flags := range []string{"--dry-run", "--dry-run --atomic", "--wait"} {
		assert.Contains(t, w.runFailingCommand("%s %s", command, flags), "is outdated", flags)
	}
	markerPaths := w.listMarkers("change-*")
	require.Len(t, markerPaths, 1)
	require.NoError(t, os.Remove(markerPaths[0]))
	assert.Contains(t, w.runFailingCommand("%s", command), "is outdated", "the refusal did not record the beginning")
	w.writeFile("first.jsonl", buildRows(100, 200, 3))
	w.runCommand("chunk put events first.jsonl --range 100:200 --expect 0")
}

func (w workspace) restoreOnEmptyDisks(dev *devCluster) {
	w.loseSchedulerDisks(dev)
	w.runCommand("restore cluster.backup")
	waitUntil(w.t, "the restore has finished", func() bool { return !w.getStatus().Restoring })
}

func TestRetryOfAWhollySkippedImportKeepsARestoredCorrection(t *testing.T) {
	w := newWorkspace(t)
	dev := w.startWithRows(1, 1, "heartbeat_interval=1s")
	manifest := manifestHeader + w.storeObject(dev, "first", 0, 100, buildRows(0, 100, 1))
	w.writeFile("job.csv", manifest)
	finishImport := w.startStalledCommand("import", "job.pipe", "--atomic=false", manifest)
	w.putChunk(0, 100, 2)
	w.runCommand("backup cluster.backup")
	require.Contains(t, finishImport(), "every chunk was skipped")
	w.restoreOnEmptyDisks(dev)
	assert.Contains(t, w.runFailingCommand("chunk import events job.csv"), "is outdated")
}

func TestWhollySkippedImportCanBeRepeatedAfterARestore(t *testing.T) {
	testenv.ExpectFailure(t, `chunk 100:200 is outdated: version \d+ was submitted after its first import began`)
	w := newWorkspace(t)
	dev := w.startWithRows(1, 1, "heartbeat_interval=1s")
	w.runCommand("backup cluster.backup")
	w.writeFile("job.csv", manifestHeader+w.storeObject(dev, "first", 100, 200, buildRows(100, 200, 1)))
	w.putChunk(100, 200, 0)
	w.runCommand("chunk import events job.csv --wait")
	w.putChunk(100, 200, 2)
	require.Contains(t, w.runFailingCommand("chunk import events job.csv"), "every chunk was skipped")
	w.restoreOnEmptyDisks(dev)
	w.putChunk(100, 200, 0)
	w.runCommand("chunk import events job.csv")
}

func TestChangedReplacementThatSharesOnlyCurrentChunksKeepsALaterPut(t *testing.T) {
	w := newWorkspace(t)
	dev := w.startWithRows(1, 1, "heartbeat_interval=2s")
	manifest := manifestHeader + w.storeObject(dev, "current", 100, 200, buildRows(100, 200, 1))
	w.writeFile("job.csv", manifest)
	w.runCommand("chunk import events job.csv --wait")
	w.putChunk(400, 500, 1)
	const command = "chunk import events job.csv --allow-shrink --wait --replace"
	w.restartSchedulers(dev, func() { require.Contains(t, w.runFailingCommand("%s 100:400 --timeout 1s", command), "timed out") })
	w.putChunk(200, 300, 2)
	manifest += w.storeObject(dev, "new", 300, 400, buildRows(300, 400, 1))
	w.writeFile("job.csv", manifest)
	for range 2 {
		assert.Contains(t, w.runFailingCommand("%s 100:400", command), "would remove chunk 200:300")
	}
	// Chunk 400:500 precedes the first run.
	w.runCommand("%s 300:500", command)
}

func TestRefusedRerunOfAChangedReplacementIsRecorded(t *testing.T) {
	w := newWorkspace(t)
	dev := w.startWithRows(1, 1, "heartbeat_interval=2s")
	manifest := manifestHeader + w.storeObject(dev, "first", 100, 200, buildRows(100, 200, 1))
	w.writeFile("first.csv", manifest)
	manifest += w.storeObject(dev, "second", 200, 300, buildRows(200, 300, 1))
	w.writeFile("current.csv", manifest)
	w.writeFile("new.csv", manifest+w.storeObject(dev, "third", 300, 400, buildRows(300, 400, 1)))
	w.runCommand("chunk import events current.csv --wait")
	const command = "chunk import events --replace 100:500 --allow-shrink"
	w.restartSchedulers(dev, func() {
		for _, name := range []string{"first.csv", "current.csv", "new.csv"} {
			require.Contains(t, w.runFailingCommand("%s %s --timeout 1s", command, name), "timed out")
		}
	})
	w.putChunk(400, 500, 2)
	for range 2 {
		for _, name := range []string{"current.csv", "new.csv"} {
			assert.Contains(t, w.runFailingCommand("%s %s", command, name), "would remove chunk 400:500")
		}
		for _, path := range w.listMarkers("change-*") {
			require.NoError(t, os.Remove(path))
		}
	}
}
