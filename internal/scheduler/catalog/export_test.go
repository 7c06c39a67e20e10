package catalog

// DivideLimits lets a short test reach every limit on history.
func (c *Catalog) DivideLimits(divisor int) {
	l := &c.limits
	for _, limit := range []*int{&l.deletedRanges, &l.endedChanges, &l.unchangedChanges, &l.historyBytes, &l.idempotencyReceipts, &l.collectedUploads, &l.ownerReceipts} {
		*limit /= divisor
	}
}
