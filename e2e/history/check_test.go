//go:build linux

package history

import (
	"cmp"
	"fmt"
	"slices"
	"time"
)

const (
	ruleLostUpdate        = "P12: no change alters a key that was written after its base"
	ruleLostDecision      = "P12: no change overrides a later cancellation or an empty deletion"
	ruleFalseConflict     = "no refusal without a conflict"
	ruleFalseSuccess      = "a command that succeeds without a change finds its content visible"
	ruleRefusedChange     = "a refused command changes nothing"
	ruleLostChange        = "P8: an acknowledged change survives"
	ruleLostCancellation  = "P8: an acknowledged cancellation survives"
	ruleLostSetting       = "P8: an acknowledged setting survives"
	ruleLostRevocation    = "P8: an acknowledged revocation survives"
	ruleLostInvitation    = "P8: the use of an invitation survives"
	ruleRepeatedID        = "no change ID or version ID repeats"
	ruleWrongAnswer       = "P6: an answer is complete, and shows its snapshot"
	ruleRegression        = "P2: a gateway never goes backward"
	ruleFailedQuery       = "P1: no query fails avoidably"
	ruleLostVersion       = "P1: a listed version stays readable for max_query_duration"
	ruleStaleAnswer       = "P13: a query starts on a recent snapshot"
	ruleRepeatedDownload  = "no worker downloads a copy that it has"
	ruleWrongRange        = "P1, P6: a range of bytes or keys has the submitted content"
	ruleWrongParquet      = "P1, P6: a Parquet reader gets the submitted rows"
	ruleWrongSnapshot     = "an answer to snapshot=N shows that snapshot"
	ruleLostSnapshot      = "snapshot=N works for max_query_duration"
	ruleRenumberedChange  = "a visible change keeps its snapshot"
	ruleMixedTables       = "the tables of one snapshot, and filters of them, show one revision"
	ruleForgedAnswer      = "P10: a forging worker neither falsifies nor fails a read"
	ruleWrongEngineAnswer = "P6, P10: an engine query shows its snapshot, unless it has trusted a lying worker"
	ruleFailedEngineQuery = "P1, P10: no engine query fails while two holders work"
	ruleFloor             = "P3: a version becomes visible only at its floor"
	ruleBudget            = "P5: a worker stays within its budget"
	ruleCapacity          = "P7: a worker stays within its capacity"
	ruleWrongFeed         = "the change feed lists exactly the changed keys"
	ruleStalledChange     = "P11: no change waits on an idle fleet"
	ruleStalledJoin       = "P11: a join ends within max_query_duration, apart from faults of the schedulers"
	rulePermanentPart     = "no part outlives its retention"
)

type checker struct {
	*model
	// counts and violations are keyed by rule.
	counts     map[string]int
	violations map[string][]string
}

func (c *checker) checkRule(rule string, holds bool, format string, values ...any) {
	c.counts[rule]++
	if !holds {
		c.violations[rule] = append(c.violations[rule], fmt.Sprintf(format, values...))
	}
}

func (c *checker) recordPeak(name string, value, limit int64) {
	c.counts[name] = max(c.counts[name], int(100*value/limit))
}

func checkHistory(h *history) *checker {
	c := &checker{model: buildModel(h), counts: map[string]int{}, violations: map[string][]string{}}
	c.checkWrites()
	c.checkAttempts()
	c.checkChangeReports()
	c.checkChangeSnapshots()
	c.checkAdministration()
	c.checkInvitations()
	c.checkAnswers()
	c.checkVersionReads()
	c.checkSnapshotOrder()
	c.checkDownloads()
	c.checkRangeReads()
	c.checkEngineReads()
	c.checkRevisionReads()
	c.checkSnapshotReads()
	c.checkFiles()
	c.checkBudgets()
	c.checkFeed()
	c.checkFollowers()
	c.checkJoins()
	c.checkRule(ruleStalledChange, len(h.StalledChanges) == 0, "%v", h.StalledChanges)
	return c
}

func (c *checker) checkChangeSnapshots() {
	for _, report := range c.ChangeReports {
		if final := c.changes[report.ID]; final != nil && report.State == stateVisible {
			c.checkRule(ruleRenumberedChange, report.Snapshot == final.Snapshot, "%+v became %v", report, final)
		}
	}
}

func (c *checker) checkAdministration() {
	for _, observed := range c.SettingReads {
		var expected uint64
		for _, written := range c.SettingWrites {
			if written.End < observed.Start {
				expected = written.Value
			}
		}
		c.checkRule(ruleLostSetting, observed.Value >= expected, "read %+v after the value %d was acknowledged", observed, expected)
	}
	for _, probe := range c.RevocationProbes {
		c.checkRule(ruleLostRevocation, probe.ExitStatus != 0, "a call of %s succeeded at %s", probe.Name, probe.End)
	}
}

func (c *checker) checkAnswers() {
	versions := map[uint64]listedChunk{}
	for _, r := range c.Reads {
		c.checkRule(ruleFailedQuery, r.Failure == "" || c.isUnavoidable(r, r.Slots.From*slotKeys, r.Slots.To*slotKeys), "%+v", r)
		if r.Failure != "" {
			continue
		}
		for slot := r.Slots.From; slot < r.Slots.To; slot++ {
			expected := c.findWrite(slot, r.Snapshot)
			c.checkRule(ruleWrongAnswer, r.showsContent(slot, expected.content), "slot %d should show %v, in %+v", slot, expected.change, r)
		}
		for _, listed := range r.Chunks {
			versions[listed.Version] = cmp.Or(versions[listed.Version], listed)
			c.checkRule(ruleRepeatedID, versions[listed.Version] == listed, "one version is %+v and %+v", versions[listed.Version], listed)
		}
		c.checkLease(r)
	}
}

func (c *checker) checkLease(r read) {
	if !r.AllowStale || !r.IsStale {
		newest := c.findSnapshotBefore(r.Start - graceWindow)
		c.checkRule(ruleStaleAnswer, r.Snapshot >= newest && !r.IsStale, "snapshot %d was known at %s, before %+v", newest, c.publishedAt[newest], r)
	}
}

// isUnavoidable accepts a failure of the gateway itself, and the end of a lease that could not be renewed.
// On a current gateway, no fault of a worker or of the archive excuses a failed query.
func (c *checker) isUnavoidable(r read, fromKey, toKey int) bool {
	// A stale gateway knows no repair.
	mayLackHolders := r.IsStale && !r.IsListing && r.Failure != "stale_snapshot" && c.mayHaveNoCopy(r, c.newKeyTarget(r, fromKey, toKey))
	return mayLackHolders || c.isUnavoidableWithAHolder(r)
}

// isUnavoidableWithAHolder is isUnavoidable for a read whose chunks are known to have intact holders.
func (c *checker) isUnavoidableWithAHolder(r read) bool {
	if r.Failure == "stale_snapshot" {
		return !r.AllowStale && c.mayHaveLostLease(r)
	}
	return slices.ContainsFunc(c.Faults, func(f fault) bool {
		if f.Name == faultWithoutWorkers && !c.hasSchedulerFault(r.interval) {
			// A scheduler forwards the reads.
			return false
		}
		return f.Target == r.Gateway && f.Name != faultWithoutSchedulers && f.overlaps(r.interval)
	})
}

func (c *checker) hasSchedulerFault(period interval) bool {
	return slices.ContainsFunc(c.Faults, func(f fault) bool { return f.Target == roleScheduler && f.overlaps(period) })
}

// mayHaveLostLease reports whether the gateway of r may have had no renewal for graceWindow. Its
// last one can precede a fault by a heartbeat interval, and by the delays of a busy machine.
func (c *checker) mayHaveLostLease(r read) bool {
	const maxRenewalAge, maxElectionDuration = graceWindow / 2, 2 * time.Second
	period := interval{r.Start - graceWindow, r.End - graceWindow + maxRenewalAge}
	return slices.ContainsFunc(c.Faults, func(f fault) bool {
		// The record of these two lasts until a correction is served, so it would include any stall of the renewals.
		switch f.Name {
		case faultTransferredLeader:
			return false
		case faultKilledLeader:
			f.End = min(f.End, f.Start+maxElectionDuration)
		}
		return c.delaysRenewal(f, r.Gateway) && f.overlaps(period)
	})
}

func (c *checker) delaysRenewal(f fault, gateway string) bool {
	return f.Target == gateway && f.Name != faultWithoutWorkers || f.Target == roleScheduler && f.Name != "archive-outage"
}

// mayPreventRenewal reports whether a fault during period may have kept new snapshots from gateway.
func (c *checker) mayPreventRenewal(gateway string, period interval) bool {
	return slices.ContainsFunc(c.Faults, func(f fault) bool { return c.delaysRenewal(f, gateway) && f.overlaps(period) })
}

func (c *checker) checkVersionReads() {
	for _, r := range c.VersionReads {
		isExcused := r.Read.End > r.ListedAt+maxQueryDuration || c.isUnavoidableWithAHolder(r.Read) ||
			c.lacksIntactHolder(heldChunk{Replicas: r.Replicas, Parts: r.Parts}, r.Read, r.ListedAt)
		c.checkRule(ruleLostVersion, r.HasListedBytes || r.Read.Failure != "" && isExcused, "%+v", r)
	}
}

func (c *checker) checkSnapshotOrder() {
	answers := slices.DeleteFunc(slices.Clone(c.Reads), func(r read) bool { return r.Failure != "" })
	byEnd := slices.SortedFunc(slices.Values(answers), func(a, b read) int { return cmp.Compare(a.End, b.End) })
	slices.SortFunc(answers, func(a, b read) int { return cmp.Compare(a.Start, b.Start) })
	newest := map[string]uint64{}
	for _, r := range answers {
		for ; byEnd[0].End < r.Start; byEnd = byEnd[1:] {
			newest[byEnd[0].Gateway] = max(newest[byEnd[0].Gateway], byEnd[0].Snapshot)
		}
		c.checkRule(ruleRegression, r.Snapshot >= newest[r.Gateway], "snapshot %d was served before %+v", newest[r.Gateway], r)
	}
}

func (c *checker) checkDownloads() {
	previousScans := map[string]diskScan{}
	for _, scan := range c.DiskScans {
		if previous := previousScans[scan.Worker]; previous.PinnedFile != "" && previous.Generation == scan.Generation {
			c.checkRule(ruleRepeatedDownload, scan == previous, "the pinned chunk was deleted or written again: %+v, then %+v", previous, scan)
		}
		previousScans[scan.Worker] = scan
	}
	for _, download := range c.IdleDownloads {
		// A transfer from a peer also carries proofs.
		c.checkRule(ruleRepeatedDownload, download.DownloadedBytes <= download.NewContentBytes*11/10, "%+v", download)
	}
}
