package fleet

import (
	"math"

	"github.com/fathom-archive/chunksched/internal/base/timeline"
)

// getOriginRate returns the bytes per second that a worker takes from the origin: its
// whole budget, unless its downloads and addedBytes need less than one cycle of it.
func (m *CostModel) getOriginRate(current *Node, addedBytes int64) int64 {
	addedBytes += current.finishedOriginBytes
	for _, entry := range current.Downloads {
		if entry.IsFromOrigin() && current.Worker.IsEligible() {
			addedBytes += entry.TransferSize
		}
	}
	return int64(math.Ceil(min(float64(addedBytes)/m.CycleSeconds, current.Worker.Spec().GetDownloadBudget())))
}

// retainOriginShare follows a completion. The share stands for the download's bytes in one cycle, or in the
// time that origin_budget needs for them, so an earlier release would let the next download exceed the setting.
func (f *Fleet) retainOriginShare(entry *Download) {
	if f.Settings.OriginBudget == 0 || !entry.IsFromOrigin() {
		return
	}
	duration := ConvertSeconds(float64(entry.TransferSize+entry.overlappedOriginBytes) / f.Settings.OriginBudget)
	if endsAt := entry.AssignedAt + max(f.Settings.Cycle, duration); endsAt > f.Now {
		entry.Destination.finishedOriginBytes += entry.TransferSize
		f.shareTimers.Push(endsAt, entry)
	}
}

func (f *Fleet) expireOriginShares() {
	now := f.Now
	if f.Settings.OriginBudget != f.retainedOriginBudget {
		f.retainedOriginBudget, now = f.Settings.OriginBudget, timeline.Never
	}
	for entry := range f.shareTimers.PopDue(now) {
		entry.Destination.finishedOriginBytes -= entry.TransferSize
		f.markStale(entry.Destination)
	}
}

// IsWithinOriginBudget also admits a download that mayExceedOriginBudget, while the others leave some
// of the budget, so that neither a low setting nor a stream of small downloads can stop it.
func (f *Fleet) IsWithinOriginBudget(candidate *Node, size int64) bool {
	return f.Settings.OriginBudget == 0 || f.fitsOriginBudget(candidate, size) ||
		f.mayExceedOriginBudget(candidate, size) && float64(f.originRate) < f.Settings.OriginBudget
}

// mayExceedOriginBudget holds while no download is running, and for one that exceeds the budget by itself.
func (f *Fleet) mayExceedOriginBudget(candidate *Node, size int64) bool {
	rate := min(float64(size)/f.Model.CycleSeconds, candidate.Worker.Spec().GetDownloadBudget())
	return f.runningOriginRate == 0 || rate > f.Settings.OriginBudget
}

// getOverlappedOriginBytes returns the bytes of the other downloads beside which the offer exceeds
// origin_budget. Its share lasts for those too, which keeps the mean rate within the setting.
func (f *Fleet) getOverlappedOriginBytes(accepted *Offer) int64 {
	if f.Settings.OriginBudget == 0 || !f.mayExceedOriginBudget(accepted.Node, accepted.TransferSize) ||
		f.fitsOriginBudget(accepted.Node, accepted.TransferSize) {
		return 0
	}
	return int64(float64(f.originRate) * f.Model.CycleSeconds)
}

func (f *Fleet) fitsOriginBudget(candidate *Node, size int64) bool {
	addedRate := f.Model.getOriginRate(candidate, size) - candidate.Entry.originRate
	if candidate.finishedOriginBytes > 0 && float64(f.originRate) > f.Settings.OriginBudget {
		return false
	}
	return addedRate <= 0 || float64(f.originRate+addedRate) <= f.Settings.OriginBudget
}

// CanUseSource applies origin_budget to a download without a peer.
func (f *Fleet) CanUseSource(accepted *Offer, source *Node) bool {
	return source != nil || f.IsWithinOriginBudget(accepted.Node, accepted.TransferSize)
}
