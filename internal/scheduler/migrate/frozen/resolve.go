package frozen

import (
	"cmp"
	"encoding/hex"
	"slices"

	pb "github.com/fathom-archive/chunksched/internal/scheduler/migrate/frozen/frozenpb"
)

// This file validates a change request and resolves it against the catalog,
// without changing anything.

const (
	maxChunkSize            = 1 << 40
	maxURLLength            = 2048
	maxIdempotencyKeyLength = 512
	maxPendingChanges       = 1_000_000
	// maxListedVersions limits the version IDs in an error message.
	maxListedVersions = 10
)

// resolveChange returns the change that the request describes. It has no ID yet,
// and neither have its additions.
func (s *State) resolveChange(request *pb.ChangeRequest) (*Change, error) {
	dataset, err := s.RequireDataset(request.GetDataset())
	switch {
	case err != nil:
		return nil, err
	case s.restoring:
		return s.resolveRepairDuringRestore(dataset, request)
	case s.pendingChanges.Len() >= maxPendingChanges:
		return nil, Errorf(Unavailable, "%d changes are pending, which is the limit", maxPendingChanges)
	case request.GetRevertChange() != 0:
		return s.resolveRevert(dataset, request)
	case len(request.GetAdd()) == 0 && len(request.GetReplace()) == 0:
		return nil, Errorf(Invalid, "the change has no chunk to add and no range to replace")
	case request.GetSkipOutdated() && len(request.GetReplace()) > 0:
		return nil, Errorf(Invalid, "skip_outdated is not valid with replace: a skipped chunk would leave its range empty")
	}
	return s.resolveContents(dataset, request, 0)
}

// resolveContents resolves additions and replaced ranges. reverts is the change that they revert, or zero.
func (s *State) resolveContents(dataset *Dataset, request *pb.ChangeRequest, reverts uint64) (*Change, error) {
	adds, err := parseAdditions(dataset, request.GetAdd())
	if err != nil {
		return nil, err
	}
	if !request.GetForce() {
		s.inheritFormats(adds)
	}
	change := &Change{Dataset: dataset, Priority: request.GetPriority(), NewObjects: request.GetNewObjects(), State: pb.ChangeState_CHANGE_STATE_PENDING}
	change.needsRows = s.HasVersion2() && !request.GetAllowEmpty()
	change.reverts, change.request = reverts, request
	// A revert has its own check of later changes, and must not look like the first run of a deletion.
	if len(request.GetReplace()) > 0 && (reverts == 0 || !s.HasVersion3()) {
		change.replacementKey = new(getReplacementKey(dataset, adds, request.GetReplace()))
	}
	if adds, err = s.filterOutdated(change, adds, request); err != nil {
		return nil, err
	}
	matched, err := matchRemovals(dataset, adds, request.GetReplace())
	if err != nil {
		return nil, err
	}
	if earlier, _ := s.findEarlierReplacement(change); len(request.GetAdd()) == 0 && len(matched) == 0 && change.replacementKey != nil && earlier.change == 0 {
		keys := request.GetReplace()[0]
		change.refusal = Errorf(NotFound, "dataset %q has no chunk in range %d:%d", dataset.Name, keys.GetStart(), keys.GetEnd())
		return change, nil
	}

	change.Adds, change.Removes = s.subtractIdentical(adds, matched), s.subtractIdentical(matched, adds)
	// The rerun of a job that has succeeded is no conflict.
	if (len(change.Adds) > 0 || len(change.Removes) > 0) && !s.isRepair(change) {
		if err := checkExpectedVersions(matched, request.GetExpectedVersions()); err != nil {
			return nil, err
		}
	}
	if err := s.refuseRemovalOfConfirmedVersion(change); err != nil {
		return nil, err
	}
	if !isDeliberate(request) {
		if err := cmp.Or(s.refuseRepeatedReplacement(change), s.refuseChangedReplacement(change), s.refuseDiscardedRepetition(change)); err != nil {
			return nil, err
		}
	}
	for _, version := range change.Adds {
		change.AddedBytes += version.Size
		if err := s.prepareAddition(version, request, reverts != 0); err != nil {
			return nil, err
		}
	}
	if !s.HasVersion3() {
		change.dependencies = findDependencies(change, matched, request.GetReplace())
		return change, nil
	}
	if err := checkReplacementSize(change, request); err != nil {
		return nil, err
	}
	change.requestedKeys, change.alteredKeys = newKeySet(request.GetReplace(), adds), newKeySet(nil, change.Adds, change.Removes)
	change.dependencies = dataset.writers.findWriters(change.requestedKeys)
	change.isConditional = len(change.alteredKeys) == 0 || reverts != 0 || len(request.GetExpectedVersions()) > 0
	if !request.GetForce() {
		s.limitInheritance(change, matched)
	}
	return change, nil
}

// prepareAddition sets the format of a version that the change really adds, and makes
// the checks from which the rerun of a finished job is exempt.
func (s *State) prepareAddition(version *Version, request *pb.ChangeRequest, isRevert bool) error {
	version.Format = version.declaredFormat
	if !s.HasVersion2() {
		return nil
	}
	version.Format = version.resolveFormat()
	dataset, isDetected := version.Dataset, request.GetDetectedFormats()
	if s.HasVersion3() && !isRevert && version.declaredFormat == formatUnknown && dataset.Format == formatOpaque && dataset.hasProvisionalFormat() && dataset.head.Len() > 0 {
		// The opaque chunk may yet be cancelled, so it exempts no other from the checks of its format.
		version.Format, isDetected = version.getFormatByExtension(), true
	}
	if isDetected && dataset.Format != formatUnknown && version.Format != formatUnknown && version.Format != dataset.Format {
		return Errorf(Conflict, "%s. Nothing was changed; to publish it, state its format (--format)", version.describeFormatMismatch())
	}
	if version.Size == 0 && !request.GetAllowEmpty() {
		return Errorf(Invalid, "chunk %d:%d is empty. Nothing was changed; to publish an empty chunk, set allow_empty (--allow-empty)", version.Start, version.End)
	}
	if s.isCollected(version.URL) {
		return Errorf(Conflict, "chunk %d:%d: `origin gc` has deleted the object %s. Nothing was changed; upload it again", version.Start, version.End, version.URL)
	}
	return nil
}

// checkReplacementSize refuses additions that may be truncated.
func checkReplacementSize(change *Change, request *pb.ChangeRequest) error {
	if request.GetAllowShrink() || len(change.Adds) == 0 || len(change.Removes) == 0 {
		return nil
	}
	describeSizes := func(versions []*Version) (chunks []*pb.ChunkSpec) {
		for _, version := range versions {
			chunks = append(chunks, &pb.ChunkSpec{Start: version.Start, End: version.End, Size: version.Size, Sha256: hex.EncodeToString(version.SHA256[:])})
		}
		return chunks
	}
	for _, shrinkage := range newReplacement(describeSizes(change.Adds)).findSmallerAdditions(describeSizes(change.Removes)) {
		if !request.GetAllowEmpty() || !shrinkage.HasOnlyEmptyChunks() {
			return Errorf(Conflict, "%v", shrinkage.BuildError())
		}
	}
	return nil
}

// ValidateRange refuses an empty or inverted key range.
func ValidateRange(start, end int64) error {
	if start >= end {
		return Errorf(Invalid, "invalid range %d:%d: start must be below end", start, end)
	}
	return nil
}

// parseAdditions returns the new versions in key order.
func parseAdditions(dataset *Dataset, chunks []*pb.ChunkSpec) ([]*Version, error) {
	adds := make([]*Version, len(chunks))
	for i, chunk := range chunks {
		if err := ValidateRange(chunk.GetStart(), chunk.GetEnd()); err != nil {
			return nil, err
		}
		version, err := parseChunk(dataset, chunk)
		if err != nil {
			return nil, Errorf(Invalid, "chunk %d:%d: %v", chunk.GetStart(), chunk.GetEnd(), err)
		}
		adds[i] = version
	}
	slices.SortStableFunc(adds, compareStarts)
	for i := 1; i < len(adds); i++ {
		if previous, next := adds[i-1], adds[i]; previous.End > next.Start {
			return nil, Errorf(Invalid, "chunks %d:%d and %d:%d of the change overlap", previous.Start, previous.End, next.Start, next.End)
		}
	}
	return adds, nil
}

func parseChunk(dataset *Dataset, chunk *pb.ChunkSpec) (version *Version, err error) {
	version = &Version{Dataset: dataset, Start: chunk.GetStart(), End: chunk.GetEnd(), Size: chunk.GetSize(), URL: chunk.GetUrl(), declaredFormat: chunk.GetFormat()}
	switch err := parseDigest(&version.SHA256, "sha256", chunk.GetSha256()); {
	case err != nil:
		return nil, err
	case version.Size < 0 || version.Size > maxChunkSize:
		return nil, Errorf(Invalid, "size %d must be from 0 to %d bytes", version.Size, maxChunkSize)
	case version.URL == "" || len(version.URL) > maxURLLength:
		return nil, Errorf(Invalid, "url must have 1 to %d characters", maxURLLength)
	}
	if chunk.GetRoot() != "" {
		if err := parseDigest(&version.Root, "root", chunk.GetRoot()); err != nil {
			return nil, err
		}
	}
	version.Patch, err = parsePatch(chunk.GetPatch())
	if version.Patch != nil {
		version.Object = ObjectUnchecked
	}
	return version, err
}

func parseDigest(target *[32]byte, fieldName, text string) error {
	digest, err := hex.DecodeString(text)
	if err != nil || len(digest) != len(target) {
		return Errorf(Invalid, "%s %.100q is not 64 hexadecimal digits", fieldName, text)
	}
	copy(target[:], digest)
	return nil
}

// inheritFormats gives an addition the declared format of the current chunk, if both name
// one object and their formats agree. It would otherwise replace the chunk by itself.
func (s *State) inheritFormats(adds []*Version) {
	for _, version := range adds {
		current, found := version.Dataset.head.Get(version.Start)
		if !found || current.URL != version.URL || current.SHA256 != version.SHA256 {
			continue
		}
		namesResolvedFormat := s.HasVersion2() && current.End == version.End && current.Format == version.declaredFormat
		if version.declaredFormat == formatUnknown || namesResolvedFormat {
			version.declaredFormat = current.declaredFormat
		}
	}
}

// matchRemovals returns, in key order, the head versions that lie in a replaced
// range or have the range of an addition.
func matchRemovals(dataset *Dataset, adds []*Version, replace []*pb.KeyRange) ([]*Version, error) {
	var matched []*Version
	isMatched := map[*Version]bool{}
	// Sorted ranges let each version be visited about once, however they overlap.
	replace = slices.SortedStableFunc(slices.Values(replace), func(a, b *pb.KeyRange) int { return cmp.Compare(a.GetStart(), b.GetStart()) })
	for _, keys := range replace {
		if err := ValidateRange(keys.GetStart(), keys.GetEnd()); err != nil {
			return nil, err
		}
		start := keys.GetStart()
		if len(matched) > 0 {
			start = max(start, matched[len(matched)-1].End)
		}
		if start >= keys.GetEnd() {
			continue
		}
		for version := range dataset.iterateHead(start, keys.GetEnd()) {
			if version.Start < keys.GetStart() || version.End > keys.GetEnd() {
				return nil, Errorf(Conflict, "range %d:%d covers only part of chunk %d:%d (version %d) of dataset %q",
					keys.GetStart(), keys.GetEnd(), version.Start, version.End, version.ID, dataset.Name)
			}
			matched, isMatched[version] = append(matched, version), true
		}
	}
	for _, added := range adds {
		for version := range dataset.iterateHead(added.Start, added.End) {
			if isMatched[version] {
				continue
			}
			if version.Start != added.Start || version.End != added.End {
				return nil, Errorf(Conflict, "chunk %d:%d overlaps chunk %d:%d (version %d) of dataset %q: use the same range, or replace a range that covers both",
					added.Start, added.End, version.Start, version.End, version.ID, dataset.Name)
			}
			matched = append(matched, version)
		}
	}
	slices.SortFunc(matched, compareStarts)
	return matched, nil
}

// subtractIdentical returns the versions that have no twin in others with the
// same range and object. Both are in key order. A version whose object is wrong is no
// twin, so that publishing it again has the object checked and the replicas placed at once.
func (s *State) subtractIdentical(versions, others []*Version) []*Version {
	return slices.DeleteFunc(slices.Clone(versions), func(version *Version) bool {
		index, found := slices.BinarySearchFunc(others, version, compareStarts)
		if !found || !others[index].isIdentical(version) {
			return false
		}
		// Either root may be the mistaken one, which fails its change.
		if s.HasVersion3() && version.Phase == Pending && others[index].Phase == Pending && version.HasOtherRoot(others[index].Root[:]) {
			return false
		}
		return version.Object != ObjectWrong && others[index].Object != ObjectWrong
	})
}

func (v *Version) isIdentical(other *Version) bool {
	return other.Start == v.Start && other.End == v.End && other.Size == v.Size && other.SHA256 == v.SHA256 && other.URL == v.URL && other.declaredFormat == v.declaredFormat
}

func checkExpectedVersions(matched []*Version, expected []uint64) error {
	if len(expected) == 0 {
		return nil
	}
	expected = slices.Compact(slices.Sorted(slices.Values(expected)))
	if expected[0] == 0 {
		expected = expected[1:]
	}
	actual := make([]uint64, len(matched))
	for i, version := range matched {
		actual[i] = version.ID
	}
	slices.Sort(actual)
	if slices.Equal(actual, expected) {
		return nil
	}
	return Errorf(Conflict, "expected to replace versions %v, but the current versions are %v",
		expected[:min(len(expected), maxListedVersions)], actual[:min(len(actual), maxListedVersions)])
}

// sortChanges sorts by ID and removes duplicates.
func sortChanges(changes []*Change) []*Change {
	slices.SortFunc(changes, compareChanges)
	return slices.Compact(changes)
}

func compareChanges(a, b *Change) int { return cmp.Compare(a.ID, b.ID) }
