package fleet

import (
	"math"

	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	"github.com/fathom-archive/chunksched/internal/scheduler/planner/priority"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

const (
	// TypicalFillPrice is the price of a worker of typical fill. It exceeds one transfer,
	// so a joiner takes a second repair before such a worker takes its first.
	TypicalFillPrice = 1.25
	// fillStepShare is the difference in fill, as a share of the mean, that changes the
	// price by TypicalFillPrice.
	fillStepShare = 0.02
	// maxFillPrice is below the MaxQueue of repairs, so a mass repair uses every
	// worker that is not nearly full.
	maxFillPrice = 5
	// fullWeight multiplies the price of a fill beyond policy.FreeShare.
	fullWeight = 4
	// maxReservedChunks limits the free space that repairs leave on one worker.
	maxReservedChunks = 32
	// tieWeight prefers the emptier of two workers that finish at about the same time.
	tieWeight = 0.03
	// FreeBuildCycles of a local build cost nothing. No whole transfer, with its space, is spent to save them.
	FreeBuildCycles = 6
	// overheadCycles is the fixed time of a download, for its request and its fsync.
	overheadCycles = 0.005
)

// CostModel holds the fleet-wide inputs of the cost. They follow the fleet in steps,
// because each change reindexes every worker.
type CostModel struct {
	MeanSize float64
	// TransferSeconds is the mean transfer, and at least one cycle.
	TransferSeconds               float64
	CycleSeconds, overheadSeconds float64
	// SlackSeconds is the time from planning a download to learning of its end, beyond
	// the transfer itself.
	SlackSeconds float64
	// typicalFill is the median fill, kept within the band. finalFill is what getMedianFill
	// or the mean, whichever is higher, will be once the pending changes are placed.
	typicalFill, finalFill, fillStep float64
	// isLoading means that most pending bytes are a large burst of appends. They then leave as much space
	// as a bulk change, or the fastest workers would have none for corrections.
	isLoading bool
}

// PendingWork sums the replicas of the pending changes.
type PendingWork struct {
	ReplicaCount int64
	// AppendBytes of ByteCount belong to appends, and UnplacedBytes are not yet assigned.
	ByteCount, AppendBytes, UnplacedBytes int64
}

func (f *Fleet) buildCostModel(pending PendingWork) CostModel {
	totals, cycle := f.State.Totals(), f.Settings.Cycle.Seconds()
	memberCount, capacity := float64(max(f.Members.Len(), 1)), float64(max(f.Capacity, 1))
	replicaCount := totals.Count[placement.Listed] + pending.ReplicaCount
	meanSize := float64(totals.Charges[placement.Listed]+pending.ByteCount) / float64(max(replicaCount, 1))
	meanFill, medianFill := f.GetMeanFill(), f.getMedianFill()
	// One chunk is at most one step, or a fleet of small disks would have no typical worker.
	minFillStep := max(meanSize*memberCount/capacity, math.SmallestNonzeroFloat32)
	return CostModel{
		MeanSize:        meanSize,
		TransferSeconds: max(meanSize*memberCount/f.GetTotalRate(), cycle),
		CycleSeconds:    cycle,
		overheadSeconds: overheadCycles * cycle,
		SlackSeconds:    3 * cycle,
		typicalFill:     min(max(medianFill, meanFill), meanFill*ShedRatio),
		finalFill:       max(medianFill, meanFill) + float64(pending.UnplacedBytes)/capacity,
		isLoading:       2*pending.AppendBytes > max(pending.ByteCount, int64(meanSize*memberCount)),
		fillStep:        max(fillStepShare*meanFill, minFillStep),
	}
}

// isCloseTo reports whether the two models order workers almost alike.
func (m *CostModel) isCloseTo(other *CostModel) bool {
	const tolerance = 0.1
	isNear := func(a, b, scale float64) bool { return math.Abs(a-b) <= tolerance*scale }
	hasSameTimes := isNear(m.MeanSize, other.MeanSize, m.MeanSize) && isNear(m.TransferSeconds, other.TransferSeconds, m.TransferSeconds)
	hasSameFills := isNear(m.typicalFill, other.typicalFill, m.fillStep) && isNear(m.finalFill, other.finalFill, 4*m.fillStep)
	return hasSameTimes && hasSameFills && m.isLoading == other.isLoading && m.SlackSeconds == other.SlackSeconds
}

// getRampPrice is TypicalFillPrice at the fill pivot, and zero from one step below it.
func (m *CostModel) getRampPrice(fill, pivot float64) float64 {
	return min(max(TypicalFillPrice*(1+(fill-pivot)/m.fillStep), 0), maxFillPrice)
}

// GetFillPrice returns the seconds that a download of this age waits to avoid the candidate's fill.
func (m *CostModel) GetFillPrice(reason pb.Reason, candidate *Node, age float64) float64 {
	weights, fill := &priority.Policies[reason], candidate.Entry.Fill
	price := max(weights.FillWeight*m.getRampPrice(fill, m.typicalFill)*m.TransferSeconds-age, 0)
	freeShare := weights.FreeShare
	if reason == priority.LargeChange && m.isLoading {
		freeShare = priority.Policies[priority.BulkChange].FreeShare
	}
	if freeShare < 1 {
		fullFill := m.finalFill + freeShare*(1-m.finalFill)
		if reason == priority.Repair {
			fullFill = max(fullFill, 1-maxReservedChunks*m.MeanSize/float64(candidate.Entry.Capacity))
		}
		price += fullWeight * m.getRampPrice(fill, fullFill+m.fillStep) * m.TransferSeconds
	}
	return price + tieWeight*fill*m.TransferSeconds
}

// GetDuration returns the seconds in which size bytes arrive at rate.
func (m *CostModel) GetDuration(size, rate float64) float64 { return size/rate + m.overheadSeconds }

// Offer is what one worker would take for one replica.
type Offer struct {
	Node *Node
	// Wait precedes the transfer, which takes duration.
	Wait, Duration, Cost float64
	// IsLocal means that the worker builds the version from its own copies, and receives
	// only TransferSize bytes.
	IsLocal      bool
	TransferSize int64
	// PrefersOrigin means that a join reads the origin, and not the parts.
	PrefersOrigin bool
}

// GetFinishTime returns the seconds from now until the download's end.
func (o *Offer) GetFinishTime() float64 { return o.Wait + o.Duration }

// getIndexCost is getCost for a new request of the mean size, at any site.
func (m *CostModel) getIndexCost(reason pb.Reason, candidate *Node) float64 {
	if reason == PartOrder {
		return candidate.getPartWait(priority.SmallChange) + candidate.GetPreemptionCost(priority.SmallChange, m.CycleSeconds) + m.GetPartPrice(candidate)
	}
	quoted := m.QuoteDownload(reason, candidate, m.MeanSize)
	return quoted.GetFinishTime() + candidate.GetPreemptionCost(reason, quoted.Duration) + m.GetFillPrice(reason, candidate, 0)
}

// GetPreemptionCost returns the cost of delaying the worker's lower priorities by duration seconds.
func (n *Node) GetPreemptionCost(reason pb.Reason, duration float64) float64 {
	return n.Loads[reason].delayWeight * duration
}

// QuoteDownload returns the offer for a whole object.
func (m *CostModel) QuoteDownload(reason pb.Reason, candidate *Node, size float64) Offer {
	wait, duration := candidate.getWait(reason), m.GetDuration(size, candidate.GetRate())
	return Offer{Node: candidate, Wait: wait, Duration: duration, TransferSize: int64(size)}
}

// QuoteVersion is QuoteDownload for a version that may be a part.
func (m *CostModel) QuoteVersion(reason pb.Reason, candidate *Node, version placement.Version) Offer {
	quoted := m.QuoteDownload(reason, candidate, float64(version.Size()))
	if version.IsPart() {
		quoted.Wait = candidate.getPartWait(reason)
	}
	return quoted
}

// QuoteLocalBuild returns the offer for a patch or for a copy with the same bytes.
func (m *CostModel) QuoteLocalBuild(reason pb.Reason, candidate *Node, size, transferSize int64) Offer {
	wait, duration := candidate.getWait(reason), m.getBuildDuration(candidate, size, transferSize)
	if IsExpedited(size, transferSize) {
		wait = candidate.getExpeditedWait()
	}
	return Offer{Node: candidate, Wait: wait, Duration: duration, IsLocal: true, TransferSize: transferSize}
}

// getBuildDuration estimates a local build until its worker reports progress.
func (m *CostModel) getBuildDuration(builder *Node, size, transferSize int64) float64 {
	return max(m.GetDuration(float64(transferSize), builder.GetRate()), m.GetDuration(float64(size), builder.getBuildRate()))
}

// GetPartPrice takes the workers in turn. The emptiest ones would get a part of every
// correction, which would delay their repairs, and fill them for a retention.
func (m *CostModel) GetPartPrice(candidate *Node) float64 {
	const priceByAge = 1e-9
	price := priceByAge * candidate.partAssignedAt.Seconds()
	if len(candidate.Downloads)+len(candidate.Uploads) > 0 {
		// It may have spent the budget of the current cycle.
		price += m.CycleSeconds / 2
	}
	return price
}
