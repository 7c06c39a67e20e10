package sim

import (
	"fmt"
	"time"

	"github.com/fathom-archive/chunksched/internal/base/timeline"
)

// maxTicksPerInstant stops a run whose core stays due after every Tick.
const maxTicksPerInstant = 1000

// timedCore is the timer interface of all three cores.
type timedCore interface {
	NextDeadline() time.Duration
	Tick(now time.Duration)
}

// process is one run of a node, from its start until its crash.
type process struct {
	s    *simulation
	name string
	core timedCore
	site int
	// clockOffset gives each process its own monotonic origin, so a core that
	// compared times of two processes would break a promise.
	clockOffset time.Duration
	pausedUntil time.Duration
	// timerAt is the earliest scheduled timer event. Later ones are stale.
	timerAt    time.Duration
	lastTickAt time.Duration
	tickCount  int32
	hasCrashed bool
}

func (s *simulation) newProcess(name string, site int) process {
	return process{s: s, name: name, site: site, clockOffset: s.drawDuration(time.Hour), timerAt: timeline.Never}
}

// readClock returns the process's monotonic time.
func (p *process) readClock() time.Duration { return p.s.now + p.clockOffset }

func (p *process) isPaused() bool { return p.s.now < p.pausedUntil }

// armTimer must follow every call of the core. The event loop calls it for the
// owner of each event.
func (p *process) armTimer() {
	if deadline := p.core.NextDeadline(); deadline != timeline.Never && deadline-p.clockOffset < p.timerAt {
		p.timerAt = max(deadline-p.clockOffset, p.s.now)
		p.s.schedule(p.timerAt, p, p, nil)
	}
}

// receive handles a timer event.
func (p *process) receive(any) {
	if p.s.now < p.timerAt {
		return
	}
	p.timerAt = timeline.Never
	if p.core.NextDeadline() > p.readClock() {
		return
	}
	if p.lastTickAt != p.s.now {
		p.lastTickAt, p.tickCount = p.s.now, 0
	}
	p.tickCount++
	if p.tickCount > maxTicksPerInstant {
		p.s.abort(fmt.Errorf("%s: NextDeadline is still due after %d calls of Tick", p.name, maxTicksPerInstant))
	}
	p.core.Tick(p.readClock())
}

// runAfter runs action in the process after delay, unless the process crashes first.
func (p *process) runAfter(delay time.Duration, action func()) {
	p.s.schedule(p.s.now+delay, p, callback(action), nil)
}
