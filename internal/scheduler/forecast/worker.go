package forecast

import (
	"math"
	"slices"
	"time"

	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// idealWorker downloads one chunk at a time at its full budget, in the order of a
// real worker, and acknowledges every order in the next cycle.
type idealWorker struct {
	record    placement.Worker
	downloads []download
	// deletions holds the versions whose record is CANCELLING or DROPPING.
	deletions []placement.Version
	// budgetBytes and uploadBytes are what it may still move, and upload, in the cycle that ends at refilledAt.
	budgetBytes, uploadBytes float64
	refilledAt               time.Duration
	isActive                 bool
}

type download struct {
	version placement.Version
	reason  pb.Reason
	// transferSize is below the version's size for a local build.
	received, transferSize int64
	// sourceID is that of the peer, or zero for the origin.
	sourceID uint32
}

// observeEntry follows the worker's record of version. isOnDisk means that the
// worker had a complete copy before it was assigned.
func (w *idealWorker) observeEntry(current *placement.State, version placement.Version, isOnDisk bool) {
	replica := version.FindReplica(w.record)
	index := slices.IndexFunc(w.downloads, func(entry download) bool { return entry.version == version })
	switch {
	case !replica.IsZero() && replica.State() == placement.Assigned:
		if index < 0 {
			index = len(w.downloads)
			w.downloads = append(w.downloads, download{version: version, transferSize: w.getTransferSize(current, version)})
		}
		entry := &w.downloads[index]
		entry.reason, entry.sourceID = replica.Reason(), replica.Source()
		if isOnDisk {
			entry.received = entry.transferSize
		}
		slices.SortStableFunc(w.downloads, func(a, b download) int {
			return nodeprotocol.ComparePriority(a.reason, b.reason)
		})
		return
	case !replica.IsZero() && (replica.State() == placement.Cancelling || replica.State() == placement.Dropping):
		w.deletions = append(w.deletions, version)
	}
	if index >= 0 {
		w.downloads = slices.Delete(w.downloads, index, index+1)
	}
}

func (w *idealWorker) getTransferSize(current *placement.State, version placement.Version) int64 {
	for _, source := range current.FindLocalSources(version) {
		if source.Worker == w.record {
			return source.TransferSize
		}
	}
	return version.Size()
}

// refillBudget starts the cycle that ends at now. Only a fraction of a byte carries over.
func (w *idealWorker) refillBudget(now, interval time.Duration) {
	if w.refilledAt == now {
		return
	}
	w.refilledAt = now
	w.budgetBytes = math.Mod(w.budgetBytes, 1) + w.record.Spec().GetDownloadBudget()*interval.Seconds()
	w.uploadBytes = math.Mod(w.uploadBytes, 1) + w.record.Spec().GetUploadLimit()*interval.Seconds()
}

// transferBytes spends the worker's budget of one interval, and that of its sources.
func (s *simulation) transferBytes(worker *idealWorker, interval time.Duration) {
	worker.refillBudget(s.now, interval)
	for index := range worker.downloads {
		entry := &worker.downloads[index]
		size := min(int64(worker.budgetBytes), entry.transferSize-entry.received)
		if source := s.workers[s.state.Worker(entry.sourceID)]; source != nil {
			source.refillBudget(s.now, interval)
			size = min(size, int64(source.budgetBytes), int64(source.uploadBytes))
			source.budgetBytes -= float64(size)
			source.uploadBytes -= float64(size)
		} else {
			s.result.OriginBytes += size
		}
		entry.received += size
		worker.budgetBytes -= float64(size)
		s.result.BytesToMove += size
		s.result.BytesByReason[nodeprotocol.GetCategory(entry.reason)] += size
	}
}

// buildReport returns the worker's report, and appends the transitions that a leader derives from it.
func (w *idealWorker) buildReport(number uint64, operations *[]*pb.Operation) *pb.WorkerReport {
	addOperation := func(kind pb.OperationKind, version placement.Version) {
		*operations = append(*operations, &pb.Operation{Kind: kind, Version: version.ID(), Worker: w.record.ID(), Incarnation: w.record.Incarnation(), Applied: number})
	}
	for _, version := range w.deletions {
		addOperation(placement.OpRecordAbsent, version)
	}
	w.deletions = w.deletions[:0]
	report := &pb.WorkerReport{Session: w.record.Session(), Applied: number}
	for _, entry := range w.downloads {
		if entry.received > 0 {
			written := float64(entry.version.Size()) * float64(entry.received) / float64(entry.transferSize)
			report.Progress = append(report.Progress, &pb.DownloadProgress{Version: entry.version.ID(), Received: int64(written)})
		}
		if entry.received == entry.transferSize {
			addOperation(placement.OpRecordComplete, entry.version)
		}
	}
	return report
}
