package router

import (
	"math"
	"sync/atomic"
	"time"
)

// This file decides how many chunks OpenInOrder keeps open (journal/read-ahead.md).

const (
	minWindowSize, maxWindowSize = 4, 256
	windowGrowthFactor           = 4
	// A growth is undone if it multiplies the latency by more than maxLatencyFactor, because the
	// reads then queue at the workers. The next one is tried after growthDelayRounds.
	maxLatencyFactor, growthDelayRounds = 1.5, 4
	// minWaitShare is the share of its time that the caller must spend waiting for the window to grow.
	minWaitShare = 0.2
	// maxIdleDuration is the mean time for which answers may stay unread. They hold memory at their workers.
	maxIdleDuration = time.Second
)

// windowController adjusts the size of a window once for each round, which lasts about one latency.
type windowController struct {
	size int
	// round numbers the measurements. An open counts only in the round in which it started.
	round      int
	roundStart time.Time
	sum        openSample
	count      int
	// latencyBeforeGrowth is zero once the growth at the end of growthRound has been judged.
	latencyBeforeGrowth          time.Duration
	growthRound, nextGrowthRound int
}

// openSample has the times of one open.
type openSample struct {
	latency time.Duration
	// wait is the time for which the caller was blocked, and idle that from the end of the open until its turn.
	wait, idle time.Duration
}

// recordOpen takes the number of chunks that were open, which memory may have kept below the size.
func (c *windowController) recordOpen(round int, sample openSample, openCount int, now time.Time) {
	c.sum.wait += sample.wait
	if round != c.round {
		return
	}
	c.sum.latency, c.sum.idle, c.count = c.sum.latency+sample.latency, c.sum.idle+sample.idle, c.count+1
	// A growth starts that many opens at once.
	if c.count >= max(minWindowSize, c.size-c.size/windowGrowthFactor) {
		c.adjustSize(openCount, now.Sub(c.roundStart))
		c.round, c.roundStart, c.sum, c.count = c.round+1, now, openSample{}, 0
	}
}

func (c *windowController) adjustSize(openCount int, elapsed time.Duration) {
	latency, previousLatency := c.sum.latency/time.Duration(c.count), c.latencyBeforeGrowth
	c.latencyBeforeGrowth = 0
	hasLatencyGrown := previousLatency > 0 && latency.Seconds() > maxLatencyFactor*previousLatency.Seconds()
	switch {
	case hasLatencyGrown && c.round == c.growthRound+1:
		// The first round also pays for new connections, so the second decides.
		c.latencyBeforeGrowth = previousLatency
	case hasLatencyGrown, c.sum.idle > maxIdleDuration*time.Duration(c.count):
		c.size, c.nextGrowthRound = max(c.size/windowGrowthFactor, minWindowSize), c.round+growthDelayRounds
	case c.sum.wait.Seconds() > minWaitShare*elapsed.Seconds() && c.round >= c.nextGrowthRound && openCount >= c.size && c.size < maxWindowSize:
		c.size, c.latencyBeforeGrowth, c.growthRound = c.size*windowGrowthFactor, latency, c.round
	}
}

// stayBelow takes a size at which workers have refused a read.
func (c *windowController) stayBelow(size int) {
	c.size, c.nextGrowthRound = min(c.size, max(size/windowGrowthFactor, minWindowSize)), math.MaxInt
}

const (
	// maxReadAheadBytes limits the memory of all windows' chunks beyond their first minWindowSize.
	maxReadAheadBytes = 128 << 20
	// maxHeldPerFree gives one window two thirds of that, and two windows 40% each.
	maxHeldPerFree = 2
	// streamOverheadBytes covers the goroutines, the state and the connection of one stream.
	streamOverheadBytes = 64 << 10
	// unreadStreamBytes is how much of its answer a stream or its socket buffers before its first Read.
	unreadStreamBytes = 128 << 10
)

// readAheadBytes belongs to the process, like the memory that it counts. It is apart from the
// caller's memorybudget.Account, so that an optional read never takes the memory that a long row needs.
var readAheadBytes atomic.Int64

// tryReserveReadAhead lets a window that has heldBytes take at most maxHeldPerFree times what it leaves to the others.
func tryReserveReadAhead(byteCount, heldBytes int64) bool {
	if heldBytes+byteCount > maxHeldPerFree*(maxReadAheadBytes-readAheadBytes.Add(byteCount)) {
		readAheadBytes.Add(-byteCount)
		return false
	}
	return true
}

// estimateUnreadMemory returns the memory of a Reader before its first Read.
func estimateUnreadMemory(chunk *Chunk, isEngine bool) int64 {
	if isEngine {
		return agreementQuorum * (streamOverheadBytes + unreadStreamBytes + agreementBlockSize + engineBufferSize)
	}
	return streamOverheadBytes + min(chunk.Size, unreadStreamBytes)
}
