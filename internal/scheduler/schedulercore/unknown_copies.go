package schedulercore

import (
	"iter"

	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// This file compares the copies for which a worker has no entry with the state.

// maxOrphanRecords bounds the state that one worker's copies of versions outside the catalog
// can occupy. Further ones are recorded once these are deleted.
const maxOrphanRecords = 50_000

type copyKind uint8

const (
	// copyUnrecordable has a record already, or is not what its ID names.
	copyUnrecordable copyKind = iota
	copyOutsideCatalog
	copyOfVisibleVersion
	copyOfOtherVersion
)

// iterateRecordableCopies yields the unknown copies that still lack a record.
func (l *leader) iterateRecordableCopies(worker placement.Worker, copies []*pb.UnknownCopy) iter.Seq2[*pb.UnknownCopy, copyKind] {
	return func(yield func(*pb.UnknownCopy, copyKind) bool) {
		// orphanCount includes the existing records from the first new orphan on.
		orphanCount := 0
		for index, kind := range l.classifyCopies(worker, copies) {
			if kind == copyOutsideCatalog {
				if orphanCount == 0 {
					orphanCount = countOrphanRecords(worker)
				}
				if orphanCount++; orphanCount > maxOrphanRecords {
					continue
				}
			}
			if kind != copyUnrecordable && !yield(copies[index], kind) {
				return
			}
		}
	}
}

func (l *leader) classifyCopies(worker placement.Worker, copies []*pb.UnknownCopy) []copyKind {
	kinds, ids := make([]copyKind, len(copies)), make([]uint64, len(copies))
	for index, unknown := range copies {
		ids[index] = unknown.GetVersion()
	}
	for index, version := range l.state.LookUpVersions(ids) {
		switch {
		case ids[index] == 0 || ids[index] > l.state.LastVersion():
		case version.IsZero():
			kinds[index] = copyOutsideCatalog
		case !version.FindReplica(worker).IsZero() || isOtherObject(version, copies[index]):
		case version.Phase() == catalog.Visible:
			kinds[index] = copyOfVisibleVersion
		default:
			kinds[index] = copyOfOtherVersion
		}
	}
	return kinds
}

func countOrphanRecords(worker placement.Worker) (count int) {
	for version := range worker.Versions() {
		if version.Dataset().IsZero() {
			count++
		}
	}
	return count
}

func hasOtherCapacity(worker placement.Worker, report *pb.WorkerReport) bool {
	return report.GetCapacity() > 0 && report.GetCapacity() != worker.Spec().GetCapacity() && report.GetCapacity() <= worker.Spec().GetOfferedCapacity()
}

// isOtherObject detects a copy from a history that was lost with its archive, and
// whose ID has been issued again. It is never recorded, so its worker stays
// unreconciled: the copy is neither served as this version nor deleted.
func isOtherObject(version placement.Version, unknown *pb.UnknownCopy) bool {
	return !version.Dataset().IsZero() && nodeprotocol.ComputeDigestFingerprint(version.SHA256()) != unknown.GetFingerprint()
}
