package catalog

import (
	"cmp"
	"encoding/hex"
	"fmt"
	"slices"

	"github.com/fathom-archive/chunksched/internal/chunk/replacement"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// This file resolves a change request against the visible chunks, without modifying anything.

// MaxBatchWork is the sum of Resolution.Work after which a caller releases its lock. The size
// of a request is no bound, because a range of a few bytes can cover a whole dataset.
const MaxBatchWork = 1 << 14

// Resolution is an accepted request.
type Resolution struct {
	// Effect is nil if the request repeats an idempotency key.
	Effect *pb.CatalogEffect
	// Change is the answer if Effect is nil. Otherwise it answers a dry run, and has an ID only if an identical change is pending.
	Change *pb.Change
	// Work counts the chunks and ranges visited. It is set for a refusal too.
	Work int
	// unencodedAdds are missing from Effect. The catalog does not have their rows.
	unencodedAdds []Version
}

// EncodeAdditions completes Effect. It needs no lock.
func (r *Resolution) EncodeAdditions() {
	for _, version := range r.unencodedAdds {
		effect := r.Effect.GetSubmitChange()
		effect.Adds = append(effect.Adds, EncodeVersion(version))
	}
	r.unencodedAdds = nil
}

// contents is what a request determines: its additions, and the ranges in which nothing else
// remains. Both are disjoint and in key order.
type contents struct {
	adds    []Version
	replace []keyRange
}

func (c contents) listKeys() keySet { return newKeySet(encodeRanges(c.replace), c.adds) }

type resolver struct {
	catalog *Catalog
	dataset Dataset
	request *pb.ChangeRequest
	// number is the current snapshot.
	number, base uint64
	// isSeenChange is nil without after_changes. overwrittenStamps is disjoint and in key order. See seen_changes.go.
	isSeenChange      map[uint64]bool
	overwrittenStamps []stampedRange
	// seenVersions are the expected ones of a request without a base, in key order. Each permits only its own keys.
	seenVersions []Version
	// supersededID is the pending change that the request cancels, or zero.
	supersededID uint64
	// revertedIDs holds, by start key, the versions that a revert restores and that were replaced before their join.
	revertedIDs  map[int64]uint64
	keptURLCount uint32
	work         int
}

// ResolveChange turns a request into an effect. number is the current snapshot number.
func (c *Catalog) ResolveChange(request *pb.ChangeRequest, author string, number uint64) (Resolution, error) {
	resolution, err := c.ResolveParsedChange(ParseChange(request), author, number)
	resolution.EncodeAdditions()
	return resolution, err
}

// ResolveParsedChange is the part of ResolveChange that reads the catalog. It takes ownership
// of parsed. Resolution.EncodeAdditions must precede the use of the effect.
func (c *Catalog) ResolveParsedChange(parsed ParsedChange, author string, number uint64) (Resolution, error) {
	request := parsed.request
	if earlier, err := c.FindRepetition(request); earlier != nil || err != nil {
		return Resolution{Change: earlier, Work: 1 + len(request.GetAdd())}, err
	}
	dataset, err := c.RequireDataset(request.GetDataset())
	if err != nil {
		return Resolution{Work: 1}, err
	}
	r := &resolver{catalog: c, dataset: dataset, request: request, number: number, work: 1 + len(request.GetAdd()) + len(request.GetReplace())}
	requested, defaultBase, err := r.parseContents(parsed)
	if err != nil {
		return Resolution{Work: r.work}, err
	}
	if request.GetWriter() != nil {
		return r.resolveWriterCall(requested, author)
	}
	return r.resolveEffect(requested, defaultBase, author)
}

func (r *resolver) resolveEffect(requested contents, defaultBase uint64, author string) (Resolution, error) {
	change, err := r.resolveContents(requested, defaultBase)
	if err == nil && change.id == 0 && r.supersededID == 0 && !change.isUnchanged() {
		err = r.catalog.CheckPendingLimits(author, change.priority)
	}
	if err != nil {
		return Resolution{Work: r.work}, err
	}
	change.author = author
	resolvedNumber := r.getResolvedNumber(change)
	effect := &pb.SubmitChange{
		Change: change.toRecord(), Base: r.getEffectBase(resolvedNumber), ResolvedNumber: resolvedNumber,
		ResolvedFormat: r.dataset.GetExpectedFormat(),
		Supersede:      r.supersededID, Receipt: newIdempotencyReceipt(r.request),
	}
	effect.Change.Adds = nil
	change.summarizeVersions()
	status := cmp.Or(r.catalog.PendingChange(change.id), change).ToProto()
	status.KeptUrlCount = r.keptURLCount
	return Resolution{&pb.CatalogEffect{Effect: &pb.CatalogEffect_SubmitChange{SubmitChange: effect}}, status, r.work, change.adds}, nil
}

// resolveContents returns a change without an ID or, if an identical one is pending, one with only its ID and unstampedKeys.
func (r *resolver) resolveContents(whole contents, defaultBase uint64) (Change, error) {
	request := r.request
	if request.GetCompaction() {
		return r.resolveCompaction(whole)
	}
	if err := cmp.Or(r.selectBase(defaultBase), r.selectSeenChanges(whole), r.selectSuperseded(whole)); err != nil {
		return Change{}, err
	}
	var skipped omissions
	if request.GetSkipConflicts() || request.GetRevertChange() != 0 && request.GetSkipOutdated() {
		whole = r.omitConflicts(whole, &skipped)
	}
	difference, err := r.compareWithVisible(whole)
	r.keptURLCount = difference.keptURLCount
	if pending := r.dataset.findPendingRange(whole.listKeys(), r.supersededID); !pending.change.IsZero() {
		if err != nil || r.supersededID != 0 || !r.isIdenticalTo(difference, pending.change) {
			return Change{}, r.newPendingConflict(pending)
		}
		return Change{&changeRow{id: pending.change.id, dataset: r.dataset, unstampedKeys: difference.change.unstampedKeys}}, r.checkExpectedVersions(difference)
	}
	if err != nil {
		return Change{}, err
	}
	change := difference.change
	if err := cmp.Or(r.checkExpectedVersions(difference), r.checkStamps(difference)); err != nil {
		return Change{}, err
	}
	change.priority, change.reverts = request.GetPriority(), request.GetRevertChange()
	change.newObjects, change.needsRows = request.GetNewObjects() || change.reverts != 0, !request.GetAllowEmpty() && change.reverts == 0
	change.writer, change.finalizedKey = request.GetWriter(), request.FinalizedKey
	if change.writer != nil {
		if change.requestedEnd = allKeys.start; len(whole.adds) > 0 {
			change.requestedEnd = whole.adds[len(whole.adds)-1].end
		}
	}
	if err := skipped.describeIn(change); err != nil {
		return Change{}, err
	}
	if err := r.validateAdditions(change); err != nil {
		return Change{}, err
	}
	change.requireSchemaChecks(request.GetAllowSchemaChange())
	r.resolveDetails(change)
	return change, nil
}

// parseContents also returns the base that a revert has by default.
func (r *resolver) parseContents(additions ParsedChange) (parsed contents, defaultBase uint64, err error) {
	switch request := r.request; {
	case request.GetRevertChange() != 0:
		return r.parseRevert()
	case len(request.GetAdd()) == 0 && len(request.GetReplace()) == 0:
		return parsed, 0, Errorf(Invalid, "the change has no chunk to add and no range to replace")
	case request.GetSkipConflicts() && len(request.GetReplace()) > 0:
		return parsed, 0, Errorf(Invalid, "skip_conflicts is not valid with replace: a skipped chunk would leave its range empty")
	}
	for _, version := range additions.versions {
		version.dataset = r.dataset
	}
	if parsed.adds, err = additions.versions, additions.err; err == nil {
		parsed.replace, err = parseRanges(r.request.GetReplace())
	}
	return parsed, 0, err
}

// difference relates requested contents to the visible chunks.
type difference struct {
	// change has the versions to add and to remove, and its keys.
	change Change
	// matched holds the visible chunks of the requested keys.
	matched []Version
	// alteredKeys are those whose contents differ or whose object must move, and with after_changes also the other
	// keys that such a request leaves empty. newChunks are the additions with other contents.
	alteredKeys keySet
	newChunks   []Version
	// keptURLCount is the field of pb.Change.
	keptURLCount uint32
}

// compareWithVisible leaves a chunk with identical contents in place, and replaces its object if that is wrong.
// Another URL moves it if the request has seen its stamp. If not, a request that has to move it is in conflict.
func (r *resolver) compareWithVisible(requested contents) (result difference, err error) {
	if result.matched, err = r.matchVisible(requested); err != nil {
		return result, err
	}
	change := Change{&changeRow{dataset: r.dataset, state: pb.ChangeState_CHANGE_STATE_PENDING, requestedKeys: requested.listKeys()}}
	// A publisher does not choose the URL of an upload, and a manifest without a base asks for no move.
	requiresURLs := r.request.GetRevertChange() != 0 || !r.request.GetNewObjects() && (r.base != 0 || r.hasSeenDecisions())
	var moved []Version
	isKept, hasTwin := map[Version]bool{}, map[Version]bool{}
	for _, version := range requested.adds {
		current := r.dataset.findTwin(version)
		if current.IsZero() {
			change.adds, result.newChunks = append(change.adds, version), append(result.newChunks, version)
			continue
		}
		hasTwin[current] = true
		_, isUnseen := r.findUnseenStamp(stampedRange{current.getKeys(), current.stamp})
		switch hasOtherURL := version.URL() != current.URL(); {
		case r.hasWrongObject(current):
			change.adds = append(change.adds, version.inheritDescription(current))
		case hasOtherURL && (requiresURLs || !isUnseen):
			change.adds, moved = append(change.adds, version.inheritDescription(current)), append(moved, current)
		case hasOtherURL:
			result.keptURLCount++
			fallthrough
		default:
			isKept[current] = true
		}
	}
	change.removes = slices.DeleteFunc(slices.Clone(result.matched), func(version Version) bool { return isKept[version] })
	result.alteredKeys = newKeySet(nil, result.newChunks, moved, slices.DeleteFunc(slices.Clone(change.removes), func(version Version) bool { return hasTwin[version] }))
	if len(result.alteredKeys) > 0 && r.isSeenChange != nil && r.request.GetRevertChange() == 0 {
		// Keys that are already empty would keep an unseen stamp, and later changes could not build on this one's range.
		result.alteredKeys = joinRanges(slices.Concat(result.alteredKeys, change.requestedKeys.subtractSet(newKeySet(nil, requested.adds))))
	}

	newer, visitCount := r.listUnseenStamps(change.requestedKeys)
	r.work += visitCount
	newerKeys := make([]keyRange, len(newer))
	for index, entry := range newer {
		newerKeys[index] = entry.keyRange
	}
	change.unstampedKeys, result.change = joinRanges(newerKeys), change
	return result, nil
}

func (r *resolver) hasWrongObject(version Version) bool {
	return version.Object() == ObjectWrong || version.id == r.request.GetDamagedVersion()
}

// findTwin returns the visible version that has the contents of version, or zero.
func (d Dataset) findTwin(version Version) Version {
	if current, found := d.visible.Get(version.start); found && version.hasContentsOf(current) {
		return current
	}
	return Version{}
}

// hasContentsOf compares the range, the bytes and, if both are known, the format.
func (v Version) hasContentsOf(other Version) bool {
	return v.getKeys() == other.getKeys() && v.sha256 == other.sha256 && v.size == other.size &&
		(v.Format() == other.Format() || v.Format() == formatUnknown || other.Format() == formatUnknown)
}

// inheritDescription returns a copy that has the tables of current, and its format and trusted root unless the request states its own.
func (v Version) inheritDescription(current Version) Version {
	inheriting := *v.versionRow
	inheriting.format = cmp.Or(v.format, current.format)
	if !v.HasRoot() && current.HasTrustedRoot() {
		inheriting.root, inheriting.rootSource = current.root, current.rootSource
	}
	if current.HasTables() {
		Version{&inheriting}.setTables(current.Tables())
	}
	return Version{&inheriting}
}

// matchVisible returns, in key order, the visible versions that lie in a replaced range or have the range of an addition.
func (r *resolver) matchVisible(requested contents) (matched []Version, err error) {
	for _, keys := range requested.replace {
		for version := range r.dataset.iterateVisible(keys) {
			if r.work++; version.start < keys.start || version.end > keys.end {
				return nil, r.newBoundaryError(version, fmt.Sprintf("range %s covers only part of chunk %s (version %d) of dataset %q", keys, version.getKeys(), version.id, r.dataset.name))
			}
			matched = append(matched, version)
		}
	}
	for _, added := range requested.adds {
		for version := range r.dataset.iterateVisible(added.getKeys()) {
			if len(selectOverlapping(requested.replace, version.getKeys())) > 0 {
				continue
			}
			if version.getKeys() != added.getKeys() {
				return nil, r.newBoundaryError(version, fmt.Sprintf("chunk %s overlaps chunk %s (version %d) of dataset %q: use the same range, or replace a range that covers both",
					added.getKeys(), version.getKeys(), version.id, r.dataset.name))
			}
			matched = append(matched, version)
		}
	}
	slices.SortFunc(matched, compareStarts)
	return matched, nil
}

// isIdenticalTo reports whether the request would fail or succeed exactly as a pending change does. So another
// URL, root or flag makes it another request: it may correct the mistake for which that change will fail.
func (r *resolver) isIdenticalTo(d difference, pending Change) bool {
	return slices.Equal(d.change.requestedKeys, pending.requestedKeys) && slices.Equal(d.change.removes, pending.removes) &&
		slices.EqualFunc(d.change.adds, pending.adds, Version.repeatsAddition) && !slices.ContainsFunc(pending.adds, r.waivesCheckOf) &&
		!r.statesOtherTables(pending) && r.request.GetWriter() == nil && !pending.isCompaction &&
		areKeysEqual(r.request.FinalizedKey, pending.finalizedKey)
}

// waivesCheckOf reports whether a pending version can still fail a check from which the request is exempt.
func (r *resolver) waivesCheckOf(pending Version) bool {
	request, isRevert := r.request, r.request.GetRevertChange() != 0
	return pending.isUndecided() && (pending.NeedsRows() && (isRevert || request.GetAllowEmpty()) ||
		pending.needsSchemaCheck && pending.mayHaveSchema() && (isRevert || request.GetAllowSchemaChange()) ||
		pending.needsTableCheck && (isRevert || request.GetAllowShrink()))
}

func (v Version) repeatsAddition(pending Version) bool {
	omitsStatedRoot := !v.HasRoot() && pending.RootSource() == pb.RootSource_ROOT_SOURCE_PUBLISHER
	return v.hasContentsOf(pending) && trimUploadName(v.URL()) == trimUploadName(pending.URL()) && !pending.HasOtherRoot(v.root[:]) && !omitsStatedRoot
}

// validateAdditions makes the checks from which identical contents are exempt.
func (r *resolver) validateAdditions(change Change) error {
	request := r.request
	for _, version := range change.adds {
		if r.catalog.isObjectCollected(version) {
			return Errorf(Conflict, "chunk %s: `origin gc` has deleted the object %s. Nothing was changed; upload it again", version.getKeys(), version.URL())
		}
		if version.size == 0 && change.needsRows {
			return Errorf(Invalid, "chunk %s is empty. Nothing was changed; to publish an empty chunk, set allow_empty (--allow-empty)", version.getKeys())
		}
	}
	if change.reverts != 0 {
		return nil
	}
	if err := r.dataset.resolveFormats(change.adds, request.GetDetectedFormats()); err != nil {
		return err
	}
	if err := r.resolveTables(change); err != nil {
		return err
	}
	if !request.GetAllowSchemaChange() {
		if err := change.checkTablesRemain(); err != nil {
			return err
		}
	}
	if change.isCompaction {
		return change.compareCompactedTables()
	}
	if request.GetAllowShrink() || change.isAtHead() || len(change.adds) == 0 || len(change.removes) == 0 {
		return nil
	}
	for _, shrinkage := range replacement.New(describeSizes(change.adds), nil).CompareWith(describeSizes(change.removes)) {
		if !request.GetAllowEmpty() || !shrinkage.HasOnlyEmptyChunks() {
			return Errorf(Conflict, "%v", shrinkage.BuildError())
		}
	}
	return change.compareKnownTables()
}

func describeSizes(versions []Version) (chunks []*pb.ChunkSpec) {
	for _, version := range versions {
		chunks = append(chunks, &pb.ChunkSpec{Start: version.start, End: version.end, Size: version.size, Format: version.Format(), Sha256: hex.EncodeToString(version.sha256[:]), Tables: version.Tables()})
	}
	return chunks
}
