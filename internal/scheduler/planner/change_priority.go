package planner

import (
	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	"github.com/fathom-archive/chunksched/internal/scheduler/planner/priority"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// A change's priority follows from its remaining work. One that would occupy much of the
// fleet, like a burst of appends or of one stream's corrections, yields to repairs and to other
// corrections; append_streams.go has the exception. Its last downloads, for which all the others wait, are as urgent as
// a correction.

// minLargeReplicas is the number of downloads that is a small change in any fleet.
const minLargeReplicas = 32

func (t *changeTracker) classifyChange(current *changeTask) pb.Reason {
	switch {
	case current.change.IsBulk():
		return priority.BulkChange
	case t.isNearlyPlaced(current):
		return priority.SmallChange
	case current.isAppend() && current.backlog.hasOwnQueue:
		return priority.Appends
	default:
		return priority.LargeChange
	}
}

// isNearlyPlaced reports whether the unready versions need at most half of the workers.
func (t *changeTracker) isNearlyPlaced(current *changeTask) bool {
	change := current.change
	versionCount := current.transferShare * float64(int64(len(change.Adds()))-current.readyCount)
	if current.isAppend() {
		versionCount += float64(current.backlog.getCompetingCount() - 1)
	} else if current.correctionCount > 0 {
		versionCount += current.transferShare * float64(t.correctionCounts[getChangeStream(change)]-current.correctionCount)
	}
	return !t.isLarge(versionCount, change.Dataset())
}

func (t *changeTracker) isLarge(versionCount float64, dataset placement.Dataset) bool {
	return versionCount*float64(dataset.Replicas()) > float64(max(len(t.fleet.Nodes)/2, minLargeReplicas))
}

func (t *changeTracker) setCorrectionCount(current *changeTask, count int) {
	stream := getChangeStream(current.change)
	if t.correctionCounts[stream] += count - current.correctionCount; t.correctionCounts[stream] == 0 {
		delete(t.correctionCounts, stream)
	}
	current.correctionCount = count
}

// getTransferShare returns the share of the change's bytes that local builds do not save.
func (t *changeTracker) getTransferShare(change placement.Change) float64 {
	var savedBytes int64
	for _, version := range change.Adds() {
		sources := t.State.FindLocalSources(version)
		for _, source := range sources[:min(len(sources), version.Floor())] {
			savedBytes += version.Size() - source.TransferSize
		}
	}
	return 1 - float64(savedBytes)/float64(max(change.AddedBytes()*int64(change.Dataset().Replicas()), 1))
}

// updatePriority follows a change of the number of ready versions.
func (t *changeTracker) updatePriority(current *changeTask) {
	if !t.isNearlyPlaced(current) {
		return
	}
	t.grantSparesAfterLosses(current)
	t.raisePriority(current)
}

// raisePriority classifies a started change again. Its priority never falls.
func (t *changeTracker) raisePriority(current *changeTask) {
	if reason := t.classifyChange(current); nodeprotocol.Precedes(reason, current.reason) {
		current.reason = reason
		t.reviewUnready(current)
	}
}

func (t *changeTracker) reviewUnready(current *changeTask) {
	for _, version := range current.change.Adds() {
		if task := t.tasks.byVersion[version]; task != nil && !task.isReady {
			t.tasks.markDirty(task)
		}
	}
}

func (t *changeTracker) hasSmallPriority(change placement.Change) bool {
	current := t.byChange[change]
	return current != nil && current.reason == priority.SmallChange
}
