//go:build linux

package history

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"sync"
	"time"
)

// change combines every report of one ID with the job that submitted it.
type change struct {
	changeReport
	job   *job
	slots slotRange
	// lifetime contains the time during which the change was pending.
	lifetime interval
	// maxStamp is Snapshot, or an upper bound of the stamp of a change that alters no chunk.
	maxStamp uint64
	// replaced has the former content of each slot that the change has altered.
	replaced map[int]chunk
}

func (c *change) altersChunks() bool {
	return c.State == stateVisible && c.AddedCount+c.RemovedCount > 0
}

func (c *change) String() string {
	return fmt.Sprintf("change %d (%s, snapshot %d) of job %d (%s; base %d)", c.ID, c.State, c.Snapshot, c.job.ID, c.job.Arguments, c.job.Base)
}

// write is one step in the content of a slot.
type write struct {
	change  *change
	content chunk
}

// model derives each snapshot's content from what the jobs sent, and from the numbers of their changes.
type model struct {
	*history
	changes map[uint64]*change
	// writes is keyed by slot, and ordered by snapshot.
	writes map[int][]write
	// publishedAt has the earliest time at which a client knew each snapshot number.
	publishedAt map[uint64]time.Duration
}

func buildModel(h *history) *model {
	m := &model{history: h, changes: map[uint64]*change{}, writes: map[int][]write{}, publishedAt: map[uint64]time.Duration{}}
	addNumber := func(snapshot uint64, at time.Duration) {
		m.publishedAt[snapshot] = min(at, cmp.Or(m.publishedAt[snapshot], never))
	}
	for _, r := range h.Reads {
		addNumber(r.Snapshot, r.End)
	}
	for _, report := range h.Snapshots {
		addNumber(report.Value, report.End)
	}
	for _, report := range h.FinalChanges {
		if index := slices.IndexFunc(h.Jobs, func(j *job) bool { return j.getAuthor() == report.Author }); index >= 0 {
			m.changes[report.ID] = m.buildChange(report, h.Jobs[index])
		}
	}
	for _, c := range slices.SortedFunc(maps.Values(m.changes), func(a, b *change) int {
		return cmp.Or(cmp.Compare(a.Snapshot, b.Snapshot), cmp.Compare(a.ID, b.ID))
	}) {
		if c.altersChunks() {
			m.applyChange(c)
		}
	}
	return m
}

func (m *model) buildChange(final changeReport, j *job) *change {
	c := &change{changeReport: final, job: j, slots: j.Slots, maxStamp: final.Snapshot, replaced: map[int]chunk{}}
	if j.Kind == jobImport && len(final.Ranges) > 0 {
		c.slots = final.getSlots()
	}
	c.lifetime = interval{never, final.ReceivedAt}
	for _, a := range m.Attempts {
		if a.Job == j.ID && (a.ExitStatus != 0 || slices.Contains(a.ChangeIDs, c.ID)) {
			c.lifetime.Start = min(c.lifetime.Start, a.Start)
		}
	}
	if c.lifetime.Start > c.lifetime.End {
		c.lifetime.Start = j.CreatedAt
	}
	for _, report := range m.ChangeReports {
		if report.ID == c.ID && report.State == final.State {
			c.lifetime.End = min(c.lifetime.End, report.ReceivedAt)
		}
	}
	if !c.altersChunks() {
		c.maxStamp = m.findSnapshotAfter(c.lifetime.End)
	}
	return c
}

// getRequestedContent returns what slot holds once j has succeeded.
func (m *model) getRequestedContent(j *job, slot int) chunk {
	if reverted := m.changes[j.Reverts]; reverted != nil {
		return m.findWrite(slot, reverted.Snapshot-1).content
	}
	for _, added := range j.Chunks {
		if added.Slots.overlaps(slotRange{slot, slot + 1}) {
			return added
		}
	}
	return chunk{}
}

func (m *model) applyChange(c *change) {
	for slot := c.slots.From; slot < c.slots.To; slot++ {
		previous, content := m.findWrite(slot, math.MaxUint64), m.getRequestedContent(c.job, slot)
		if content != previous.content {
			c.replaced[slot] = previous.content
			m.writes[slot] = append(m.writes[slot], write{c, content})
		}
	}
}

// findWrite returns the last write of slot up to snapshot, or the zero value.
func (m *model) findWrite(slot int, snapshot uint64) write {
	for _, w := range slices.Backward(m.writes[slot]) {
		if w.change.Snapshot <= snapshot {
			return w
		}
	}
	return write{}
}

// findSnapshotBefore returns a lower bound of the newest snapshot at the given time.
func (m *model) findSnapshotBefore(at time.Duration) (newest uint64) {
	for snapshot, publishedAt := range m.publishedAt {
		if publishedAt < at {
			newest = max(newest, snapshot)
		}
	}
	return newest
}

// findSnapshotAfter returns an upper bound of the newest snapshot at the given time.
func (m *model) findSnapshotAfter(at time.Duration) uint64 {
	bound := uint64(math.MaxUint64)
	for _, report := range m.Snapshots {
		if report.Start > at {
			bound = min(bound, report.Value)
		}
	}
	return bound
}

// rowHashes caches hashRows.
var rowHashes sync.Map

func hashRows(content chunk, slots slotRange) string {
	key := [2]any{content, slots}
	hash, isCached := rowHashes.Load(key)
	if !isCached {
		hash = hashBytes(content.buildRows(slots))
		rowHashes.Store(key, hash)
	}
	return hash.(string)
}

func (r read) showsContent(slot int, expected chunk) bool {
	if !r.IsListing {
		return r.SlotHashes[slot-r.Slots.From] == hashRows(expected, slotRange{slot, slot + 1})
	}
	covering := slices.DeleteFunc(slices.Clone(r.Chunks), func(listed listedChunk) bool {
		return listed.End <= slot*slotKeys || listed.Start >= (slot+1)*slotKeys
	})
	if expected == (chunk{}) {
		return len(covering) == 0
	}
	return len(covering) == 1 &&
		covering[0] == listedChunk{expected.Slots.From * slotKeys, expected.Slots.To * slotKeys, covering[0].Version, hashRows(expected, expected.Slots)}
}
