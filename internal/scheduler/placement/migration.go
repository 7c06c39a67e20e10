package placement

import "github.com/fathom-archive/chunksched/internal/scheduler/catalog"

// IsAdoptionOnly reports whether a migration withholds the change's downloads. It
// does not for a correction or an upload, whose bytes no worker can have yet.
func (s *State) IsAdoptionOnly(change *Change) bool {
	return s.settings.Migrating && len(change.Removes) == 0 && !change.NewObjects
}

// beginFirstMigration starts a migration unless the cluster already serves chunks,
// so that one volunteer's flag cannot pause a cluster that is in use.
func (s *State) beginFirstMigration() {
	for dataset := range s.Datasets() {
		if dataset.VisibleChunks > 0 {
			return
		}
	}
	if !s.settings.Migrating {
		s.settings.Migrating = true
		s.touchSettings()
	}
}

// ExplainUncheckedAdoption returns why the leader withholds a version that the state would publish, or "".
func (s *State) ExplainUncheckedAdoption(version *Version) string {
	isAdopting := func(replica *Replica) bool { return replica.Worker.Spec.GetAdopts() }
	if !s.HasVersion3() && s.needsObjectRead(version) && !version.Change.NewObjects && version.count(isAdopting) > 0 {
		return "the object of an adopted file is checked only once every scheduler is upgraded"
	}
	return ""
}

// migrateAdoptions follows the raise to command version 3. Earlier releases recorded neither an
// adoption nor a vote on a root, so it schedules a check of each version that has had a copy.
func (s *State) migrateAdoptions() {
	isConfirmed := func(replica *Replica) bool { return replica.State == Confirmed }
	for _, version := range s.versions.ordered.Values() {
		if version.Phase == catalog.Visible || version.count(isConfirmed) > 0 {
			s.requireBackgroundHash(version)
		}
	}
}
