package planner

import (
	"math"

	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// A replica goes to the worker with the lowest cost, in seconds:
//
//	cost = finish time + delay of preempted downloads + price of a later move
//
// The finish time is the worker's backlog at the download's priority, plus the transfer
// at the worker's observed rate. A later move is likely if the worker is fuller than
// most, or is at the wrong site. A policy weighs the last two terms for each reason:
// a change hardly waits for a better placement, and a drain waits long. The time that
// a repair or a drain has already waited is deducted from the price of a worker's fill, but
// not from that of a nearly full worker, whose remaining space corrections need.

// policy holds the weights and limits of one reason. Times are in mean transfers: the
// time that a chunk of the mean size takes at the fleet's mean budget.
type policy struct {
	// delayWeight is the cost of delaying such a download by one second.
	delayWeight float64
	// fillWeight multiplies the price of a fill above the fleet's typical one.
	fillWeight float64
	// freeShare is the share of the free space, as it will be after all pending changes,
	// that a worker may give to this reason before it counts as full.
	freeShare float64
	// sitePrice is the cost of a site other than one that lacks the chunk.
	sitePrice float64
	// maxQueue limits a worker's backlog of this reason. The rest waits in the scheduler.
	maxQueue float64
	// peerTimeout is the delay that is accepted to download from a peer, not the origin.
	peerTimeout float64
}

const reasonCount = int(unavailable) + 1

// policies is explained, with the alternatives that were measured, in journal/finish-time.md
// and journal/planner-worst-cases.md.
var policies = [reasonCount]policy{
	unavailable: {delayWeight: 1, freeShare: 1},
	lastCopy:    {delayWeight: 1, freeShare: 1},
	smallChange: {delayWeight: 1, freeShare: 1, sitePrice: 1, maxQueue: 6},
	repair:      {delayWeight: 0.25, fillWeight: 1, freeShare: 0.3, sitePrice: 4, maxQueue: 6, peerTimeout: 1.25},
	largeChange: {delayWeight: 0.25, freeShare: 0.8, sitePrice: 1.5, maxQueue: 2},
	drain:       {delayWeight: 0.1, fillWeight: 8, freeShare: 1, sitePrice: 32, maxQueue: 6, peerTimeout: 30},
	hot:         {delayWeight: 0.1, freeShare: 1, sitePrice: 4, maxQueue: 2},
	bulkChange:  {delayWeight: 0.1, freeShare: 0.25, sitePrice: 4, maxQueue: 1},
	balance:     {fillWeight: 4, freeShare: 1, sitePrice: 16, peerTimeout: 30},
}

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

func (p *Planner) buildCostModel() costModel {
	f, totals, cycle := &p.fleet, p.state.Totals(), p.settings.Cycle.Seconds()
	memberCount, capacity := float64(max(f.members.Len(), 1)), float64(max(f.capacity, 1))
	replicaCount := totals.Count[placement.Listed] + p.admission.pendingReplicaCount
	meanSize := float64(totals.Charges[placement.Listed]+p.admission.pendingBytes) / float64(max(replicaCount, 1))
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
		finalFill:       max(medianFill, meanFill) + float64(p.admission.getUnplacedBytes())/capacity,
		isLoading:       2*p.admission.appendBytes > max(p.admission.pendingBytes, int64(meanSize*memberCount)),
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

// getCost is the cost function.
func (p *Planner) getCost(r *request, quoted *offer) float64 {
	duration := p.getPricedDuration(r, quoted)
	cost := quoted.wait + duration + quoted.node.getPreemptionCost(r.reason, duration)
	if quoted.isLocal && quoted.transferSize == 0 {
		// Admission may have counted on this link, which takes no space.
		return cost
	}
	return cost + p.getPlacementPrice(r, quoted.node, quoted.isLocal)
}

// getPricedDuration returns the part of the offer's duration that counts in its cost.
func (p *Planner) getPricedDuration(r *request, quoted *offer) float64 {
	freeSeconds := r.freeSeconds
	if quoted.isLocal && isExpedited(r.version.Size(), quoted.transferSize) {
		freeSeconds = max(freeSeconds, freeBuildCycles*p.fleet.model.cycleSeconds)
		if isJoining(r.version) {
			freeSeconds = max(freeSeconds, p.settings.RepairDelay.Seconds())
		}
	}
	return max(quoted.duration-freeSeconds, 0)
}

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

// getPlacementPrice returns the price of the move that may follow a placement on the
// candidate. A local build leaves the chunk at the sites at which it is.
func (p *Planner) getPlacementPrice(r *request, candidate *node, isLocal bool) float64 {
	if r.version.IsPart() {
		return p.fleet.model.getPartPrice(candidate) + p.getSitePrice(r, candidate)
	}
	price := p.fleet.model.getFillPrice(r.reason, candidate, r.age)
	if isLocal {
		return price
	}
	return price + p.getSitePrice(r, candidate) + p.getSheddingPrice(r, candidate)
}

// quoteDownload returns the offer for a whole object.
func (m *costModel) quoteDownload(reason pb.Reason, candidate *node, size float64) offer {
	wait, duration := candidate.getWait(reason), m.getDuration(size, candidate.getRate())
	return offer{node: candidate, wait: wait, duration: duration, transferSize: int64(size)}
}

// quoteRequest is quoteDownload for a version that may be a part.
func (m *costModel) quoteRequest(r *request, candidate *node) offer {
	quoted := m.quoteDownload(r.reason, candidate, float64(r.version.Size()))
	if r.version.IsPart() {
		quoted.wait = candidate.getPartWait(r.reason)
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
