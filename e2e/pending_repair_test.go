package e2e

import (
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestRerunOfARepairJoinsItsPendingChange(t *testing.T) {
	w := newWorkspace(t)
	dev := w.startDev("--workers", "1", "--gateways", "1", "--set", "cycle=100ms")
	w.runCommand("dataset create events --replicas 1")
	rows := buildRows(0, 100, 0)
	w.writeFile("rows.jsonl", rows)
	const put = "chunk put events rows.jsonl --range 0:100"
	w.runCommand(put + " --wait")
	objectPath := "cluster/data/origin/objects" + strings.TrimPrefix(w.listChunks()[0].URL, dev.getNode("origin").URL)
	require.NoError(t, os.Remove(w.getPath(objectPath)))
	w.writeFile(objectPath, strings.Repeat("x", len(rows)))
	// One worker cannot reach this floor, so the repair stays pending.
	w.runCommand("dataset set events --replicas 2")
	for range 2 {
		assert.Contains(t, w.runCommand(put), "change 2 is pending")
	}
	w.runCommand("dataset set events --replicas 1")
	waitUntil(t, "the repair is visible", func() bool { return strings.Contains(w.runCommand("change status 2"), "is visible") })
	assert.Contains(t, w.runCommand("change status 1"), "needs --after 1")
	assert.NotContains(t, w.runCommand("change status 2"), "--after", "a repair stamps no key")
}
