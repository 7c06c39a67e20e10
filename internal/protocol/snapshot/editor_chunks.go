package snapshot

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"

	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

var errRepeatedVersion = errors.New("version ID is repeated")

func (e *editor) updateChunks(delta *pb.SnapshotDelta) error {
	insertions := slices.DeleteFunc(slices.Clone(delta.Chunks), isPartMessage)
	if !e.isFull {
		var err error
		if insertions, err = e.updateExistingChunks(insertions); err != nil {
			return err
		}
	}
	for _, message := range insertions {
		if err := e.insertChunk(message); err != nil {
			return fmt.Errorf("version %d: %w", message.GetVersion(), err)
		}
	}
	for _, columns := range delta.ChunkColumns {
		if err := readColumns(columns, e.insertChunk); err != nil {
			return err
		}
	}
	e.flushPending()
	if e.isFull && !e.partial {
		if err := e.indexAllChunks(); err != nil {
			return err
		}
	}
	for _, version := range delta.ExpiredVersions {
		chunk := e.findVersion(version)
		if chunk == nil {
			continue
		}
		if chunk.ReplacedAt == 0 {
			return fmt.Errorf("expired version %d is visible", version)
		}
		e.removeChunk(chunk)
		e.historyStart = max(e.historyStart, chunk.ReplacedAt)
	}
	return nil
}

// updateExistingChunks overwrites each chunk that stays visible with the same
// range. It removes the old entries of the other messages, and returns those
// messages: a replacement can precede the update that hides the chunk it overlaps.
func (e *editor) updateExistingChunks(messages []*pb.RoutingChunk) (insertions []*pb.RoutingChunk, err error) {
	seenVersions := make(map[uint64]bool, len(messages))
	for _, message := range messages {
		version := message.GetVersion()
		if seenVersions[version] {
			return nil, fmt.Errorf("version %d: %w", version, errRepeatedVersion)
		}
		seenVersions[version] = true
		if old := e.findSameChunk(message); old != nil {
			if err := e.overwriteChunk(old, message); err != nil {
				return nil, fmt.Errorf("version %d: %w", version, err)
			}
			continue
		}
		if old := e.findVersion(version); old != nil {
			e.removeChunk(old)
		}
		insertions = append(insertions, message)
	}
	return insertions, nil
}

// findSameChunk returns the visible chunk with the version and range of a visible message, or nil.
func (e *editor) findSameChunk(message *pb.RoutingChunk) *Chunk {
	dataset, found := e.datasets.Get(message.GetDataset())
	if !found || message.ReplacedAt != 0 {
		return nil
	}
	if old := dataset.Lookup(message.Start); old != nil && old.Version == message.Version && old.Start == message.Start && old.End == message.End {
		return old
	}
	return nil
}

func (e *editor) overwriteChunk(old *Chunk, message *pb.RoutingChunk) error {
	if err := e.validateChunk(message); err != nil {
		return err
	}
	dataset, replacement := e.editDataset(message.Dataset), make([]Chunk, 1)
	e.subtractFromTotals(dataset, old)
	e.initializeChunk(&replacement[0], dataset, message)
	e.countReplicas(message.Replicas, 1)
	dataset.visible.replaceChunk(old.Start, replacement, e.owner)
	return nil
}

func (e *editor) removeChunk(chunk *Chunk) {
	e.versions.deleteKey(int64(chunk.Version), e.owner)
	dataset := e.editDataset(chunk.Dataset())
	if chunk.ReplacedAt == 0 {
		dataset.visible.replaceChunk(chunk.Start, nil, e.owner)
		dataset.removeCoverage(chunk.Start, chunk.End, e.owner)
	} else {
		dataset.replaced.Delete(chunk)
	}
	e.subtractFromTotals(dataset, chunk)
}

// initializeChunk sets chunk from message, and adds it to the size and the checksum.
func (e *editor) initializeChunk(chunk *Chunk, dataset *Dataset, message *pb.RoutingChunk) {
	*chunk = Chunk{
		Version: message.Version, Start: message.Start, End: message.End, Size: message.Size,
		VisibleFrom: message.VisibleFrom, ReplacedAt: message.ReplacedAt, Format: message.Format, dataset: dataset.handle,
	}
	copy(chunk.SHA256[:], message.Sha256)
	copy(chunk.Root[:], message.Root)
	chunk.setReplicas(message.Replicas)
	if chunk.ReplacedAt == 0 {
		dataset.visibleSize += chunk.Size
	}
	e.entrySum.add(hashChunk(chunk))
	e.lastChange = max(e.lastChange, chunk.VisibleFrom, chunk.ReplacedAt)
}

func (e *editor) subtractFromTotals(dataset *Dataset, chunk *Chunk) {
	if chunk.ReplacedAt == 0 {
		dataset.visibleSize -= chunk.Size
	}
	e.countReplicas(chunk.Replicas, -1)
	e.entrySum.subtract(hashChunk(chunk))
}

func (e *editor) countReplicas(replicas []uint32, change int) {
	for _, id := range replicas {
		e.replicaChanges[id] += change
	}
}

// indexAllChunks builds the version index and the replica counts at the last page
// of a full snapshot. Pages are in key order, so each would touch, and therefore
// copy, most nodes of both trees.
func (e *editor) indexAllChunks() error {
	type entry struct{ version, end int64 }
	for _, dataset := range e.datasets.Values() {
		entries := make([]entry, 0, dataset.visible.length+dataset.replaced.Len())
		addChunk := func(chunk *Chunk) bool {
			entries = append(entries, entry{int64(chunk.Version), chunk.End})
			e.countReplicas(chunk.Replicas, 1)
			return true
		}
		dataset.visible.scanAll(addChunk)
		dataset.replaced.Scan(addChunk)
		slices.SortFunc(entries, func(a, b entry) int { return cmp.Compare(a.version, b.version) })
		for _, entry := range entries {
			if !e.versions.putValue(entry.version, versionLocation{dataset.handle, entry.end}, e.owner) {
				return fmt.Errorf("version %d: %w", entry.version, errRepeatedVersion)
			}
		}
	}
	return nil
}

func (e *editor) validateChunk(message *pb.RoutingChunk) error {
	switch {
	case message.GetVersion() == 0:
		return errors.New("version ID is zero")
	case message.Start >= message.End:
		return fmt.Errorf("key range [%d, %d) is empty", message.Start, message.End)
	case !isOptionalDigest(message.Sha256) || !isOptionalDigest(message.Root):
		return fmt.Errorf("sha256 has %d bytes and root %d, expected 0 or %d", len(message.Sha256), len(message.Root), digestSize)
	case message.Size < 0:
		return fmt.Errorf("size %d is negative", message.Size)
	case max(message.VisibleFrom, message.ReplacedAt) > e.number:
		return fmt.Errorf("visible_from %d or replaced_at %d is above the snapshot number", message.VisibleFrom, message.ReplacedAt)
	}
	for index := 1; index < len(message.Replicas); index++ {
		if message.Replicas[index-1] >= message.Replicas[index] {
			return fmt.Errorf("replicas %v are not ascending", message.Replicas)
		}
	}
	return nil
}

func isOptionalDigest(digest []byte) bool { return len(digest) == 0 || len(digest) == digestSize }

func (e *editor) insertChunk(message *pb.RoutingChunk) error {
	if err := e.validateChunk(message); err != nil {
		return err
	}
	dataset := e.editDataset(message.Dataset)
	if dataset == nil {
		return fmt.Errorf("unknown dataset %q", message.Dataset)
	}
	if !e.isFull {
		e.versions.putValue(int64(message.Version), versionLocation{dataset.handle, message.End}, e.owner)
		e.countReplicas(message.Replicas, 1)
	}
	if message.ReplacedAt != 0 {
		chunk := new(Chunk)
		e.initializeChunk(chunk, dataset, message)
		if _, isRepeated := dataset.replaced.Set(chunk); isRepeated {
			return errRepeatedVersion
		}
		return nil
	}
	if !e.canExtendPending(dataset, message.Start, message.End) {
		if err := e.startPending(dataset, message.Start, message.End); err != nil {
			return err
		}
	}
	e.pending = append(e.pending, Chunk{})
	e.initializeChunk(&e.pending[len(e.pending)-1], dataset, message)
	return nil
}

func (e *editor) canExtendPending(dataset *Dataset, start, end int64) bool {
	count := len(e.pending)
	if count == 0 || count == maxBlockLength || dataset != e.pendingDataset {
		return false
	}
	return start >= e.pending[count-1].End && end <= e.pendingLimit
}

// startPending prepares e.pending for a first chunk [start, end). It fails if a visible chunk overlaps that.
func (e *editor) startPending(dataset *Dataset, start, end int64) (err error) {
	e.flushPending()
	e.pendingDataset, e.pendingLimit = dataset, math.MaxInt64
	dataset.visible.scanRange(start, math.MaxInt64, func(next *Chunk) bool {
		e.pendingLimit = next.Start
		if next.Start < end {
			err = fmt.Errorf("key range [%d, %d) overlaps [%d, %d) of version %d", start, end, next.Start, next.End, next.Version)
		}
		return false
	})
	return err
}

func (e *editor) flushPending() {
	if len(e.pending) == 0 {
		return
	}
	e.pendingDataset.visible.insertChunks(e.pending, e.owner)
	runStart := 0
	for index := range e.pending {
		if end := e.pending[index].End; index == len(e.pending)-1 || e.pending[index+1].Start != end {
			e.pendingDataset.addCoverage(e.pending[runStart].Start, end, e.owner)
			runStart = index + 1
		}
	}
	e.pending = e.pending[:0]
}
