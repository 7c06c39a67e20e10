package e2e

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/client"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// TestMeasurePublisherFailover logs the time from a scheduler's SIGSTOP until the next
// acknowledgement of a client that was already connected.
func TestMeasurePublisherFailover(t *testing.T) {
	if *failoverCount == 0 {
		t.Skip("a measurement: pass -failovers N")
	}
	// Index 0 is the leader.
	for name, test := range map[string]struct{ connectedIndex, silentIndex int }{
		"its leader": {0, 0}, "its follower": {1, 1}, "the leader behind its follower": {2, 0},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorkspace(t)
			dev := w.startDev("--workers", "1", "--gateways", "1", "--set", "cycle=1s")
			var durations []time.Duration
			for round := range *failoverCount {
				schedulers, leader := dev.listNodes("scheduler"), w.getStatus().Leader
				leaderIndex := slices.IndexFunc(schedulers, func(scheduler node) bool { return scheduler.Name == leader })
				schedulers[0], schedulers[leaderIndex] = schedulers[leaderIndex], schedulers[0]
				config, err := client.LoadConfig(w.getPath("cluster", "client.yaml"))
				require.NoError(t, err)
				config.Schedulers = nil
				for offset := range schedulers {
					config.Schedulers = append(config.Schedulers, getAddress(schedulers[(test.connectedIndex+offset)%len(schedulers)]))
				}
				publisher, err := client.New(config)
				require.NoError(t, err)
				_, err = publisher.GetSettings(t.Context())
				require.NoError(t, err)
				time.Sleep(time.Second + rand.N(time.Second))

				start, silent := time.Now(), schedulers[test.silentIndex]
				require.NoError(t, syscall.Kill(silent.PID, syscall.SIGSTOP))
				_, err = publisher.CreateDataset(t.Context(), &pb.Dataset{Name: fmt.Sprint("round-", round), Replicas: 1})
				durations = append(durations, time.Since(start).Round(10*time.Millisecond))
				require.NoError(t, syscall.Kill(silent.PID, syscall.SIGCONT))
				require.NoError(t, err)
				publisher.Close()
				w.waitUntilSchedulersRecover()
			}
			slices.Sort(durations)
			t.Log(durations)
		})
	}
}
