package admission

import "time"

const (
	growthWindow = 500 * time.Millisecond
	// minGrowth is above the variation in the queue of a fixed number of busy connections.
	minGrowth = 4
	// An excess is an overload if it has grown in minSlowGrowthCount windows, and takes
	// maxExcessWindows to serve. A cold start, with its handshakes, stays below that.
	minSlowGrowthCount, maxExcessWindows = 5, 4
	// So is one of maxExcessPerProcessor, since each query of it costs a new connection.
	// A single burst does not grow in minFastGrowthCount windows.
	minFastGrowthCount, maxExcessPerProcessor = 2, 1024
	// backlogDivisor is the part of the queue that the excess must account for. So the
	// backlog of an outage is not refused because it starts to drain slowly.
	backlogDivisor = 3
	// An overload has ended when the queue is empty and nothing has been refused for recoveryInterval.
	recoveryInterval = 2 * time.Second
)

// overloadDetector tells a queue that will drain from one that will not.
type overloadDetector struct {
	isOverloaded bool
	refusedAt    time.Time
	window       windowCounts
	excess       cumulativeExcess
}

// windowCounts covers one growthWindow.
type windowCounts struct {
	start                        time.Time
	arrivalCount, admissionCount int
	// These count the samples of the CPU's utilization.
	saturatedCount, idleCount int
}

// cumulativeExcess is the CUSUM of arrivals minus admissions. Its fields cover the windows since sum was zero.
type cumulativeExcess struct {
	sum, peak int
	// growthCount is the number of windows that have raised peak.
	growthCount, windowCount, admissionCount int
}

// addWindow ignores growth while CPU time is idle, which refusals would not help.
func (e *cumulativeExcess) addWindow(window windowCounts) {
	growth := window.arrivalCount - window.admissionCount
	if growth > 0 && window.idleCount >= window.saturatedCount {
		return
	}
	e.sum += growth
	e.windowCount++
	e.admissionCount += window.admissionCount
	switch {
	case e.sum <= 0:
		*e = cumulativeExcess{}
	case e.sum >= e.peak+minGrowth:
		e.peak = e.sum
		e.growthCount++
	}
}

func (e *cumulativeExcess) isOverload(processorCount int) bool {
	isTooSlow := e.growthCount >= minSlowGrowthCount && e.sum*e.windowCount >= maxExcessWindows*e.admissionCount
	isTooLarge := e.growthCount >= minFastGrowthCount && e.sum >= maxExcessPerProcessor*processorCount
	return isTooSlow || isTooLarge
}

func (d *overloadDetector) observeEmptyQueue(now time.Time) {
	if !d.isOverloaded || now.Sub(d.refusedAt) >= recoveryInterval {
		*d = overloadDetector{window: windowCounts{start: now}}
	}
}

func (d *overloadDetector) observeQueue(queueLength, processorCount int, isSaturated bool, now time.Time) {
	if isSaturated {
		d.window.saturatedCount++
	} else {
		d.window.idleCount++
	}
	if d.isOverloaded || now.Sub(d.window.start) < growthWindow {
		return
	}
	d.excess.addWindow(d.window)
	d.window = windowCounts{start: now}
	d.isOverloaded = d.excess.isOverload(processorCount) && d.excess.sum >= queueLength/backlogDivisor
}
