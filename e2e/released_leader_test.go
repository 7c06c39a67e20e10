package e2e

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestStalledFirstRunKeepsALaterCorrectionUnderAReleasedLeader(t *testing.T) {
	for commit := range releaseBuilders {
		t.Run(commit, func(t *testing.T) {
			w := newWorkspace(t)
			release := w.withRelease(commit)
			dev := release.startWithRows(1, 1, "heartbeat_interval=2s")
			manifest := manifestHeader + w.storeObject(dev, "stalled", 0, 100, buildRows(0, 100, 2)) + w.storeObject(dev, "appended", 100, 200, buildRows(100, 200, 0))
			finishPut, finishImport := w.startStalledPut("stalled.jsonl", 1), w.startStalledCommand("import", "stalled.pipe", "--atomic=false", manifest)
			// The first call of a command is concurrent with the opening of its file.
			time.Sleep(time.Second)
			release.putChunk(0, 100, 3)
			assert.Contains(t, finishPut(), "cannot be ordered")
			assert.Contains(t, finishImport(), "cannot be ordered")

			w.writeFile("rerun.jsonl", buildRows(0, 100, 1))
			assert.Contains(t, w.runFailingCommand("chunk put events rerun.jsonl --range 0:100"), "cannot be ordered")
			assert.Equal(t, buildRows(0, 100, 3), w.runCommand("query events"))

			// A stall without a later change refuses nothing.
			assert.NotContains(t, w.startStalledPut("correction.jsonl", 4)(), "cannot be ordered")
			assert.Equal(t, buildRows(0, 100, 4), w.runCommand("query events"))
		})
	}
}
