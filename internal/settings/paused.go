package settings

// ListPaused returns the names of the pause switches that are on, sorted. It is never nil.
func (s Settings) ListPaused() []string {
	names := []string{}
	if s.PauseDeletions {
		names = append(names, "deletions")
	}
	if s.PauseDownloads {
		names = append(names, "downloads")
	}
	if s.PauseRebalance {
		names = append(names, "rebalance")
	}
	return names
}
