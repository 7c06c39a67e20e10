package placement

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/tidwall/btree"

	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// This file charges a worker's capacity. Its files are named by their contents, so its
// records of versions with the same bytes share one charge.

// Usage sums replica records by state.
type Usage struct {
	Count [Dropping + 1]int64
	// Bytes sums their sizes, and Charges the space that each would occupy by itself.
	Bytes, Charges [Dropping + 1]int64
	// UsedBytes is the charge against capacity.
	UsedBytes int64
	// PartBytes sums the charges of the replicas of parts by state. Charges includes them.
	PartBytes [Dropping + 1]int64
	// RetiredPartSize is the share of parts in Bytes[Retired] and Bytes[Dropping].
	RetiredPartSize int64
}

// ActiveBytes sums the charges of the replicas that are not on their way out.
func (u *Usage) ActiveBytes() int64 {
	return u.Charges[Assigned] + u.Charges[Confirmed] + u.Charges[Listed]
}

func (u *Usage) addRecord(version Version, replica Replica, sign int64) {
	u.Count[replica.state] += sign
	u.Bytes[replica.state] += sign * version.GetCopySize(replica)
	u.Charges[replica.state] += sign * version.getCopyCharge(replica)
	if version.IsPart() {
		u.PartBytes[replica.State()] += sign * version.getCopyCharge(replica)
		if replica.State() == Retired || replica.State() == Dropping {
			u.RetiredPartSize += sign * version.Size()
		}
	}
}

// GetCopySize returns the size of the replica's file.
func (v Version) GetCopySize(replica Replica) int64 { return v.Size() + replica.sizeDifference }

func (v Version) getCopyCharge(replica Replica) int64 {
	return nodeprotocol.GetCopyCharge(replica.worker.spec, v.GetCopySize(replica))
}

// GetCharge returns the space that a copy of version occupies on the worker.
func (w Worker) GetCharge(version Version) int64 {
	return nodeprotocol.GetCopyCharge(w.spec, version.Size())
}

// sharedContents exists only for bytes that have had two versions at once.
type sharedContents struct {
	versionCount int
	// referenceCounts holds the number of records of each worker that has any.
	referenceCounts map[Worker]int64
}

// contentIndex holds the first version of each distinct contents, until all with those bytes
// are removed. It lacks the versions without a dataset, whose hash is unknown.
type contentIndex struct{ entries *btree.BTreeG[contentEntry] }

// contentEntry has the first bytes of the hash, so that a search rarely reads a version.
type contentEntry struct {
	prefix  uint64
	version Version
}

func newContentEntry(version Version) contentEntry {
	return contentEntry{binary.BigEndian.Uint64(version.SHA256Bytes()), version}
}

func newContentIndex() contentIndex {
	isLess := func(a, b contentEntry) bool {
		if a.prefix != b.prefix {
			return a.prefix < b.prefix
		}
		return cmp.Or(bytes.Compare(a.version.SHA256Bytes(), b.version.SHA256Bytes()), cmp.Compare(a.version.Size(), b.version.Size())) < 0
	}
	return contentIndex{btree.NewBTreeGOptions(isLess, btree.Options{NoLocks: true})}
}

// addVersion takes a version without records.
func (c contentIndex) addVersion(version Version) {
	if version.Dataset().IsZero() {
		return
	}
	entry, found := c.entries.Get(newContentEntry(version))
	if !found {
		c.entries.Set(newContentEntry(version))
		return
	}
	first := entry.version
	if first.shared == nil {
		first.shared = &sharedContents{versionCount: 1, referenceCounts: map[Worker]int64{}}
		for _, replica := range first.replicas {
			first.shared.referenceCounts[replica.worker] = 1
		}
	}
	version.shared = first.shared
	version.shared.versionCount++
}

func (c contentIndex) removeVersion(version Version) {
	if version.shared != nil {
		version.shared.versionCount--
	}
	if !version.Dataset().IsZero() && (version.shared == nil || version.shared.versionCount == 0) {
		c.entries.Delete(newContentEntry(version))
	}
}

// addReference charges the worker for its first record with these bytes, or releases the charge with the last.
func (s *State) addReference(version Version, replica Replica, sign int64) {
	worker := replica.worker
	if shared := version.shared; shared != nil {
		previousCount := shared.referenceCounts[worker]
		shared.referenceCounts[worker] += sign
		if previousCount+sign == 0 {
			delete(shared.referenceCounts, worker)
		} else if previousCount != 0 {
			return
		}
	}
	charge := sign * version.getCopyCharge(replica)
	worker.usage.UsedBytes += charge
	s.totals.UsedBytes += charge
}

// setSpec charges the worker's records anew if its block size changes.
func (s *State) setSpec(worker Worker, spec *pb.WorkerSpec) {
	accountRecords := func(sign int64) {
		for _, version := range worker.versions {
			s.accountRecord(version, version.FindReplica(worker), sign)
			s.addReference(version, version.FindReplica(worker), sign)
		}
	}
	if worker.spec.GetBlockSize() == spec.GetBlockSize() {
		worker.spec = spec
		return
	}
	accountRecords(-1)
	worker.spec = spec
	accountRecords(+1)
}

// ListContentHolders returns the workers that need neither space nor a transfer for a copy of version,
// whatever their condition.
func (s *State) ListContentHolders(version Version) (holders []Worker) {
	if version.shared == nil || s.needsObjectRead(version) {
		return nil
	}
	for worker := range s.iterateHolders(version.SHA256()) {
		if version.shared.referenceCounts[worker] > 0 && version.FindReplica(worker).IsZero() && !slices.Contains(holders, worker) {
			holders = append(holders, worker)
		}
	}
	return holders
}

func (s *State) hasSpace(worker Worker, version Version) bool {
	return worker.GetCharge(version) <= worker.spec.GetCapacity()-worker.usage.UsedBytes || slices.Contains(s.ListContentHolders(version), worker)
}
