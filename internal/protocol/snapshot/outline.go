package snapshot

import (
	"iter"
	"unique"

	"github.com/cespare/xxhash/v2"

	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// ChunkTotals is what chunks and parts add to a snapshot's checksums and counters.
type ChunkTotals struct {
	sums         checksums
	versionCount int
	lastChange   uint64
}

// AddChunk subtracts the chunk or part if sign is -1.
func (t *ChunkTotals) AddChunk(message *pb.RoutingChunk, sign int) {
	var chunk Chunk
	chunk.setFromMessage(message, unique.Handle[string]{})
	sums, _ := hashChunk(&chunk, xxhash.Sum64String(message.Dataset))
	t.addHashedChunk(&chunk, sums, sign)
}

func (t *ChunkTotals) addHashedChunk(chunk *Chunk, sums checksums, sign int) {
	t.sums.add(checksums{uint64(sign) * sums.base, uint64(sign) * sums.extended})
	if !chunk.IsPart() {
		t.versionCount, t.lastChange = t.versionCount+sign, max(t.lastChange, chunk.VisibleFrom, chunk.ReplacedAt)
	}
}

// AddTotals adds the chunks of other.
func (t *ChunkTotals) AddTotals(other ChunkTotals) {
	t.sums.add(other.sums)
	t.versionCount, t.lastChange = t.versionCount+other.versionCount, max(t.lastChange, other.lastChange)
}

// Outline is a snapshot with only the totals of its chunks, for an author of deltas who has
// the chunks in another form. It is immutable, and its methods are those of Snapshot.
type Outline struct{ header *Snapshot }

// EmptyOutline is the outline of Empty.
func EmptyOutline() Outline { return Outline{Empty()} }

// Advance ignores the delta's chunks and expired versions. change is their effect.
func (o Outline) Advance(delta *pb.SnapshotDelta, change ChunkTotals) (Outline, error) {
	next, err := o.header.buildNext(delta, func(e *editor, _ *pb.SnapshotDelta) error {
		e.totals.AddTotals(change)
		return nil
	})
	if err != nil {
		return Outline{}, err
	}
	next.writeChecksums(delta)
	return Outline{next}, nil
}

// Pages takes the visible chunks in key order, and then the replaced ones and the parts. It keeps
// no message of chunks. If isTransient, each page is valid only until the next.
func (o Outline) Pages(chunks iter.Seq[*pb.RoutingChunk], isTransient bool) iter.Seq[*pb.SnapshotDelta] {
	return o.header.iteratePages(isTransient, func(yield func(*Chunk) bool) {
		var chunk Chunk
		var dataset *Dataset
		for message := range chunks {
			if dataset == nil || dataset.Name != message.Dataset {
				dataset = o.header.Dataset(message.Dataset)
			}
			if chunk.setFromMessage(message, dataset.handle); !yield(&chunk) {
				return
			}
		}
	})
}

// Number is Snapshot.Number.
func (o Outline) Number() uint64 { return o.header.Number() }

// Checksum is Snapshot.Checksum.
func (o Outline) Checksum() uint64 { return o.header.Checksum() }

// CombinedChecksum is Snapshot.CombinedChecksum.
func (o Outline) CombinedChecksum() uint64 { return o.header.CombinedChecksum() }

// VersionCount is Snapshot.VersionCount.
func (o Outline) VersionCount() int { return o.header.VersionCount() }

// HistoryStart is Snapshot.HistoryStart.
func (o Outline) HistoryStart() uint64 { return o.header.HistoryStart() }

// LastChange is Snapshot.LastChange.
func (o Outline) LastChange() uint64 { return o.header.LastChange() }
