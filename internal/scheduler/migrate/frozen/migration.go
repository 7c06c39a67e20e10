package frozen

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
		s.takeNumber()
	}
}

// migrateAdoptions follows the raise to command version 3. Earlier releases recorded neither an
// adoption nor a vote on a root, so it schedules a check of each version that has had a copy.
func (s *State) migrateAdoptions() {
	isConfirmed := func(replica *Replica) bool { return replica.State == Confirmed }
	for _, version := range s.versions.ordered.Values() {
		if version.Phase == Visible || version.count(isConfirmed) > 0 {
			s.requireBackgroundHash(version)
		}
	}
}
