//go:build linux

package history

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"
)

// feedRead is an answer of the change feed.
type feedRead struct {
	Since, Snapshot uint64
	Ranges          []listedChunk
}

// runFeedReader polls with numbers that any gateway has served, also before this one restarted.
func (c *cluster) runFeedReader(ctx context.Context, random *rand.Rand) {
	var snapshots []uint64
	for sleepFor(ctx, 100*time.Millisecond) {
		gateway := chooseElement(random, c.gateways)
		listing := c.queryGateway(gateway, slotRange{0, 1}, true, true)
		if listing.Failure != "" {
			continue
		}
		snapshots = append(snapshots[max(0, len(snapshots)-50):], listing.Snapshot)
		var answer read
		if body := c.sendQuery(&answer, gateway, fmt.Sprint("/v1/datasets/events/changes?since=", chooseElement(random, snapshots))); answer.Failure == "" {
			var feed feedRead
			c.checkError(json.Unmarshal(body, &feed))
			appendRecord(c, &c.history.FeedReads, feed)
		}
	}
}

// runFollower waits for changes, on any gateway. After an error it starts again from a listing.
func (c *cluster) runFollower(ctx context.Context, random *rand.Rand) {
	var position string
	for sleepFor(ctx, 20*time.Millisecond) {
		gateway := chooseElement(random, c.gateways)
		if position == "" {
			position = fmt.Sprint("since=", c.queryGateway(gateway, slotRange{0, 1}, true, true).Snapshot)
		}
		var answer read
		var feed struct {
			feedRead
			NextCursor string `json:"next_cursor"`
		}
		body := c.sendQuery(&answer, gateway, "/v1/datasets/events/changes?wait=2s&"+position)
		if position = ""; answer.Failure == "" {
			c.checkError(json.Unmarshal(body, &feed))
			position = "cursor=" + feed.NextCursor
			appendRecord(c, &c.history.FeedReads, feed.feedRead)
		}
	}
}

func (f feedRead) listsSlot(slot int) bool {
	return slices.ContainsFunc(f.Ranges, func(keys listedChunk) bool { return keys.Start <= slot*slotKeys && (slot+1)*slotKeys <= keys.End })
}

// checkFeedChains covers writes whose first snapshot is known only within bounds.
// Each chain of consecutive polls that spans those bounds must list the slot.
func (c *checker) checkFeedChains() {
	polls := slices.SortedFunc(slices.Values(c.FeedReads), func(a, b feedRead) int { return cmp.Compare(a.Since, b.Since) })
	for slot, writes := range c.writes {
		for _, w := range writes {
			// isReached has the snapshots at which a chain without the slot ends.
			isReached := map[uint64]bool{}
			for _, poll := range polls {
				if poll.Since < w.change.visibleFrom && !poll.listsSlot(slot) && (poll.Since < w.change.minVisibleFrom || isReached[poll.Since]) {
					isReached[poll.Snapshot] = true
					if poll.Since >= w.change.minVisibleFrom {
						c.checkRule(ruleWrongFeed, poll.Snapshot < w.change.visibleFrom, "no poll of the chain that ends with %+v lists slot %d of %v", poll, slot, w.change)
					}
				}
			}
		}
	}
}

func (c *checker) checkFeed() {
	c.checkFeedChains()
	for _, feed := range c.FeedReads {
		for slot, writes := range c.writes {
			isListed := feed.listsSlot(slot)
			isWritten := slices.ContainsFunc(writes, func(w write) bool {
				return feed.Since < w.change.minVisibleFrom && w.change.visibleFrom <= feed.Snapshot
			})
			mayBeWritten := slices.ContainsFunc(writes, func(w write) bool {
				return feed.Since < w.change.visibleFrom && w.change.minVisibleFrom <= feed.Snapshot
			})
			c.checkRule(ruleWrongFeed, isListed && mayBeWritten || !isListed && !isWritten, "slot %d is written: %t, in %+v", slot, isWritten, feed)
		}
	}
}
