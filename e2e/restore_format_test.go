package e2e

import (
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestUndoingARestoreReturnsTheFormat(t *testing.T) {
	w := newWorkspace(t)
	w.startWithRows(1, 1, "cycle=100ms")
	w.runCommand("backup rows.backup")
	w.runCommand("dataset delete events --wait")
	w.runCommand("dataset create events --replicas 1")
	w.writeFile("chunk.bin", "no rows")
	w.runCommand("chunk put events chunk.bin --range 0:100 --format opaque --wait")
	w.runCommand("backup opaque.backup")
	restoreRows := func(flags string) (changeID string) {
		output := w.runCommand("restore rows.backup %s", flags)
		assert.Equal(t, flags == "", strings.Contains(w.runCommand("dataset list"), "jsonl"), "only a visible restore sets the format")
		return regexp.MustCompile(`change (\d+)`).FindStringSubmatch(output)[1]
	}

	changeID := restoreRows("")
	assert.NotContains(t, w.runCommand("change status %s", changeID), "--after", "--after refuses a restore")
	w.runCommand("change revert %s --wait", changeID)
	assert.Contains(t, w.runCommand("dataset list"), "opaque", "after a revert")

	restoreRows("")
	w.runCommand("restore opaque.backup")
	assert.Contains(t, w.runCommand("dataset list"), "opaque", "after another restore")

	// One worker cannot reach this floor, so the restore stays pending.
	w.runCommand("dataset set events --replicas 2")
	w.runCommand("change cancel %s", restoreRows("--wait=false"))
	assert.Contains(t, w.runCommand("dataset list"), "opaque", "after a cancellation")
}
