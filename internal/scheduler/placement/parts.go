package placement

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"iter"
	"math"
	"slices"

	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// This file holds the rules of parts. A part's replicas follow the rules of any version's. While a
// visible version has parts, its whole copies stay confirmed, and only the join lists them.

// OriginSource is the Replica.Source of a whole copy that is read from the origin, although its version has parts.
const OriginSource = math.MaxUint32

// partFamily is shared by a version and its unexpired parts.
type partFamily struct {
	parent Version
	parts  []Version
}

// Parts returns the parts in the order of their offsets if HasParts, and otherwise nil. The slice is never modified.
func (v Version) Parts() []Version {
	if !v.HasParts() || v.links.family == nil {
		return nil
	}
	return slices.Clip(v.links.family.parts)
}

// Parent is zero unless the version is an unexpired part.
func (v Version) Parent() Version {
	if v.links.family == nil || v.links.family.parent == v {
		return Version{}
	}
	return v.links.family.parent
}

// GetJoinNumber returns the commit that retired the version's unexpired parts, or 0 if it has no such parts.
func (v Version) GetJoinNumber() uint64 {
	if v.HasParts() || v.links.family == nil || v.links.family.parent != v {
		return 0
	}
	return v.links.family.parts[0].ReplacedAt()
}

// ListRetiredParts returns the unexpired parts of a joined version.
func (v Version) ListRetiredParts() []Version {
	if v.GetJoinNumber() == 0 {
		return nil
	}
	return slices.Clip(v.links.family.parts)
}

// GetWhole returns the parent of an unexpired part, and any other version itself.
func (v Version) GetWhole() Version { return cmp.Or(v.Parent(), v) }

// SupportsParts reports whether the worker's release can download a part.
func (w Worker) SupportsParts() bool {
	return w.spec.GetFeatureLevel() >= nodeprotocol.PartsFeatureLevel
}

// countEngineWorker includes a worker of an earlier release, which does not report its engine.
func (s *State) countEngineWorker(worker Worker, sign int) {
	if worker.spec != nil && (worker.spec.GetHasEngine() || !worker.SupportsParts()) {
		s.engineWorkerCount += sign
	}
}

// HasEngines reports whether any worker may have an engine, whose queries need whole copies.
func (s *State) HasEngines() bool { return s.engineWorkerCount > 0 }

// AllowsParts reports whether new chunks of the dataset may be split, once parts are enabled.
func (s *State) AllowsParts(dataset Dataset) bool {
	return dataset.AllowsParts(2*s.engineWorkerCount <= len(s.workersByName))
}

// CanSplit reports whether OpSplitVersion applies to version once its change is started.
func (s *State) CanSplit(version Version) bool {
	return len(version.PartSpecs()) > 0 && !version.Change().IsDecided() && s.catalog.ArePartsEnabled() && s.AllowsParts(version.Dataset())
}

// ArePartsHeld reports whether eligible workers already have the bytes of every part that a split would create, and may reuse them.
func (s *State) ArePartsHeld(version Version) bool {
	isMissing := func(spec *pb.CatalogVersion) bool {
		return !slices.ContainsFunc(slices.Collect(s.iterateHolders([sha256.Size]byte(spec.GetSha256()))), Worker.IsEligible)
	}
	return len(version.PartSpecs()) > 0 && !s.needsObjectRead(version) && !slices.ContainsFunc(version.PartSpecs(), isMissing)
}

// HasPartClaims reports whether a pending version has parts, or descriptions of them, whose holders confirm its SHA-256.
func (v Version) HasPartClaims() bool {
	if specs := v.PartSpecs(); len(specs) > 0 {
		return specs[0].GetDetails().GetPartClaims() != nil
	}
	return v.HasParts() && v.Parts()[0].PartClaims() != nil
}

// ArePartsReadFromObject reports whether the first copy of each part has come from the origin. A former
// version's check does not replace that, because the object may have been overwritten since.
func (s *State) ArePartsReadFromObject(version Version) bool {
	// With a patch, workers may reuse held parts until a scheduler's check ends.
	return s.needsObjectRead(version) && version.Patch() == nil
}

// PartCharges sums the charges of all replicas of parts, including the retained ones.
func (s *State) PartCharges() (total int64) {
	for _, charge := range s.totals.PartBytes {
		total += charge
	}
	return total
}

// linkPart takes new versions in ID order.
func (s *State) linkPart(version Version) {
	if !version.IsPart() || version.Phase() == catalog.Expired {
		return
	}
	parent := s.Version(version.ParentID())
	if parent.links.family == nil {
		parent.setFamily(&partFamily{parent: parent})
	}
	parent.links.family.parts = append(parent.links.family.parts, version)
	version.setFamily(parent.links.family)
	version.setChange(parent.Change())
}

// unlinkExpiredPart relies on the catalog, which expires all parts of a version in one effect.
func (v Version) unlinkExpiredPart() {
	if parent := v.Parent(); !parent.IsZero() && v.Phase() == catalog.Expired {
		v.setFamily(nil)
		parent.setFamily(nil)
	}
}

func (s *State) discardParts(change Change, matches func(Version) bool) {
	for _, version := range change.Adds() {
		if version.HasParts() && matches(version) {
			s.applyEffect(catalog.NewDiscardPartsEffect(version.ID()))
		}
	}
}

// IsJoinAwaiting reports whether the worker counts for the version's join: it is not dead, and can get a copy or has an unretired one, whole or of a part.
func (v Version) IsJoinAwaiting(worker Worker) bool {
	isHeld := func(part Version) bool {
		replica := part.FindReplica(worker)
		return !replica.IsZero() && slices.Contains([]pb.ReplicaState{Assigned, Confirmed, Listed}, replica.State())
	}
	return worker.liveness != Dead && (!worker.draining || isHeld(v) || slices.ContainsFunc(v.Parts(), isHeld))
}

// CanJoinBelowFloor reports whether fewer operators than the floor have a worker that the join awaits, and each
// has a confirmed whole copy on an eligible one. Those copies must also number the floor, or be on every
// such worker. No part can then be repaired to more operators or copies. After
// a recovery, the parts' holders may only be absent, so that needs the end of its retention.
func (s *State) CanJoinBelowFloor(version Version, expiredNumber uint64) bool {
	if s.CommandVersion() < 5 || s.IsFormerHistoryRetained(expiredNumber) {
		return false
	}
	var operators []string
	for replica := range version.Replicas() {
		if worker := replica.Worker(); replica.State() == Confirmed && worker.IsEligible() && !slices.Contains(operators, worker.Operator()) {
			operators = append(operators, worker.Operator())
		}
	}
	if len(operators) == 0 || len(operators) >= version.Floor() {
		return false
	}
	workerCount := 0
	for worker := range s.Workers() {
		if !version.IsJoinAwaiting(worker) {
			continue
		}
		if !slices.Contains(operators, worker.Operator()) {
			return false
		}
		workerCount++
	}
	return version.CountEligible(Confirmed) >= min(version.Floor(), workerCount)
}

func (s *State) joinParts(version Version) bool {
	if !s.tryEffect(catalog.NewJoinEffect(version.ID())) {
		return false
	}
	s.listConfirmed(version)
	return true
}

// repeatLostJoins ends a recovery. No join waits for the archive, so the parts of a version may have been
// dropped although the recovered catalog has them. The form with more copies is served.
func (s *State) repeatLostJoins() {
	for _, version := range slices.Collect(s.SplitVersions()) {
		wholeCount := version.CountOperators(func(replica Replica) bool { return replica.State() == Confirmed })
		if slices.ContainsFunc(version.Parts(), func(part Version) bool { return part.CountOperators(Replica.IsComplete) < wholeCount }) {
			s.joinParts(version)
		}
	}
}

// SplitVersions iterates in ID order over the visible versions that are read through their parts.
func (s *State) SplitVersions() iter.Seq[Version] { return iterateValues(s.splitVersions.Scan) }

func (s *State) indexSplitVersion(version Version) {
	if version.HasParts() && version.Phase() == catalog.Visible {
		s.splitVersions.Set(version.ID(), version)
	} else {
		s.splitVersions.Delete(version.ID())
	}
}

// describeParts completes the order of a part, or of a whole copy that can be joined from parts.
func (v Version) describeParts(order *pb.DownloadOrder) {
	if parent := v.Parent(); !parent.IsZero() {
		order.PartOffset, order.ObjectSize, order.PartClaims = v.Offset(), parent.Size(), v.PartClaims()
	}
	for _, part := range v.Parts() {
		order.Parts = append(order.Parts, &pb.JoinedPart{Version: part.ID(), Size: part.Size(), Root: hex.EncodeToString(part.RootBytes())})
	}
}

func (s *State) hasConsistentParts(version Version) bool {
	if version.IsPart() && version.Phase() != catalog.Expired {
		return version.Parent() == s.Version(version.ParentID())
	}
	_, isIndexed := s.splitVersions.Get(version.ID())
	if !version.HasParts() {
		return !isIndexed && version.Parent().IsZero()
	}
	isListed := func(replica Replica) bool { return replica.State() == Listed }
	return isIndexed == (version.Phase() == catalog.Visible) && len(version.Parts()) > 0 && version.CountOperators(isListed) == 0
}

// ListRowSpans returns those of all parts of a pending version, or of their descriptions.
func (v Version) ListRowSpans() (spans []*pb.RowSpan) {
	for _, spec := range v.PartSpecs() {
		spans = append(spans, spec.GetDetails().GetPartClaims().GetRowSpans()...)
	}
	for _, part := range v.Parts() {
		spans = append(spans, part.PartClaims().GetRowSpans()...)
	}
	return spans
}
