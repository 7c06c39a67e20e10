package forecast

import (
	"slices"
	"time"

	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
	"github.com/fathom-archive/chunksched/internal/scheduler/state"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// idealWorker downloads one chunk at a time at its full budget, in the order of a
// real worker, and acknowledges every order in the next cycle.
type idealWorker struct {
	record    *state.Worker
	downloads []download
	// deletions holds the versions whose record is CANCELLING or DROPPING.
	deletions []*state.Version
	// spareBytes is the fraction of a byte that the last cycle's budget left.
	spareBytes float64
	isActive   bool
}

type download struct {
	version  *state.Version
	reason   pb.Reason
	received int64
}

// observeEntry follows the worker's record of version. isOnDisk means that the
// worker had a complete copy before it was assigned.
func (w *idealWorker) observeEntry(version *state.Version, isOnDisk bool) {
	replica := version.FindReplica(w.record)
	index := slices.IndexFunc(w.downloads, func(entry download) bool { return entry.version == version })
	switch {
	case replica != nil && replica.State == state.Assigned:
		if index < 0 {
			index, w.downloads = len(w.downloads), append(w.downloads, download{version: version})
		}
		if w.downloads[index].reason = replica.Reason; isOnDisk {
			w.downloads[index].received = version.Size
		}
		slices.SortStableFunc(w.downloads, func(a, b download) int {
			return nodeprotocol.ComparePriority(a.reason, b.reason)
		})
		return
	case replica != nil && (replica.State == state.Cancelling || replica.State == state.Dropping):
		w.deletions = append(w.deletions, version)
	}
	if index >= 0 {
		w.downloads = slices.Delete(w.downloads, index, index+1)
	}
}

// transfer spends the budget of one interval, and adds the bytes to result.
func (w *idealWorker) transfer(interval time.Duration, result *Result) {
	budget := w.spareBytes + w.record.Spec.GetDownloadBudget()*interval.Seconds()
	for index := range w.downloads {
		entry := &w.downloads[index]
		if size := int64(min(budget, float64(entry.version.Size-entry.received))); size > 0 {
			entry.received, budget = entry.received+size, budget-float64(size)
			result.BytesToMove += size
			result.BytesByReason[nodeprotocol.GetCategory(entry.reason)] += size
		}
	}
	if w.spareBytes = 0; budget < 1 {
		w.spareBytes = budget
	}
}

// buildReport returns the worker's report, and appends the transitions that a leader derives from it.
func (w *idealWorker) buildReport(number uint64, operations *[]*pb.Operation) *pb.WorkerReport {
	addOperation := func(kind pb.OperationKind, version *state.Version) {
		*operations = append(*operations, &pb.Operation{Kind: kind, Version: version.ID, Worker: w.record.ID, Incarnation: w.record.Incarnation, Applied: number})
	}
	for _, version := range w.deletions {
		addOperation(state.OpRecordAbsent, version)
	}
	w.deletions = w.deletions[:0]
	report := &pb.WorkerReport{Session: w.record.Session, Applied: number}
	for _, entry := range w.downloads {
		if entry.received > 0 {
			report.Progress = append(report.Progress, &pb.DownloadProgress{Version: entry.version.ID, Received: entry.received})
		}
		if entry.received == entry.version.Size {
			addOperation(state.OpRecordComplete, entry.version)
		}
	}
	return report
}
