package workercore

import "time"

// An error response can be longer than its range. Once a source has sent one, each of its ranges reserves as much.

// getErrorCharge returns the least budget that the next range of d holds. Half a cycle's is free even beside uploads.
func (c *Core) getErrorCharge(d *download) int64 {
	return min(c.errorSizes[d.getSourceKey()], c.getMaxOutstandingBytes()/2)
}

// chargeErrorResponse follows settleRemainder. Bytes above the budget of this cycle are charged to the following ones.
func (c *Core) chargeErrorResponse(f *fetch, result FetchResult, now time.Duration) {
	// maxDebtCycles limits how long one source's errors can stop the downloads from others.
	const maxDebtCycles = 16
	downloads := &c.budget.downloads
	downloads.outstanding -= f.errorReserve
	if result.ErrorResponseBytes == 0 {
		if result.Fault == FaultNone {
			delete(c.errorSizes, f.sourceKey)
		}
		return
	}
	c.errorSizes[f.sourceKey] = result.ErrorResponseBytes
	downloads.expire(c.settings.Cycle, now)
	debtCycles := min((downloads.recent+result.ErrorResponseBytes-1)/c.getCycleBudget(), maxDebtCycles)
	downloads.outstanding += result.ErrorResponseBytes
	downloads.settle(result.ErrorResponseBytes, c.getBucketWidth(), now+time.Duration(debtCycles)*c.settings.Cycle)
}
