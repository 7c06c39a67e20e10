package planner

import (
	"cmp"
	"maps"
	"math/bits"
	"slices"

	"github.com/fathom-archive/chunksched/internal/scheduler/planner/priority"
)

// The appends of one stream share a priority, which follows from their own backlog and from the shorter
// backlogs of other streams. So no append waits behind a longer job of other keys. See journal/append-priority.md.

// repairWeight is the factor by which the known repairs must exceed a backlog of appends that precedes them.
const repairWeight = 2

// appendBacklog sums the pending appends of one stream.
type appendBacklog struct {
	stream                 changeStream
	changeCount, byteCount int64
	// queuedCount is the number of its demands.
	queuedCount int
	// shorterCount is the number of appends in the streams with a shorter backlog, at the last rankAppendBacklogs.
	shorterCount int64
	// hasOwnQueue means that its large appends wait in the queue of priority.Appends, and so take the download
	// slots of large changes first. If precedesRepairs, their downloads have that priority too.
	hasOwnQueue, precedesRepairs bool
}

func (t *changeTracker) addAppend(current *changeTask) {
	stream := getChangeStream(current.change)
	if t.appendBacklogs[stream] == nil {
		t.appendBacklogs[stream] = &appendBacklog{stream: stream}
	}
	current.backlog = t.appendBacklogs[stream]
	current.backlog.changeCount++
}

func (t *changeTracker) removeAppend(current *changeTask) {
	if current.backlog.changeCount--; current.backlog.changeCount == 0 {
		delete(t.appendBacklogs, current.backlog.stream)
	}
}

func (c *changeTask) isAppend() bool { return c.backlog != nil }

// getCompetingCount returns the number of pending appends that compete with one of the backlog, which it includes.
func (b *appendBacklog) getCompetingCount() int64 { return b.shorterCount + b.changeCount }

// getSizeClass orders backlogs by their bytes.
func (b *appendBacklog) getSizeClass() uint64 { return uint64(bits.Len64(uint64(b.byteCount))) }

// rankAppendBacklogs lets the shortest backlogs precede the repairs, as long as their sum is much shorter
// than those, or takes the fleet less than one transfer. They precede large changes while their sum is shorter than
// those.
func (t *changeTracker) rankAppendBacklogs() {
	shortestFirst := slices.SortedFunc(maps.Values(t.appendBacklogs), func(a, b *appendBacklog) int {
		return cmp.Or(cmp.Compare(a.byteCount, b.byteCount),
			cmp.Compare(a.stream.dataset.Name(), b.stream.dataset.Name()),
			cmp.Compare(a.stream.author, b.stream.author), cmp.Compare(a.changeCount, b.changeCount))
	})
	maxByteCount := (t.queues.getRepairBytes() + float64(len(t.fleet.Nodes))*t.fleet.Model.MeanSize) / repairWeight
	var changeCount, byteCount int64
	var risen []*appendBacklog
	for _, backlog := range shortestFirst {
		backlog.shorterCount = changeCount
		changeCount, byteCount = changeCount+backlog.changeCount, byteCount+backlog.byteCount
		precedesRepairs := float64(byteCount) <= maxByteCount
		hasOwnQueue := precedesRepairs || byteCount <= t.pendingBytes-byteCount
		if precedesRepairs && !backlog.precedesRepairs || hasOwnQueue && !backlog.hasOwnQueue {
			risen = append(risen, backlog)
		}
		backlog.hasOwnQueue, backlog.precedesRepairs = hasOwnQueue, precedesRepairs
	}
	if len(risen) == 0 {
		return
	}
	t.started.Scan(func(_ uint64, current *changeTask) bool {
		if current.reason != priority.SmallChange && slices.Contains(risen, current.backlog) {
			t.raisePriority(current)
			t.reviewUnready(current)
		}
		return true
	})
}
