package core

import (
	"slices"
	"time"

	"github.com/fathom-archive/chunksched/internal/protocol/workerapi"
)

// Refusals is what IsRefused needs after a restart.
type Refusals struct {
	// Versions are the copies that are known to be replaced.
	Versions []uint64 `json:"versions"`
	// Applied is in ascending order of number.
	Applied []AppliedSample `json:"applied"`
}

// AppliedSample says that the worker applied Number at least Age ago.
type AppliedSample struct {
	Number uint64        `json:"number"`
	Age    time.Duration `json:"age"`
}

// IsRefused reports whether a stale query must not read a version; see workerapi.StaleQuery.
func (c *Core) IsRefused(version uint64, query workerapi.StaleQuery, now time.Duration) bool {
	return c.replicas[version].isRefusable && c.appliedTimes.GetNumberAt(now-query.Horizon) > query.Snapshot
}

// TakeRefusals returns the value for the next Config, or nil if it has not changed since the last call.
func (c *Core) TakeRefusals(now time.Duration) *Refusals {
	if !c.haveRefusalsChanged {
		return nil
	}
	c.haveRefusalsChanged = false
	refusals := &Refusals{}
	for version, held := range c.replicas {
		if held.isRefusable {
			refusals.Versions = append(refusals.Versions, version)
		}
	}
	if len(refusals.Versions) == 0 {
		return refusals
	}
	slices.Sort(refusals.Versions)
	for number, appliedAt := range c.appliedTimes.All {
		refusals.Applied = append(refusals.Applied, AppliedSample{number, now - appliedAt})
	}
	return refusals
}

// loadRefusals takes a result of TakeRefusals at takenAt, which is before the start of the Core.
func (c *Core) loadRefusals(refusals Refusals, takenAt time.Duration) {
	hasCopy := false
	for _, version := range refusals.Versions {
		if held, found := c.replicas[version]; found {
			held.isRefusable, hasCopy = true, true
			c.replicas[version] = held
		}
	}
	if !hasCopy {
		return
	}
	for _, sample := range refusals.Applied {
		c.appliedTimes.Record(sample.Number, takenAt-sample.Age)
	}
}

// updateRefusable ignores a replacement by an unfinished restore, of which no gateway can know.
func (c *Core) updateRefusable(held *replica) {
	isRefusable := held.replaced && (held.isRefusable || !c.isRestoring)
	if held.state != stateNone && isRefusable != held.isRefusable {
		held.isRefusable, c.haveRefusalsChanged = isRefusable, true
	}
}
