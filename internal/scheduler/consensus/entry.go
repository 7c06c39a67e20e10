package consensus

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"math"
	"time"

	"github.com/hashicorp/raft"
)

// position identifies a log entry. Positions are ordered as Raft orders logs in an election.
type position struct {
	Term  uint64 `json:"term"`
	Index uint64 `json:"index"`
}

func getPosition(entry *raft.Log) position { return position{Term: entry.Term, Index: entry.Index} }

func (p position) isBefore(other position) bool {
	return cmp.Or(cmp.Compare(p.Term, other.Term), cmp.Compare(p.Index, other.Index)) < 0
}

func maxPosition(a, b position) position {
	if a.isBefore(b) {
		return b
	}
	return a
}

// entryKind values are stored in the log: append only.
type entryKind uint8

const (
	kindCommand entryKind = iota + 1
	// kindBeginPeriod is the first barrier of a leadership period. It abandons an
	// unfinished restore, and its random data is a candidate for the history ID.
	kindBeginPeriod
	kindBarrier
	kindRestorePart
	kindRestoreCommit
	kindRestoreAbort
)

// entryHeader is stored in raft.Log.Extensions, followed by a CRC-32C of itself and the data.
type entryHeader struct {
	kind entryKind
	// term is the leadership term in which the entry was proposed.
	term uint64
	// sequence identifies the proposer's Future.
	sequence uint64
}

const entryHeaderSize = 1 + 8 + 8

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

func computeChecksum(header, data []byte) uint32 {
	return crc32.Update(crc32.Checksum(header, checksumTable), checksumTable, data)
}

func encodeEntry(header entryHeader, data []byte) raft.Log {
	encoded := append(make([]byte, 0, entryHeaderSize+crc32.Size), byte(header.kind))
	encoded = binary.BigEndian.AppendUint64(encoded, header.term)
	encoded = binary.BigEndian.AppendUint64(encoded, header.sequence)
	return raft.Log{Data: data, Extensions: binary.BigEndian.AppendUint32(encoded, computeChecksum(encoded, data))}
}

// decodeEntryHeader requires an entry that passed verifyEntry or came from encodeEntry.
func decodeEntryHeader(entry *raft.Log) entryHeader {
	return entryHeader{
		kind:     entryKind(entry.Extensions[0]),
		term:     binary.BigEndian.Uint64(entry.Extensions[1:]),
		sequence: binary.BigEndian.Uint64(entry.Extensions[9:]),
	}
}

// computeStoredChecksum returns a CRC-32C of all other fields as a value of AppendedAt, which Raft
// needs only for metrics. Older releases accept a checksum in no other field of a replicated entry.
func computeStoredChecksum(entry *raft.Log) time.Time {
	fields := binary.BigEndian.AppendUint64([]byte{byte(entry.Type)}, entry.Index)
	fields = binary.BigEndian.AppendUint64(fields, entry.Term)
	return time.Unix(0, int64(computeChecksum(append(fields, entry.Extensions...), entry.Data)))
}

// hasStoredChecksum is false for an entry that an older release stored, with a real time.
func hasStoredChecksum(entry *raft.Log) bool {
	return !entry.AppendedAt.Before(time.Unix(0, 0)) && !entry.AppendedAt.After(time.Unix(0, math.MaxUint32))
}

// verifyEntry detects corruption, for which Bolt's data pages have no checksum.
func verifyEntry(entry *raft.Log) error {
	switch {
	case hasStoredChecksum(entry) && !entry.AppendedAt.Equal(computeStoredChecksum(entry)):
		return fmt.Errorf("log entry %d has a wrong checksum", entry.Index)
	case entry.Type == raft.LogNoop && len(entry.Data)+len(entry.Extensions) == 0, entry.Type == raft.LogConfiguration && entry.Index == 1:
		return nil
	case entry.Type != raft.LogCommand:
		return fmt.Errorf("log entry %d has the unexpected type %d", entry.Index, entry.Type)
	}
	if len(entry.Extensions) != entryHeaderSize+crc32.Size ||
		binary.BigEndian.Uint32(entry.Extensions[entryHeaderSize:]) != computeChecksum(entry.Extensions[:entryHeaderSize], entry.Data) {
		return fmt.Errorf("log entry %d has a wrong checksum", entry.Index)
	}
	return nil
}
