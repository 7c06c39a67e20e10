package snapshot

import (
	"fmt"
	"slices"

	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// A part is a byte range of a chunk's object, with its own version ID, digests and replicas.
// Only Parts and Version return one. Parts are few, so they are kept outside the datasets' tables.

// IsPart reports whether c is a part of another version.
func (c *Chunk) IsPart() bool { return c.parent != 0 }

// Parts returns the parts whose concatenation is the chunk, or nil if the chunk is read from its own replicas.
func (s *Snapshot) Parts(chunk *Chunk) []*Chunk {
	parts := s.RetainedParts(chunk)
	if parts == nil {
		return nil
	}
	// The argument may be from another snapshot.
	parent := s.findVersion(chunk.Version)
	if parent == nil || slices.ContainsFunc(parts, func(part *Chunk) bool { return part.ReplacedAt != parent.ReplacedAt }) {
		return nil
	}
	return parts
}

// RetainedParts is like Parts, but also returns those that a join has retired, until they expire.
func (s *Snapshot) RetainedParts(chunk *Chunk) []*Chunk {
	ids, isSplit := s.partLists.getValue(int64(chunk.Version))
	if !isSplit {
		return nil
	}
	parts, size := make([]*Chunk, len(ids)), int64(0)
	for index, id := range ids {
		part, _ := s.parts.getValue(int64(id))
		if part.offset != size {
			return nil
		}
		parts[index], size = part, size+part.Size
	}
	if size != chunk.Size {
		return nil
	}
	return parts
}

func isPartMessage(message *pb.RoutingChunk) bool { return message.GetParent() != 0 }

func (e *editor) updateParts(delta *pb.SnapshotDelta) error {
	for _, message := range delta.Chunks {
		if !isPartMessage(message) {
			continue
		}
		if err := e.putPart(message); err != nil {
			return fmt.Errorf("part %d: %w", message.GetVersion(), err)
		}
	}
	for _, id := range delta.ExpiredVersions {
		e.removePart(id)
	}
	return nil
}

func (e *editor) putPart(message *pb.RoutingChunk) error {
	if err := e.validateChunk(message); err != nil {
		return err
	}
	dataset, found := e.datasets.Get(message.Dataset)
	if !found {
		return fmt.Errorf("unknown dataset %q", message.Dataset)
	}
	part := newChunk(message, dataset)
	e.removePart(part.Version)
	e.parts.putValue(int64(part.Version), part, e.owner)
	ids, _ := e.partLists.getValue(int64(part.parent))
	index, _ := slices.BinarySearch(ids, part.Version)
	e.partLists.putValue(int64(part.parent), slices.Insert(slices.Clip(ids), index, part.Version), e.owner)
	e.countReplicas(part.Replicas, 1)
	e.totals.addHashedChunk(part, hashPart(part), +1)
	return nil
}

func (e *editor) removePart(id uint64) {
	part, found := e.parts.getValue(int64(id))
	if !found {
		return
	}
	e.parts.deleteKey(int64(id), e.owner)
	e.countReplicas(part.Replicas, -1)
	e.totals.addHashedChunk(part, hashPart(part), -1)
	if ids, _ := e.partLists.getValue(int64(part.parent)); len(ids) == 1 {
		e.partLists.deleteKey(int64(part.parent), e.owner)
	} else {
		e.partLists.putValue(int64(part.parent), slices.DeleteFunc(slices.Clone(ids), func(other uint64) bool { return other == id }), e.owner)
	}
}

func (c *Chunk) toPartMessage() *pb.RoutingChunk {
	return &pb.RoutingChunk{
		Version: c.Version, Dataset: c.Dataset(), Start: c.Start, End: c.End, Size: c.Size, Replicas: slices.Clone(c.Replicas), VisibleFrom: c.VisibleFrom, ReplacedAt: c.ReplacedAt,
		Sha256: slices.Clone(c.SHA256[:]), Root: slices.Clone(c.Root[:]), Format: c.Format, Parent: c.parent, Offset: c.offset,
	}
}
