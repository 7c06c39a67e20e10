//go:build linux

package history

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"
)

// runSnapshotReader resumes like a client: it asks any gateway for the snapshot of an earlier answer.
func (c *cluster) runSnapshotReader(ctx context.Context, random *rand.Rand) {
	var listings []read
	for sleepFor(ctx, 60*time.Millisecond) {
		if listing := c.queryGateway(chooseElement(random, c.gateways), c.getUsedSlots(), true, false); listing.Failure == "" {
			listings = append(listings, listing)
		}
		listings = slices.DeleteFunc(listings, func(r read) bool { return c.getTime() > r.Start+maxQueryDuration })
		if gateway := chooseElement(random, c.gateways); len(listings) > 0 {
			listing := chooseElement(random, listings)
			r := snapshotRead{Read: read{Slots: c.drawSlots(random), IsListing: random.IntN(2) == 0, AllowStale: true}, Requested: listing.Snapshot, ListedAt: listing.Start}
			c.readEvents(&r.Read, gateway, fmt.Sprint("&snapshot=", r.Requested))
			appendRecord(c, &c.history.SnapshotReads, r)
		}
	}
}

func (c *checker) checkSnapshotReads() {
	for _, r := range c.SnapshotReads {
		if r.Read.Failure != "" {
			c.checkRule(ruleLostSnapshot, c.mayLackSnapshot(r, "events", r.Read.Slots.From*slotKeys, r.Read.Slots.To*slotKeys), "%+v", r)
			continue
		}
		for slot := r.Read.Slots.From; slot < r.Read.Slots.To; slot++ {
			expected := c.findWrite(slot, r.Requested)
			c.checkRule(ruleWrongSnapshot, r.Read.Snapshot == r.Requested && r.Read.showsContent(slot, expected.content), "slot %d should show %v, in %+v", slot, expected.change, r)
		}
	}
}

func (c *checker) mayLackSnapshot(r snapshotRead, dataset string, fromKey, toKey int) bool {
	switch {
	case r.Read.End > r.ListedAt+maxQueryDuration || c.isUnavoidableWithAHolder(r.Read):
		return true
	case r.Read.Failure == "snapshot_expired":
		return false
	case r.Read.Failure == "snapshot_behind":
		return c.mayPreventRenewal(r.Read.Gateway, interval{r.Read.Start - graceWindow, r.Read.End})
	}
	return !r.Read.IsListing && c.mayHaveNoCopy(r.Read, readTarget{dataset: dataset, fromKey: fromKey, toKey: toKey, snapshot: r.Requested, listedAt: r.ListedAt})
}
