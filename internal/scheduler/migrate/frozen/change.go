package frozen

import (
	"cmp"
	"slices"

	pb "github.com/fathom-archive/chunksched/internal/scheduler/migrate/frozen/frozenpb"
)

// Change atomically removes and adds versions of one dataset.
type Change struct {
	ID       uint64
	Dataset  *Dataset
	Priority pb.ChangePriority
	State    pb.ChangeState
	// Started means that its footprint is reserved and its additions may be assigned.
	Started bool
	// NewObjects means that no worker can have its additions before it downloads them.
	NewObjects bool
	// Adds and Removes are in key order. Their elements are never modified, and
	// they are nil once the change has ended.
	Adds, Removes []*Version
	AddedBytes    int64
	// Dependents are the later changes that wait for this one. Some may have ended or, below command version 3, be repeated.
	Dependents []*Change

	// dependencies are the earlier changes that overlap this one. Some may have ended.
	dependencies []*Change
	// From command version 3 on, requestedKeys are those whose contents the request determines,
	// and alteredKeys the part that Adds and Removes cover, but see inheritAlteredKeys.
	requestedKeys, alteredKeys keySet
	// isConditional means that it fails with a dependency, even one that it wholly replaces.
	isConditional bool
	// isHeld is described in restore_hold.go.
	isHeld bool
	// firstProtectedID, if not zero, is the oldest version whose removal this rerun must not inherit.
	firstProtectedID uint64
	// skippedCount additions of the request were outdated, the first for skipReason.
	skippedCount uint32
	skipReason   string
	// needsRows makes workers refuse an addition that has bytes but no row.
	needsRows bool
	// revertTargets describes what the request replaced, if Removes differs from that
	// because the change superseded another. A revert must not undo that one too.
	revertTargets []*pb.VersionRecord
	// isIrreversible means that a revert would have to restore part of a chunk.
	isIrreversible bool
	// For display only. submittedAt is in Unix milliseconds.
	author      string
	submittedAt int64
	reverts     uint64
	ranges      []keyRange
	// hasStaleRanges postpones the summary after an inheritance until it is read.
	hasStaleRanges bool
	// replacementKey is set during the submission of a request with ranges to replace.
	replacementKey *contentKey
	// request is set during the submission. That of a revert is its forced replacement.
	request *pb.ChangeRequest
	// pendingSuccessor removes the version that this change repairs during a restore. The head then stays as it is.
	pendingSuccessor *Change
	// skipped holds the outdated additions during the submission.
	skipped []*Version
	// refusal is set for the deletion of an empty range, which is remembered but makes no change.
	refusal error
}

// IsPending reports whether the change has not ended.
func (c *Change) IsPending() bool { return c.State == pb.ChangeState_CHANGE_STATE_PENDING }

// FindPendingDependency returns a change that must become visible first, or nil.
func (c *Change) FindPendingDependency() *Change {
	if index := slices.IndexFunc(c.dependencies, (*Change).IsPending); index >= 0 {
		return c.dependencies[index]
	}
	return nil
}

// HasPendingDependency reports whether a change that must become visible first matches.
func (c *Change) HasPendingDependency(matches func(*Change) bool) bool {
	return slices.ContainsFunc(c.dependencies, func(other *Change) bool { return other.IsPending() && matches(other) })
}

func (c *Change) toProto() *pb.Change {
	status := &pb.Change{
		Id: c.ID, Dataset: c.Dataset.Name, State: c.State, Priority: c.Priority,
		AddedCount: uint32(len(c.Adds)), RemovedCount: uint32(len(c.Removes)), AddedBytes: c.AddedBytes,
		SkippedCount: c.skippedCount, SkipReason: c.skipReason,
		Author: c.author, SubmittedAtUnixMilliseconds: c.submittedAt, Reverts: c.reverts,
	}
	if c.hasStaleRanges {
		c.ranges, c.hasStaleRanges = summarizeRanges(c), false
	}
	status.FirstVersion, status.Ranges = c.getFirstVersionID(), encodeRanges(c.ranges)
	return status
}

// getFirstVersionID returns zero unless the additions have consecutive IDs. Inherited ones may not.
func (c *Change) getFirstVersionID() (firstID uint64) {
	for index, version := range c.Adds {
		if firstID = c.Adds[0].ID; version.ID != firstID+uint64(index) {
			return 0
		}
	}
	return firstID
}

// linkChange enters a pending change into every index but the dataset's head.
func (s *State) linkChange(change *Change) {
	s.pendingChanges.Set(change.ID, change)
	change.ranges = summarizeRanges(change)
	for _, version := range change.Adds {
		version.Change = change
	}
	for _, dependency := range change.dependencies {
		dependency.addDependent(change)
	}
	if s.HasVersion3() {
		change.indexAlteredKeys()
	} else if !coversRanges(change.Adds, change.Removes) {
		// An outdated entry stays, although a scheduler that has loaded a checkpoint since lacks it.
		change.Dataset.vacating.Set(change.ID, change)
	}
}

// endChange records the outcome, whose other fields it fills in.
func (s *State) endChange(change *Change, outcome *pb.Change) {
	change.State = outcome.GetState()
	status := change.toProto()
	status.Snapshot, status.SupersededBy, status.Error = outcome.GetSnapshot(), outcome.GetSupersededBy(), outcome.GetError()
	status.EndedAtUnixMilliseconds = s.transaction.unixMilliseconds
	s.history.recordOutcome(change.Dataset, status)
	s.recordDetails(change, status)
	s.pendingChanges.Delete(change.ID)
	change.Dataset.vacating.Delete(change.ID)
	change.Dataset.writers.removeWriter(change.alteredKeys, change)
	change.Adds, change.Removes, change.dependencies = nil, nil, nil
}

func (s *State) publishChange(change *Change) {
	number := s.transaction.number
	// An opaque first chunk may have been a mistake, so its correction sets the format again.
	keepsFormat := s.HasVersion3() && change.Dataset.VisibleBytes > 0 && change.Dataset.Format != formatUnknown && change.Dataset.Format != formatOpaque
	for _, version := range change.Removes {
		s.endVersion(version, Replaced)
		version.ReplacedAt = number
		s.replaced.Set(version.ID, version)
		change.Dataset.accountVisible(version, -1)
	}
	for _, version := range change.Adds {
		s.touchVersion(version)
		version.Phase, version.Change, version.VisibleFrom = Visible, nil, number
		if !keepsFormat {
			s.adoptFirstFormat(version)
		}
		change.Dataset.accountVisible(version, +1)
		for _, replica := range version.Replicas {
			if replica.State == Confirmed && replica.Worker.IsEligible() {
				s.setReplica(version, replica.Worker, Listed)
			}
		}
	}
	s.endChange(change, &pb.Change{State: pb.ChangeState_CHANGE_STATE_VISIBLE, Snapshot: number})
}

func (s *State) applyCancelChange(id uint64) error {
	if change := s.PendingChange(id); change != nil {
		s.abortChange(change, pb.ChangeState_CHANGE_STATE_CANCELLED, cancellationMessage)
		return nil
	}
	status, err := s.GetChange(id)
	if err == nil && status.GetState() != pb.ChangeState_CHANGE_STATE_CANCELLED {
		return Errorf(Conflict, "change %d has already ended and cannot be cancelled", id)
	}
	return err
}

func compareStarts(a, b *Version) int { return cmp.Compare(a.Start, b.Start) }

// FindOverlapping returns the part of versions, which are disjoint and in key
// order, that overlaps [start, end).
func FindOverlapping(versions []*Version, start, end int64) []*Version {
	first, _ := slices.BinarySearchFunc(versions, start, func(version *Version, key int64) int {
		if version.End <= key {
			return -1
		}
		return 1
	})
	last := first
	for last < len(versions) && versions[last].Start < end {
		last++
	}
	return versions[first:last]
}

// coversRanges reports whether every key of inner lies in a range of outer.
func coversRanges(outer, inner []*Version) bool {
	for _, version := range inner {
		covered := version.Start
		for _, other := range FindOverlapping(outer, version.Start, version.End) {
			if other.Start <= covered {
				covered = other.End
			}
		}
		if covered < version.End {
			return false
		}
	}
	return true
}
