package placement

import (
	"iter"
	"math"
	"slices"
	"sync"

	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// This file derives the two views of a commit: the routing snapshot and each
// worker's assignment, both as deltas and in full.

const (
	// assignmentPageEntries keeps a page below the message limit even if every
	// entry has a download order with the longest URLs and the most bases.
	assignmentPageEntries = 400
	routingPageChunks     = 16384
)

func (v Version) isRouted() bool {
	return v.Phase() == catalog.Visible || v.Phase() == catalog.Replaced
}

func (s *State) listRoutingReplicas(v Version) []uint32 { return s.writeRoutingReplicas(nil, v) }

// writeRoutingReplicas overwrites buffer. The result is empty during a recovery, whose snapshots no gateway gets.
func (s *State) writeRoutingReplicas(buffer []uint32, v Version) []uint32 {
	if s.restoring || !v.isRouted() {
		return nil
	}
	served := Listed
	if v.Phase() == catalog.Replaced {
		served = Retired
	}
	workerIDs := slices.Grow(buffer[:0], len(v.replicas))
	for replica := range v.Replicas() {
		if replica.State() == served {
			workerIDs = append(workerIDs, replica.Worker().id)
		}
	}
	slices.Sort(workerIDs)
	return workerIDs
}

// writeRoutingChunk overwrites and returns chunk.
func (s *State) writeRoutingChunk(chunk *pb.RoutingChunk, v Version) *pb.RoutingChunk {
	*chunk = pb.RoutingChunk{
		Version: v.ID(), Dataset: v.Dataset().Name(), Start: v.Start(), End: v.End(), Size: v.Size(),
		Replicas: s.writeRoutingReplicas(chunk.GetReplicas(), v), VisibleFrom: v.VisibleFrom(), ReplacedAt: v.ReplacedAt(),
		Sha256: v.SHA256Bytes(), Format: v.Format(),
	}
	if v.IsPart() {
		chunk.Parent, chunk.Offset = v.ParentID(), v.Offset()
	}
	if v.HasRoot() {
		chunk.Root = v.RootBytes()
	}
	return chunk
}

func (s *State) buildSnapshotDelta(base uint64) *pb.SnapshotDelta {
	result := s.transaction.result
	delta := &pb.SnapshotDelta{Base: base, Number: s.number, HistoryStart: s.historyStart, LastVersion: s.LastVersion(), ProofsRequired: true}
	if result.SettingsChanged {
		delta.Settings, delta.RevokedNodes = s.routedSettings.ToProto(), s.RevokedNodes()
	}
	for _, dataset := range result.Datasets {
		if s.catalog.RoutedDataset(dataset.Name(), s.ArchivedSequence()) == dataset {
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
	for i, version := range result.Versions {
		before := s.transaction.routed[i]
		if version.isRouted() {
			chunk := s.writeRoutingChunk(new(pb.RoutingChunk), version)
			isDescribedAnew := version.Root() != before.root || version.Format() != before.format
			if isDescribedAnew || version.Phase() != before.phase || !slices.Equal(chunk.GetReplicas(), before.replicas) {
				delta.Chunks = append(delta.Chunks, chunk)
			}
		} else if before.phase == catalog.Replaced {
			delta.ExpiredVersions = append(delta.ExpiredVersions, version.ID())
		}
	}
	return delta
}

// RoutingPages yields the full routing snapshot, without its checksum. The
// state must not change during the iteration.
func (s *State) RoutingPages() iter.Seq[*pb.SnapshotDelta] { return s.TransientRoutingPages(0) }

// TransientRoutingPages is RoutingPages with little garbage: each page overwrites the chunks of the one bufferCount before it, unless that is zero.
func (s *State) TransientRoutingPages(bufferCount int) iter.Seq[*pb.SnapshotDelta] {
	return func(yield func(*pb.SnapshotDelta) bool) {
		var buffers [][]*pb.RoutingChunk
		var versions []Version
		takeChunks := func() (chunks []*pb.RoutingChunk) {
			if bufferCount > 0 && len(buffers) == bufferCount {
				chunks, buffers = buffers[0], buffers[1:]
			}
			chunks = slices.Grow(chunks[:0], len(versions))[:len(versions)]
			s.writeRoutingChunks(chunks, versions)
			if versions = versions[:0]; bufferCount > 0 {
				buffers = append(buffers, chunks)
			}
			return chunks
		}
		newPage := func() *pb.SnapshotDelta {
			return &pb.SnapshotDelta{Number: s.number, Full: true, MorePages: true, HistoryStart: s.historyStart, LastVersion: s.LastVersion(), ProofsRequired: true}
		}
		page := newPage()
		page.Settings, page.RevokedNodes = s.routedSettings.ToProto(), s.RevokedNodes()
		for dataset := range s.catalog.RoutedDatasets(s.ArchivedSequence()) {
			page.Datasets = append(page.Datasets, dataset.ToRouting())
		}
		for worker := range s.Workers() {
			page.Workers = append(page.Workers, worker.ToRouting())
		}
		for version := range s.iterateRouted {
			if len(versions) == routingPageChunks {
				if page.Chunks = takeChunks(); !yield(page) {
					return
				}
				page = newPage()
			}
			versions = append(versions, version)
		}
		page.Chunks, page.MorePages = takeChunks(), false
		yield(page)
	}
}

// writeRoutingChunks uses several goroutines, because each version costs cache misses.
func (s *State) writeRoutingChunks(chunks []*pb.RoutingChunk, versions []Version) {
	const batchLength = routingPageChunks / 4
	var group sync.WaitGroup
	for start := 0; start < len(chunks); start += batchLength {
		group.Go(func() {
			for index := start; index < min(start+batchLength, len(chunks)); index++ {
				if chunks[index] == nil {
					chunks[index] = new(pb.RoutingChunk)
				}
				s.writeRoutingChunk(chunks[index], versions[index])
			}
		})
	}
	group.Wait()
}

// iterateRouted yields the visible versions in key order, and then the replaced ones. A snapshot
// is built several times faster from chunks in key order.
func (s *State) iterateRouted(yield func(Version) bool) {
	for dataset := range s.catalog.RoutedDatasets(s.ArchivedSequence()) {
		for version := range dataset.IterateVisibleVersions(math.MinInt64, math.MaxInt64) {
			if !yield(s.Version(version.ID())) {
				return
			}
		}
	}
	for version := range s.SplitVersions() {
		for _, part := range version.Parts() {
			if part.Phase() == catalog.Visible && !yield(part) {
				return
			}
		}
	}
	s.ReplacedVersions()(yield)
}

func (s *State) buildAssignmentDeltas() []WorkerAssignment {
	deltas := make([]WorkerAssignment, 0, len(s.transaction.workers))
	for _, worker := range s.transaction.workers {
		deltas = append(deltas, WorkerAssignment{
			Worker:        worker,
			Assignment:    s.BuildAssignment(worker, worker.delta.versions),
			StatusChanged: worker.delta.statusChanged,
		})
	}
	return deltas
}

// BuildAssignment returns a delta with the worker's status and its entries for versions.
func (s *State) BuildAssignment(worker Worker, versions []Version) *pb.Assignment {
	entries := make([]*pb.AssignmentEntry, len(versions))
	for i, version := range versions {
		entry := &pb.AssignmentEntry{Version: version.ID()}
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
		Entries: entries, Checksum: worker.checksum, Status: worker.ToStatus(), CommandVersion: CommandVersion,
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
