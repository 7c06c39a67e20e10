package sim

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/fathom-archive/chunksched/internal/chunk/parts"
	"github.com/fathom-archive/chunksched/internal/lab/scenario"
)

// This file computes the time below which no planner can finish a change: every
// worker is idle and has space, and every message stays within a site.

// messagesPerChange is the number of one-way messages on the path of a change: the
// submission, its commit, the assignment, the download, the report, the commit that
// publishes, and the delta. A commit and a download take two.
const messagesPerChange = 10

// operatorRates holds download budgets in bytes per second, with one element for
// each operator, in descending order.
type operatorRates struct {
	// fastest is the budget of an operator's fastest worker, and total that of all.
	fastest, total          []float64
	fleetTotal, fastestLink float64
}

func measureOperatorRates(workers []*workerHost) operatorRates {
	fastest, total := map[string]float64{}, map[string]float64{}
	var fleetTotal, fastestLink float64
	for _, host := range workers {
		if !host.hasLeft {
			budget := host.Class.GetTransferRate()
			fastest[host.Operator] = max(fastest[host.Operator], budget)
			total[host.Operator] += budget
			fleetTotal += budget
			fastestLink = max(fastestLink, host.Class.GetLinkRate())
		}
	}
	compareDescending := func(a, b float64) int { return cmp.Compare(b, a) }
	return operatorRates{
		fastest:    slices.SortedFunc(maps.Values(fastest), compareDescending),
		total:      slices.SortedFunc(maps.Values(total), compareDescending),
		fleetTotal: fleetTotal, fastestLink: fastestLink,
	}
}

// computeTransferSeconds returns the least time in which chunks of totalBytes, none
// larger than largestBytes, reach floor operators. There must be that many.
func (r operatorRates) computeTransferSeconds(totalBytes, largestBytes int64, floor int) float64 {
	seconds := float64(largestBytes) / r.fastest[floor-1]
	// An operator takes at most one replica of a chunk, so the k fastest operators
	// leave floor-k replicas to the others.
	remainingRate := r.fleetTotal
	for excludedCount := range floor {
		seconds = max(seconds, float64(totalBytes)*float64(floor-excludedCount)/remainingRate)
		remainingRate -= r.total[excludedCount]
	}
	return seconds
}

// changeBatch holds the lower bounds of the changes of one event. They compete for
// the same budgets, so the bound of the k-th to finish is that of the k smallest together.
type changeBatch struct {
	submittedAt time.Duration
	// lowerBounds holds the bounds of the unfinished changes, in ascending order. It is
	// empty if the fleet has too few operators.
	lowerBounds []time.Duration
}

type transferSize struct{ totalBytes, largestBytes int64 }

// measureTransfer returns the least that one replica of the change has to download.
func (s *simulation) measureTransfer(change *scenario.Change) (size transferSize) {
	if change.Action == scenario.RevertChange {
		return size
	}
	for _, chunk := range change.Add {
		byteCount := chunk.Size
		if change.IsEdit() {
			byteCount = getPatchSize(change, chunk)
		}
		size.totalBytes += byteCount
		size.largestBytes = max(size.largestBytes, min(byteCount, s.getLeastPartSize(chunk)))
	}
	return size
}

// getLeastPartSize returns the fewest bytes of a chunk that some worker has to hold before it is visible.
func (s *simulation) getLeastPartSize(chunk scenario.Chunk) int64 {
	return chunk.Size / int64(max(1, parts.GetCount(chunk.Size, s.publisher.partSize)))
}

// newChangeBatch takes at least one change. All belong to one dataset.
func (s *simulation) newChangeBatch(changes []*scenario.Change, submittedAt time.Duration) *changeBatch {
	if s.operatorRates == nil {
		s.operatorRates = new(measureOperatorRates(s.workers))
	}
	batch, rates := &changeBatch{submittedAt: submittedAt}, s.operatorRates
	floor := s.scenario.Datasets[changes[0].Add[0].Dataset].Replicas
	if len(rates.total) < floor {
		return batch
	}
	sizes := make([]transferSize, len(changes))
	buildTimes := make([]time.Duration, len(changes))
	for index, change := range changes {
		sizes[index], buildTimes[index] = s.measureTransfer(change), s.computeLeastBuildTime(change)
	}
	slices.SortFunc(sizes, func(a, b transferSize) int { return cmp.Compare(a.totalBytes, b.totalBytes) })
	slices.Sort(buildTimes)
	var totalBytes int64
	for index, size := range sizes {
		totalBytes += size.totalBytes
		transferTime := convertSeconds(rates.computeTransferSeconds(totalBytes, size.largestBytes, floor))
		// The budget of the last cycle can arrive at the start of that cycle.
		workTime := max(transferTime-s.settings.Cycle, convertSeconds(float64(size.largestBytes)/rates.fastestLink), buildTimes[index])
		batch.lowerBounds = append(batch.lowerBounds, workTime+messagesPerChange*s.scenario.NetworkLatency+fsyncTime)
	}
	return batch
}

// computeLeastBuildTime returns the time in which the fastest worker verifies the
// largest chunk of an edit or a revert, from a local copy or from a whole download.
func (s *simulation) computeLeastBuildTime(change *scenario.Change) time.Duration {
	if !change.IsEdit() && change.Action != scenario.RevertChange {
		return 0
	}
	var rate float64
	for _, class := range s.scenario.Workers {
		rate = max(rate, class.DiskRate, class.GetTransferRate())
		if change.Action == scenario.RevertChange {
			rate = max(rate, class.DiskReadRate)
		}
	}
	largest := slices.MaxFunc(change.Add, func(a, b scenario.Chunk) int { return cmp.Compare(a.Size, b.Size) })
	return convertSeconds(float64(s.getLeastPartSize(largest)) / rate)
}

// finishChange records that every gateway serves one more change of the batch.
func (b *changeBatch) finishChange(s *simulation) {
	if len(b.lowerBounds) > 0 {
		s.recorder.ObserveTimeOverBound(float64(s.now-b.submittedAt) / float64(b.lowerBounds[0]))
		b.lowerBounds = b.lowerBounds[1:]
	}
}
