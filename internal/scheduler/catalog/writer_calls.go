package catalog

import (
	"errors"
	"fmt"
	"slices"

	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// This file resolves a writer's call. One that neither reorganizes nor meets a pending change is resolved before its
// predecessors are accepted, so that one commit can take many. Apply refuses it if they have touched its keys.

// maxSequenceLead is how far a call that waits may be ahead of its writer.
const maxSequenceLead = 1 << 14

// newDeferral returns the refusal of a request that waits for a pending change.
func (r *resolver) newDeferral(pending pendingRange) error {
	id := pending.change.id
	return &Error{
		Code: Unavailable, isDeferral: true,
		Message: fmt.Sprintf("the request waits for the pending change %d of keys %s of dataset %q",
			id, pending.keyRange, r.dataset.name),
		Conflict: &pb.Conflict{
			Kind: pb.ConflictKind_CONFLICT_KIND_PENDING, Dataset: r.dataset.name, Keys: pending.toProto(), Change: id,
		},
	}
}

// IsDeferral reports whether the refused request must be resolved again once other changes have made progress.
func IsDeferral(err error) bool {
	refusal, isRefusal := errors.AsType[*Error](err)
	return isRefusal && refusal.isDeferral
}

// CheckSequenceGap refuses a writer's call whose predecessor has not been accepted.
func (c *Catalog) CheckSequenceGap(request *pb.ChangeRequest) error {
	if call := request.GetWriter(); call.GetSequence() > c.GetNextSequence(request.GetDataset(), call.GetName()) {
		return c.newSequenceConflict(request, "follows a call that has not arrived, or was refused")
	}
	return nil
}

func (c *Catalog) newSequenceConflict(request *pb.ChangeRequest, format string, arguments ...any) error {
	call, dataset := request.GetWriter(), request.GetDataset()
	next := c.GetNextSequence(dataset, call.GetName())
	return &Error{
		Code: KeyConflict,
		Message: fmt.Sprintf("sequence %d of writer %q %s"+noEffectText+"; its next sequence is %d",
			call.GetSequence(), call.GetName(), fmt.Sprintf(format, arguments...), next),
		Conflict: &pb.Conflict{Kind: pb.ConflictKind_CONFLICT_KIND_SEQUENCE, Dataset: dataset, NextSequence: next},
	}
}

func validateWriterCall(request *pb.ChangeRequest) error {
	switch call := request.GetWriter(); {
	case call.GetSequence() == 0:
		return Errorf(Invalid, "the sequence of writer %.200q is 0, expected at least 1", call.GetName())
	case request.GetIdempotencyKey() != "" || request.GetIdempotencyHash() != 0 || request.GetSupersede() != 0 ||
		request.GetRevertChange() != 0 || request.GetSkipConflicts() || request.GetCompaction():
		return Errorf(Invalid,
			"writer is not valid with idempotency_key, supersede, revert_change, skip_conflicts or compaction")
	case call.GetReorganize() && (len(request.GetAdd()) == 0 || len(request.GetReplace()) > 0):
		return Errorf(Invalid, "reorganize needs an addition, and is not valid with replace")
	default:
		if err := nodeprotocol.ValidateWriterName(call.GetName()); err != nil {
			return Errorf(Invalid, "%v", err)
		}
		return nil
	}
}

// newWriterReceipt omits the URLs and the formats, which depend on how the object has travelled.
func newWriterReceipt(request *pb.ChangeRequest) *pb.IdempotencyReceipt {
	call := request.GetWriter()
	// No dataset's name is empty, so no idempotency key has this text.
	key := fmt.Appendf(nil, "\x00%s\x00%s\x00%d", request.GetDataset(), call.GetName(), call.GetSequence())
	flags := packFlags(call.GetReorganize(), request.FinalizedKey != nil)
	return newReceipt(key, hashFields(hashRequest(request, hashInputs{}), flags, uint64(request.GetFinalizedKey())))
}

// findWriterRepetition is FindRepetition for a writer's call.
func (c *Catalog) findWriterRepetition(request *pb.ChangeRequest) (*pb.Change, error) {
	if err := validateWriterCall(request); err != nil {
		return nil, err
	}
	if call := request.GetWriter(); call.GetSequence() >= c.GetNextSequence(request.GetDataset(), call.GetName()) {
		return nil, nil
	}
	receipt, dataset := newWriterReceipt(request), c.Dataset(request.GetDataset())
	switch earlier, found := c.history.findReceipt(receipt); {
	case !found:
		return nil, c.newSequenceConflict(request, "was used for a change that is no longer in the history")
	case earlier.requestHash != receipt.GetRequestHash():
		return nil, c.newSequenceConflict(request, "was used for change %d, which has other contents", earlier.change)
	case dataset.IsZero() || earlier.change <= max(dataset.previousDeletion, dataset.deletedBy):
		return nil, c.newSequenceConflict(request,
			"was used for change %d, before its dataset was deleted", earlier.change)
	default:
		return c.GetChange(earlier.change)
	}
}

// resolveWriterCall takes a call whose sequence is unused.
func (r *resolver) resolveWriterCall(requested contents, author string) (resolution Resolution, err error) {
	call := r.request.GetWriter()
	writer := r.catalog.getWriter(r.dataset.name, call.GetName())
	switch lead := call.GetSequence() - writer.GetNextSequence(); {
	case lead > maxSequenceLead:
		return Resolution{Work: r.work}, r.catalog.CheckSequenceGap(r.request)
	case lead > 0:
		if !call.GetReorganize() {
			resolution, err = r.resolveEffect(requested, 0, author)
		}
		// Only the state after its predecessors can refuse it, or show that it changes nothing.
		if resolution.Effect == nil || resolution.Change.GetUnchanged() {
			return Resolution{Work: r.work}, &Error{Code: Unavailable, isDeferral: true, Message: fmt.Sprintf(
				"sequence %d of writer %q waits for sequence %d",
				call.GetSequence(), call.GetName(), writer.GetNextSequence())}
		}
		return resolution, err
	}
	if call.GetReorganize() {
		requested.replace = []keyRange{r.getReorganizedKeys(requested.adds)}
	}
	keys := requested.listKeys()
	if err := r.checkContinuation(writer, keys); err != nil {
		return Resolution{Work: r.work}, err
	}
	queue := r.dataset.getWriterQueue(call.GetName())
	remainingCount := queue.Len()
	// Only a suffix is superseded: a later change that stayed would be published before this one, beside a hole.
	for _, pending := range queue.Reverse {
		if pending.IsDecided() || len(pending.requestedKeys.subtractSet(keys)) > 0 {
			break
		}
		r.supersededID, remainingCount, r.work = pending.id, remainingCount-1, r.work+1
	}
	if resolution, err = r.resolveEffect(requested, 0, author); err != nil {
		return resolution, err
	}
	if resolution.Change.GetUnchanged() && remainingCount > 0 {
		// It would be visible at once, and so before its predecessors.
		_, first, _ := queue.Min()
		return Resolution{Work: r.work}, r.newDeferral(pendingRange{first.requestedKeys[0], first})
	}
	resolution.Effect.GetSubmitChange().ResumedStop = writer.GetStop().GetSnapshot()
	return resolution, nil
}

// getReorganizedKeys ends at the last visible or pending key, so that the appends above it need not wait.
func (r *resolver) getReorganizedKeys(adds []Version) keyRange {
	keys := keyRange{adds[0].start, max(adds[len(adds)-1].end, r.dataset.getVisibleEnd())}
	if _, last, found := r.dataset.pendingRanges.Max(); found {
		keys.end = max(keys.end, last.end)
	}
	return keys
}

// checkContinuation refuses a call with the next sequence that does not continue the writer's changes.
func (r *resolver) checkContinuation(writer *pb.Writer, keys keySet) error {
	call, stop := r.request.GetWriter(), writer.GetStop()
	followsLastCall := followsFingerprint(call, writer)
	switch {
	case writer.GetNextSequence() == 1 && len(r.catalog.listStoredWriters(r.dataset.name)) >= maxWriters:
		return Errorf(Conflict, "dataset %q has its limit of %d writers: use one of their names",
			r.dataset.name, maxWriters)
	case stop != nil && (!followsLastCall || !r.resumesWriter(stop, keys)):
		return r.catalog.newSequenceConflict(r.request, "would leave a hole, because %s", stop.GetReason())
	case !followsLastCall:
		return r.catalog.newSequenceConflict(r.request,
			"does not follow that writer's last call: another process has used its name, or its dataset was deleted")
	case call.GetReorganize():
		return r.checkReorganizationIsNotFinal(keys[0])
	}
	return nil
}

func (r *resolver) resumesWriter(stop *pb.WriterStop, keys keySet) bool {
	if r.request.GetBasedOn() >= stop.GetSnapshot() {
		return true
	}
	if stop.ResumeKey == nil {
		return false
	}
	if r.request.GetWriter().GetReorganize() {
		return keys[0].start <= stop.GetResumeKey()
	}
	return !stop.GetNeedsReorganization() && slices.ContainsFunc(keys, func(requested keyRange) bool {
		return requested.start <= stop.GetResumeKey() && stop.GetResumeKey() < requested.end
	})
}

// isAtHead reports whether a writer's change lies above the finalized key, where a fork may have far fewer rows.
func (c Change) isAtHead() bool {
	return c.writer != nil && !c.dataset.isFinal(c.requestedKeys[0].start)
}
