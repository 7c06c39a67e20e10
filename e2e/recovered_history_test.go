package e2e

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/protocol/generation"
)

func TestRecoveryKeepsSnapshotsCursorsAndTheChangeFeed(t *testing.T) {
	w := newWorkspace(t)
	dev := w.startWithRows(3, 2, "heartbeat_interval=1s")
	gateway := dev.getNode("gateway-1")
	w.putChunk(100, 200, 0)
	former := w.putRows(100, 1)
	fetchPath := func(status int, format string, values ...any) string {
		return requireResponse(t, "GET", gateway.URL+"/v1/datasets/events/"+fmt.Sprintf(format, values...), "", status)
	}
	fetchCursor := func(format string, values ...any) string {
		var page struct {
			NextCursor string `json:"next_cursor"`
		}
		require.NoError(t, json.Unmarshal([]byte(fetchPath(http.StatusOK, format, values...)), &page))
		return page.NextCursor
	}
	listingCursor, feedCursor := fetchCursor("chunks?limit=1"), fetchCursor("changes?since=%d", former)
	secondPage := fmt.Sprintf(`"chunks":[{"start":100,"end":200,"version":%d,`, w.listChunks()[1].Version)
	w.putChunk(100, 200, 2)
	skipped := w.getStatus().Snapshot + generation.GetFirstNumber(1)

	w.rebootSchedulers(dev.getSchedulers(), os.RemoveAll)
	w.waitForEpoch(1)
	w.putChunk(200, 300, 3)
	for _, isRestarted := range []bool{false, true} {
		if isRestarted {
			killNode(t, gateway)
			w.startNode(&gateway)
			waitUntilNodeIsReady(t, gateway)
		}
		assert.Equal(t, buildRows(0, 100, 1)+buildRows(100, 200, 0), fetchPath(http.StatusOK, "rows?snapshot=%d", former))
		assert.Contains(t, fetchPath(http.StatusOK, "chunks?limit=1&cursor=%s", listingCursor), secondPage)
		assert.Contains(t, fetchPath(http.StatusOK, "changes?cursor=%s", feedCursor), `"ranges":[{"start":100,"end":300}]`)
		assert.Contains(t, fetchPath(http.StatusGone, "rows?snapshot=%d", skipped), "snapshot")
	}
}
