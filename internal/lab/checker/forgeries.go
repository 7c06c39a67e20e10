package checker

func (c *Checker) checkForgeries() {
	for _, q := range c.wrongAnswers {
		c.reportIfForgerListed(ruleForgedAnswer, &q)
	}
}

// reportIfForgerListed attributes a wrong answer or an avoidable failure to a
// forging worker, if the gateway may have read from one.
func (c *Checker) reportIfForgerListed(rule Rule, q *query) {
	chunks := c.findChunks(q.Dataset, q.From, q.To, c.findSnapshotOf(q))
	if named := c.versions[q.Version]; named != nil {
		chunks = []*versionState{named}
	}
	for _, chunk := range chunks {
		chunks = append(chunks, chunk.getPartsIn(c.findSnapshotOf(q))...)
	}
	for _, chunk := range chunks {
		for _, replica := range chunk.listings {
			if c.hasFault(replica.worker, EffectForgery, q.Sent, q.finished) {
				c.report(rule, q.finished, "%s, while %s forged its answers for version %d", q.describe(), replica.worker, chunk.Version)
				return
			}
		}
	}
}
