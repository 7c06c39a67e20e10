package e2e

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

var failoverCount = flag.Int("failovers", 0, "number of leader failures of each kind that TestMeasureFailover times")

// TestMeasureFailover logs times, and asserts only that no query fails. SIGSTOP
// stands for a lost machine, whose connections are not reset.
func TestMeasureFailover(t *testing.T) {
	if *failoverCount == 0 {
		t.Skip("a measurement: pass -failovers N")
	}
	for _, signal := range []syscall.Signal{syscall.SIGKILL, syscall.SIGSTOP} {
		t.Run(signal.String(), func(t *testing.T) {
			w := newWorkspace(t)
			dev := w.startDev("--gateways", "6", "--set", "cycle=1s") // The product's default, which dev shortens.
			w.runCommand("dataset create events")
			w.putRows(100, 0)
			defer startReaders(t, dev)()
			schedulers := map[string]*node{}
			for _, scheduler := range dev.listNodes("scheduler") {
				schedulers[scheduler.Name] = &scheduler
			}
			for round := range *failoverCount {
				time.Sleep(3*time.Second + rand.N(2*time.Second)) // Varies the phase of the timers.
				leader := schedulers[w.getStatus().Leader]
				w.measureFailover(leader, signal, dev.listNodes("gateway"), round+1)
				if signal == syscall.SIGSTOP {
					killNode(t, *leader)
				}
				w.startNode(leader)
				w.waitUntilSchedulersRecover()
			}
		})
	}
}

// measureFailover creates a dataset right after the failure, and times its way to each gateway.
func (w workspace) measureFailover(leader *node, signal syscall.Signal, gateways []node, round int) {
	start := time.Now()
	require.NoError(w.t, syscall.Kill(leader.PID, signal))
	w.runCommand("dataset create round-%d", round)
	committed, served := time.Since(start), map[string]time.Duration{}
	waitUntil(w.t, "each gateway has the dataset", func() bool {
		for _, gateway := range gateways {
			response, err := httpClient.Get(fmt.Sprintf("%s/v1/datasets/round-%d/chunks", gateway.URL, round))
			require.NoError(w.t, err)
			response.Body.Close()
			if response.StatusCode == http.StatusOK && served[gateway.Name] == 0 {
				served[gateway.Name] = time.Since(start)
			}
		}
		return len(served) == len(gateways)
	})
	times := slices.Sorted(maps.Values(served))
	w.t.Logf("committed %.2fs, first gateway %.2fs, last gateway %.2fs", committed.Seconds(), times[0].Seconds(), times[len(times)-1].Seconds())
}
