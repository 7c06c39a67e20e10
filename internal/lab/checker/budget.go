package checker

import (
	"cmp"
	"maps"
	"slices"
)

// windowPhases is the number of offsets within a cycle at which windows start.
const windowPhases = 8

type transfer struct {
	at    Time
	bytes int64
}

func (w *workerState) addTransfer(at Time, bytes int64) {
	w.transfers = append(w.transfers, transfer{at, bytes})
}

// window is a run of consecutive cycles and the bytes requested in it.
type window struct {
	start      Time
	cycleCount int64
	bytes      int64
}

// getRate returns the bytes per cycle, with one extra cycle for arrival jitter.
func (w window) getRate() float64 { return float64(w.bytes) / float64(w.cycleCount+1) }

// writeSpan says that a worker's files grew by bytes within [start, end].
type writeSpan struct {
	start, end Time
	bytes      int64
}

func (s writeSpan) getExcess(bytesPerSecond float64) float64 {
	return float64(s.bytes) - bytesPerSecond*(s.end-s.start).Duration().Seconds()
}

// writeLog finds the consecutive scans whose growth most exceeds a rate, by Kadane's algorithm.
type writeLog struct {
	current, largest writeSpan
}

func (l *writeLog) addSpan(span writeSpan, bytesPerSecond float64) {
	l.current.end, l.current.bytes = span.end, l.current.bytes+span.bytes
	if span.getExcess(bytesPerSecond) > l.current.getExcess(bytesPerSecond) {
		l.current = span
	}
	if l.current.getExcess(bytesPerSecond) > l.largest.getExcess(bytesPerSecond) {
		l.largest = l.current
	}
}

func (c *Checker) checkBudgets() {
	for _, name := range slices.Sorted(maps.Keys(c.workers)) {
		worker := c.workers[name]
		if worker.DownloadBudget <= 0 {
			continue
		}
		slices.SortFunc(worker.transfers, func(a, b transfer) int { return cmp.Compare(a.at, b.at) })
		densest := findDensestWindow(worker.transfers, c.header.Cycle)
		budget := worker.DownloadBudget * c.header.Cycle.Duration().Seconds()
		use := densest.getRate() / budget
		c.result.MaxBudgetUse = max(c.result.MaxBudgetUse, use)
		if use > 1 {
			c.report(ruleBudget, densest.start, "%s downloaded %d bytes in %d cycles with a budget of %.0f bytes per cycle",
				name, densest.bytes, densest.cycleCount, budget)
		}
		if span := worker.writes.largest; span.getExcess(worker.DownloadBudget) > budget {
			c.report(ruleBudgetOnDisk, span.start, "the chunk files of %s grew by %d bytes in %s with a budget of %.0f bytes per cycle",
				name, span.bytes, (span.end - span.start).Duration(), budget)
		}
	}
}

// findDensestWindow maximizes getRate by Dinkelbach's method: the window with the
// largest excess over the best known rate has a higher rate, unless none has.
func findDensestWindow(transfers []transfer, cycle Time) window {
	var densest window
	for phase := range Time(windowPhases) {
		for {
			candidate := findLargestExcess(transfers, cycle, phase*cycle/windowPhases, densest.getRate())
			if candidate.getRate() <= densest.getRate() {
				break
			}
			densest = candidate
		}
	}
	return densest
}

// findLargestExcess returns the window that maximizes bytes - rate*cycleCount,
// by Kadane's algorithm, with cycles that start at multiples of cycle minus offset.
func findLargestExcess(transfers []transfer, cycle, offset Time, rate float64) window {
	getExcess := func(w window) float64 { return float64(w.bytes) - rate*float64(w.cycleCount) }
	var largest, current window
	for index, transfer := range transfers {
		restarted := window{transfer.at, 1, transfer.bytes}
		current.cycleCount = int64((transfer.at+offset)/cycle-(current.start+offset)/cycle) + 1
		current.bytes += transfer.bytes
		if index == 0 || getExcess(restarted) > getExcess(current) {
			current = restarted
		}
		if index == 0 || getExcess(current) > getExcess(largest) {
			largest = current
		}
	}
	return largest
}
