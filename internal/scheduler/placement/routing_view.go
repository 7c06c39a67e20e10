package placement

import (
	"cmp"
	"iter"
	"math"
	"slices"
	"sync"

	"github.com/tidwall/btree"
	"google.golang.org/protobuf/proto"

	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// This file reads the routing snapshot of an earlier commit from the current state and an undo
// log, so that a scheduler keeps no copy of it (journal/routing-view.md).

// routingBatchLength is the number of versions read for each acquisition of the lock.
const routingBatchLength = 8192

// undoNode holds the entries that one commit superseded. The state refers only to the last
// node, so the collector frees those that no view needs.
type undoNode struct {
	entries []routingEntry
	next    *undoNode
}

func (s *State) appendUndoNode(entries []routingEntry) {
	if s.lastUndo != nil && len(entries) > 0 {
		s.lastUndo.entries, s.lastUndo.next = entries, new(undoNode)
		s.lastUndo = s.lastUndo.next
	}
}

// RoutingView is the chunks of the routing snapshot at one commit. The lock of Apply guards it.
type RoutingView struct {
	state    *State
	datasets []Dataset
	// originals has the view's entry of each version that a commit before unread has changed.
	originals map[Version]*routingEntry
	unread    *undoNode
	// changedVisible has those of them that are visible chunks in the view, by start key.
	changedVisible map[Dataset]*btree.Map[int64, Version]
}

// NewRoutingView takes time in proportion to the datasets. It needs the exclusive access that Apply needs.
func (s *State) NewRoutingView() *RoutingView {
	s.lastUndo = cmp.Or(s.lastUndo, new(undoNode))
	return &RoutingView{
		state: s, datasets: slices.Collect(s.catalog.RoutedDatasets(s.ArchivedSequence(), s.number)), unread: s.lastUndo,
		originals: map[Version]*routingEntry{}, changedVisible: map[Dataset]*btree.Map[int64, Version]{},
	}
}

func (v *RoutingView) readUndoLog() {
	for ; v.unread.next != nil; v.unread = v.unread.next {
		for _, entry := range v.unread.entries {
			version := entry.version
			if v.originals[version] != nil {
				continue
			}
			if v.originals[version] = new(entry); entry.phase == catalog.Visible && !version.IsPart() {
				if v.changedVisible[version.Dataset()] == nil {
					v.changedVisible[version.Dataset()] = new(btree.Map[int64, Version])
				}
				v.changedVisible[version.Dataset()].Set(version.Start(), version)
			}
		}
	}
}

// routingBatch is reused, because an allocation under the lock would have to assist the garbage collector.
type routingBatch struct {
	ids      []uint64
	versions []Version
	entries  []routingEntry
	chunks   []pb.RoutingChunk
}

// Chunks yields the visible chunks in key order, and then the replaced ones and the parts by ID. Each
// is valid until the next. The caller does not hold lock, which the iteration takes briefly, many times.
func (v *RoutingView) Chunks(lock sync.Locker) iter.Seq[*pb.RoutingChunk] {
	return func(yield func(*pb.RoutingChunk) bool) {
		var batch routingBatch
		yieldBatch := func(selectVersions func()) bool {
			lock.Lock()
			v.readUndoLog()
			selectVersions()
			chunks := v.readChunks(&batch)
			lock.Unlock()
			for index := range chunks {
				if !yield(&chunks[index]) {
					return false
				}
			}
			return true
		}
		for _, dataset := range v.datasets {
			for start, hasMore := int64(math.MinInt64), true; hasMore; {
				if !yieldBatch(func() { start, hasMore = v.selectVisible(&batch, dataset, start) }) {
					return
				}
			}
		}
		for versions := range slices.Chunk(v.listReplacedAndParts(lock), routingBatchLength) {
			if !yieldBatch(func() { batch.versions = append(batch.versions[:0], versions...) }) {
				return
			}
		}
	}
}

// selectVisible sets batch.versions to the view's next visible chunks, from the key start on.
func (v *RoutingView) selectVisible(batch *routingBatch, dataset Dataset, start int64) (nextStart int64, hasMore bool) {
	batch.ids, nextStart = batch.ids[:0], math.MaxInt64
	for version := range dataset.IterateVisibleFrom(start) {
		if hasMore = len(batch.ids) == routingBatchLength; hasMore {
			nextStart = version.Start()
			break
		}
		batch.ids = append(batch.ids, version.ID())
	}
	batch.versions = v.state.versions.AppendValues(batch.versions[:0], batch.ids)
	batch.versions = slices.DeleteFunc(batch.versions, func(version Version) bool { return v.originals[version] != nil })
	unchangedCount := len(batch.versions)
	if changed := v.changedVisible[dataset]; changed != nil {
		changed.Ascend(start, func(key int64, version Version) bool {
			if key < nextStart && len(batch.versions)-unchangedCount == routingBatchLength {
				nextStart, hasMore = key, true
			}
			if key < nextStart {
				batch.versions = append(batch.versions, version)
			}
			return key < nextStart
		})
	}
	if len(batch.versions) > unchangedCount {
		batch.versions = slices.DeleteFunc(batch.versions, func(version Version) bool { return version.Start() >= nextStart })
		slices.SortFunc(batch.versions, func(a, b Version) int { return cmp.Compare(a.Start(), b.Start()) })
	}
	return nextStart, hasMore
}

// listReplacedAndParts returns the view's other versions.
func (v *RoutingView) listReplacedAndParts(lock sync.Locker) []Version {
	lock.Lock()
	v.readUndoLog()
	versions := slices.Collect(v.state.ReplacedVersions())
	for version := range v.state.SplitVersions() {
		for _, part := range version.Parts() {
			if part.Phase() == catalog.Visible {
				versions = append(versions, part)
			}
		}
	}
	versions = slices.DeleteFunc(versions, func(version Version) bool { return v.originals[version] != nil })
	for version, entry := range v.originals {
		if entry.phase == catalog.Replaced || entry.phase == catalog.Visible && version.IsPart() {
			versions = append(versions, version)
		}
	}
	lock.Unlock()
	slices.SortFunc(versions, compareIDs)
	return versions
}

// readChunks describes batch.versions.
func (v *RoutingView) readChunks(batch *routingBatch) []pb.RoutingChunk {
	if count := len(batch.versions); count > len(batch.chunks) {
		batch.entries, batch.chunks = make([]routingEntry, count+count/8), make([]pb.RoutingChunk, count+count/8)
	}
	for index, version := range iteratePrefetched(batch.versions) {
		entry := v.originals[version]
		if entry == nil {
			entry = &batch.entries[index]
			v.state.readRoutingEntry(entry, version)
		}
		entry.writeChunk(&batch.chunks[index])
	}
	return batch.chunks[:len(batch.versions)]
}

// BuildRoutingHeader returns the full routing snapshot without its chunks and its checksum.
func (s *State) BuildRoutingHeader() *pb.SnapshotDelta {
	header := &pb.SnapshotDelta{Number: s.number, Full: true, HistoryStart: s.getRoutedHistoryStart(),
		SkippedNumbers: s.catalog.ListSkippedNumbers(), LastVersion: s.LastVersion(), ProofsRequired: true}
	header.Settings, header.RevokedNodes = s.routedSettings.ToProto(), s.RevokedNodes()
	for dataset := range s.catalog.RoutedDatasets(s.ArchivedSequence(), s.number) {
		header.Datasets = append(header.Datasets, dataset.ToRouting())
	}
	for worker := range s.Workers() {
		header.Workers = append(header.Workers, worker.ToRouting())
	}
	return header
}

// RoutingPages yields the full routing snapshot without its checksum, with a message for each
// chunk. It needs the exclusive access that Apply needs.
func (s *State) RoutingPages() iter.Seq[*pb.SnapshotDelta] {
	return func(yield func(*pb.SnapshotDelta) bool) {
		page := s.BuildRoutingHeader()
		for chunk := range s.NewRoutingView().Chunks(new(sync.Mutex)) {
			if len(page.Chunks) == routingBatchLength {
				if page.MorePages = true; !yield(page) {
					return
				}
				page = &pb.SnapshotDelta{Number: s.number, Full: true}
			}
			page.Chunks = append(page.Chunks, proto.CloneOf(chunk))
		}
		yield(page)
	}
}
