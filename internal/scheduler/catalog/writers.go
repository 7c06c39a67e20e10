package catalog

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/tidwall/btree"
	"google.golang.org/protobuf/proto"

	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// This file keeps a writer's changes in the order of their sequence. Its pending changes form a queue, of which
// those with a decision in force are a prefix, and only the first can be published. So every snapshot, and every
// recovery, has a prefix of its calls. writer_calls.go resolves a call.

const (
	// maxWriters is the limit for the datasets of one name.
	maxWriters = 4096
	// maxWriterRanges limits Dataset.writerRanges. Discarding one can only cause a refusal.
	maxWriterRanges = 1024
)

// writerQueue holds the pending changes of one writer by ID, which is also the order of their sequences.
type writerQueue = btree.Map[uint64, Change]

func getWriterKey(dataset, name string) string { return dataset + "\x00" + name }

// getWriter returns a message that must not be modified, without next_key and finalized_key.
func (c *Catalog) getWriter(dataset, name string) *pb.Writer {
	if writer, found := c.writers.Get(getWriterKey(dataset, name)); found {
		return writer
	}
	return &pb.Writer{Dataset: dataset, Name: name, NextSequence: 1}
}

// GetNextSequence returns the sequence of the writer's first call that has not been accepted.
func (c *Catalog) GetNextSequence(dataset, writer string) uint64 {
	return c.getWriter(dataset, writer).GetNextSequence()
}

func (c *Catalog) listStoredWriters(dataset string) (writers []*pb.Writer) {
	c.writers.Ascend(getWriterKey(dataset, ""), func(_ string, writer *pb.Writer) bool {
		if writer.GetDataset() == dataset {
			writers = append(writers, writer)
		}
		return writer.GetDataset() == dataset
	})
	return writers
}

// ListWriters returns new messages, in the order of their names.
func (c *Catalog) ListWriters(dataset Dataset) []*pb.Writer {
	writers := c.listStoredWriters(dataset.name)
	for index, stored := range writers {
		writers[index] = proto.CloneOf(stored)
		if end := dataset.getEndAfterWriter(stored.GetName()); end != allKeys.start {
			writers[index].NextKey = &end
		}
		if key := dataset.getFinalizedKeyAfterWriter(stored.GetName()); key != allKeys.start {
			writers[index].FinalizedKey = &key
		}
	}
	return writers
}

// getEndAfterWriter returns the result that getVisibleEnd will have once the writer's pending changes are visible.
func (d Dataset) getEndAfterWriter(name string) int64 {
	end := d.getVisibleEnd()
	for _, change := range d.getWriterQueue(name).Scan {
		if change.writer.GetReorganize() {
			end = change.requestedEnd
		} else {
			end = max(end, change.requestedEnd)
		}
	}
	return end
}

func (c *Catalog) setWriter(writer *pb.Writer) {
	former, _ := c.writers.Set(getWriterKey(writer.GetDataset(), writer.GetName()), writer)
	c.digest += computeWriterDigest(writer) - computeWriterDigest(former)
}

func computeWriterDigest(writer *pb.Writer) uint64 {
	if writer == nil {
		return 0
	}
	return hashFields(0, writer.GetNextSequence(), writer.GetFingerprint(), writer.GetStop().GetSnapshot())
}

// getWriterQueue returns an empty queue, which must not be modified, for a writer without pending changes.
func (d Dataset) getWriterQueue(name string) *writerQueue {
	if queue := d.writerQueues[name]; queue != nil {
		return queue
	}
	return &writerQueue{}
}

func (c Change) enterWriterQueue() {
	if c.writer == nil {
		return
	}
	if c.dataset.writerQueues == nil {
		c.dataset.writerQueues = map[string]*writerQueue{}
	}
	queue := c.dataset.getWriterQueue(c.writer.GetName())
	queue.Set(c.id, c)
	c.dataset.writerQueues[c.writer.GetName()] = queue
}

func (c Change) leaveWriterQueue() {
	if queue := c.dataset.writerQueues[c.writer.GetName()]; queue != nil {
		if queue.Delete(c.id); queue.Len() == 0 {
			delete(c.dataset.writerQueues, c.writer.GetName())
		}
	}
}

// Predecessor returns the pending change of the same writer that precedes this one, or zero. Its decision and its
// publication must precede those of this change.
func (c Change) Predecessor() (predecessor Change) {
	if queue := c.dataset.writerQueues[c.writer.GetName()]; queue != nil {
		queue.Descend(c.id-1, func(_ uint64, change Change) bool { predecessor = change; return false })
	}
	return predecessor
}

// Successor is the inverse of Predecessor.
func (c Change) Successor() (successor Change) {
	if queue := c.dataset.writerQueues[c.writer.GetName()]; queue != nil {
		queue.Ascend(c.id+1, func(_ uint64, change Change) bool { successor = change; return false })
	}
	return successor
}

// awaitsPredecessor reports whether the change cannot be decided yet.
func (c Change) awaitsPredecessor() bool {
	predecessor := c.Predecessor()
	return !predecessor.IsZero() && !predecessor.IsDecisionInForce()
}

// listSuccessors returns the later pending changes of the same writer, the last one first.
func (c Change) listSuccessors() (successors []Change) {
	if queue := c.dataset.writerQueues[c.writer.GetName()]; queue != nil {
		queue.Reverse(func(id uint64, change Change) bool {
			if id > c.id {
				successors = append(successors, change)
			}
			return id > c.id
		})
	}
	return successors
}

// endsWith reports whether the change cannot outlive the pending change id: it is that one, or a successor of it.
func (c Change) endsWith(id uint64) bool {
	queue := c.dataset.writerQueues[c.writer.GetName()]
	if queue == nil || c.id <= id {
		return c.id == id
	}
	_, isInQueue := queue.Get(id)
	return isInQueue
}

// checkWriterCall refuses an effect whose writer is not in the state that its resolution has assumed.
func (c *Catalog) checkWriterCall(change Change, effect *pb.SubmitChange) error {
	if change.writer == nil {
		return nil
	}
	writer := c.getWriter(change.dataset.name, change.writer.GetName())
	if change.writer.GetSequence() != writer.GetNextSequence() || !followsFingerprint(change.writer, writer) ||
		writer.GetStop().GetSnapshot() != effect.GetResumedStop() {
		return newStaleError("its writer expects another call")
	}
	return nil
}

func followsFingerprint(call *pb.WriterCall, writer *pb.Writer) bool {
	return call.GetPreviousFingerprint() == 0 || call.GetPreviousFingerprint() == writer.GetFingerprint()
}

// advanceWriters follows the acceptance of change.
func (c *Catalog) advanceWriters(change Change) {
	if call := change.writer; call != nil {
		c.setWriter(&pb.Writer{
			Dataset: change.dataset.name, Name: call.GetName(), NextSequence: call.GetSequence() + 1,
			Fingerprint: cmp.Or(call.GetFingerprint(), hashFields(0, change.id)|1),
		})
	}
	if change.reverts == backupChangeID {
		for _, writer := range c.listStoredWriters(change.dataset.name) {
			c.interruptWriter(writer, change, &pb.WriterStop{
				Reason:   fmt.Sprintf("change %d has restored a backup. To resume, "+readAgainRemedy, change.id),
				Snapshot: c.takeStampNumber(),
			})
		}
	}
}

// interruptWriter refuses the calls that name the writer's former fingerprint. stop may be nil.
func (c *Catalog) interruptWriter(writer *pb.Writer, cause Change, stop *pb.WriterStop) {
	writer = proto.CloneOf(writer)
	writer.Fingerprint, writer.Stop = hashFields(writer.GetFingerprint(), cause.id)|1, stop
	c.setWriter(writer)
}

// stopWriter precedes the failure or the cancellation of change, and fails its successors.
func (c *Catalog) stopWriter(change Change, outcome *pb.Change) {
	if change.writer == nil {
		return
	}
	reason := fmt.Sprintf("sequence %d (change %d) did not become visible: %s",
		change.writer.GetSequence(), change.id, outcome.GetError())
	for _, successor := range change.listSuccessors() {
		c.discardChange(successor, &pb.Change{
			State: pb.ChangeState_CHANGE_STATE_FAILED, Error: "its writer's " + reason,
		})
	}
	resumeKey, remedy := change.requestedKeys[0].start, "write key %d again"
	if change.writer.GetReorganize() {
		remedy = "reorganize from key %d or below"
	}
	if outcome.GetState() == pb.ChangeState_CHANGE_STATE_CANCELLED {
		remedy += ", with a base that includes the cancellation (--based-on)"
	}
	c.interruptWriter(c.getWriter(change.dataset.name, change.writer.GetName()), change, &pb.WriterStop{
		Reason: reason + ". To resume, " + fmt.Sprintf(remedy, resumeKey), Snapshot: c.takeNumber(),
		ResumeKey: &resumeKey, NeedsReorganization: change.writer.GetReorganize(),
	})
}

// supersedeChange ends superseded for the submission of change. A writer's own changes stamp no key and do not stop
// it, because change has all their keys, and their sequences refuse a retry.
func (c *Catalog) supersedeChange(superseded, change Change) {
	outcome := &pb.Change{
		Error: fmt.Sprintf("superseded by change %d", change.id), SupersededBy: change.id, CancelledBy: change.author,
	}
	if change.writer == nil {
		c.cancelChange(superseded, outcome)
		return
	}
	outcome.State = pb.ChangeState_CHANGE_STATE_CANCELLED
	for _, own := range append(superseded.listSuccessors(), superseded) {
		if key := own.finalizedKey; key != nil && (change.finalizedKey == nil || *key > *change.finalizedKey) {
			change.finalizedKey = key
		}
		c.discardChange(own, outcome)
	}
}

// writerRange has keys that one writer decided last.
type writerRange struct {
	keyRange
	writer string
}

// isStampOfWriter reports whether the writer decided all of keys last.
func (d Dataset) isStampOfWriter(keys keyRange, writer string) bool {
	overlapping := selectOverlapping(d.writerRanges, keys)
	return len(overlapping) == 1 && overlapping[0].writer == writer && overlapping[0].intersectWith(keys) == keys
}

// setStampWriter records who has stamped keys. writer is empty for any other change.
func (d Dataset) setStampWriter(keys keyRange, writer string) {
	if writer == "" && len(selectOverlapping(d.writerRanges, keys)) == 0 {
		return
	}
	updated := make([]writerRange, 0, len(d.writerRanges)+2)
	appendRange := func(keys keyRange, writer string) {
		switch last := len(updated) - 1; {
		case keys.start >= keys.end || writer == "":
		case last >= 0 && updated[last].end == keys.start && updated[last].writer == writer:
			updated[last].end = keys.end
		default:
			updated = append(updated, writerRange{keys, writer})
		}
	}
	for _, former := range d.writerRanges {
		appendRange(former.intersectWith(keyRange{allKeys.start, keys.start}), former.writer)
	}
	appendRange(keys, writer)
	for _, former := range d.writerRanges {
		appendRange(former.intersectWith(keyRange{keys.end, allKeys.end}), former.writer)
	}
	d.writerRanges = slices.Delete(updated, 0, max(len(updated)-maxWriterRanges, 0))
}

func encodeWriterRanges(ranges []writerRange) (messages []*pb.WriterRange) {
	for _, entry := range ranges {
		messages = append(messages, &pb.WriterRange{Start: entry.start, End: entry.end, Writer: entry.writer})
	}
	return messages
}

func decodeWriterRanges(messages []*pb.WriterRange) (ranges []writerRange) {
	for _, message := range messages {
		ranges = append(ranges, writerRange{keyRange{message.GetStart(), message.GetEnd()}, message.GetWriter()})
	}
	return ranges
}

// checkWriterOrder is the part of CheckInvariants for a pending change.
func (c *Catalog) checkWriterOrder(change Change) error {
	if call := change.writer; call != nil &&
		call.GetSequence() >= c.GetNextSequence(change.dataset.name, call.GetName()) {
		return fmt.Errorf("its sequence %d is not below its writer's next one", change.writer.GetSequence())
	}
	if change.IsDecisionInForce() && change.awaitsPredecessor() {
		return fmt.Errorf("it is decided before change %d of its writer", change.Predecessor().id)
	}
	return nil
}
