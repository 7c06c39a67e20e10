package e2e

import (
	"fmt"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

// TestRollingRestartFailsNoQuery follows the upgrade procedure of docs/deployment.md.
func TestRollingRestartFailsNoQuery(t *testing.T) {
	w := newWorkspace(t)
	dev := w.startDev("--workers", "4", "--gateways", "2")
	w.runCommand("dataset create events")
	w.putRows(1000, 0)
	gateways, expected := dev.listNodes("gateway"), buildRows(0, 1000, 0)

	// selected is the gateway that a load balancer would send to.
	var selected atomic.Pointer[node]
	var answerCount atomic.Int64
	var isFinished atomic.Bool
	selected.Store(&gateways[0])
	load, loadContext := errgroup.WithContext(t.Context())
	load.Go(func() error {
		for ; !isFinished.Load() && loadContext.Err() == nil; time.Sleep(time.Millisecond) {
			if rows, _, err := fetchRows(*selected.Load(), 1000); err != nil {
				return err
			} else if rows != expected {
				return fmt.Errorf("an answer has %d bytes that differ from the expected %d", len(rows), len(expected))
			}
			answerCount.Add(1)
		}
		return nil
	})
	waitForAnswers := func() {
		target := answerCount.Load() + 2
		waitUntil(t, "two queries are answered", func() bool {
			if loadContext.Err() != nil {
				require.NoError(t, load.Wait())
			}
			return answerCount.Load() >= target
		})
	}
	restartNode := func(target node) {
		waitForAnswers()
		require.NoError(t, syscall.Kill(target.PID, syscall.SIGTERM))
		waitUntil(t, target.Name+" exits", func() bool { return syscall.Kill(target.PID, 0) != nil })
		waitForAnswers()
		w.startProcess(target.Command...)
		waitUntilNodeIsReady(t, target)
	}

	for _, scheduler := range dev.listNodes("scheduler") {
		waitUntil(t, "every scheduler is safe to restart", func() bool {
			schedulers := w.getStatus().Schedulers
			return schedulers[0].SafeToRestart && schedulers[1].SafeToRestart && schedulers[2].SafeToRestart
		})
		if w.getStatus().Leader == scheduler.Name {
			w.runCommand("leader transfer")
		}
		restartNode(scheduler)
	}
	restartNode(dev.listNodes("origin")[0])
	for index, gateway := range gateways {
		selected.Store(&gateways[1-index])
		restartNode(gateway)
	}
	for _, worker := range dev.listNodes("worker") {
		restartNode(worker)
	}
	waitForAnswers()
	isFinished.Store(true)
	require.NoError(t, load.Wait())
	w.putRows(1000, 1)
	require.Equal(t, buildRows(0, 1000, 1), w.runCommand("query events --from 0 --to 1000"))
}
