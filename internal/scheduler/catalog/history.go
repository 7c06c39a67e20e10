package catalog

import (
	"cmp"
	"iter"
	"math"

	"github.com/tidwall/btree"
	"google.golang.org/protobuf/proto"

	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// changeHistory holds the newest ended changes, and the receipts of idempotency keys. Stamps,
// and not the history, keep a late request from undoing a change.
type changeHistory struct {
	// Appends and unchanged requests have their own queues, so that neither a chain's head nor reruns displace a correction.
	altering, appends, unchanged historyQueue
	// positions has the key of each change ID in one of the queues.
	positions    btree.Map[uint64, uint64]
	lastPosition uint64

	receiptsByKey, receiptsByChange *btree.BTreeG[idempotencyReceipt]
}

type historyQueue struct {
	entries   btree.Map[uint64, historyEntry]
	byteCount int
}

// historyEntry holds a pb.Change, a pb.RevertContents and a pb.StampedKeys in encoded form, which takes a third of the memory.
type historyEntry struct {
	id                            uint64
	status, contents, stampedKeys []byte
	isAppend                      bool
}

func (e historyEntry) countBytes() int { return len(e.status) + len(e.contents) + len(e.stampedKeys) }

func newChangeHistory() changeHistory {
	return changeHistory{
		receiptsByKey: btree.NewBTreeGOptions(func(a, b idempotencyReceipt) bool { return compareReceiptKeys(a, b) < 0 }, btree.Options{NoLocks: true}),
		receiptsByChange: btree.NewBTreeGOptions(func(a, b idempotencyReceipt) bool {
			return cmp.Or(cmp.Compare(a.change, b.change), compareReceiptKeys(a, b)) < 0
		}, btree.Options{NoLocks: true}),
	}
}

func marshalMessage(message proto.Message) []byte {
	encoded, _ := proto.Marshal(message) // Its strings come from decoded messages, so they are valid UTF-8.
	return encoded
}

func (e historyEntry) decodeStatus() *pb.Change {
	status := &pb.Change{}
	_ = proto.Unmarshal(e.status, status) // addEntry encoded it.
	return status
}

func (e historyEntry) decodeStampedKeys() *pb.StampedKeys {
	stamped := &pb.StampedKeys{}
	_ = proto.Unmarshal(e.stampedKeys, stamped) // recordEndedChange encoded it.
	return stamped
}

// listStampedKeys returns all keys for an entry of command version 4: its status omits the empty keys of a replaced range.
func (e historyEntry) listStampedKeys(status *pb.Change) keySet {
	if len(e.stampedKeys) == 0 && (len(status.GetRanges()) > 0 || !status.GetUnchanged()) {
		return keySet{allKeys}
	}
	return newKeySet(e.decodeStampedKeys().GetRanges())
}

func (h *changeHistory) findEntry(id uint64) (historyEntry, bool) {
	position, _ := h.positions.Get(id)
	for _, queue := range [...]*historyQueue{&h.altering, &h.appends, &h.unchanged} {
		if entry, found := queue.entries.Get(position); found {
			return entry, true
		}
	}
	return historyEntry{}, false
}

// mayLackChangesAfter reports whether a queue may have discarded a change that followed id, whose own queue has not.
func (h *changeHistory) mayLackChangesAfter(id uint64, limits limits) bool {
	position, _ := h.positions.Get(id)
	mayLack := func(queue *historyQueue, maxCount int) bool {
		_, oldest, _ := queue.entries.Min()
		_, hasOwnEntry := queue.entries.Get(position)
		// A discarded entry had about a quarter of historyBytes at most.
		return !hasOwnEntry && oldest.id > id+1 && (queue.entries.Len() >= maxCount || queue.byteCount > limits.historyBytes/2)
	}
	return mayLack(&h.altering, limits.endedChanges) || mayLack(&h.appends, limits.endedChanges) || mayLack(&h.unchanged, limits.unchangedChanges)
}

// iterateInOrder merges two queues in the order of their entries' ends, or in its reverse.
func iterateInOrder(first, second *btree.Map[uint64, historyEntry], isReversed bool) iter.Seq[historyEntry] {
	return func(yield func(historyEntry) bool) {
		begin, advance := (*btree.MapIter[uint64, historyEntry]).First, (*btree.MapIter[uint64, historyEntry]).Next
		if isReversed {
			begin, advance = (*btree.MapIter[uint64, historyEntry]).Last, (*btree.MapIter[uint64, historyEntry]).Prev
		}
		cursors := [...]btree.MapIter[uint64, historyEntry]{first.Iter(), second.Iter()}
		hasEntry := [...]bool{begin(&cursors[0]), begin(&cursors[1])}
		for hasEntry[0] || hasEntry[1] {
			index := 0
			if !hasEntry[0] || hasEntry[1] && cursors[1].Key() < cursors[0].Key() != isReversed {
				index = 1
			}
			if !yield(cursors[index].Value()) {
				return
			}
			hasEntry[index] = advance(&cursors[index])
		}
	}
}

// addEntry discards the oldest entries above the limits, with their receipts.
func (h *changeHistory) addEntry(status *pb.Change, contents, stampedKeys []byte, isAppend bool, limits limits) {
	queue, maxCount := &h.altering, limits.endedChanges
	if status.GetUnchanged() {
		queue, maxCount = &h.unchanged, limits.unchangedChanges
	} else if isAppend {
		queue = &h.appends
	}
	// A quarter is enough for a correction of 500,000 chunks, and keeps one change from displacing all others.
	if len(contents) > limits.historyBytes/4 {
		contents = nil
	}
	entry := historyEntry{status.GetId(), marshalMessage(status), contents, stampedKeys, isAppend}
	h.lastPosition++
	h.positions.Set(entry.id, h.lastPosition)
	queue.entries.Load(h.lastPosition, entry)
	queue.byteCount += entry.countBytes()
	for queue.entries.Len() > maxCount || queue.byteCount > limits.historyBytes {
		_, oldest, _ := queue.entries.PopMin()
		queue.byteCount -= oldest.countBytes()
		h.positions.Delete(oldest.id)
		h.removeReceipts(oldest.id)
	}
}

func (c *Catalog) recordEndedChange(change Change, status *pb.Change) {
	var stampedKeys []byte
	if c.CommandVersion() >= 5 && status.GetSnapshot() != 0 {
		stampedKeys = marshalMessage(&pb.StampedKeys{Ranges: encodeRanges(change.listStampedKeys()), IsPartial: len(change.unstampedKeys) > 0})
	}
	for _, id := range change.mergedIDs {
		merged := proto.CloneOf(status)
		merged.Id, merged.SupersededBy = id, cmp.Or(status.GetSupersededBy(), change.id)
		c.history.addEntry(merged, nil, stampedKeys, false, c.limits)
	}
	var contents []byte
	if change.state == pb.ChangeState_CHANGE_STATE_VISIBLE && !change.deletesDataset && !change.isCompaction {
		contents = change.encodeRevertContents()
	}
	isAppend := c.CommandVersion() >= 6 && len(change.adds) == 1 && len(change.removes)+len(change.mergedIDs) == 0 ||
		change.isCompaction || change.writer.GetReorganize()
	c.history.addEntry(status, contents, stampedKeys, isAppend, c.limits)
}

// GetChange returns a new message with the committed status of a change.
func (c *Catalog) GetChange(id uint64) (*pb.Change, error) {
	status, err := c.getStoredChange(id)
	if status.GetReverts() == backupChangeID {
		status.Reverts = 0
	}
	c.markReplacedMember(status)
	return status, err
}

func (c *Catalog) getStoredChange(id uint64) (*pb.Change, error) {
	if change := c.findPendingChange(id); !change.IsZero() {
		status := change.ToProto()
		status.Id = id
		return status, nil
	}
	if entry, found := c.history.findEntry(id); found {
		return entry.decodeStatus(), nil
	}
	if id != 0 && id <= c.lastChange {
		return nil, Errorf(NotFound, "change %d does not exist, or is no longer in the history", id)
	}
	return nil, Errorf(NotFound, "change %d does not exist", id)
}

// RecentChangeIDs yields the IDs below before (if not zero) of the pending and,
// unless pendingOnly, the ended changes of the history, newest first.
func (c *Catalog) RecentChangeIDs(before uint64, pendingOnly bool) iter.Seq[uint64] {
	return func(yield func(uint64) bool) {
		for limit := min(before-1, math.MaxInt64); ; {
			var id uint64
			c.pendingChanges.Descend(limit, func(key uint64, _ Change) bool { id = key; return false })
			if !pendingOnly {
				c.history.positions.Descend(limit, func(key, _ uint64) bool { id = max(id, key); return false })
			}
			if id == 0 || !yield(id) {
				return
			}
			limit = id - 1
		}
	}
}

// LatestEndedChangeIDs yields the IDs of the history's changes, except the unchanged ones, in the reverse order of their ends.
func (c *Catalog) LatestEndedChangeIDs() iter.Seq[uint64] {
	return func(yield func(uint64) bool) {
		for entry := range iterateInOrder(&c.history.altering.entries, &c.history.appends.entries, true) {
			if !yield(entry.id) {
				return
			}
		}
	}
}
