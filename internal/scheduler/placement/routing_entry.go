package placement

import (
	"slices"
	"sync"

	"github.com/fathom-archive/chunksched/internal/protocol/snapshot"
	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// routingEntry has the fields of a version's pb.RoutingChunk that can change.
type routingEntry struct {
	version    Version
	phase      catalog.Phase
	format     pb.ChunkFormat
	replacedAt uint64
	// replicas is empty during a recovery, whose snapshots no gateway gets.
	replicas []uint32
	root     [32]byte
}

func isRoutedPhase(phase catalog.Phase) bool {
	return phase == catalog.Visible || phase == catalog.Replaced
}

// readRoutingEntry overwrites entry, and the array of its replicas.
func (s *State) readRoutingEntry(entry *routingEntry, v Version) {
	*entry = routingEntry{v, v.Phase(), v.Format(), v.ReplacedAt(), entry.replicas[:0], v.Root()}
	if s.restoring || !isRoutedPhase(entry.phase) {
		return
	}
	served := Listed
	if entry.phase == catalog.Replaced {
		served = Retired
	}
	entry.replicas = slices.Grow(entry.replicas, len(v.replicas))
	for replica := range v.Replicas() {
		if replica.State() == served {
			entry.replicas = append(entry.replicas, s.context.workerIDs[replica.getSlot()])
		}
	}
	slices.Sort(entry.replicas)
}

// isRoutedLike reports whether gateways would see no difference.
func (e *routingEntry) isRoutedLike(other *routingEntry) bool {
	return !isRoutedPhase(e.phase) && !isRoutedPhase(other.phase) ||
		e.hasDescriptionOf(other) && slices.Equal(e.replicas, other.replicas)
}

// hasDescriptionOf ignores the replicas.
func (e *routingEntry) hasDescriptionOf(other *routingEntry) bool {
	return e.phase == other.phase && e.format == other.format && e.replacedAt == other.replacedAt && e.root == other.root
}

// writeChunk overwrites and returns chunk, which then refers to the entry's memory.
func (e *routingEntry) writeChunk(chunk *pb.RoutingChunk) *pb.RoutingChunk {
	v := e.version
	*chunk = pb.RoutingChunk{
		Version: v.ID(), Dataset: v.Dataset().Name(), Start: v.Start(), End: v.End(), Size: v.Size(),
		Replicas: e.replicas, VisibleFrom: v.VisibleFrom(), ReplacedAt: e.replacedAt, Sha256: v.SHA256Bytes(), Format: e.format,
	}
	if changedAt := v.RowsChangedAt(); changedAt != v.VisibleFrom() {
		chunk.RowsChangedAt = changedAt
	}
	if v.IsPart() {
		chunk.Parent, chunk.Offset = v.ParentID(), v.Offset()
	}
	if e.root != [len(e.root)]byte{} {
		chunk.Root = e.root[:]
	}
	return chunk
}

// addChangedChunks completes the command's delta and RoutingChange, and returns the entries that they supersede.
func (s *State) addChangedChunks(delta *pb.SnapshotDelta) (superseded []routingEntry) {
	totals := &s.transaction.result.RoutingChange
	var current routingEntry
	var buffer pb.RoutingChunk
	for index := range s.transaction.routed {
		former := &s.transaction.routed[index]
		if s.readRoutingEntry(&current, former.version); current.isRoutedLike(former) {
			continue
		}
		if superseded = append(superseded, *former); isRoutedPhase(former.phase) {
			totals.AddChunk(former.writeChunk(&buffer), -1)
		}
		if !isRoutedPhase(current.phase) {
			delta.ExpiredVersions = append(delta.ExpiredVersions, former.version.ID())
			continue
		}
		totals.AddChunk(current.writeChunk(&buffer), +1)
		if current.phase == catalog.Visible && !current.version.IsPart() && current.hasDescriptionOf(former) {
			update := &pb.ReplicaUpdate{Version: current.version.ID(), Replicas: current.replicas}
			delta.ReplicaUpdates = append(delta.ReplicaUpdates, update)
		} else {
			delta.Chunks = append(delta.Chunks, new(current).writeChunk(new(pb.RoutingChunk)))
		}
		current.replicas = nil
	}
	return superseded
}

// ComputeRoutingTotals visits every version, on several cores.
func (s *State) ComputeRoutingTotals() (totals snapshot.ChunkTotals) {
	shards := make([]snapshot.ChunkTotals, s.countShards())
	var group sync.WaitGroup
	for index := range shards {
		group.Go(func() {
			var entry routingEntry
			var chunk pb.RoutingChunk
			var shard snapshot.ChunkTotals
			for version := range s.versions.IterateShard(index, len(shards)) {
				if s.readRoutingEntry(&entry, version); isRoutedPhase(entry.phase) {
					shard.AddChunk(entry.writeChunk(&chunk), +1)
				}
			}
			shards[index] = shard
		})
	}
	group.Wait()
	for _, shard := range shards {
		totals.AddTotals(shard)
	}
	return totals
}
