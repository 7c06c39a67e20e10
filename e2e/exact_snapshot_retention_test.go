package e2e

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestCopiesOutlastEveryAcceptedQueryOfAnExactSnapshot(t *testing.T) {
	const maxQueryDuration = 15 * time.Second
	w := newWorkspace(t)
	dev := w.startDev("--workers", "1", "--gateways", "1", "--set", "heartbeat_interval=300ms", "--set", "grace_window=3s", "--set", "max_query_duration="+maxQueryDuration.String())
	w.runCommand("dataset create events --replicas 1")
	// The answer exceeds the socket buffers, so a query runs until its deadline unless the client reads.
	const keyCount = 1_200_000
	w.putRows(keyCount, 1)
	// A worker keeps a copy that it is sending, so the replaced chunk follows the one in which the query blocks.
	putLastChunk := func(revision int) uint64 {
		w.writeFile("last.jsonl", buildRows(keyCount, keyCount+10, revision))
		return runJSONCommand[struct{ Snapshot uint64 }](w, "chunk put events last.jsonl --range %d:%d --force --wait", keyCount, keyCount+10).Snapshot
	}
	snapshot := putLastChunk(1)
	path := filepath.Join(dev.getNode("worker-1").DataDirectory, "chunks", w.listChunks()[1].SHA256)
	require.FileExists(t, path)
	putLastChunk(2)
	url := fmt.Sprintf("%s/v1/datasets/events/rows?allow_stale=true&snapshot=%d", dev.getNode("gateway-1").URL, snapshot)
	var lastAcceptedAt time.Time
	var runningBody io.Closer = http.NoBody
	defer func() { runningBody.Close() }()
	waitUntil(t, "the replaced copy is deleted", func() bool {
		startedAt := time.Now()
		if response, err := httpClient.Get(url); err == nil { //nolint:bodyclose // It becomes endedBody or runningBody.
			var endedBody io.Closer = response.Body
			if response.StatusCode == http.StatusOK {
				lastAcceptedAt, runningBody, endedBody = startedAt, response.Body, runningBody
			}
			endedBody.Close()
		}
		_, err := os.Stat(path)
		return errors.Is(err, os.ErrNotExist)
	})
	require.False(t, lastAcceptedAt.IsZero(), "no query was accepted")
	require.GreaterOrEqual(t, time.Since(lastAcceptedAt), maxQueryDuration, "the copy was deleted within max_query_duration of an accepted query")
}
