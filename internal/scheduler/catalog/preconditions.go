package catalog

import (
	"cmp"
	"fmt"
	"slices"

	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// This file selects the base of a request, and checks its preconditions.

// maxListedVersions limits the version IDs in an error message.
const maxListedVersions = 10

// noEffectText follows the cause in the message of a conflict, unless the rest of the request is applied.
const noEffectText = ". Nothing was changed"

func (r *resolver) selectBase(defaultBase uint64) error {
	if r.base = r.request.GetBasedOn(); r.base != 0 {
		return r.validateBase()
	}
	r.base = defaultBase
	for _, id := range r.request.GetExpectedVersions() {
		if version := r.catalog.Version(id); !version.IsZero() && version.phase == Visible && version.dataset == r.dataset {
			r.seenVersions = append(r.seenVersions, version)
		}
	}
	slices.SortFunc(r.seenVersions, compareStarts)
	return nil
}

func (r *resolver) validateBase() error {
	conflict := &pb.Conflict{Kind: pb.ConflictKind_CONFLICT_KIND_INVALID_BASE}
	var reason string
	switch {
	case r.base > r.number:
		reason = fmt.Sprintf("is above the current snapshot %d", r.number)
	case r.catalog.isLostNumber(r.base):
		reason = "belongs to a history that the cluster has lost"
	case r.base < r.dataset.createdAt:
		conflict.Snapshot = r.dataset.createdAt
		reason = fmt.Sprintf("precedes the creation of dataset %q in snapshot %d", r.dataset.name, r.dataset.createdAt)
	default:
		return nil
	}
	return r.newConflict(conflict, "the base %d %s"+noEffectText+"; "+readAgainRemedy, r.base, reason)
}

// selectSuperseded ignores a change that has ended, so that the request can be retried. Its stamps then decide.
func (r *resolver) selectSuperseded(requested contents) error {
	id := r.request.GetSupersede()
	if id == 0 {
		return nil
	}
	change := r.catalog.findPendingChange(id)
	if change.IsZero() {
		_, err := r.catalog.GetChange(id)
		return err
	}
	common := requested.listKeys().intersectWith(change.requestedKeys)
	if change.dataset != r.dataset || len(common) == 0 {
		return Errorf(Invalid, "supersede names change %d, which has none of the requested keys of dataset %q", id, r.dataset.name)
	}
	if change.IsDecided() {
		return r.newPendingConflict(pendingRange{common[0], change})
	}
	if err := r.catalog.CheckNotMerged(id); err != nil {
		return err
	}
	r.supersededID = change.id
	r.work += len(change.adds) + len(change.removes)
	return nil
}

func (r *resolver) checkStamps(compared difference) error {
	if unseen, _ := r.listUnseenStamps(compared.alteredKeys); len(unseen) > 0 {
		conflict, text := r.describeDecision(unseen[0])
		if len(unseen) > 1 {
			text += fmt.Sprintf(", and further keys up to %d are in conflict too", unseen[len(unseen)-1].end)
		}
		return r.newDecisionConflict(conflict, text)
	}
	// An expected version can precede a cancellation, for which the upgrade has stored only a hash.
	if r.request.GetBasedOn() != 0 || r.request.GetRevertChange() != 0 {
		return nil
	}
	if index := slices.IndexFunc(compared.newChunks, r.catalog.hasFrozenHash); index >= 0 {
		keys := compared.newChunks[index].getKeys()
		conflict := &pb.Conflict{Kind: pb.ConflictKind_CONFLICT_KIND_DECIDED, Keys: keys.toProto()}
		return r.newDecisionConflict(conflict, fmt.Sprintf("the same bytes were removed from keys %s of dataset %q before the upgrade", keys, r.dataset.name))
	}
	return nil
}

func (r *resolver) newDecisionConflict(conflict *pb.Conflict, text string) error {
	remedy := readAgainRemedy
	if r.request.BasedOn == nil {
		remedy += " (based_on in the API, also with force; a client of an earlier release needs an upgrade or --expect)"
	}
	return r.newConflict(conflict, "%s"+noEffectText+"; to replace them, %s", text, remedy)
}

// describeDecision names the change and its author while the history has them.
func (r *resolver) describeDecision(decided stampedRange) (*pb.Conflict, string) {
	conflict := &pb.Conflict{
		Kind: pb.ConflictKind_CONFLICT_KIND_DECIDED, Keys: decided.toProto(), Snapshot: decided.stamp.number, Change: decided.stamp.change,
	}
	text := fmt.Sprintf("keys %s of dataset %q were decided in snapshot %d", decided.keyRange, r.dataset.name, decided.stamp.number)
	if status, err := r.catalog.GetChange(decided.stamp.change); err == nil {
		action := "change"
		if conflict.Author = status.GetAuthor(); status.GetState() == pb.ChangeState_CHANGE_STATE_CANCELLED {
			conflict.Author, action = status.GetCancelledBy(), "the cancellation of change"
		}
		text += fmt.Sprintf("%s (%s %d)", describeAuthor(conflict.GetAuthor()), action, status.GetId())
	}
	if r.base != 0 && r.base < decided.stamp.number {
		text += fmt.Sprintf(", after the base %d", r.base)
	}
	return conflict, text
}

func describeAuthor(author string) string {
	if author == "" {
		return ""
	}
	return " by " + author
}

// newBoundaryError refuses a request that splits a visible chunk. If its base has not seen that chunk, it is a conflict.
func (r *resolver) newBoundaryError(version Version, message string) error {
	unseen, found := r.findUnseenStamp(stampedRange{version.getKeys(), version.stamp})
	if !found {
		return Errorf(Conflict, "%s", message)
	}
	conflict, text := r.describeDecision(unseen)
	return r.newConflict(conflict, "%s. The %s, so to replace them, also "+readAgainRemedy, message, text)
}

func (r *resolver) newPendingConflict(pending pendingRange) error {
	change := pending.change
	if change.isCompaction || r.request.GetWriter() != nil {
		return r.newDeferral(pending)
	}
	remedy := fmt.Sprintf("wait for it, or replace it with --supersede %d", change.id)
	if change.IsDecided() {
		remedy = "it is already decided, so wait until it is visible"
	}
	return r.newConflict(&pb.Conflict{Kind: pb.ConflictKind_CONFLICT_KIND_PENDING, Keys: pending.toProto(), Change: change.id, Author: change.author},
		"keys %s of dataset %q have the pending change %d%s"+noEffectText+"; %s", pending.keyRange, r.dataset.name, change.id, describeAuthor(change.author), remedy)
}

// checkExpectedVersions lets the rerun of a job that has succeeded pass, and the repair of a wrong object.
func (r *resolver) checkExpectedVersions(compared difference) error {
	if len(r.request.GetExpectedVersions()) == 0 {
		return nil
	}
	expected := slices.Compact(slices.Sorted(slices.Values(r.request.GetExpectedVersions())))
	if expected[0] == 0 {
		expected = expected[1:]
	}
	actual := slices.Sorted(slices.Values(listIDs(compared.matched)))
	if slices.Equal(actual, expected) || slices.Equal(slices.Sorted(slices.Values(listIDs(compared.change.removes))), expected) {
		return nil
	}
	movesChunk := slices.ContainsFunc(compared.change.removes, func(version Version) bool { return !r.hasWrongObject(version) })
	missesVersion := slices.ContainsFunc(expected, func(id uint64) bool {
		version := r.catalog.Version(id)
		_, isMatched := slices.BinarySearch(actual, id)
		return id > r.catalog.lastVersion || !version.IsZero() && version.IsLive() && !isMatched
	})
	if len(compared.alteredKeys) == 0 && !movesChunk && !missesVersion {
		return nil
	}
	conflict, text := &pb.Conflict{Keys: compared.change.requestedKeys[0].toProto()}, ""
	if stamps, _ := r.dataset.listStampsAbove(compared.change.requestedKeys, 0); len(stamps) > 0 {
		conflict, text = r.describeDecision(slices.MaxFunc(stamps, func(a, b stampedRange) int { return cmp.Compare(a.stamp.number, b.stamp.number) }))
		text = ": " + text
	}
	conflict.Kind = pb.ConflictKind_CONFLICT_KIND_UNEXPECTED_VERSIONS
	return r.newConflict(conflict, "expected to replace versions %v, but the current versions are %v%s",
		expected[:min(len(expected), maxListedVersions)], actual[:min(len(actual), maxListedVersions)], text)
}

func (r *resolver) newConflict(conflict *pb.Conflict, format string, arguments ...any) error {
	conflict.Dataset = r.dataset.name
	return &Error{Code: KeyConflict, Message: fmt.Sprintf(format, arguments...), Conflict: conflict}
}
