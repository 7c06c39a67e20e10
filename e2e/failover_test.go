package e2e

import (
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/base/ports"
)

// observation is the revision that one answer had.
type observation struct {
	snapshot uint64
	revision int
}

// readContinuously queries a gateway until isStopped is set. Each answer must be
// one whole revision, and no snapshot may be older than the one before.
func readContinuously(t *testing.T, gateway node, rowCount int, isStopped *atomic.Bool) (observations []observation) {
	for previous := uint64(0); !isStopped.Load(); time.Sleep(time.Millisecond) {
		rows, snapshot, err := fetchRows(gateway, rowCount)
		var revision int
		_, _ = fmt.Sscanf(rows, `{"key":0,"revision":%d}`, &revision)
		if !assert.NoError(t, err) || !assert.GreaterOrEqual(t, snapshot, previous) ||
			!assert.True(t, rows == buildRows(0, rowCount, revision), "snapshot %d has a partial or mixed answer", snapshot) {
			break
		}
		observations, previous = append(observations, observation{snapshot, revision}), snapshot
	}
	return observations
}

func TestAnswersStayCompleteWhileAWorkerAndTheLeaderDie(t *testing.T) {
	const rowCount = 5000
	w := newWorkspace(t)
	dev := w.startDev("--set", "heartbeat_interval=1s")
	w.runCommand("dataset create events")
	firstSnapshots := []uint64{w.putRows(rowCount, 0)}
	require.Equal(t, buildRows(10, 20, 0), w.runCommand("query events --from 10 --to 20"))

	var isStopped atomic.Bool
	var readers sync.WaitGroup
	stopReaders := func() { isStopped.Store(true); readers.Wait() }
	defer stopReaders()
	gateways := dev.listNodes("gateway")
	observations := make([][]observation, len(gateways))
	for index, gateway := range gateways {
		readers.Go(func() { observations[index] = readContinuously(t, gateway, rowCount, &isStopped) })
	}
	correctChunk := func() {
		revision := len(firstSnapshots)
		firstSnapshots = append(firstSnapshots, w.putRows(rowCount, revision))
		for _, gateway := range gateways {
			rows, _, err := fetchRows(gateway, 3)
			require.NoError(t, err)
			require.Equal(t, buildRows(0, 3, revision), rows, "%s after --wait", gateway.Name)
		}
	}

	correctChunk()
	killNode(t, dev.getNode(w.listChunks()[0].Replicas[0].Worker))
	correctChunk()
	oldLeader := w.getStatus().Leader
	killNode(t, dev.getNode(oldLeader))
	correctChunk()
	correctChunk()
	assert.NotEqual(t, oldLeader, w.getStatus().Leader)
	assert.Equal(t, buildRows(0, rowCount, 4), w.runCommand("query events --from 0 --to %d", rowCount))

	stopReaders()
	for _, gatewayObservations := range observations {
		assert.NotEmpty(t, gatewayObservations)
		for _, seen := range gatewayObservations {
			require.GreaterOrEqual(t, seen.snapshot, firstSnapshots[seen.revision])
			if next := seen.revision + 1; next < len(firstSnapshots) {
				require.Less(t, seen.snapshot, firstSnapshots[next])
			}
		}
	}
}

func TestQueryFailsExplicitlyWithoutAnyReplica(t *testing.T) {
	w := newWorkspace(t)
	dev := w.startDev("--workers", "1", "--gateways", "1")
	w.runCommand("dataset create events --replicas 1")
	w.putRows(100, 0)
	killNode(t, dev.getNode("worker-1"))
	_, _, err := fetchRows(dev.getNode("gateway-1"), 100)
	assert.ErrorContains(t, err, "answered 50")
}

func TestCommandRestartsANodeWithAnEmptyDirectory(t *testing.T) {
	w := newWorkspace(t)
	dev := w.startDev("--workers", "1", "--gateways", "1")
	w.runCommand("dataset create events --replicas 1")
	w.putRows(100, 0)
	for _, name := range []string{w.getStatus().Leader, "worker-1", "gateway-1"} {
		target := dev.getNode(name)
		killNode(t, target)
		require.NoError(t, os.RemoveAll(target.DataDirectory))
		w.startProcess(target.Command...)
	}
	waitUntil(t, "the only worker has downloaded the chunk again", func() bool {
		rows, _, err := fetchRows(dev.getNode("gateway-1"), 100)
		return err == nil && assert.Equal(t, buildRows(0, 100, 0), rows)
	})
	waitUntil(t, "all schedulers have recovered", func() bool {
		schedulers := w.getStatus().Schedulers
		return schedulers[0].SafeToRestart && schedulers[1].SafeToRestart && schedulers[2].SafeToRestart
	})
}

func TestReopeningLosesNothing(t *testing.T) {
	w := newWorkspace(t)
	dev := w.startDev("--workers", "3", "--set", "repair_delay=7m")
	w.runCommand("dataset create events")
	w.putRows(100, 0)
	assert.Contains(t, w.runFailingCommand("dev --dir cluster"), "in use by another running cluster")

	expected := buildRows(0, 100, 0)
	for round, signal := range []syscall.Signal{syscall.SIGINT, syscall.SIGKILL} {
		// This change is acknowledged, but may not be visible when the cluster stops.
		end := 200 + 100*round
		w.writeFile("rows.jsonl", buildRows(end-100, end, 0))
		change := runJSONCommand[struct{ ID uint64 }](w, "chunk put events rows.jsonl --range %d:%d --force", end-100, end)
		snapshot := w.getStatus().Snapshot
		dev.stop(t, signal)
		assert.Contains(t, w.runFailingCommand("status"), "no cluster to connect to")

		reopened := w.startDev()
		require.Len(t, reopened.Nodes, len(dev.Nodes))
		assert.Equal(t, expected, w.runCommand("query events --from 0 --to %d", end-100))
		w.runCommand("change status %d --wait", change.ID)
		expected += buildRows(end-100, end, 0)
		assert.Equal(t, expected, w.runCommand("query events --from 0 --to %d", end))
		assert.Greater(t, w.getStatus().Snapshot, snapshot)
		assert.Equal(t, "7m0s\n", w.runCommand("config get repair_delay"))
		dev = reopened
	}
}

func TestReopeningSurvivesTheLossOfEveryPort(t *testing.T) {
	w := newWorkspace(t)
	dev := w.startDev("--workers", "1", "--gateways", "1")
	w.runCommand("dataset create events --replicas 1")
	w.putRows(100, 0)
	dev.stop(t, syscall.SIGINT)
	allocator := ports.NewAllocator()
	defer allocator.Release()
	for _, stopped := range dev.Nodes {
		_, address, _ := strings.Cut(stopped.URL, "://")
		// If this fails, another cluster has taken the port, which has the same effect.
		isReserved := allocator.Reclaim(address)
		if !isReserved {
			continue
		}
		if occupant, err := net.Listen("tcp", address); err == nil {
			server := &httptest.Server{Listener: occupant, Config: &http.Server{Handler: http.NotFoundHandler()}}
			server.Start()
			defer server.Close()
		}
	}
	require.NoError(t, os.RemoveAll(dev.getNode("worker-1").DataDirectory))

	reopened := w.startDev()
	assert.NotEqual(t, dev.getNode("origin").URL, reopened.getNode("origin").URL)
	waitUntil(t, "the worker has downloaded the chunk from the moved origin", func() bool {
		rows, _, err := fetchRows(reopened.getNode("gateway-1"), 100)
		return err == nil && assert.Equal(t, buildRows(0, 100, 0), rows)
	})
}
