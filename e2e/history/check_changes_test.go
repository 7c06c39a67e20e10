//go:build linux

package history

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strings"
)

const exitConflict = 3

// unknownOutcome matches the errors after which a command may still take effect.
var unknownOutcome = regexp.MustCompile(`(?i)unavailable|deadline exceeded|timeout|timed out|EOF|connection re|broken pipe`)

var splitChunk = regexp.MustCompile(`overlaps chunk|covers only part of chunk`)

func (a attempt) isRefused() bool {
	return a.ExitStatus == exitConflict || a.ExitStatus > 0 && !unknownOutcome.MatchString(a.Stderr)
}

// getBaseBounds returns the range of the base that the schedulers must apply to the keys of j in slots.
func (c *checker) getBaseBounds(j *job, slots slotRange) (lowest, highest uint64) {
	switch {
	case j.IsForced:
		index := slices.IndexFunc(c.Attempts, func(a attempt) bool { return a.Job == j.ID })
		return c.findSnapshotBefore(c.Attempts[index].Start), c.findSnapshotAfter(c.Attempts[index].End)
	case strings.Contains(j.Arguments, "--expect"):
		// The base of a slot is the snapshot that published its expected version. An empty slot has none.
		lowest = j.Base
		for slot := max(j.Slots.From, slots.From); slot < min(j.Slots.To, slots.To); slot++ {
			w := c.findWrite(slot, j.Base)
			if w.content == (chunk{}) {
				lowest = 0
				continue
			}
			lowest, highest = min(lowest, w.change.Snapshot), max(highest, w.change.Snapshot)
		}
		return lowest, highest
	default:
		return j.Base, j.Base
	}
}

func (c *checker) checkWrites() {
	for slot, writes := range c.writes {
		for index, w := range writes[1:] {
			_, base := c.getBaseBounds(w.change.job, slotRange{slot, slot + 1})
			previous := writes[index].change
			c.checkRule(ruleLostUpdate, previous.Snapshot <= base, "in slot %d, %v overwrote %v", slot, w.change, previous)
		}
	}
	for _, applied := range c.changes {
		if applied.altersChunks() && applied.job.Kind != jobImport {
			isAccepted := slices.ContainsFunc(c.Attempts, func(a attempt) bool { return a.Job == applied.job.ID && !a.isRefused() })
			c.checkRule(ruleRefusedChange, isAccepted, "every attempt of %v was refused", applied)
		}
	}
}

// checkDecision checks that no job which had read its base before a decision on slots altered them afterwards.
func (c *checker) checkDecision(decision interval, slots slotRange, description string) {
	for slot := slots.From; slot < slots.To; slot++ {
		for _, w := range c.writes[slot] {
			if j := w.change.job; w.change.lifetime.Start > decision.End && !j.IsForced {
				c.checkRule(ruleLostDecision, j.Base > c.findSnapshotBefore(decision.Start), "%v overrode %s at %+v", w.change, description, decision)
			}
		}
	}
}

func (c *checker) checkAttempts() {
	for _, a := range c.Attempts {
		j, period := c.Jobs[a.Job-1], a.interval
		if j.HasIdempotencyKey {
			// The answer may be that of an earlier attempt.
			period.Start = j.CreatedAt
		}
		if a.isRefused() {
			c.checkRule(ruleFalseConflict, c.isRefusalJustified(j, a, period), "job %d (%s; base %d) was refused at %+v: %s", j.ID, j.Arguments, j.Base, a.interval, a.Stderr)
		}
		if a.ExitStatus != 0 {
			continue
		}
		isUnchanged := true
		for _, id := range a.ChangeIDs {
			final := c.changes[id]
			isKept := final != nil && (final.State == stateVisible || final.State != stateFailed && c.isWithdrawn(id))
			c.checkRule(ruleLostChange, isKept, "change %d of job %d was acknowledged at %s, and ended as %v", id, j.ID, a.End, final)
			isUnchanged = isUnchanged && final != nil && final.State == stateVisible && !final.altersChunks()
		}
		if isUnchanged {
			c.checkRule(ruleFalseSuccess, slices.Contains(c.compareContent(j, period), true), "job %d (%s) succeeded at %+v", j.ID, j.Arguments, a.interval)
			if j.Kind != jobRevert && !c.hasLaterStamp(j, a) {
				c.checkDecision(period, j.Slots, fmt.Sprintf("job %d (%s)", j.ID, j.Arguments))
			}
		}
	}
	for _, request := range c.Cancellations {
		if final := c.changes[request.ChangeID]; request.ExitStatus == 0 {
			c.checkRule(ruleLostCancellation, final != nil && final.State != stateVisible, "change %d was cancelled at %s, and ended as %v", request.ChangeID, request.End, final)
			if final != nil {
				c.checkDecision(request.interval, final.slots, "the cancellation of "+final.String())
			}
		}
	}
}

func (c *checker) isRefusalJustified(j *job, a attempt, period interval) bool {
	if a.ExitStatus == exitConflict {
		isIdentical := j.Kind != jobRevert && !slices.Contains(c.compareContent(j, period), false)
		return c.hasPendingConflict(j, period) || !isIdentical && c.hasLaterStamp(j, a)
	}
	for _, own := range c.changes {
		if own.job == j && own.State != stateVisible && c.isWithdrawn(own.ID) {
			return true
		}
	}
	return splitChunk.MatchString(a.Stderr) && c.maySplitChunk(j, period)
}

func (c *checker) isWithdrawn(id uint64) bool {
	return slices.ContainsFunc(c.Cancellations, func(request cancellation) bool { return request.ChangeID == id }) ||
		slices.ContainsFunc(c.Jobs, func(j *job) bool { return j.Supersedes == id })
}

// listSnapshots returns a snapshot for each state that the dataset may have had during period.
func (c *checker) listSnapshots(period interval) []uint64 {
	snapshots, last := []uint64{c.findSnapshotBefore(period.Start)}, c.findSnapshotAfter(period.End)
	for _, other := range c.changes {
		if other.Snapshot > snapshots[0] && other.Snapshot <= last {
			snapshots = append(snapshots, other.Snapshot)
		}
	}
	return snapshots
}

// compareContent reports, for each state of listSnapshots, whether j requests that state.
func (c *checker) compareContent(j *job, period interval) (isEqual []bool) {
	for _, snapshot := range c.listSnapshots(period) {
		matches := true
		for slot := j.Slots.From; slot < j.Slots.To; slot++ {
			matches = matches && c.findWrite(slot, snapshot).content == c.getRequestedContent(j, slot)
		}
		isEqual = append(isEqual, matches)
	}
	return isEqual
}

// maySplitChunk reports whether j names single slots, while a chunk may have covered their whole group.
func (c *checker) maySplitChunk(j *job, period interval) bool {
	return (j.Kind == jobImport || j.Slots.To-j.Slots.From == 1) && slices.ContainsFunc(c.listSnapshots(period), func(snapshot uint64) bool {
		covered := c.findWrite(j.Slots.From, snapshot).content.Slots
		return covered.To-covered.From > 1
	})
}

// hasPendingConflict reports whether another job's change of the same keys may have been pending during period.
func (c *checker) hasPendingConflict(j *job, period interval) bool {
	for _, other := range c.changes {
		if other.job != j && other.slots.overlaps(j.Slots) && other.lifetime.overlaps(period) {
			return true
		}
	}
	return false
}

// hasLaterStamp reports whether something other than a may have stamped a key of j above its base, before a ended.
func (c *checker) hasLaterStamp(j *job, a attempt) bool {
	getBase := func(slots slotRange) uint64 {
		lowest, _ := c.getBaseBounds(j, slots)
		return lowest
	}
	for _, other := range c.changes {
		isOwnResult := a.ExitStatus == 0 && slices.Contains(a.ChangeIDs, other.ID)
		if !isOwnResult && other.State != stateFailed && other.slots.overlaps(j.Slots) && other.lifetime.Start < a.End && other.maxStamp > getBase(other.slots) {
			return true
		}
	}
	// A command that finds its content visible stamps its keys, and need not get a change ID.
	return slices.ContainsFunc(c.Attempts, func(other attempt) bool {
		otherJob := c.Jobs[other.Job-1]
		mayBeUnchanged := otherJob.Kind == jobImport || len(other.ChangeIDs) == 0 && !other.isRefused()
		return mayBeUnchanged && other.interval != a.interval && other.Start < a.End && otherJob.Slots.overlaps(j.Slots) && c.findSnapshotAfter(other.End) > getBase(otherJob.Slots)
	})
}

func (c *checker) checkChangeReports() {
	authors := map[uint64]string{}
	for _, report := range slices.Concat(c.ChangeReports, c.FinalChanges) {
		authors[report.ID] = cmp.Or(authors[report.ID], report.Author)
		c.checkRule(ruleRepeatedID, authors[report.ID] == report.Author, "change %d belongs to %s and to %s", report.ID, authors[report.ID], report.Author)
		if final := c.changes[report.ID]; report.State == stateVisible && report.AddedCount+report.RemovedCount > 0 {
			c.checkRule(ruleLostChange, final != nil && final.State == stateVisible, "%+v ended as %v", report, final)
		}
	}
}
