package placement

import "github.com/fathom-archive/chunksched/internal/scheduler/catalog"

// IsAdoptionOnly reports whether a migration withholds the change's downloads. It
// does not for a correction or an upload, whose bytes no worker can have yet.
func (s *State) IsAdoptionOnly(change Change) bool {
	return s.Settings().Migrating && len(change.removes) == 0 && !change.HasNewObjects()
}

// isDeletionPaused exempts a draining worker from a migration's pause, from command version 5 on.
// A pending version below its floor could adopt that copy again.
func (s *State) isDeletionPaused(version Version, worker Worker) bool {
	isDrained := s.CommandVersion() >= 5 && worker.draining && (version.Phase() != catalog.Pending || version.hasConfirmedFloor())
	return s.Settings().PauseDeletions || s.Settings().Migrating && !isDrained
}

// beginFirstMigration starts a migration unless the cluster already serves chunks,
// so that one volunteer's flag cannot pause a cluster that is in use.
func (s *State) beginFirstMigration() {
	for dataset := range s.Datasets() {
		if dataset.VisibleChunks() > 0 {
			return
		}
	}
	if !s.Settings().Migrating {
		s.applyEffect(catalog.NewSettingsEffect(map[string]string{"migrating": "true"}))
	}
}
