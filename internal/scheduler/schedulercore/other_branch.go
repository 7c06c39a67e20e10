package schedulercore

// ObserveDiskOfOtherBranch follows the proof that a scheduler's disk has ended a recovery which this history lacks.
func (c *Core) ObserveDiskOfOtherBranch() {
	// Nothing records where the two histories have diverged, so every earlier number counts as lost.
	const lastKnownNumber = 1
	// A scheduler of v0.4.0 would not store the rollback.
	if c.leader != nil && c.state.CommandVersion() >= 5 {
		c.leader.observeRollback(lastKnownNumber)
	}
}
