package e2e

import (
	"fmt"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

type changeStatus struct {
	ID, Reverts   uint64
	State, Author string
	SubmittedAt   int64 `json:"submitted_at_unix_milliseconds"`
	EndedAt       int64 `json:"ended_at_unix_milliseconds"`
	Ranges        []struct{ Start, End int }
}

func (w workspace) listChanges(flags string) []changeStatus {
	return runJSONCommand[struct{ Changes []changeStatus }](w, "change list %s", flags).Changes
}

func TestRevertMovesNoBytesAndAppearsInTheHistory(t *testing.T) {
	w := newWorkspace(t)
	startedAt := time.Now().UnixMilli()
	dev := w.startWithRows(3, 3, "cycle=100ms")
	w.putRows(100, 1)
	w.putRows(100, 2)
	sumDownloads := func() (sum float64) {
		for _, worker := range dev.listNodes("worker") {
			sum += sumMetric(t, worker, "worker_downloaded_bytes_total")
		}
		return sum
	}
	downloadedBytes := sumDownloads()
	assert.Contains(t, w.runConflictingCommand("change revert 2"), "keys 0:100")
	reverted := runJSONCommand[struct{ Snapshot uint64 }](w, "change revert 3 --wait")
	w.runCommand("leader transfer")
	w.runConflictingCommand("change revert 2")
	w.runCommand("change revert 2 --based-on %d --wait", reverted.Snapshot)
	requireRevision(t, dev.listNodes("gateway")[0], 0)
	assert.Equal(t, downloadedBytes, sumDownloads())

	changes := w.listChanges("--since 1h")
	require.Len(t, changes, 5)
	assert.EqualValues(t, 2, changes[0].Reverts)
	for _, change := range changes {
		assert.Equal(t, "admin", change.Author)
		assert.Equal(t, []struct{ Start, End int }{{0, 100}}, change.Ranges)
		assert.IsNonDecreasing(t, []int64{startedAt, change.SubmittedAt, change.EndedAt, time.Now().UnixMilli()})
	}
	assert.Empty(t, w.listChanges("--since 1ms"))
}

func TestStatusNamesSilentGatewaysAndChunksBelowTheirFloor(t *testing.T) {
	w := newWorkspace(t)
	dev := w.startWithRows(3, 3, "heartbeat_interval=500ms")
	gateway := dev.listNodes("gateway")[0]
	killNode(t, gateway)
	killNode(t, dev.listNodes("worker")[0])
	waitUntil(t, "the gateway is silent", func() bool { return strings.Contains(w.runCommand("status"), "silent gateways (1): "+gateway.Name) })
	waitUntil(t, "the chunk is below its floor", func() bool { return w.getStatus().ChunksBelowFloor == 1 })
	w.runCommand("leader transfer")
	assert.Contains(t, w.runCommand("status"), "no gateway is in contact")
	assert.Regexp(t, gateway.Name+` .* silent`, w.runCommand("node list"))
	waitUntil(t, "the new leader lists the repair", func() bool {
		return regexp.MustCompile(`events +0:100 .* 2 of 3 .* left; .* replaced in \d`).MatchString(w.runCommand("chunk below-floor"))
	})
	w.runCommand("node mark-dead %s", gateway.Name)
	assert.NotContains(t, w.runCommand("node list"), gateway.Name)
}

func TestMissingObjectFailsAChangeWhoseBytesWorkersHold(t *testing.T) {
	w := newWorkspace(t)
	dev := w.startWithRows(3, 3, "heartbeat_interval=500ms")
	w.runCommand("dataset create copy")
	held := w.listChunks()[0]
	w.writeFile("manifest.csv", fmt.Sprintf("start,end,url,size,sha256\n0,100,%s/missing.jsonl,%d,%s\n", dev.listNodes("origin")[0].URL, held.Size, held.SHA256))
	for _, dataset := range []string{"copy", "events"} {
		assert.Contains(t, w.runFailingCommand("chunk import %s manifest.csv --force --wait", dataset), "failed")
	}
	assert.Equal(t, held.Version, w.listChunks()[0].Version)
}
