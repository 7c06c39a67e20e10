package e2e

import (
	"io"
	"net"
	"os"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// meteredRelay forwards TCP connections, and records what its target sends.
type meteredRelay struct {
	mutex sync.Mutex
	// firstRequestAt precedes every counted byte. A late relay can only lower the measured rate.
	firstRequestAt time.Time
	samples        []byteSample
}

type byteSample struct {
	elapsed   time.Duration
	byteCount int
}

func (r *meteredRelay) Write(data []byte) (int, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if !r.firstRequestAt.IsZero() {
		r.samples = append(r.samples, byteSample{time.Since(r.firstRequestAt), len(data)})
	}
	return len(data), nil
}

// serve starts the measurement at the first connection after isArmed is closed.
func (r *meteredRelay) serve(listener net.Listener, target string, isArmed <-chan struct{}) {
	for {
		client, err := listener.Accept()
		if err != nil {
			return
		}
		r.mutex.Lock()
		select {
		case <-isArmed:
			if r.firstRequestAt.IsZero() {
				r.firstRequestAt = time.Now()
			}
		default:
		}
		r.mutex.Unlock()
		server, err := net.Dial("tcp", target)
		if err != nil {
			client.Close()
			continue
		}
		go func() { _, _ = io.Copy(server, client); server.Close() }()
		go func() { _, _ = io.Copy(io.MultiWriter(r, client), server); client.Close() }()
	}
}

func TestDownloadFromAPeerKeepsBothBudgets(t *testing.T) {
	const cycle, cycleBudget, rowCount = 200 * time.Millisecond, 40_000, 30_000
	for name, test := range map[string]struct {
		limitedRole       string
		heartbeatInterval time.Duration
		// With killsAtOnce, the workers have no extended lease, so the sender must return within ten heartbeat intervals.
		killsAtOnce bool
	}{
		"sender":             {"sender", time.Second, false},
		"receiver":           {"receiver", time.Second, false},
		"all killed at once": {"sender", 4 * time.Second, true},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorkspace(t)
			marks := w.getPath("marks")
			w.environment = []string{"RUNTIME_DIRECTORY=" + marks}
			dev := w.startDev("--workers", "2", "--gateways", "1", "--set", "heartbeat_interval="+test.heartbeatInterval.String()+",cycle="+cycle.String())
			w.runCommand("dataset create events --replicas 2")
			w.putRows(rowCount, 0)
			receiver, sender, expected := dev.getNode("worker-1"), dev.getNode("worker-2"), buildRows(0, rowCount, 0)
			if test.killsAtOnce {
				w.waitForVotes(dev, marks)
				killNode(t, dev.getNode("origin"))
			} else {
				w.killArchiveStore(dev, marks)
			}
			for _, stopped := range []node{dev.getNode("gateway-1"), receiver, sender} {
				killNode(t, stopped)
			}
			require.NoError(t, os.RemoveAll(receiver.DataDirectory))
			time.Sleep(4 * test.heartbeatInterval) // The leader's last evidence expires.

			budgets := map[string]string{"sender": "100MB/s", "receiver": "100MB/s", test.limitedRole: "200kB/s"}
			relay, listener, isArmed := &meteredRelay{}, listenOnLoopback(t), make(chan struct{})
			go relay.serve(listener, getAddress(sender), isArmed)
			w.startNode(&sender, "--advertise-address", listener.Addr().String(), "--download-budget", budgets["sender"])
			waitUntilNodeIsReady(t, sender)
			close(isArmed)
			w.startNode(&receiver, "--download-budget", budgets["receiver"])
			waitUntilHolding(t, receiver, expected)

			relay.mutex.Lock()
			defer relay.mutex.Unlock()
			// Handshakes, HTTP headers and TLS records are outside the budget.
			const overheadBytes, overheadFactor = 16 << 10, 1.05
			totalBytes := 0
			for _, sample := range relay.samples {
				totalBytes += sample.byteCount
				limit := overheadBytes + overheadFactor*cycleBudget*float64(sample.elapsed/cycle+1)
				require.LessOrEqual(t, float64(totalBytes), limit, "bytes within %s", sample.elapsed)
			}
			assert.GreaterOrEqual(t, totalBytes, len(expected))
		})
	}
}
