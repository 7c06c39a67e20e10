package scheduler

import (
	"context"
	"fmt"
	"runtime/debug"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/fathom-archive/chunksched/internal/base/ctxtime"
	"github.com/fathom-archive/chunksched/internal/base/timeline"
	"github.com/fathom-archive/chunksched/internal/protocol/settings"
	"github.com/fathom-archive/chunksched/internal/scheduler/consensus"
	"github.com/fathom-archive/chunksched/internal/scheduler/schedulercore"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// driver is the core with everything that shares its mutex. Nothing blocks on
// the network or the disk while the mutex is held.
type driver struct {
	workerQueue, gatewayQueue eventQueue

	// applyMutex is also held during Machine.Apply. It guards the views of the state, whose
	// readers would otherwise get one batch for each cycle of a busy leader.
	applyMutex sync.Mutex

	mutex   sync.Mutex
	machine *schedulercore.Machine
	core    *schedulercore.Core
	// leadership is nil unless the core is the leader. Each period has its own pointer.
	leadership *consensus.Leadership
	// archiveSession is that of the last term in which this scheduler led, or nil.
	archiveSession *archiveSession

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

	// hasProposedCycle is set by the current event; planDuration is the length of that event.
	hasProposedCycle bool
	planDuration     time.Duration

	streams      map[schedulercore.StreamID]*outbox
	lastStreamID schedulercore.StreamID
	// lastGatewayUpdate lets the streams of one broadcast share an encoding.
	lastGatewayUpdate *sharedUpdate
}

// runEvent calls the core under the mutex, and then advances the timer if necessary.
func (s *server) runEvent(event func(now time.Duration)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	defer crashOnPanic()
	now := time.Since(s.startTime)
	event(now)
	if s.hasProposedCycle {
		s.hasProposedCycle, s.planDuration = false, time.Since(s.startTime)-now
	}
	if deadline := s.core.NextDeadline(); deadline < s.timerDeadline {
		s.timerDeadline, s.timerSetAt = deadline, now
		s.timer.Reset(deadline - time.Since(s.startTime))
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

func (s *server) runTimers(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-s.timer.C:
		}
		s.runEvent(func(now time.Duration) {
			if s.leadership != nil && now >= s.timerDeadline {
				s.metrics.timerDelaySeconds.Observe((now - max(s.timerDeadline, s.timerSetAt)).Seconds())
			}
			s.timerDeadline = timeline.Never
			if s.hasRefusedWorker.Swap(false) {
				s.core.ObserveOverload()
			}
			s.core.Tick(now)
			// The tick has passed the reports of this scheduler's own gateways to its leader.
			s.notifyProgress()
		})
	}
}

func (s *server) getSettings() settings.Settings { return *s.settings.Load() }

// getTimeout is the limit on one exchange with another node. Its lower bound
// covers a TLS handshake, whose cost does not shrink with heartbeat_interval.
func (s *server) getTimeout() time.Duration {
	return max(s.getSettings().SilenceTimeout(), 2*time.Second)
}

// watchProgress requires the mutex.
func (d *driver) watchProgress() <-chan struct{} {
	if d.progress == nil {
		d.progress = make(chan struct{})
	}
	return d.progress
}

// notifyProgress requires the mutex.
func (d *driver) notifyProgress() {
	if d.progress != nil {
		close(d.progress)
		d.progress = nil
	}
}

func (s *server) handleLeadership(leadership consensus.Leadership) {
	s.runEvent(func(now time.Duration) {
		s.leadership = nil
		if leadership.IsLeader {
			s.leadership = &leadership
			s.core.BecomeLeader(leadership.Term, now)
		} else {
			s.core.StepDown(now)
		}
		s.notifyProgress()
	})
}

// Propose implements schedulercore.Output. A proposal that consensus has queued
// fails only together with a loss of leadership, which handleLeadership reports.
func (s *server) Propose(command *pb.Command) {
	if command.GetCycle() != nil {
		s.hasProposedCycle = true
	}
	s.stampCommand(command)
	data, err := proto.Marshal(command)
	if err == nil {
		future := s.node.Propose(data)
		select {
		case <-future.Done():
			_, err = future.Wait(s.ctx)
		default:
		}
	}
	if period := s.leadership; err != nil {
		s.tasks.Go(func() { s.restartLeadership(period, err) })
	}
}

// restartLeadership resets a core that awaits a proposal that will never commit.
func (s *server) restartLeadership(period *consensus.Leadership, cause error) {
	// The delay keeps a command that always fails from causing a busy loop.
	if !ctxtime.Sleep(s.ctx, s.getSettings().Cycle) || s.node.Barrier(s.ctx) != nil {
		return
	}
	s.runEvent(func(now time.Duration) {
		if period != nil && s.leadership == period {
			s.logger.Error("a proposal failed; restarting as leader", "error", cause)
			s.leadership = new(*period)
			s.core.StepDown(now)
			s.core.BecomeLeader(period.Term, now)
		}
	})
}
