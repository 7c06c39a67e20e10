package placement

import (
	"slices"

	"github.com/fathom-archive/chunksched/internal/base/parallel"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// This file derives the two views of a commit: the routing snapshot's delta,
// and each worker's assignment, as a delta and in full.

// assignmentPageEntries keeps a page below the message limit even if every
// entry has a download order with the longest URLs and the most bases.
const assignmentPageEntries = 400

func (s *State) buildSnapshotDelta(base uint64) *pb.SnapshotDelta {
	result := s.transaction.result
	delta := &pb.SnapshotDelta{Base: base, Number: s.number, HistoryStart: s.getRoutedHistoryStart(),
		LastVersion: s.LastVersion(), ProofsRequired: true}
	if result.SettingsChanged {
		delta.Settings, delta.RevokedNodes = s.routedSettings.ToProto(), s.RevokedNodes()
	}
	isListed := func(dataset Dataset) bool { return slices.Contains(result.Datasets, dataset) }
	for _, dataset := range append(slices.DeleteFunc(s.transaction.finalizedDatasets, isListed), result.Datasets...) {
		if s.catalog.RoutedDataset(dataset.Name(), s.ArchivedSequence(), s.number) == dataset {
			delta.Datasets = append(delta.Datasets, dataset.ToRouting())
		}
	}
	for _, worker := range s.transaction.workers {
		if s.Worker(worker.id).IsZero() {
			delta.RemovedWorkers = append(delta.RemovedWorkers, worker.id)
		} else if worker.delta.statusChanged {
			delta.Workers = append(delta.Workers, worker.ToRouting())
		}
	}
	s.appendUndoNode(s.addChangedChunks(delta))
	return delta
}

func (s *State) buildAssignmentDeltas() []WorkerAssignment {
	const minEntriesPerCore = 8192
	workers, entryCount := s.transaction.workers, 0
	for _, worker := range workers {
		entryCount += len(worker.delta.versions)
	}
	deltas := make([]WorkerAssignment, len(workers))
	parallel.RunRanges(len(workers), len(workers)*minEntriesPerCore/(entryCount+1)+1, func(start, end int) {
		for index := start; index < end; index++ {
			worker := workers[index]
			deltas[index] = WorkerAssignment{Worker: worker, Assignment: s.BuildAssignment(worker, worker.delta.versions), StatusChanged: worker.delta.statusChanged}
		}
	})
	return deltas
}

// BuildAssignment returns a delta with the worker's status and its entries for versions.
func (s *State) BuildAssignment(worker Worker, versions []Version) *pb.Assignment {
	entries, messages := make([]*pb.AssignmentEntry, len(versions)), make([]pb.AssignmentEntry, len(versions))
	for i, version := range iteratePrefetched(versions) {
		entry := &messages[i]
		entry.Version = version.ID()
		if replica := version.FindReplica(worker); !replica.IsZero() {
			entry.State, entry.Replaced = replica.State(), !version.IsLive()
			if replica.State() == Assigned {
				entry.Download = version.ToDownloadOrder(replica.Reason(), replica.Since())
				entry.Download.NeedsObjectRead = s.needsObjectRead(version)
				entry.Download.NeedsRows = version.NeedsRows()
				entry.Download.PrefersOrigin = replica.Source() == OriginSource
				if source := s.Worker(replica.Source()); !source.IsZero() {
					entry.Download.Source = source.ToRouting()
				}
			}
		}
		entries[i] = entry
	}
	return &pb.Assignment{
		Number: s.number, Session: worker.session, Incarnation: worker.incarnation,
		Entries: entries, Checksum: worker.checksum, Status: worker.ToStatus(),
	}
}

// BuildFullAssignment returns the pages of the worker's full assignment.
func (s *State) BuildFullAssignment(worker Worker) []*pb.Assignment {
	var pages []*pb.Assignment
	encodedSettings := s.Settings().ToProto()
	for rest := slices.Collect(worker.Versions()); len(rest) > 0 || len(pages) == 0; {
		count := min(len(rest), assignmentPageEntries)
		page := s.BuildAssignment(worker, rest[:count])
		rest = rest[count:]
		page.Full, page.MorePages = true, len(rest) > 0
		page.Settings, page.RevokedNodes = encodedSettings, s.RevokedNodes()
		pages = append(pages, page)
	}
	return pages
}
