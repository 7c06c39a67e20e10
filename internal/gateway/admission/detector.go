package admission

import "time"

const (
	// Each growthWindow in which the queue grows without idle CPU time adds one to the score, and any
	// other subtracts one. A burst, or the handshakes of a cold start, stay below overloadScore.
	growthWindow  = time.Second
	overloadScore = 3
	// minWindowExcess is above the variation in the queue of a fixed number of busy connections.
	minWindowExcess = 4
	// backlogDivisor is the part of the queue that the growth must account for. So the
	// backlog of an outage is not refused because it starts to drain slowly.
	backlogDivisor = 3
	// An overload has ended when the queue is empty and nothing has been refused for recoveryInterval.
	recoveryInterval = 2 * time.Second
)

// overloadDetector tells a queue that will drain from one that will not.
type overloadDetector struct {
	isOverloaded bool
	refusedAt    time.Time

	score       int
	windowStart time.Time
	// windowExcess is the arrivals minus the admissions since windowStart. totalExcess
	// is its sum over the windows that have raised the score since that was zero.
	windowExcess, totalExcess int
}

func (d *overloadDetector) observeEmptyQueue(now time.Time) {
	if !d.isOverloaded || now.Sub(d.refusedAt) >= recoveryInterval {
		*d = overloadDetector{windowStart: now}
	}
}

func (d *overloadDetector) observeQueue(queueLength int, isSaturated bool, now time.Time) {
	if d.isOverloaded || now.Sub(d.windowStart) < growthWindow {
		return
	}
	if isSaturated && d.windowExcess >= minWindowExcess {
		d.score++
		d.totalExcess += d.windowExcess
	} else {
		d.score = max(d.score-1, 0)
	}
	if d.score == 0 {
		d.totalExcess = 0
	}
	d.windowStart, d.windowExcess = now, 0
	d.isOverloaded = d.score >= overloadScore && d.totalExcess >= queueLength/backlogDivisor
}
