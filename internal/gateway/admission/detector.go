package admission

import "time"

const (
	// Overload lengthens the queue in minGrowthWindows consecutive windows. A burst, or
	// the handshakes of a cold start, do so in fewer.
	growthWindow     = 500 * time.Millisecond
	minGrowthWindows = 6
	// minWindowExcess is above the variation in the queue of a fixed number of busy connections.
	minWindowExcess = 4
	// backlogDivisor is the part of the queue that the growth must account for. So the
	// backlog of an outage is not refused because it starts to drain slowly.
	backlogDivisor = 3
)

// overloadDetector tells a queue that will drain from one that will not. Its verdict
// holds until the queue has been empty.
type overloadDetector struct {
	isOverloaded bool
	windowStart  time.Time
	// windowExcess is the arrivals minus the admissions since windowStart.
	windowExcess int
	// totalExcess is the sum over the windowCount preceding windows, which all had an excess.
	totalExcess, windowCount int
}

func (d *overloadDetector) reset(now time.Time) { *d = overloadDetector{windowStart: now} }

func (d *overloadDetector) observeQueue(queueLength int, isSaturated bool, now time.Time) {
	switch {
	case d.isOverloaded:
	case !isSaturated:
		d.reset(now)
	case now.Sub(d.windowStart) < growthWindow:
	case d.windowExcess < minWindowExcess:
		d.reset(now)
	default:
		d.windowCount++
		d.totalExcess += d.windowExcess
		d.windowStart, d.windowExcess = now, 0
		d.isOverloaded = d.windowCount >= minGrowthWindows && d.totalExcess >= queueLength/backlogDivisor
	}
}
