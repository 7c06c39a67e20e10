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

// replaceNodesUnderQueries restarts the nodes of each role in turn with this tree's binary,
// as docs/deployment.md says, and requires revision 0 of 1,000 rows from every query.
// afterRestart runs after each node is ready again.
func (w workspace) replaceNodesUnderQueries(dev *devCluster, roles []string, afterRestart func(restarted node)) {
	t := w.t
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
		target.Command = append([]string{binaryPath}, target.Command[1:]...)
		w.startNode(&target)
		waitUntilNodeIsReady(t, target)
		afterRestart(target)
	}

	for _, role := range roles {
		for index, target := range dev.listNodes(role) {
			switch role {
			case "scheduler":
				w.waitUntilSchedulersAreRestartable()
				if w.getStatus().Leader == target.Name {
					w.runCommand("leader transfer")
				}
			case "gateway":
				selected.Store(&gateways[1-index])
			}
			restartNode(target)
		}
	}
	waitUntil(t, "every read is proven", func() bool {
		waitForAnswers()
		return w.areAllReadsProven()
	})
	waitForAnswers()
	isFinished.Store(true)
	require.NoError(t, load.Wait())
}

func (w workspace) waitUntilSchedulersAreRestartable() {
	waitUntil(w.t, "every scheduler is safe to restart", func() bool {
		schedulers := w.getStatus().Schedulers
		return schedulers[0].SafeToRestart && schedulers[1].SafeToRestart && schedulers[2].SafeToRestart
	})
}

func (w workspace) areAllReadsProven() bool {
	status := runJSONCommand[map[string]any](w, "status")
	return status["versions_without_root"] == 0.0
}

var documentedUpgradeOrder = []string{"origin", "gateway", "scheduler", "worker"}

func TestRollingRestartFailsNoQuery(t *testing.T) {
	w := newWorkspace(t)
	dev := w.startDev("--workers", "4", "--gateways", "2")
	w.runCommand("dataset create events")
	w.putRows(1000, 0)
	w.replaceNodesUnderQueries(dev, documentedUpgradeOrder, func(node) {})
	w.putRows(1000, 1)
	require.Equal(t, buildRows(0, 1000, 1), w.runCommand("query events --from 0 --to 1000"))
}
