package planner

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/fathom-archive/chunksched/internal/base/units"
	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	"github.com/fathom-archive/chunksched/internal/scheduler/planner/priority"
)

// This file tells operators what the planner knows and waits for.

// CountEndangered returns the visible chunks with fewer listed replicas on
// connected workers than their floor, and those with none.
func (p *Planner) CountEndangered() (belowFloor, unavailable int64) {
	return p.tasks.belowFloorCount, p.tasks.unavailableCount
}

// ListEndangered returns up to limit of the chunks that CountEndangered counts,
// those with the fewest replicas first.
func (p *Planner) ListEndangered(limit int) []placement.Version {
	var versions []placement.Version
	for version, task := range p.tasks.byVersion {
		if task.isBelowFloor && version.Phase() == catalog.Visible {
			versions = append(versions, version)
		}
	}
	slices.SortFunc(versions, func(a, b placement.Version) int {
		return cmp.Or(cmp.Compare(a.CountEligible(placement.Listed), b.CountEligible(placement.Listed)), cmp.Compare(a.ID(), b.ID()))
	})
	return versions[:min(limit, len(versions))]
}

// GetRemainingBytes returns the bytes that remain to be copied until a visible version has its floor.
func (p *Planner) GetRemainingBytes(version placement.Version) int64 {
	if version.Phase() != catalog.Visible {
		return 0
	}
	missingCount := countMissingCopies(version)
	remainingBytes := int64(missingCount) * version.Size()
	for replica := range version.Replicas() {
		entry := p.fleet.FindDownload(version, replica.Worker())
		if entry != nil && replica.Worker().IsEligible() && missingCount > 0 {
			remainingBytes -= entry.Written
			missingCount--
		}
	}
	return remainingBytes
}

func countMissingCopies(version placement.Version) int {
	return max(version.Floor()-version.CountEligible(placement.Listed)-version.CountEligible(placement.Confirmed), 0)
}

// SumRemainingBytes sums GetRemainingBytes over the chunks that are below their floor. It examines only those with a download in progress.
func (p *Planner) SumRemainingBytes() int64 {
	remainingBytes, isCounted := p.tasks.missingBytes, map[*task]bool{}
	for _, current := range p.fleet.Nodes {
		for _, entry := range current.Downloads {
			if entry.Written == 0 {
				continue
			}
			if task := p.tasks.byVersion[entry.Version]; task != nil && task.isBelowFloor && !isCounted[task] {
				remainingBytes, isCounted[task] = remainingBytes+p.GetRemainingBytes(entry.Version)-task.missingBytes, true
			}
		}
	}
	return remainingBytes
}

// GetDownloadRate returns the worker's last observed bytes per second.
func (p *Planner) GetDownloadRate(worker placement.Worker) (rate float64, isMeasured bool) {
	if current := p.fleet.Nodes[worker]; current != nil {
		return current.Throughput.Rate, current.Throughput.IsMeasured
	}
	return 0, false
}

// ExplainChange returns how many additions of a pending change have their floor,
// and what the change waits for.
func (p *Planner) ExplainChange(change placement.Change) (readyCount int, reason string) {
	current := p.changes.byChange[change]
	switch {
	case p.State.IsRestoring():
		return 0, "waiting for the restore to finish"
	case current == nil || (!current.isStarted && current.waitingReason == ""):
		return 0, "queued"
	case !current.isStarted:
		return 0, current.waitingReason
	}
	readyCount = int(current.readyCount)
	for _, version := range change.Adds() {
		if task := p.tasks.byVersion[version]; task != nil && !task.isReady {
			return readyCount, fmt.Sprintf("chunk %d:%d: %s", version.Start(), version.End(), p.ExplainVersion(version))
		}
	}
	if change.IsDecided() {
		return readyCount, "waiting for the archive to store its decision"
	}
	if p.changes.wouldCancelAwaitedJoin(change) {
		return readyCount, "waiting for the whole copies of a chunk that it removes, which engine queries need"
	}
	if p.changes.awaitsPredecessor(change) {
		return readyCount, describeWaitForPredecessor(change)
	}
	return readyCount, "about to become visible"
}

// ExplainVersion returns what a version waits for, or "" if it needs nothing.
func (p *Planner) ExplainVersion(version placement.Version) string {
	if version.Phase() == catalog.Pending && !version.Change().IsStarted() {
		if current := p.changes.byChange[version.Change()]; current != nil && current.waitingReason != "" {
			return current.waitingReason
		}
		return "queued"
	}
	task := p.tasks.byVersion[version]
	switch {
	case task == nil || version.Phase() == catalog.Expired:
		return ""
	case awaitsParts(version):
		return p.explainParts(version)
	case task.queuedAs != priority.None && p.Settings.PauseDownloads:
		return "downloads are paused"
	case task.waitingReason != "":
		return task.waitingReason
	case task.queuedAs != priority.None:
		return "queued for download"
	}
	downloads := p.describeDownloads(version)
	switch {
	case downloads != "" && task.failureMessage != "":
		return downloads + "; " + task.describeFailure()
	case downloads != "":
		return downloads
	case task.failureMessage != "" && p.Now < task.retryAt:
		return task.describeFailure()
	case version.Phase() == catalog.Pending:
		return cmp.Or(p.State.ExplainUnverified(version), p.ExplainMissingValidation(version))
	case task.isBelowFloor:
		return "waiting for silent workers to return, or for repair_delay"
	}
	return ""
}

// describeDownloads describes one of the version's downloads, preferably one with an error.
func (p *Planner) describeDownloads(version placement.Version) (text string) {
	for replica := range version.Replicas() {
		entry := p.fleet.FindDownload(version, replica.Worker())
		if entry != nil && (text == "" || entry.LastError != "") {
			text = fmt.Sprintf("worker %s is %s", replica.Worker().Name(), p.ExplainDownload(version, replica.Worker()))
		}
	}
	return text
}

// ExplainDownload describes the progress of an assigned replica.
func (p *Planner) ExplainDownload(version placement.Version, worker placement.Worker) string {
	entry := p.fleet.FindDownload(version, worker)
	if entry == nil {
		return "downloading"
	}
	activity := "downloading"
	switch {
	case entry.IsLocal && entry.TransferSize > 0:
		activity = "applying a patch of " + units.FormatSize(entry.TransferSize)
	case entry.IsLocal:
		activity = "reusing a copy with the same bytes"
	case entry.Source != nil:
		activity = "downloading from " + entry.Source.Worker.Name()
	}
	text := fmt.Sprintf("%s, %s of %s", activity, units.FormatSize(entry.Written), units.FormatSize(version.Size()))
	if entry.LastError != "" {
		text += ": " + entry.LastError
	}
	return text
}

// ExplainWorker returns why the worker's start or downloads keep failing, or "". It takes constant time.
func (p *Planner) ExplainWorker(worker placement.Worker) string { return p.fleet.ExplainWorker(worker) }

// ExplainOrigin returns why downloads from the origin keep failing, or "".
func (p *Planner) ExplainOrigin() string { return p.fleet.ExplainOrigin() }
