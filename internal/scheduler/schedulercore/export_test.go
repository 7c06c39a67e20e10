package schedulercore

import "time"

// GetServedNumber returns the highest number whose changes count as served.
func (c *Core) GetServedNumber(now time.Duration) uint64 { return c.leader.getServedNumber(now) }
