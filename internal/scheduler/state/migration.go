package state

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
	if !s.HasVersion3() && s.mayBeAdopted(version) {
		return "the object of an adopted file is checked only once every scheduler is upgraded"
	}
	return ""
}

func (s *State) mayBeAdopted(version *Version) bool {
	return s.needsObjectRead(version) && !version.Change.NewObjects && version.hasAdoptingHolder()
}

func (v *Version) hasAdoptingHolder() bool {
	return v.count(func(replica *Replica) bool { return replica.Worker.Spec.GetAdopts() }) > 0
}

// migrateAdoptions follows the raise to command version 3. Earlier releases recorded no
// adoption, so it schedules a check of each version that an adopting worker holds.
func (s *State) migrateAdoptions() {
	for _, version := range s.versions.ordered.Values() {
		if version.Phase == Visible && version.Object == ObjectVerified && !s.isOwnUpload(version.URL) && version.hasAdoptingHolder() {
			s.touchVersion(version)
			version.Object = ObjectPresent
		}
	}
	for change := range s.PendingChanges() {
		for _, version := range change.Adds {
			if s.mayBeAdopted(version) {
				s.touchVersion(version)
				version.Object = ObjectAdopted
			}
		}
	}
}
