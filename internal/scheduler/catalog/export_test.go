package catalog

// DivideLimits lets a short test reach every limit on history.
func (c *Catalog) DivideLimits(divisor int) {
	l := &c.limits
	for _, limit := range []*int{&l.deletedRanges, &l.endedChanges, &l.unchangedChanges, &l.historyBytes, &l.idempotencyReceipts, &l.collectedUploads, &l.ownerReceipts,
		&l.recordHashes} {
		*limit /= divisor
	}
}

// DivideEveryLimit also divides the limits on invitations, usage and drains. The texts of refusals keep theirs.
func (c *Catalog) DivideEveryLimit(divisor int) {
	c.DivideLimits(divisor)
	for _, limit := range []*int{&c.limits.invitationWeight, &c.limits.usageAccounts, &c.limits.drainedNames} {
		*limit /= divisor
	}
}
