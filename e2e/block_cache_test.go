package e2e

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestDefaultCacheFollowsCorrectionRevertAndDeletion(t *testing.T) {
	w := newWorkspace(t)
	w.usesCache = true
	gateway := w.startWithRows(3, 3, "heartbeat_interval=1s").listNodes("gateway")[0]
	requireRowsTwice := func(revision int) {
		t.Helper()
		hitCount := sumMetric(t, gateway, `gateway_cache_reads_total{result="hit"}`)
		for range 2 {
			rows, _, err := fetchRows(gateway, 100)
			require.NoError(t, err)
			require.Equal(t, buildRows(0, 100, revision), rows)
		}
		require.Greater(t, sumMetric(t, gateway, `gateway_cache_reads_total{result="hit"}`), hitCount)
	}
	requireRowsTwice(0)
	w.writeFile("rows.jsonl", buildRows(0, 100, 1))
	correction := runJSONCommand[struct{ ID uint64 }](w, "chunk put events rows.jsonl --range 0:100 --force --wait")
	requireRowsTwice(1)
	w.runCommand("change revert %d --wait", correction.ID)
	requireRowsTwice(0)
	w.runCommand("chunk delete events --range 0:100 --force --wait")
	_, _, err := fetchRows(gateway, 100)
	assert.ErrorContains(t, err, "range_gap")
}
