package frozen

import (
	"slices"

	pb "github.com/fathom-archive/chunksched/internal/scheduler/migrate/frozen/frozenpb"
)

// This file protects the versions whose object in the origin may be missing or wrong.

// Short names, like ObjectUnchecked.
const (
	ObjectAdopted     = pb.ObjectState_OBJECT_STATE_ADOPTED
	ObjectUnvalidated = pb.ObjectState_OBJECT_STATE_UNVALIDATED
)

// AwaitsObjectCheck reports whether the version cannot become visible before a scheduler's check.
func (v *Version) AwaitsObjectCheck() bool {
	return v.Object == ObjectUnchecked || v.Object == ObjectAdopted || v.Object == ObjectUnvalidated
}

// NeedsObjectHash reports whether that check must cover the object's bytes, and not only its size.
func (s *State) NeedsObjectHash(version *Version) bool {
	return version.Object == ObjectUnvalidated || version.Object == ObjectUnchecked && !s.wasObjectVerified(version)
}

func (s *State) wasObjectFoundWrong(version *Version) bool {
	return slices.ContainsFunc(s.listFormerVersions(version.SHA256), func(former *Version) bool {
		return former.URL == version.URL && former.Object == ObjectWrong
	})
}

// NeedsRows reports whether the version's change must fail if it has bytes but no row.
func (v *Version) NeedsRows() bool { return v.Phase == Pending && v.Change.needsRows }

// canValidate reports whether the worker's release makes every check of the version's format.
func (w *Worker) canValidate(version *Version) bool {
	const rowsLevel, parquetLevel = 1, 2
	level := w.Spec.GetFeatureLevel()
	return level >= parquetLevel || version.Format == formatOpaque || level >= rowsLevel && version.Format == pb.ChunkFormat_CHUNK_FORMAT_JSON_LINES
}

// recordUnvalidatedCopy precedes the record of a copy. An earlier confirmed copy has
// either been validated, or been recorded too.
func (s *State) recordUnvalidatedCopy(version *Version, worker *Worker) {
	isConfirmed := func(replica *Replica) bool { return replica.State == Confirmed }
	if s.HasVersion3() && version.Phase == Pending && !worker.canValidate(version) && version.count(isConfirmed) == 0 {
		s.touchVersion(version)
		version.Object = ObjectUnvalidated
	}
}

// recordAdoption precedes the record of a copy that may not come from the origin. An
// earlier confirmed copy has either shown that the object is right, or been recorded too.
func (s *State) recordAdoption(version *Version) {
	isConfirmed := func(replica *Replica) bool { return replica.State == Confirmed }
	if s.HasVersion3() && s.needsObjectRead(version) && version.count(isConfirmed) == 0 {
		s.requireBackgroundHash(version)
	}
}

// requireBackgroundHash has a live version's object hashed once the version is visible, unless another hash is due.
func (s *State) requireBackgroundHash(version *Version) {
	awaitsOnlySizeCheck := version.Phase == Pending && version.Object == ObjectUnchecked && !s.NeedsObjectHash(version)
	if !version.IsLive() || version.Object != ObjectVerified && !awaitsOnlySizeCheck {
		return
	}
	s.touchVersion(version)
	version.Object = ObjectPresent
	if version.Phase == Pending {
		version.Object = ObjectAdopted
	}
}
