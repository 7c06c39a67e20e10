package settings

// AreDeletionsPaused reports whether their switch or a migration pauses deletions.
func (s Settings) AreDeletionsPaused() bool { return s.PauseDeletions || s.Migrating }

// IsRebalancePaused reports whether its switch or a migration pauses rebalancing.
func (s Settings) IsRebalancePaused() bool { return s.PauseRebalance || s.Migrating }

// ListPaused returns the names of the paused activities, sorted. It is never nil.
func (s Settings) ListPaused() []string {
	names := []string{}
	if s.AreDeletionsPaused() {
		names = append(names, "deletions")
	}
	if s.PauseDownloads {
		names = append(names, "downloads")
	}
	if s.IsRebalancePaused() {
		names = append(names, "rebalance")
	}
	return names
}
