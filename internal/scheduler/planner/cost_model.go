package planner

import (
	"math"

	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

const (
	// typicalFillPrice is the price of a worker of typical fill. It exceeds one transfer,
	// so a joiner takes a second repair before such a worker takes its first.
	typicalFillPrice = 1.25
	// fillStepShare is the difference in fill, as a share of the mean, that changes the
	// price by typicalFillPrice.
	fillStepShare = 0.02
	// maxFillPrice is below the maxQueue of repairs, so a mass repair uses every
	// worker that is not nearly full.
	maxFillPrice = 5
	// fullWeight multiplies the price of a fill beyond policy.freeShare.
	fullWeight = 4
	// maxReservedChunks limits the free space that repairs leave on one worker.
	maxReservedChunks = 32
	// tieWeight prefers the emptier of two workers that finish at about the same time.
	tieWeight = 0.03
	// freeBuildCycles of a local build cost nothing. No whole transfer, with its space, is spent to save them.
	freeBuildCycles = 6
	// overheadCycles is the fixed time of a download, for its request and its fsync.
	overheadCycles = 0.005
)

// costModel holds the fleet-wide inputs of the cost. They follow the fleet in steps,
// because each change reindexes every worker.
type costModel struct {
	meanSize float64
	// transferSeconds is the mean transfer, and at least one cycle.
	transferSeconds               float64
	cycleSeconds, overheadSeconds float64
	// slackSeconds is the time from planning a download to learning of its end, beyond
	// the transfer itself.
	slackSeconds float64
	// typicalFill is the median fill, kept within the band. finalFill is what getMedianFill
	// or the mean, whichever is higher, will be once the pending changes are placed.
	typicalFill, finalFill, fillStep float64
	// isLoading means that most pending bytes are a large burst of appends. They then leave as much space
	// as a bulk change, or the fastest workers would have none for corrections.
	isLoading bool
}

// pendingWork sums the replicas of the pending changes.
type pendingWork struct {
	replicaCount int64
	// appendBytes of byteCount belong to appends, and unplacedBytes are not yet assigned.
	byteCount, appendBytes, unplacedBytes int64
}

func (f *fleet) buildCostModel(pending pendingWork) costModel {
	totals, cycle := f.state.Totals(), f.settings.Cycle.Seconds()
	memberCount, capacity := float64(max(f.members.Len(), 1)), float64(max(f.capacity, 1))
	replicaCount := totals.Count[placement.Listed] + pending.replicaCount
	meanSize := float64(totals.Charges[placement.Listed]+pending.byteCount) / float64(max(replicaCount, 1))
	meanFill, medianFill := f.getMeanFill(), f.getMedianFill()
	// One chunk is at most one step, or a fleet of small disks would have no typical worker.
	minFillStep := max(meanSize*memberCount/capacity, math.SmallestNonzeroFloat32)
	return costModel{
		meanSize:        meanSize,
		transferSeconds: max(meanSize*memberCount/f.getTotalRate(), cycle),
		cycleSeconds:    cycle,
		overheadSeconds: overheadCycles * cycle,
		slackSeconds:    3 * cycle,
		typicalFill:     min(max(medianFill, meanFill), meanFill*shedRatio),
		finalFill:       max(medianFill, meanFill) + float64(pending.unplacedBytes)/capacity,
		isLoading:       2*pending.appendBytes > max(pending.byteCount, int64(meanSize*memberCount)),
		fillStep:        max(fillStepShare*meanFill, minFillStep),
	}
}

// isCloseTo reports whether the two models order workers almost alike.
func (m *costModel) isCloseTo(other *costModel) bool {
	const tolerance = 0.1
	isNear := func(a, b, scale float64) bool { return math.Abs(a-b) <= tolerance*scale }
	hasSameTimes := isNear(m.meanSize, other.meanSize, m.meanSize) && isNear(m.transferSeconds, other.transferSeconds, m.transferSeconds)
	hasSameFills := isNear(m.typicalFill, other.typicalFill, m.fillStep) && isNear(m.finalFill, other.finalFill, 4*m.fillStep)
	return hasSameTimes && hasSameFills && m.isLoading == other.isLoading && m.slackSeconds == other.slackSeconds
}

// getRampPrice is typicalFillPrice at the fill pivot, and zero from one step below it.
func (m *costModel) getRampPrice(fill, pivot float64) float64 {
	return min(max(typicalFillPrice*(1+(fill-pivot)/m.fillStep), 0), maxFillPrice)
}

// getFillPrice returns the seconds that a download of this age waits to avoid the candidate's fill.
func (m *costModel) getFillPrice(reason pb.Reason, candidate *node, age float64) float64 {
	weights, fill := &policies[reason], candidate.entry.fill
	price := max(weights.fillWeight*m.getRampPrice(fill, m.typicalFill)*m.transferSeconds-age, 0)
	freeShare := weights.freeShare
	if reason == largeChange && m.isLoading {
		freeShare = policies[bulkChange].freeShare
	}
	if freeShare < 1 {
		fullFill := m.finalFill + freeShare*(1-m.finalFill)
		if reason == repair {
			fullFill = max(fullFill, 1-maxReservedChunks*m.meanSize/float64(candidate.entry.capacity))
		}
		price += fullWeight * m.getRampPrice(fill, fullFill+m.fillStep) * m.transferSeconds
	}
	return price + tieWeight*fill*m.transferSeconds
}

// getDuration returns the seconds in which size bytes arrive at rate.
func (m *costModel) getDuration(size, rate float64) float64 { return size/rate + m.overheadSeconds }

// offer is what one worker would take for one replica.
type offer struct {
	node *node
	// wait precedes the transfer, which takes duration.
	wait, duration, cost float64
	// isLocal means that the worker builds the version from its own copies, and receives
	// only transferSize bytes.
	isLocal      bool
	transferSize int64
	// prefersOrigin means that a join reads the origin, and not the parts.
	prefersOrigin bool
}

func (o *offer) getFinishTime() float64 { return o.wait + o.duration }

// getIndexCost is getCost for a new request of the mean size, at any site.
func (m *costModel) getIndexCost(reason pb.Reason, candidate *node) float64 {
	if reason == partOrder {
		return candidate.getPartWait(smallChange) + candidate.getPreemptionCost(smallChange, m.cycleSeconds) + m.getPartPrice(candidate)
	}
	quoted := m.quoteDownload(reason, candidate, m.meanSize)
	return quoted.getFinishTime() + candidate.getPreemptionCost(reason, quoted.duration) + m.getFillPrice(reason, candidate, 0)
}

func (n *node) getPreemptionCost(reason pb.Reason, duration float64) float64 {
	return n.loads[reason].delayWeight * duration
}

// quoteDownload returns the offer for a whole object.
func (m *costModel) quoteDownload(reason pb.Reason, candidate *node, size float64) offer {
	wait, duration := candidate.getWait(reason), m.getDuration(size, candidate.getRate())
	return offer{node: candidate, wait: wait, duration: duration, transferSize: int64(size)}
}

// quoteVersion is quoteDownload for a version that may be a part.
func (m *costModel) quoteVersion(reason pb.Reason, candidate *node, version placement.Version) offer {
	quoted := m.quoteDownload(reason, candidate, float64(version.Size()))
	if version.IsPart() {
		quoted.wait = candidate.getPartWait(reason)
	}
	return quoted
}

// quoteLocalBuild returns the offer for a patch or for a copy with the same bytes.
func (m *costModel) quoteLocalBuild(reason pb.Reason, candidate *node, size, transferSize int64) offer {
	wait, duration := candidate.getWait(reason), m.getBuildDuration(candidate, size, transferSize)
	if isExpedited(size, transferSize) {
		wait = candidate.getExpeditedWait()
	}
	return offer{node: candidate, wait: wait, duration: duration, isLocal: true, transferSize: transferSize}
}

// getBuildDuration estimates a local build until its worker reports progress.
func (m *costModel) getBuildDuration(builder *node, size, transferSize int64) float64 {
	return max(m.getDuration(float64(transferSize), builder.getRate()), m.getDuration(float64(size), builder.getBuildRate()))
}

// getPartPrice takes the workers in turn. The emptiest ones would get a part of every
// correction, which would delay their repairs, and fill them for a retention.
func (m *costModel) getPartPrice(candidate *node) float64 {
	const priceByAge = 1e-9
	price := priceByAge * candidate.partAssignedAt.Seconds()
	if len(candidate.downloads)+len(candidate.uploads) > 0 {
		// It may have spent the budget of the current cycle.
		price += m.cycleSeconds / 2
	}
	return price
}
