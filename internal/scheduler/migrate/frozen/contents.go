package frozen

import (
	"fmt"
	"slices"

	pb "github.com/fathom-archive/chunksched/internal/scheduler/migrate/frozen/frozenpb"
)

// This file holds what is known of a version's bytes: their format, the root of their
// Merkle tree, and whether the origin has them.

// Short names of the formats; see pb.ChunkFormat.
const (
	formatUnknown   = pb.ChunkFormat_CHUNK_FORMAT_UNSPECIFIED
	formatJSONLines = pb.ChunkFormat_CHUNK_FORMAT_JSON_LINES
	formatParquet   = pb.ChunkFormat_CHUNK_FORMAT_PARQUET
	formatOpaque    = pb.ChunkFormat_CHUNK_FORMAT_OPAQUE
)

// Short names of the object states; see pb.ObjectState.
const (
	ObjectVerified  = pb.ObjectState_OBJECT_STATE_UNSPECIFIED
	ObjectUnchecked = pb.ObjectState_OBJECT_STATE_UNCHECKED
	ObjectPresent   = pb.ObjectState_OBJECT_STATE_PRESENT
	ObjectWrong     = pb.ObjectState_OBJECT_STATE_WRONG
)

// HasRoot reports whether reads of the version can be verified.
func (v *Version) HasRoot() bool { return v.Root != [len(v.Root)]byte{} }

// HasOtherRoot reports whether both the version's root and root are known, and differ.
func (v *Version) HasOtherRoot(root []byte) bool {
	return v.HasRoot() && len(root) == len(v.Root) && [len(v.Root)]byte(root) != [len(v.Root)]byte{} && !slices.Equal(root, v.Root[:])
}

// NeedsRoot reports whether the version awaits OpSetRoot, for its root or its format.
func (s *State) NeedsRoot(version *Version) bool {
	return s.HasVersion2() && version.Phase != Expired && (!version.HasRoot() || version.Format == formatUnknown)
}

// ExplainUnverified returns what a pending version lacks for its publication apart
// from replicas, or "".
func (s *State) ExplainUnverified(version *Version) string {
	switch {
	case s.proofsRequired && s.NeedsRoot(version):
		if first := s.FindUndetectedFirstVersion(version); first != nil {
			return fmt.Sprintf("its root or format is not yet agreed; an opaque chunk waits until change %d has set the dataset's format", first.Change.ID)
		}
		return "the root of its Merkle tree is not yet agreed"
	case version.AwaitsObjectCheck():
		return "its object in the origin is not yet checked"
	}
	return ""
}

// setRoot never replaces a root or a format. isVoted means that no scheduler has computed root.
func (s *State) setRoot(version *Version, root []byte, format pb.ChunkFormat, isVoted bool) bool {
	if !s.NeedsRoot(version) || len(root) != len(version.Root) || format == formatUnknown {
		return false
	}
	s.touchDescription(version)
	dataset := version.Dataset
	if !version.HasRoot() {
		copy(version.Root[:], root)
		if version.Phase == Visible && version.HasRoot() {
			dataset.ChunksWithoutRoot--
		}
		if isVoted && s.HasVersion3() {
			s.requireBackgroundHash(version)
		}
	}
	if version.Format != formatUnknown {
		return true
	}
	version.Format = format
	switch {
	case version.Phase == Visible && dataset.Format == formatUnknown && format != formatOpaque:
		s.setDatasetFormat(dataset, format)
	case version.Phase == Pending && dataset.Format == formatUnknown && s.HasVersion3() && version.Size > 0:
		s.setDatasetFormat(dataset, format)
	case version.Phase == Pending && dataset.Format != formatUnknown && format != dataset.Format:
		s.failVersion(version, version.describeFormatMismatch())
	}
	return true
}

func (s *State) replaceRoot(version *Version, root []byte) bool {
	if !version.IsLive() || !version.HasOtherRoot(root) {
		return false
	}
	s.touchDescription(version)
	copy(version.Root[:], root)
	return true
}

// touchDescription precedes a change of the root or the format, which the holders' entries depend on.
func (s *State) touchDescription(version *Version) {
	s.touchVersion(version)
	if len(version.Replicas) > 0 {
		s.takeNumber()
	}
}

// requireObjectCheck makes the schedulers check the object of a new version that workers
// can link from a former one, since none of them may then read it.
func (s *State) requireObjectCheck(version *Version) {
	isKnownToExist := s.isOwnUpload(version.URL) && s.wasObjectVerified(version)
	if s.HasVersion2() && len(s.listFormerVersions(version.SHA256)) > 0 && !isKnownToExist {
		version.Object = ObjectUnchecked
	}
}

// wasObjectVerified reports whether a former version has shown that the URL has these bytes.
func (s *State) wasObjectVerified(version *Version) bool {
	if s.HasVersion3() && s.wasObjectFoundWrong(version) {
		return false
	}
	return slices.ContainsFunc(s.listFormerVersions(version.SHA256), func(former *Version) bool {
		return former.URL == version.URL && former.VisibleFrom != 0 && former.Object == ObjectVerified
	})
}

// needsObjectRead reports whether only a worker's download can show that the object exists.
// A copy with the same bytes does not show it, and may have become linkable after requireObjectCheck.
// A record with isLink shows that the object was verified, or due for a scheduler's check, at its assignment.
func (s *State) needsObjectRead(version *Version) bool {
	isLink := func(replica *Replica) bool { return replica.isLink }
	return version.Phase == Pending && version.Object == ObjectVerified && !s.wasObjectVerified(version) && version.count(isLink) == 0
}

func (s *State) setObjectState(version *Version, next pb.ObjectState) bool {
	isBackward := next == ObjectUnchecked || (next == ObjectPresent && version.Object == ObjectVerified)
	if !version.IsLive() || version.Object == next || isBackward {
		return false
	}
	s.touchVersion(version)
	if next == ObjectPresent && version.Object != ObjectAdopted && s.wasObjectVerified(version) {
		// The bytes of a URL never change. An adopted version's root still needs its check.
		next = ObjectVerified
	}
	version.Object = next
	if next == ObjectVerified && s.HasVersion3() && s.isCollected(version.URL) {
		s.cancelCollection(version.URL)
	}
	if next == ObjectWrong && version.Phase == Pending {
		s.failVersion(version,
			fmt.Sprintf("chunk %d:%d: the object %s is missing, or has another size or SHA-256", version.Start, version.End, version.URL))
	}
	return true
}
