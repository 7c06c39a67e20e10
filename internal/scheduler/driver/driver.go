// Package driver runs package schedulercore, which has no I/O, on a real clock and a Raft node.
//
// One mutex serializes the core's events with the reads of the API. Other packages reach the core and
// the state only through a View, which exists while that mutex is held. Nothing blocks on the network
// or the disk under it, so no client, peer or disk can delay a cycle.
package driver

import (
	"context"
	"fmt"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fathom-archive/chunksched/internal/base/timeline"
	"github.com/fathom-archive/chunksched/internal/scheduler/consensus"
	"github.com/fathom-archive/chunksched/internal/scheduler/process"
	"github.com/fathom-archive/chunksched/internal/scheduler/schedulercore"
)

// Driver is the core with everything that shares its mutex.
type Driver struct {
	// WorkerQueue and GatewayQueue run the events of nodes.
	WorkerQueue, GatewayQueue EventQueue

	process    *process.Process
	metrics    metrics
	logRecords chan logRecord
	// isInitialized follows the committed state.
	isInitialized atomic.Bool
	// hasRefusedWorker is passed to the core at its next tick.
	hasRefusedWorker atomic.Bool

	// applyMutex is also held during Machine.Apply. It guards the checkpoints and snapshots of the state, whose
	// readers would otherwise get one batch for each cycle of a busy leader.
	applyMutex sync.Mutex

	mutex   sync.Mutex
	machine *schedulercore.Machine
	core    *schedulercore.Core
	// leadership is nil unless the core is the leader. Each period has its own pointer.
	leadership *consensus.Leadership

	startTime time.Time
	timer     *time.Timer
	// timerDeadline is when the timer fires. It can precede timerSetAt, the start of the event that set it.
	timerDeadline, timerSetAt time.Duration

	// appliedAt is when the commit of the newest number was passed to the state machine.
	appliedAt time.Time
	// lastCommandAt is the same for any command.
	lastCommandAt time.Time

	// progress, if not nil, is closed at the next event that can advance a change.
	progress chan struct{}
	// archiveProgress, if not nil, is closed once the archiveState differs from watchedArchive.
	archiveProgress chan struct{}
	watchedArchive  archiveState

	// hasProposedCycle is set by the current event; planDuration is the length of that event.
	hasProposedCycle bool
	planDuration     time.Duration
}

// New returns a driver whose core has machine. The core calls output only in an event, and
// output passes Propose on to the driver.
func New(process *process.Process, config schedulercore.Config, machine *schedulercore.Machine, output schedulercore.Output) *Driver {
	d := &Driver{
		process: process, metrics: newMetrics(process), logRecords: make(chan logRecord, maxQueuedLogRecords),
		machine: machine, core: schedulercore.New(config, machine, output, 0), startTime: time.Now(), timer: time.NewTimer(0),
	}
	d.WorkerQueue.driver, d.GatewayQueue.driver = d, d
	return d
}

// OpenNode sets the Node of the process. The mutex keeps the node's callbacks from running before that.
func (d *Driver) OpenNode(config consensus.Config) (err error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.process.Node, err = consensus.Open(config)
	return err
}

// IsInitialized reports whether the state has a cluster ID, and the process its settings and revocations.
func (d *Driver) IsInitialized() bool { return d.isInitialized.Load() }

// ObserveRefusedWorker tells the core, at its next tick, that the scheduler is overloaded. It does not block.
func (d *Driver) ObserveRefusedWorker() { d.hasRefusedWorker.Store(true) }

// RunEvent calls the core under the mutex, and then advances the timer if necessary.
func (d *Driver) RunEvent(event func(View)) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	defer crashOnPanic()
	now := time.Since(d.startTime)
	event(d.newView(now))
	if d.hasProposedCycle {
		d.hasProposedCycle, d.planDuration = false, time.Since(d.startTime)-now
	}
	if deadline := d.core.NextDeadline(); deadline < d.timerDeadline {
		d.timerDeadline, d.timerSetAt = deadline, now
		d.timer.Reset(deadline - time.Since(d.startTime))
	}
}

// crashOnPanic keeps net/http from recovering a panic of the core, which would
// leave a half-updated core running. It never returns after a panic.
func crashOnPanic() {
	if value := recover(); value != nil {
		message := fmt.Sprintf("%v\n%s", value, debug.Stack())
		go func() { panic(message) }()
		select {}
	}
}

// RunTimers runs the core's ticks until ctx ends.
func (d *Driver) RunTimers(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-d.timer.C:
		}
		d.RunEvent(func(view View) {
			if d.leadership != nil && view.Now >= d.timerDeadline {
				d.metrics.timerDelaySeconds.Observe((view.Now - max(d.timerDeadline, d.timerSetAt)).Seconds())
			}
			d.timerDeadline = timeline.Never
			if d.hasRefusedWorker.Swap(false) {
				d.core.ObserveOverload()
			}
			d.core.Tick(view.Now)
			// The tick has passed the reports of this scheduler's own gateways to its leader.
			view.NotifyProgress()
		})
	}
}

// HandleLeadership begins or ends the core's period as the leader.
func (d *Driver) HandleLeadership(leadership consensus.Leadership) {
	d.RunEvent(func(view View) {
		d.leadership = nil
		if leadership.IsLeader {
			d.leadership = &leadership
			d.core.BecomeLeader(leadership.Term, view.Now)
		} else {
			d.core.StepDown(view.Now)
		}
		view.NotifyProgress()
	})
}
