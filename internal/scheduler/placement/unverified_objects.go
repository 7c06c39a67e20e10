package placement

import (
	"encoding/hex"
	"path"
	"slices"

	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// This file protects the versions whose object in the origin may be missing or wrong.

// AwaitsObjectCheck reports whether the version cannot become visible before a scheduler's check.
func (v *Version) AwaitsObjectCheck() bool {
	return v.Object == catalog.ObjectUnchecked || v.Object == catalog.ObjectAdopted || v.Object == catalog.ObjectUnvalidated
}

// NeedsObjectHash reports whether that check must cover the object's bytes, and not only its size.
func (s *State) NeedsObjectHash(version *Version) bool {
	return version.Object == catalog.ObjectUnvalidated || version.Object == catalog.ObjectUnchecked && !s.wasObjectVerified(version)
}

func (s *State) wasObjectFoundWrong(version *Version) bool {
	return slices.ContainsFunc(s.listFormerVersions(version.SHA256), func(former *Version) bool {
		return former.URL == version.URL && former.Object == catalog.ObjectWrong
	})
}

// NeedsRows reports whether the version's change must fail if it has bytes but no row.
func (v *Version) NeedsRows() bool { return v.Phase == catalog.Pending && v.Change.needsRows }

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
	if s.HasVersion3() && version.Phase == catalog.Pending && !worker.canValidate(version) && version.count(isConfirmed) == 0 {
		s.touchVersion(version)
		version.Object = catalog.ObjectUnvalidated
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
	awaitsOnlySizeCheck := version.Phase == catalog.Pending && version.Object == catalog.ObjectUnchecked && !s.NeedsObjectHash(version)
	if !version.IsLive() || version.Object != catalog.ObjectVerified && !awaitsOnlySizeCheck {
		return
	}
	s.touchVersion(version)
	version.Object = catalog.ObjectPresent
	if version.Phase == catalog.Pending {
		version.Object = catalog.ObjectAdopted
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
		if !version.IsLive() || version.Object == catalog.ObjectVerified {
			continue
		}
		digests[version.SHA256] = true
		if version.Patch == nil {
			continue
		}
		for _, base := range version.Patch.Bases {
			digests[base] = true
		}
		if version.Phase == catalog.Visible {
			datasets[version.Dataset.Name] = true
		}
	}
	return slices.DeleteFunc(uploads, func(upload *pb.OriginObject) bool {
		// The URL ends in DATASET/SHA256 and a suffix.
		var digest [32]byte
		name := getObjectName(upload.GetUrl())
		_, _ = hex.Decode(digest[:], []byte(name[:min(len(name), 2*len(digest))]))
		return digests[digest] || datasets[path.Base(path.Dir(upload.GetUrl()))]
	})
}
