package placement

import (
	"encoding/hex"
	"path"
	"slices"

	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// This file protects the versions whose object in the origin may be missing or wrong.

// ExplainUnverified returns what a pending version lacks for its change's decision apart from replicas, or "".
func (s *State) ExplainUnverified(version Version) string {
	switch {
	case !version.links.change.IsZero() && version.links.change.IsDecided():
	case version.HasRoot() && version.NeedsRoot():
		return "its format is not yet detected"
	case version.NeedsRoot():
		return "the root of its Merkle tree is not yet computed"
	case version.AwaitsSchemaCheck():
		return "its schema is not yet checked"
	case version.AwaitsObjectCheck():
		return "its object in the origin is not yet checked"
	}
	return ""
}

// requireObjectCheck makes the schedulers check the object of a new version whose bytes workers
// hold as a former one, since none of them may then read it.
func (s *State) requireObjectCheck(version Version) {
	if len(s.listFormerVersions(version.SHA256())) == 0 || s.catalog.IsOwnUpload(version.URL()) && s.wasObjectVerified(version) {
		return
	}
	version.hasSchedulerCheck = true
	s.applyEffect(catalog.NewObjectStateEffect(version.ID(), catalog.ObjectUnchecked))
}

// wasObjectVerified reports whether a former version has shown that the URL has these bytes.
func (s *State) wasObjectVerified(version Version) bool {
	return !s.wasObjectFoundWrong(version) && slices.ContainsFunc(s.listFormerVersions(version.SHA256()), func(former Version) bool {
		return !former.IsPart() && former.URL() == version.URL() && former.Size() == version.Size() && former.VisibleFrom() != 0 && former.Object() == catalog.ObjectVerified
	})
}

// needsObjectRead reports whether only a worker's download can show that the object exists.
// A copy with the same bytes does not show it, and may have become a former version after requireObjectCheck.
func (s *State) needsObjectRead(version Version) bool {
	version = version.GetWhole()
	// A revert inherits its root.
	wasHashed := version.RootSource() == pb.RootSource_ROOT_SOURCE_ORIGIN && !version.HasPublishedBytes()
	return version.Phase() == catalog.Pending && !version.links.change.IsDecided() && version.Object() == catalog.ObjectVerified &&
		!version.hasSchedulerCheck && !wasHashed && !s.wasObjectVerified(version)
}

func (s *State) setObjectState(version Version, next pb.ObjectState) bool {
	isBackward := next == catalog.ObjectUnchecked || (next == catalog.ObjectPresent && version.Object() == catalog.ObjectVerified)
	if !version.IsLive() || version.Object() == next || isBackward {
		return false
	}
	if next == catalog.ObjectPresent && version.Object() != catalog.ObjectAdopted && s.wasObjectVerified(version) {
		// The bytes of a URL never change. An adopted version's root still needs its check.
		next = catalog.ObjectVerified
	}
	return s.tryEffect(catalog.NewObjectStateEffect(version.ID(), next))
}

// NeedsObjectHash reports whether a scheduler's check must cover the object's bytes, and not only its size.
func (s *State) NeedsObjectHash(version Version) bool {
	return version.Object() == catalog.ObjectUnchecked && !s.wasObjectVerified(version)
}

// GetComparableChecksum returns the checksum whose match in the origin replaces the hash of version's object, or zero.
func (s *State) GetComparableChecksum(version Version) uint64 {
	if !s.CanAttestObject(version) {
		return 0
	}
	return version.OriginChecksum()
}

// CanAttestObject is false after a failed read, because an origin's stored checksum does not change with later damage.
func (s *State) CanAttestObject(version Version) bool {
	return !version.NeedsRoot() && !s.wasObjectFoundWrong(version)
}

func (s *State) wasObjectFoundWrong(version Version) bool {
	return slices.ContainsFunc(s.listFormerVersions(version.SHA256()), func(former Version) bool {
		return former.URL() == version.URL() && former.Object() == catalog.ObjectWrong
	})
}

// recordAdoption precedes the record of a copy that may not come from the origin. An
// earlier confirmed copy has either shown that the object is right, or been recorded too.
func (s *State) recordAdoption(version Version) {
	isConfirmed := func(replica Replica) bool { return replica.State() == Confirmed }
	if s.needsObjectRead(version) && version.count(isConfirmed) == 0 {
		s.applyEffect(catalog.NewObjectStateEffect(version.GetWhole().ID(), catalog.ObjectAdopted))
	}
}

// ExcludeRebuildSources removes from uploads those from which a live version without a verified
// object can be rebuilt: each with the same bytes, and the bases of its patch. A wrong
// object's base may have been wrong too, so a patch then keeps its whole dataset.
func (s *State) ExcludeRebuildSources(uploads []*pb.OriginObject) []*pb.OriginObject {
	if len(uploads) == 0 {
		return nil
	}
	digests, datasets := map[[32]byte]bool{}, map[string]bool{}
	for version := range s.UnsettledVersions() {
		if !version.IsLive() || version.Object() == catalog.ObjectVerified {
			continue
		}
		digests[version.SHA256()] = true
		if version.Patch() == nil {
			continue
		}
		for _, base := range version.Patch().Bases {
			digests[base] = true
		}
		if version.Phase() == catalog.Visible {
			datasets[version.Dataset().Name()] = true
		}
	}
	return slices.DeleteFunc(uploads, func(upload *pb.OriginObject) bool {
		// The URL ends in DATASET/SHA256 and a suffix.
		var digest [32]byte
		name := catalog.GetObjectName(upload.GetUrl())
		_, _ = hex.Decode(digest[:], []byte(name[:min(len(name), 2*len(digest))]))
		return digests[digest] || datasets[path.Base(path.Dir(upload.GetUrl()))]
	})
}
