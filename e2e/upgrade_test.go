package e2e

import (
	"context"
	"fmt"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

// queryLoad requires revision 0 of 1,000 rows from every query, until it is stopped.
type queryLoad struct {
	t *testing.T
	// selected is the gateway that a load balancer would send to.
	selected    atomic.Pointer[node]
	answerCount atomic.Int64
	isFinished  atomic.Bool
	group       *errgroup.Group
	ctx         context.Context
}

func startQueryLoad(t *testing.T, gateway node) *queryLoad {
	l, expected := &queryLoad{t: t}, buildRows(0, 1000, 0)
	l.selected.Store(&gateway)
	l.group, l.ctx = errgroup.WithContext(t.Context())
	l.group.Go(func() error {
		for ; !l.isFinished.Load() && l.ctx.Err() == nil; time.Sleep(time.Millisecond) {
			if rows, _, err := fetchRows(*l.selected.Load(), 1000); err != nil {
				return err
			} else if rows != expected {
				return fmt.Errorf("an answer has %d bytes that differ from the expected %d", len(rows), len(expected))
			}
			l.answerCount.Add(1)
		}
		return nil
	})
	return l
}

func (l *queryLoad) waitForAnswers() {
	target := l.answerCount.Load() + 2
	waitUntil(l.t, "two queries are answered", func() bool {
		if l.ctx.Err() != nil {
			require.NoError(l.t, l.group.Wait())
		}
		return l.answerCount.Load() >= target
	})
}

func (l *queryLoad) stop() {
	l.waitForAnswers()
	l.isFinished.Store(true)
	require.NoError(l.t, l.group.Wait())
}

// replaceNodes stops the targets together, starts this tree's binary in their place, and waits until they are ready.
func (w workspace) replaceNodes(load *queryLoad, targets ...*node) {
	load.waitForAnswers()
	for _, target := range targets {
		require.NoError(w.t, syscall.Kill(target.PID, syscall.SIGTERM))
	}
	for _, target := range targets {
		waitUntil(w.t, target.Name+" exits", func() bool { return syscall.Kill(target.PID, 0) != nil })
	}
	load.waitForAnswers()
	for _, target := range targets {
		w.upgradeNode(target)
	}
	for _, target := range targets {
		waitUntilNodeIsReady(w.t, *target)
	}
}

// replaceGateways takes each of two gateways out of the load in turn.
func (w workspace) replaceGateways(load *queryLoad, dev *devCluster) {
	gateways := dev.getNodes("gateway")
	for index, gateway := range gateways {
		load.selected.Store(new(*gateways[1-index]))
		w.replaceNodes(load, gateway)
	}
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

func TestRollingRestartFailsNoQuery(t *testing.T) {
	w := newWorkspace(t)
	dev := w.startDev("--workers", "4", "--gateways", "2")
	w.runCommand("dataset create events")
	w.putRows(1000, 0)
	load := startQueryLoad(t, dev.getNode("gateway-1"))
	for _, target := range dev.getNodes("origin", "worker") {
		w.replaceNodes(load, target)
	}
	for _, scheduler := range dev.getSchedulers() {
		w.waitUntilSchedulersAreRestartable()
		if w.getStatus().Leader == scheduler.Name {
			w.runCommand("leader transfer")
		}
		w.replaceNodes(load, scheduler)
	}
	w.replaceGateways(load, dev)
	load.stop()
	w.putRows(1000, 1)
	require.Equal(t, buildRows(0, 1000, 1), w.runCommand("query events --from 0 --to 1000"))
}
