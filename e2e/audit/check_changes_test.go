package audit

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"sort"
	"time"

	"github.com/fathom-archive/chunksched/internal/protocol/generation"
)

// checker compares a history with a model of the catalog, built from what the publishers sent.
// Every rule uses only bounds that hold however slow the machine is.
type checker struct {
	*history
	// violations holds the messages by rule, and counts how often each case was checked.
	violations map[string][]string
	counts     map[string]int

	// effective holds the submissions that took effect, by change ID.
	effective []effectiveChange
	versions  map[uint64]chunk
	damaged   map[uint64]map[string]bool
	catalogs  map[uint64][]chunk
	content   bytes.Buffer
}

type effectiveChange struct {
	*submission
	snapshot uint64
}

func checkHistory(h *history) *checker {
	c := &checker{
		history: h, violations: map[string][]string{}, counts: map[string]int{}, versions: map[uint64]chunk{},
		damaged: map[uint64]map[string]bool{}, catalogs: map[uint64][]chunk{},
	}
	for _, held := range h.Damaged {
		if c.damaged[held.Version] == nil {
			c.damaged[held.Version] = map[string]bool{}
		}
		c.damaged[held.Version][held.Worker] = true
	}
	c.checkChanges()
	c.checkSamples()
	for _, r := range h.Reads {
		c.checkRead(r)
	}
	c.checkMonotonicity()
	c.checkWaits()
	for worker, scans := range h.Scans {
		c.checkRetention(worker, scans)
		c.checkFiles(worker, scans)
		c.checkBudget(worker, scans)
	}
	return c
}

func (c *checker) checkRule(rule string, holds bool, format string, values ...any) {
	c.counts[rule]++
	if !holds {
		c.violations[rule] = append(c.violations[rule], fmt.Sprintf(format, values...))
	}
}

func (c *checker) checkChanges() {
	byID := map[uint64]*submission{}
	for tag, s := range c.Submissions {
		for _, answer := range s.Answers {
			isStable := answer.ID == s.Final.ID && (answer.State == statePending || answer.State == s.Final.State && answer.Snapshot == s.Final.Snapshot)
			c.checkRule("P8 acknowledged", isStable, "submission %d was answered %+v, and ended as %+v", tag, answer, s.Final)
			for index, added := range s.Adds {
				if version := answer.FirstVersion + uint64(index); answer.FirstVersion != 0 {
					earlier, isUsed := c.versions[version]
					c.checkRule("version IDs", !isUsed || earlier == added, "version %d is both %v and %v", version, earlier, added)
					c.versions[version] = added
				}
			}
		}
		if s.IsReplace && len(s.Adds) > 0 {
			c.checkRule("valid change", !s.IsRefused || c.hasConflict(s), "submission %d replaces a whole group without a conflict, and was refused", tag)
		}
		c.checkRule("valid change", s.Final.SkippedCount == 0, "submission %d has new bytes, and ended as %+v", tag, s.Final)
		if s.Final.ID == 0 {
			continue
		}
		c.counts[s.Final.State]++
		c.checkRule("refusal", !s.IsRefused || s.IsAmbiguous, "submission %d was refused, and became change %d", tag, s.Final.ID)
		c.checkRule("cancellation", !s.IsCancelled || s.Final.State == stateCancelled, "cancelled submission %d ended as %+v", tag, s.Final)
		c.checkRule("wrong hash", !s.HasWrongHash || s.Final.State != stateVisible, "submission %d has a wrong hash, and is visible", tag)
		c.checkRule("failure", s.Final.State != stateFailed || s.HasWrongHash, "valid submission %d ended as %+v", tag, s.Final)
		c.checkRule("P8 once", byID[s.Final.ID] == nil, "two submissions have change ID %d", s.Final.ID)
		byID[s.Final.ID] = s
	}
	for _, repeated := range c.Reruns {
		c.checkRule("rerun", repeated.Answer.AddedCount+repeated.Answer.RemovedCount == 0, "a rerun has an effect: %+v", repeated.Answer)
		if repeated.IsRefused {
			c.counts["refused reruns"]++
		}
	}
	for _, id := range c.ChangeIDs {
		c.checkRule("P8 once", byID[id] != nil, "change %d belongs to no idempotency key", id)
	}
	for _, s := range byID {
		if s.Final.State == stateVisible {
			c.effective = append(c.effective, effectiveChange{s, s.Final.Snapshot})
		}
	}
	slices.SortFunc(c.effective, func(a, b effectiveChange) int { return cmp.Compare(a.Final.ID, b.Final.ID) })
	for index, later := range c.effective {
		for _, earlier := range c.effective[:index] {
			if len(earlier.Adds) > 0 && earlier.From < later.To && later.From < earlier.To {
				c.checkRule("change order", earlier.snapshot <= later.snapshot, "change %d became visible before change %d", later.Final.ID, earlier.Final.ID)
				hasEffect := later.Final.AddedCount+later.Final.RemovedCount > 0
				c.checkRule("P12 base", earlier.snapshot <= later.Base || !hasEffect, "change %d undid change %d, which its base lacks", later.Final.ID, earlier.Final.ID)
			}
		}
	}
}

// hasConflict reports whether another change of the keys was decided after the base of refused, or may have been pending.
func (c *checker) hasConflict(refused *submission) bool {
	return slices.ContainsFunc(c.Submissions, func(other *submission) bool {
		overlaps := other != refused && other.From < refused.To && refused.From < other.To && other.Wait.Start <= refused.AnsweredAt
		mayHaveBeenPending := other.Final.State == stateFailed && (other.FailedAt == 0 || other.FailedAt >= refused.Wait.Start)
		return overlaps && (other.Final.Snapshot > refused.Base || mayHaveBeenPending)
	})
}

// getCatalog returns the chunks that a snapshot must show, in key order.
func (c *checker) getCatalog(snapshot uint64) []chunk {
	chunks, isCached := c.catalogs[snapshot]
	if isCached {
		return chunks
	}
	for _, change := range c.effective {
		if change.snapshot <= snapshot {
			chunks = slices.DeleteFunc(chunks, func(old chunk) bool { return change.From <= old.Start && old.End <= change.To })
			chunks = append(chunks, change.Adds...)
		}
	}
	slices.SortFunc(chunks, func(a, b chunk) int { return cmp.Compare(a.Start, b.Start) })
	c.catalogs[snapshot] = chunks
	return chunks
}

func (c *checker) findChunks(snapshot uint64, from, to int64) []chunk {
	return slices.DeleteFunc(slices.Clone(c.getCatalog(snapshot)), func(other chunk) bool { return other.End <= from || to <= other.Start })
}

// identifyChunks returns what the publishers sent as the listed versions. A mismatch has Tag -1.
func (c *checker) identifyChunks(listing []listedChunk) (chunks []chunk) {
	for _, listed := range listing {
		added, isKnown := c.versions[listed.Version]
		if !isKnown || added.Start != listed.Start || added.End != listed.End {
			added = chunk{listed.Start, listed.End, -1}
		}
		chunks = append(chunks, added)
	}
	return chunks
}

func (c *checker) checkSamples() {
	var previous uint64
	for _, s := range c.Samples {
		c.checkRule("P4 numbers", s.Snapshot >= previous, "at %s the schedulers went from snapshot %d to %d", s.Start, previous, s.Snapshot)
		previous = s.Snapshot
		actual, expected := c.identifyChunks(s.Chunks), c.getCatalog(s.Snapshot)
		c.checkRule("P4 catalog", slices.Equal(actual, expected), "snapshot %d has %v, expected %v", s.Snapshot, actual, expected)
		if slices.ContainsFunc(c.Recoveries, s.overlaps) {
			continue
		}
		for _, listed := range s.Chunks {
			c.checkRule("P3 floor", len(listed.Replicas)+len(c.damaged[listed.Version]) >= replicaFloor, "snapshot %d lists %+v", s.Snapshot, listed)
		}
	}
	var before uint64
	for index, snapshot := range c.RecoveredSnapshots {
		for _, s := range c.Samples {
			if s.End < c.Recoveries[index].Start {
				before = max(before, s.Snapshot)
			}
		}
		c.checkRule("recovery epoch", generation.GetGeneration(snapshot) > generation.GetGeneration(before),
			"a recovery after snapshot %d gave snapshot %d", before, snapshot)
		before = snapshot
	}
}

// getLastNewestTime returns a time until which no snapshot above the given one existed.
func (c *checker) getLastNewestTime(snapshot uint64) time.Duration {
	if index := sort.Search(len(c.Samples), func(index int) bool { return c.Samples[index].Snapshot > snapshot }); index > 0 {
		return c.Samples[index-1].Start
	}
	return -time.Hour
}

// checkWaits checks the reads that follow a served change. A gateway is exempt unless
// it was provably in contact and not lagging for the whole of the wait: it is so for
// three heartbeats from a time at which a number that it has reported did not yet exist.
func (c *checker) checkWaits() {
	contacts := map[string][]interval{}
	for _, s := range c.Samples {
		for gateway, applied := range s.GatewayApplied {
			known, until := contacts[gateway], c.getLastNewestTime(max(applied, 1)-1)+3*heartbeatInterval
			if last := len(known) - 1; last >= 0 && s.End <= known[last].End {
				known[last].End = max(known[last].End, until)
			} else if s.End < until {
				contacts[gateway] = append(known, interval{s.End, until})
			}
		}
	}
	for _, s := range c.Submissions {
		for gateway, known := range contacts {
			if s.ServedSnapshot == 0 || !slices.ContainsFunc(known, func(i interval) bool { return i.Start <= s.Wait.Start && s.Wait.End <= i.End }) {
				continue
			}
			index := slices.IndexFunc(c.Reads, func(r *read) bool {
				return r.Gateway == gateway && r.Start > s.Wait.End && r.Snapshot != 0 && r.Snapshot < s.ServedSnapshot
			})
			c.checkRule("wait", index < 0, "snapshot %d was served at %s, but %s then answered read %d from a lower one", s.ServedSnapshot, s.Wait.End, gateway, index)
		}
	}
}
