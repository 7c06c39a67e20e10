package planner

import (
	"math"

	"github.com/fathom-archive/chunksched/internal/scheduler/planner/priority"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// A spare is one download beyond the floor of a pending version. The change is published
// at the floor, so the loss of one worker does not delay it. There are two cases:
//
//   - A correction gets spares from the start, from a credit that departures earn. A fleet
//     that loses no workers needs none, and pays for none.
//   - A change that has lost replicas repeatedly gets spares for all its versions. With
//     replicas on most workers, it might otherwise never have every floor at one time.
//     A loss that parts replace within cycles does not count.

const (
	// spareCreditShare of the bytes of repairs and drains may be spent on spares.
	spareCreditShare = 0.06
	// maxCreditDepartures limits the credit to that of this many mean workers.
	maxCreditDepartures = 20
	// minLossCount is the number of losses after which a change of rewrites gets spares. A spare is a whole
	// transfer, so any other change needs one more loss for each halving of its transferShare, down to minTransferShare.
	minLossCount     = 2
	minTransferShare = 1.0 / 64
)

func (t *changeTracker) earnSpareCredit(size int64) {
	meanWorkerBytes := float64(t.fleet.ActiveBytes) / float64(max(t.fleet.Members.Len(), 1))
	t.spareCredit = min(t.spareCredit+spareCreditShare*float64(size), spareCreditShare*maxCreditDepartures*meanWorkerBytes)
}

// grantSpares decides on the spares of a change that starts. A local build needs none,
// because it ends long before a spare could.
func (t *changeTracker) grantSpares(current *changeTask) {
	change := current.change
	isCorrection := current.reason == priority.SmallChange && len(change.Removes()) > 0 && len(change.Adds()) > 0
	if !isCorrection || float64(change.AddedBytes()) > t.spareCredit || len(t.State.FindLocalSources(change.Adds()[0])) > 0 {
		return
	}
	t.spareCredit -= float64(change.AddedBytes())
	current.spareReason = priority.SmallChange
}

// recordLoss notes that a pending version had its floor, and needs a whole transfer to regain it.
func (t *changeTracker) recordLoss(task *task) {
	current := task.change
	task.hasUncountedLoss = false
	// The reviews after one departure take several steps.
	if current.lossCount == 0 || t.Now-current.lostAt > t.Settings.SilenceTimeout() {
		current.lossCount++
		current.lostAt = t.Now
	}
}

// grantSparesAfterLosses is called for a change that is nearly placed.
func (t *changeTracker) grantSparesAfterLosses(current *changeTask) {
	if float64(current.lossCount) < minLossCount-math.Round(math.Log2(max(current.transferShare, minTransferShare))) || current.spareReason != priority.None {
		return
	}
	current.spareReason = priority.LargeChange
	if current.change.IsBulk() {
		current.spareReason = priority.BulkChange
	}
	for _, version := range current.change.Adds() {
		t.tasks.MarkVersion(version)
	}
}

// getSpareReason returns the reason of a pending version's spare, if it should have one.
func (t *taskTable) getSpareReason(task *task) pb.Reason {
	if task.isSpareRefused {
		return priority.None
	}
	if parent := t.findParentTask(task.version); parent != nil {
		if parent.split.hasSpares {
			return priority.SmallChange
		}
		return priority.None
	}
	return task.change.spareReason
}
