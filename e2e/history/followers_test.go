//go:build linux

package history

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"net/http"
	"slices"
	"time"
)

const (
	ruleWrongMirror     = "P14: a follower's mirror equals the snapshot that its marker names"
	ruleRefusedCursor   = "P14: a cursor works on any gateway"
	ruleStuckFollower   = "P14: a follower reaches the last snapshot"
	streamFollowerCount = 6
	// followerSilenceTimeout lets a follower leave a paused gateway.
	followerSilenceTimeout = 3 * time.Second
)

// followedBatch describes a follower's whole mirror after one batch. Hash covers every row that it holds.
type followedBatch struct {
	keyRangeRead
	Follower int
	// IsLast means that the follower has stopped after it, on an idle cluster.
	IsLast, AllowsGaps bool
}

// streamMarker is a marker of a followed stream, or a problem.
type streamMarker struct {
	Status   int
	From, To int
	Snapshot uint64
	NextKey  int  `json:"next_key"`
	GapEnd   *int `json:"gap_end"`
	Cursor   string
}

// streamFollower mirrors the dataset events from fromKey on.
type streamFollower struct {
	*cluster
	random *rand.Rand
	last   followedBatch
	cursor string
	// rows is keyed by the rows' key.
	rows map[int][]byte
}

func (c *cluster) newStreamFollower(index int) *streamFollower {
	// A generator of its own keeps the faults of each seed.
	f := &streamFollower{cluster: c, random: rand.New(rand.NewPCG(*firstSeed, uint64(index))), rows: map[int][]byte{}}
	f.last.Follower, f.last.AllowsGaps, f.last.FromKey = index, index%3 != 2, index%2*(slotKeys+1)
	return f
}

// runStreamFollower stalls, and resumes on any gateway. After ctx has ended, it catches up with the idle cluster.
func (c *cluster) runStreamFollower(ctx context.Context, index int) {
	f := c.newStreamFollower(index)
	random := f.random
	for sleepFor(ctx, 50*time.Millisecond) {
		duration := time.Duration(random.Int64N(int64(10 * time.Second)))
		streamContext, cancel := context.WithTimeout(ctx, duration)
		f.followGateway(streamContext, chooseElement(random, c.gateways), 0)
		cancel()
		if index < streamFollowerCount/2 && random.IntN(8) == 0 {
			// This can outlast the retention.
			sleepFor(ctx, time.Duration(random.Int64N(int64(2*maxQueryDuration))))
		}
	}
	c.followToHead(f)
}

func (c *cluster) followToHead(f *streamFollower) *streamFollower {
	minSnapshot := c.readSnapshot()
	for deadline := time.Now().Add(waitTimeout); !f.last.IsLast && time.Now().Before(deadline); {
		streamContext, cancel := context.WithDeadline(c.ctx, deadline)
		f.last.IsLast = f.followGateway(streamContext, c.gateways[gatewayCount-1], minSnapshot)
		cancel()
		sleepFor(c.ctx, pollInterval)
	}
	appendRecord(c, &c.history.LastBatches, f.last)
	return f
}

// followGateway applies batches until the stream ends. With a minSnapshot, it returns true at the head.
func (f *streamFollower) followGateway(ctx context.Context, gateway *node, minSnapshot uint64) (isAtHead bool) {
	position := "cursor=" + f.cursor
	if f.cursor == "" {
		position = fmt.Sprint("from=", f.last.FromKey)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	silence := time.AfterFunc(followerSilenceTimeout, cancel)
	defer silence.Stop()
	request, _ := http.NewRequestWithContext(ctx, http.MethodGet, fmt.Sprintf(
		"http://%s/v1/datasets/events/rows?follow=true&allow_gaps=%t&min_snapshot=%d&%s",
		gateway.listenAddress, f.last.AllowsGaps, minSnapshot, position), nil)
	request.Header.Set("Chunksched-Keep-Alive", "1000")
	startedAt := f.getTime()
	response, err := (&http.Client{Transport: f.client.Transport}).Do(request)
	if err != nil {
		return false
	}
	defer response.Body.Close()
	var body io.Reader = response.Body
	if response.StatusCode != http.StatusOK {
		body = io.MultiReader(bytes.NewReader([]byte{0x1e}), body)
	}
	lines, mirror := bufio.NewReader(body), maps.Clone(f.rows)
	for {
		silence.Reset(followerSilenceTimeout)
		line, err := lines.ReadBytes('\n')
		if silence.Stop(); err != nil {
			return false
		}
		if line[0] != 0x1e {
			mirror[parseKey(line)] = append(slices.Clip(mirror[parseKey(line)]), line...)
			continue
		}
		var marker streamMarker
		f.checkError(json.Unmarshal(line[1:], &marker))
		switch marker.Status {
		case http.StatusProcessing:
		case http.StatusResetContent:
			maps.DeleteFunc(mirror, func(key int, _ []byte) bool { return marker.From <= key && key < marker.To })
		case http.StatusPartialContent:
			f.rows, f.cursor = maps.Clone(mirror), marker.Cursor
			f.last.Read = read{
				interval: interval{startedAt, f.getTime()},
				Gateway:  gateway.name,
				Snapshot: marker.Snapshot,
			}
			f.recordBatch(marker.NextKey)
			if minSnapshot != 0 && (marker.GapEnd != nil || f.hasReachedEnd(gateway)) {
				return true
			}
			if minSnapshot == 0 && f.random.IntN(20) == 0 {
				sleepFor(ctx, 2*time.Second)
			}
		default:
			if marker.Status < http.StatusInternalServerError && marker.Status != http.StatusTooManyRequests {
				appendRecord(f.cluster, &f.history.RefusedCursors, fmt.Sprintf("%s, after %+v", line[1:], f.last))
			}
			return false
		}
	}
}

func (f *streamFollower) hasReachedEnd(gateway *node) bool {
	var listing struct{ Chunks []listedChunk }
	path := fmt.Sprint("/v1/datasets/events/chunks?allow_gaps=true&allow_stale=true&from=", f.last.ToKey)
	var answer read
	body := f.sendQuery(&answer, gateway, path)
	return answer.Failure == "" && json.Unmarshal(body, &listing) == nil && len(listing.Chunks) == 0
}

func (f *streamFollower) recordBatch(nextKey int) {
	var rows []byte
	for _, key := range slices.Sorted(maps.Keys(f.rows)) {
		rows = append(rows, f.rows[key]...)
	}
	f.last.ToKey, f.last.Hash, f.last.ByteCount = nextKey, hashBytes(rows), len(rows)
	appendRecord(f.cluster, &f.history.FollowedBatches, f.last)
}

func (c *checker) checkFollowers() {
	for _, batch := range c.FollowedBatches {
		c.checkRule(ruleWrongMirror, c.hasExpectedBytes(batch.keyRangeRead), "%+v", batch)
	}
	for _, batch := range c.LastBatches {
		// Without allow_gaps, the follower may stop at an empty slot.
		isComplete := batch.IsLast
		for slot := range c.writes {
			isAbove := (slot+1)*slotKeys > batch.ToKey && (batch.AllowsGaps || slot == batch.ToKey/slotKeys)
			isComplete = isComplete && (!isAbove || c.findWrite(slot, batch.Read.Snapshot).content == chunk{})
		}
		c.checkRule(ruleStuckFollower, isComplete, "%+v", batch)
	}
	c.checkRule(ruleRefusedCursor, len(c.RefusedCursors) == 0, "%v", c.RefusedCursors)
}
