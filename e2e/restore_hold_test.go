package e2e

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestPendingChangesOfABackupWaitForTheRepeatedCancellations(t *testing.T) {
	w := newWorkspace(t)
	dev := w.startWithRows(2, 2, "heartbeat_interval=1s")
	w.runCommand("pause downloads")
	w.writeFile("cancelled.jsonl", buildRows(0, 100, 1))
	w.writeFile("kept.jsonl", buildRows(100, 200, 0))
	cancelled := runJSONCommand[changeStatus](w, "chunk put events cancelled.jsonl --range 0:100")
	kept := runJSONCommand[changeStatus](w, "chunk put events kept.jsonl --range 100:200")
	w.runCommand("backup cluster.backup")
	w.runCommand("change cancel %d", cancelled.ID)
	w.loseSchedulerDisks(dev)
	w.runCommand("restore cluster.backup")
	waitUntil(t, "the restore has finished", func() bool { return !w.getStatus().Restoring })
	w.runCommand("resume downloads")
	waitUntil(t, "the change is downloaded and held", func() bool {
		return strings.Contains(w.runCommand("change status %d", cancelled.ID), "resume deletions")
	})
	w.runCommand("change cancel %d", cancelled.ID)
	w.runCommand("resume deletions")
	w.runCommand("change status %d --wait", kept.ID)
	assert.Equal(t, buildRows(0, 200, 0), w.runCommand("query events"))
}

func TestRevertOfAPendingChangeOfABackupCanBeRepeated(t *testing.T) {
	w := newWorkspace(t)
	dev := w.startWithRows(2, 2, "heartbeat_interval=1s")
	expected := w.runCommand("query events")
	w.runCommand("pause downloads")
	w.writeFile("reverted.jsonl", buildRows(0, 100, 1))
	reverted := runJSONCommand[changeStatus](w, "chunk put events reverted.jsonl --range 0:100")
	w.runCommand("backup cluster.backup")
	w.loseSchedulerDisks(dev)
	w.runCommand("restore cluster.backup")
	waitUntil(t, "the restore has finished", func() bool { return !w.getStatus().Restoring })
	w.runCommand("resume downloads")
	w.runCommand("change revert %d --wait", reverted.ID)
	assert.Equal(t, expected, w.runCommand("query events"))
}
