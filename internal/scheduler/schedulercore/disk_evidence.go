package schedulercore

// ObserveDiskSequence takes the last number and placement.State.AnnouncedSequence of a scheduler that refuses the seal of this epoch.
func (c *Core) ObserveDiskSequence(number, sequence uint64) {
	if c.leader != nil {
		c.leader.observeRollback(c.findRollback(number, sequence))
	}
}
