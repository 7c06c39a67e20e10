//go:build linux

package history

import (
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

func (c *checker) checkFeed() {
	for _, feed := range c.FeedReads {
		for slot, writes := range c.writes {
			isWritten := slices.ContainsFunc(writes, func(w write) bool {
				return feed.Since < w.change.Snapshot && w.change.Snapshot <= feed.Snapshot
			})
			c.checkRule(ruleWrongFeed, feed.listsSlot(slot) == isWritten, "slot %d is written: %t, in %+v", slot, isWritten, feed)
		}
	}
}
