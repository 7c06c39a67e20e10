package generation

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"sort"
)

// Seal is the record with which a cluster starts, or a recovery continues the archive.
type Seal struct {
	// ID is random. LineageID is the ID of the last seal that has started a lineage, this one included.
	ID, LineageID uint64
	Sequence      uint64
	// The generations between PreviousGeneration and Generation belong to no history, or to a lost one.
	PreviousGeneration, Generation uint64
}

// History identifies a sequence of catalog records. The zero value is empty, and StartLineage must be its first call.
// The fields are exported for checkpoints. No method overwrites an element, so a shallow copy is a consistent
// read-only view, and needs Clone only before it is modified.
type History struct {
	// Seals is never trimmed, so a position of any age still reveals a rollback that a recovery has followed.
	Seals []Seal
	// SupersededLineageIDs are the lineages whose loss an administrator has accepted.
	SupersededLineageIDs []uint64
	// Hashes are those of the last records, up to Sequence. They reveal a rollback that no seal has followed.
	Hashes []uint64
	// Sequence is that of the last record, and Generation the last that was reserved.
	Sequence, Generation uint64
}

// Clone returns a History whose modifications do not affect h.
func (h *History) Clone() History {
	clone := *h
	clone.Seals, clone.Hashes = slices.Clip(h.Seals), slices.Clip(h.Hashes)
	return clone
}

// AppendRecord extends the hash chain by an encoded record.
func (h *History) AppendRecord(record []byte) {
	var previous [8]byte
	if len(h.Hashes) > 0 {
		binary.BigEndian.PutUint64(previous[:], h.Hashes[len(h.Hashes)-1])
	}
	sum := sha256.Sum256(append(previous[:], record...))
	h.Hashes, h.Sequence = append(h.Hashes, binary.BigEndian.Uint64(sum[:])), h.Sequence+1
}

// ReserveGeneration returns the generation of a commit whose records change the contents. No later commit may add to
// it, and no segment of the archive may end within that commit: another leader could release the shorter generation.
func (h *History) ReserveGeneration() uint64 {
	h.Generation++
	return h.Generation
}

// TrimHashes keeps the last count hashes, and at least one. count must cover the unarchived records.
func (h *History) TrimHashes(count int) { h.Hashes = h.Hashes[max(len(h.Hashes)-max(count, 1), 0):] }

// AppendSeal continues the lineage. The seal reserves the next generation, or minGeneration if that is higher.
func (h *History) AppendSeal(id, minGeneration uint64) {
	h.appendSeal(id, h.GetLineageID(), minGeneration)
}

// StartLineage appends the seal of a new cluster, of a backup that fills empty schedulers, or of an accepted loss.
// It supersedes the current lineage and those of seen. minGeneration is from Anchor.ComputeGenerationAfterLoss.
func (h *History) StartLineage(id, minGeneration uint64, seen []Position) {
	superseded := slices.Clone(h.SupersededLineageIDs)
	if len(h.Seals) > 0 {
		superseded = append(superseded, h.GetLineageID())
	}
	for _, position := range seen {
		superseded, minGeneration = append(
			superseded,
			position.LineageID,
		), max(
			minGeneration,
			GetGeneration(position.Number)+1,
		)
	}
	slices.Sort(superseded)
	h.SupersededLineageIDs = slices.Compact(superseded)
	h.appendSeal(id, id, minGeneration)
}

func (h *History) appendSeal(id, lineageID, minGeneration uint64) {
	h.AppendRecord(binary.BigEndian.AppendUint64(nil, id))
	seal := Seal{
		ID:                 id,
		LineageID:          lineageID,
		Sequence:           h.Sequence,
		PreviousGeneration: h.Generation,
		Generation:         max(h.Generation+1, minGeneration),
	}
	h.Seals, h.Generation = append(h.Seals, seal), seal.Generation
}

// GetLineageID returns the current lineage.
func (h *History) GetLineageID() uint64 { return h.Seals[len(h.Seals)-1].LineageID }

// IsSkipped reports whether a seal has skipped the generation of number, which is then no base and no min_snapshot.
// The numbers before the first seal are those of an earlier release, and stay valid.
func (h *History) IsSkipped(number uint64) bool {
	return slices.ContainsFunc(h.Seals[1:], func(seal Seal) bool {
		return seal.PreviousGeneration < GetGeneration(number) && GetGeneration(number) < seal.Generation
	})
}

// GetPosition returns the position of a record. Its Hash is zero unless that is retained. A node may store it
// only if that record is archived. The position of an unarchived record is for the committee's votes, and proves
// no loss.
func (h *History) GetPosition(sequence, number uint64) Position {
	seal := h.findSeal(sequence)
	hash, _ := h.findHash(sequence)
	return Position{LineageID: seal.LineageID, SealID: seal.ID, Sequence: sequence, Hash: hash, Number: number}
}

// findSeal returns the last seal up to sequence, or the zero value.
func (h *History) findSeal(sequence uint64) Seal {
	if count := sort.Search(
		len(h.Seals),
		func(index int) bool { return h.Seals[index].Sequence > sequence },
	); count > 0 {
		return h.Seals[count-1]
	}
	return Seal{}
}

func (h *History) findHash(sequence uint64) (hash uint64, isRetained bool) {
	if sequence > h.Sequence || h.Sequence-sequence >= uint64(len(h.Hashes)) {
		return 0, false
	}
	return h.Hashes[uint64(len(h.Hashes))-1-(h.Sequence-sequence)], true
}

func (h *History) containsRecord(position Position) bool {
	hash, isRetained := h.findHash(position.Sequence)
	return position.Sequence <= h.Sequence && h.findSeal(position.Sequence).ID == position.SealID &&
		(!isRetained || position.Hash == 0 || hash == position.Hash)
}

func (h *History) isSuperseded(position Position) bool {
	return slices.Contains(h.SupersededLineageIDs, position.LineageID)
}
