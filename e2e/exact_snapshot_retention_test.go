package e2e

import (
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestCopiesOutlastEveryAcceptedQueryOfAnExactSnapshot(t *testing.T) {
	const maxQueryDuration = 15 * time.Second
	w := newWorkspace(t)
	dev := w.startDev("--workers", "1", "--gateways", "1", "--set", "heartbeat_interval=300ms", "--set", "grace_window=3s", "--set", "max_query_duration="+maxQueryDuration.String())
	w.runCommand("dataset create events --replicas 1")
	snapshot := w.putRows(10, 1)
	w.putRows(10, 2)
	url := fmt.Sprintf("%s/v1/datasets/events/rows?allow_stale=true&snapshot=%d", dev.getNode("gateway-1").URL, snapshot)
	var lastAcceptedAt time.Time
	waitUntil(t, "the replaced copy is deleted", func() bool {
		startedAt := time.Now()
		if response, err := httpClient.Get(url); err == nil {
			if response.Body.Close(); response.StatusCode == http.StatusOK {
				lastAcceptedAt = startedAt
			}
		}
		return !slices.Contains(readCopies(dev.getNode("worker-1")), buildRows(0, 10, 1))
	})
	require.False(t, lastAcceptedAt.IsZero(), "no query was accepted")
	require.GreaterOrEqual(t, time.Since(lastAcceptedAt), maxQueryDuration, "the copy was deleted within max_query_duration of an accepted query")
}
