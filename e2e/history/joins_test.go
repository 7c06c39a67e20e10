//go:build linux

package history

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

// checkJoins limits how long a version is listed in parts, because an engine query may wait for that long.
// No fault of a worker extends the limit.
func (c *checker) checkJoins() {
	firstListings := map[uint64]holderListing{}
	for _, listing := range c.HolderListings {
		for _, held := range listing.Chunks {
			if first, isSeen := firstListings[held.Version]; held.hasParts() && (!isSeen || listing.At < first.At) {
				firstListings[held.Version] = listing
			}
		}
	}
	for version, first := range firstListings {
		join := interval{first.At, c.findJoinEnd(version, first)}
		duration := join.End - join.Start
		// Faults of the schedulers do not overlap each other.
		for _, f := range c.Faults {
			if f.Target == roleScheduler && f.overlaps(join) {
				duration -= min(f.End, join.End) - max(f.Start, join.Start)
			}
		}
		c.recordPeak("longest join, in percent of its limit", int64(duration), int64(maxQueryDuration))
		c.checkRule(ruleStalledJoin, duration <= maxQueryDuration, "version %d was in parts from %s to %s", version, join.Start, join.End)
	}
}

// findJoinEnd returns when a listing after first had version whole or replaced, or else the start of the last read.
func (c *checker) findJoinEnd(version uint64, first holderListing) time.Duration {
	end := first.At
	for _, r := range c.Reads {
		end = max(end, r.Start)
	}
	for _, listing := range c.HolderListings {
		isInParts := slices.ContainsFunc(listing.Chunks, func(held heldChunk) bool { return held.Version == version && held.hasParts() })
		if listing.Dataset == first.Dataset && listing.Snapshot > first.Snapshot && !isInParts {
			end = min(end, max(listing.At, first.At))
		}
	}
	return end
}

func TestOnlyFaultsOfTheSchedulersExcuseAStalledJoin(t *testing.T) {
	for name, test := range map[string]struct {
		// A listing's time in seconds equals its snapshot number. The parts are first listed at 10.
		joinedSnapshot uint64
		faultTarget    string
		isViolated     bool
	}{
		"joined in time":           {39, "worker-1", false},
		"joined late":              {41, "worker-1", true},
		"never joined":             {0, "worker-1", true},
		"fault of the schedulers":  {44, roleScheduler, false},
		"late even for that fault": {46, roleScheduler, true},
	} {
		h := buildValidHistory()
		h.splitChunk()
		h.HolderListings = h.HolderListings[:1]
		h.addFault(faultKilled, test.faultTarget)
		if test.joinedSnapshot > 0 {
			h.addHolders(1, test.joinedSnapshot, "worker-1", "worker-2", "worker-3")
		}
		assert.Equal(t, test.isViolated, len(checkHistory(h).violations[ruleStalledJoin]) > 0, name)
	}
}
