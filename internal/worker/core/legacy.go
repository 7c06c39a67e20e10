package core

import "time"

type rootComputer interface{ ComputeRoot(version uint64) }

func (c *Core) isLegacy() bool {
	_, isCurrent := c.output.(rootComputer)
	return !isCurrent
}

// FetchProgressed is RangeProgressed for a driver without ComputeRoot.
func (c *Core) FetchProgressed(version uint64, received int64, now time.Duration) {
	if d := c.downloads[version]; d != nil && len(d.fetches) > 0 {
		c.RangeProgressed(version, d.fetches[0].offset, received, now)
	}
}

// FetchFinished is RangeFinished for a driver without ComputeRoot.
func (c *Core) FetchFinished(version uint64, result FetchResult, now time.Duration) {
	if d := c.downloads[version]; d != nil && len(d.fetches) > 0 {
		c.RangeFinished(version, d.fetches[0].offset, result, now)
	}
}

// BeginUpload is ChargeUpload without the retry time.
func (c *Core) BeginUpload(byteCount int64, now time.Duration) int64 {
	granted, _ := c.ChargeUpload(byteCount, now)
	return granted
}

// FinishUpload has no effect.
func (c *Core) FinishUpload(int64, time.Duration) {}
