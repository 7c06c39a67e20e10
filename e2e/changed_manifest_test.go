package e2e

import (
	"fmt"
	"os"

	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestRerunOfAnImportWithAChangedManifestKeepsALaterCorrection(t *testing.T) {
	w := newWorkspace(t)
	dev := w.startWithRows(1, 1, "heartbeat_interval=2s")
	storeManifest := func(name string, records ...[2]int) {
		manifest := manifestHeader
		for _, record := range records {
			start, revision := record[0], record[1]
			manifest += w.storeObject(dev, fmt.Sprint(start, "-", revision), start, start+100, buildRows(start, start+100, revision))
		}
		w.writeFile(name+".csv", manifest)
	}
	manifests := map[string][][2]int{
		"gained": {{0, 1}}, "lost": {{200, 1}, {300, 1}}, "changed": {{400, 1}, {500, 1}}, "skipped": {{600, 1}, {700, 1}}, "refused": {{900, 1}},
	}
	w.restartSchedulers(dev, func() {
		for name, records := range manifests {
			storeManifest(name, records...)
			require.Contains(t, w.runFailingCommand("chunk import events %s.csv --timeout 1s", name), "timed out")
		}
	})
	for _, start := range []int{0, 200, 400, 500, 600, 900} {
		w.putChunk(start, start+100, 2)
	}

	storeManifest("gained", [2]int{0, 1}, [2]int{100, 1})
	w.runCommand("chunk import events gained.csv --wait")
	storeManifest("lost", [2]int{200, 1})
	assert.Contains(t, w.runFailingCommand("chunk import events lost.csv --wait"), "is outdated")
	// The changed record is newer than the correction of its range.
	storeManifest("changed", [2]int{400, 1}, [2]int{500, 3})
	w.runCommand("chunk import events changed.csv --wait")

	// The schedulers retain the beginning of a chunk that they have skipped or refused.
	w.runCommand("chunk import events skipped.csv --wait")
	assert.Contains(t, w.runFailingCommand("chunk import events refused.csv --atomic"), "is outdated")
	for _, path := range w.listMarkers("change-*") {
		require.NoError(t, os.Remove(path))
	}
	storeManifest("skipped", [2]int{0, 1}, [2]int{600, 1}, [2]int{800, 1}, [2]int{900, 1})
	w.runCommand("chunk import events skipped.csv --wait")

	for start, revision := range map[int]int{0: 2, 100: 1, 200: 2, 400: 2, 500: 3, 600: 2, 700: 1, 800: 1, 900: 2} {
		assert.True(t, buildRows(start, start+100, revision) == w.runCommand("query events --from %d --to %d", start, start+100), "chunk %d lacks revision %d", start, revision)
	}
}

func TestRerunOfARepartitionWithAChangedRecordKeepsALaterCorrection(t *testing.T) {
	w := newWorkspace(t)
	dev := w.startWithRows(1, 1, "heartbeat_interval=2s")
	first := manifestHeader + w.storeObject(dev, "first", 0, 50, buildRows(0, 50, 1))
	w.writeFile("split.csv", first+w.storeObject(dev, "second", 50, 100, buildRows(50, 100, 1)))
	const command = "chunk import events split.csv --replace 0:100 --wait"
	w.restartSchedulers(dev, func() { require.Contains(t, w.runFailingCommand("%s --timeout 1s", command), "timed out") })
	w.putChunk(0, 100, 2)
	w.writeFile("split.csv", first+w.storeObject(dev, "third", 50, 100, buildRows(50, 100, 3)))
	assert.Contains(t, w.runFailingCommand("%s", command), "is outdated")
	assert.Equal(t, buildRows(0, 100, 2), w.runCommand("query events"))
	w.runCommand("%s --force", command)
}

func TestRerunOfAMoveWithAChangedManifestKeepsALaterMove(t *testing.T) {
	w := newWorkspace(t)
	dev := w.startWithRows(1, 1, "heartbeat_interval=2s")
	storeManifest := func(name, otherRecords string) {
		w.writeFile(name+".csv", manifestHeader+w.storeObject(dev, name, 0, 100, buildRows(0, 100, 1))+otherRecords)
	}
	importManifest := func(name, otherRecords string) (currentURL string) {
		storeManifest(name, otherRecords)
		w.runCommand("chunk import events %s.csv --wait", name)
		return w.listChunks()[0].URL
	}
	importManifest("original", "")
	storeManifest("failed", "")
	w.restartSchedulers(dev, func() {
		require.Contains(t, w.runFailingCommand("chunk import events failed.csv --timeout 1s"), "timed out")
	})
	assert.Contains(t, importManifest("later", ""), "/later")
	assert.Contains(t, importManifest("failed", w.storeObject(dev, "gained", 100, 200, buildRows(100, 200, 1))), "/later")
	assert.Contains(t, importManifest("newest", ""), "/newest")
}
