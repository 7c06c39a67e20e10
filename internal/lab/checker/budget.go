package checker

import (
	"cmp"
	"maps"
	"slices"
)

// windowPhases is the number of offsets within a cycle at which windows start.
const windowPhases = 8

// transfer is a number of bytes that a worker moved at some time within [start, end].
type transfer struct {
	start, end Time
	bytes      int64
}

func (c *Checker) addOriginRequest(request *OriginRequest, now Time) {
	worker := c.getWorker(request.Worker)
	worker.transfers = append(worker.transfers, transfer{now, now, request.Bytes})
	if request.Patch {
		worker.requestedPatches[request.Object] = true
	}
}

// addPeerTransfer charges the receiver at its request, as for the origin. The
// source may hold the bytes back until its own budget admits them.
func (c *Checker) addPeerTransfer(peer *PeerTransfer, now Time) {
	receiver, source := c.getWorker(peer.Worker), c.getWorker(peer.Source)
	receiver.transfers = append(receiver.transfers, transfer{peer.Requested, peer.Requested, peer.Bytes})
	source.transfers = append(source.transfers, transfer{min(max(peer.Requested, peer.SentAfter), now), now, peer.Bytes})
}

// window is a run of consecutive cycles and the bytes of the transfers that lie within it.
// A download is one instant, so only an upload can lie partly outside.
type window struct {
	start      Time
	cycleCount int64
	bytes      int64
}

// getRate returns the bytes per cycle.
func (w window) getRate() float64 { return float64(w.bytes) / float64(max(w.cycleCount, 1)) }

func (c *Checker) checkBudgets() {
	for _, name := range slices.Sorted(maps.Keys(c.workers)) {
		worker := c.workers[name]
		if worker.DownloadBudget <= 0 {
			continue
		}
		densest := findDensestWindow(worker.transfers, c.header.Cycle)
		budget := worker.DownloadBudget * c.header.Cycle.Duration().Seconds()
		use := densest.getRate() / budget
		c.result.MaxBudgetUse = max(c.result.MaxBudgetUse, use)
		if use > 1 {
			c.report(ruleBudget, densest.start, "%s downloaded and uploaded %d bytes in %d cycles with a budget of %.0f bytes per cycle",
				name, densest.bytes, densest.cycleCount, budget)
		}
		if writes, found := c.findExcessiveWrites(worker, budget); found {
			c.report(ruleBudgetOnDisk, writes.start, "the downloaded files of %s grew by %d bytes in %s with a budget of %.0f bytes per cycle",
				name, writes.bytes, (writes.end - writes.start).Duration(), budget)
		}
	}
}

// windowSearch holds one worker's transfers in the orders that a sweep needs.
type windowSearch struct {
	cycle Time
	byEnd []transfer
	// starts holds the start of each transfer, in order.
	starts []Time
	// minStarts[i] is the earliest start in byEnd[i:].
	minStarts []Time
}

func newWindowSearch(transfers []transfer, cycle Time) windowSearch {
	search := windowSearch{cycle: cycle, byEnd: transfers, minStarts: make([]Time, len(transfers))}
	slices.SortFunc(search.byEnd, func(a, b transfer) int { return cmp.Compare(a.end, b.end) })
	minStart := never
	for index, transfer := range slices.Backward(search.byEnd) {
		minStart = min(minStart, transfer.start)
		search.minStarts[index], search.starts = minStart, append(search.starts, transfer.start)
	}
	slices.Sort(search.starts)
	return search
}

// findDensestWindow maximizes getRate by Dinkelbach's method: the window with the
// largest excess over the best known rate has a higher rate, unless none has.
func findDensestWindow(transfers []transfer, cycle Time) window {
	search := newWindowSearch(transfers, cycle)
	var densest window
	for phase := range Time(windowPhases) {
		for {
			candidate := search.findLargestExcess(phase*cycle/windowPhases, densest.getRate())
			if candidate.getRate() <= densest.getRate() {
				break
			}
			densest = candidate
		}
	}
	return densest
}

// findLargestExcess returns the window that maximizes bytes - rate*cycleCount, with
// cycles that start at multiples of the cycle minus offset. It extends one window
// from each start. Of those that will contain every later transfer, it keeps only the best.
func (s windowSearch) findLargestExcess(offset Time, rate float64) window {
	getExcess := func(w window) float64 { return float64(w.bytes) - rate*float64(w.cycleCount) }
	var largest window
	var open []window
	starts := s.starts
	for index, transfer := range s.byEnd {
		for len(starts) > 0 && starts[0] <= transfer.end {
			open, starts = append(open, window{start: starts[0]}), starts[1:]
		}
		for position := range open {
			extended := &open[position]
			extended.cycleCount = int64((transfer.end+offset)/s.cycle-(extended.start+offset)/s.cycle) + 1
			if extended.start <= transfer.start {
				extended.bytes += transfer.bytes
			}
			if largest.cycleCount == 0 || getExcess(*extended) > getExcess(largest) {
				largest = *extended
			}
		}
		for len(open) > 1 && open[1].start <= s.minStarts[index] {
			if getExcess(open[0]) > getExcess(open[1]) {
				open[1] = open[0]
			}
			open = open[1:]
		}
	}
	return largest
}
