package snapshot

import (
	"errors"
	"fmt"
	"iter"

	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// ErrChecksum means that a delta gave another result than it gave its sender.
var ErrChecksum = errors.New("snapshot checksum mismatch")

// Apply returns the snapshot that results from the delta, after checking the
// delta's base, consistency and checksum. A page of a full snapshot continues a
// partial s, and otherwise builds on an empty snapshot.
func (s *Snapshot) Apply(delta *pb.SnapshotDelta) (*Snapshot, error) {
	next, err := s.buildNext(delta, (*editor).applyChunks)
	if err != nil {
		return nil, err
	}
	if next.partial {
		return next, nil
	}
	if err := next.verifyChecksums(delta); err != nil {
		return nil, err
	}
	return next, nil
}

// ApplyPages returns the snapshot that a receiver of all pages gets.
func ApplyPages(pages iter.Seq[*pb.SnapshotDelta]) (result *Snapshot, err error) {
	result = Empty()
	for page := range pages {
		if result, err = result.Apply(page); err != nil {
			return nil, err
		}
	}
	return result, nil
}

// Advance is Apply for the author of the delta: it sets the checksums instead of checking them.
func (s *Snapshot) Advance(delta *pb.SnapshotDelta) (*Snapshot, error) {
	next, err := s.buildNext(delta, (*editor).applyChunks)
	if err != nil {
		return nil, err
	}
	next.writeChecksums(delta)
	return next, nil
}

func (s *Snapshot) buildNext(delta *pb.SnapshotDelta, applyChunks func(*editor, *pb.SnapshotDelta) error) (*Snapshot, error) {
	if err := s.checkSequence(delta); err != nil {
		return nil, err
	}
	if delta.Full && !s.partial {
		s = Empty()
	}
	if s.isUnchangedBy(delta) {
		return &Snapshot{number: delta.Number, content: s.content}, nil
	}
	edit := newEditor(s.content, delta.Number)
	if err := edit.applyDelta(delta, applyChunks); err != nil {
		return nil, fmt.Errorf("invalid delta for snapshot %d: %w", delta.Number, err)
	}
	return &Snapshot{number: delta.Number, content: edit.content}, nil
}

func (s *Snapshot) checkSequence(delta *pb.SnapshotDelta) error {
	switch {
	case delta == nil:
		return errors.New("snapshot delta is missing")
	case s.partial && (!delta.Full || delta.Number != s.number):
		return fmt.Errorf("received an update for snapshot %d, expected the next page of full snapshot %d", delta.Number, s.number)
	case delta.Full:
		return nil
	case len(delta.ChunkColumns) > 0:
		return fmt.Errorf("delta for snapshot %d sets chunk_columns without full", delta.Number)
	case delta.MorePages:
		return fmt.Errorf("delta for snapshot %d sets more_pages without full", delta.Number)
	case delta.Base != s.number:
		return fmt.Errorf("delta for snapshot %d has base %d, expected %d", delta.Number, delta.Base, s.number)
	case delta.Number <= delta.Base:
		return fmt.Errorf("delta number %d is not above its base %d", delta.Number, delta.Base)
	}
	return nil
}

func (s *Snapshot) isUnchangedBy(delta *pb.SnapshotDelta) bool {
	entryCount := len(delta.Datasets) + len(delta.Workers) + len(delta.RemovedWorkers) + len(delta.Chunks) +
		len(delta.ReplicaUpdates) + len(delta.ExpiredVersions)
	if entryCount > 0 || delta.Full || delta.Settings != nil {
		return false
	}
	return delta.HistoryStart <= s.historyStart && delta.LastVersion <= s.lastVersion && delta.ProofsRequired == s.proofsRequired
}
