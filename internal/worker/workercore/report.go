package workercore

import (
	"slices"
	"time"

	"github.com/tidwall/btree"

	"github.com/fathom-archive/chunksched/internal/base/timeline"
	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// These limit the rate and the burst of the reports that new differences cause. A change needs
// one of each holder, and then one of each member of the committee.
const reportsPerCycle, reportBurst = 10, 4

// A report of up to maxShortReportEntries counts as 1/shortReportsPerReport, so that a stream of appends does not
// wait for that rate. A backlog at the leader makes the reports long.
const maxShortReportEntries, shortReportsPerReport = 16, 4

// difference names a list of the report.
type difference uint8

const (
	differenceNone difference = iota
	differenceComplete
	differenceAbsent
	differenceUnknown
	differenceCount
)

// reporter maintains the lists of the report incrementally.
type reporter struct {
	versions [differenceCount]btree.Set[uint64]
	failed   btree.Set[uint64]
	// suspectObjects belong to published versions.
	suspectObjects []suspectObject
	// changed means that a list has gained a version since the last report.
	changed bool
	// phase is the offset of periodic reports, as a fraction of the heartbeat interval.
	phase                 float64
	periodicAt, allowedAt time.Duration
}

func (r replica) getDifference() difference {
	switch {
	case r.file == fileComplete && r.state == stateNone:
		return differenceUnknown
	case r.file == fileComplete && (r.state == stateAssigned || r.state == stateCancelling):
		return differenceComplete
	case r.file == fileComplete || r.state == stateNone || r.state == stateAssigned:
		return differenceNone
	case r.file == fileNone || r.file == fileUnreadable || !r.awaitsDelete():
		// The scheduler counts on a confirmed, listed or retired copy, so it must learn
		// at once that the copy is unreadable, even if the file still exists.
		return differenceAbsent
	}
	return differenceNone
}

func (r *reporter) setDifference(version uint64, held *replica) {
	next := held.getDifference()
	if next == held.difference {
		return
	}
	r.versions[held.difference].Delete(version)
	if next != differenceNone {
		r.versions[next].Insert(version)
		r.changed = true
	}
	held.difference = next
}

func (r *reporter) setFailed(version uint64, failed bool) {
	if !failed {
		r.failed.Delete(version)
	} else if !r.failed.Contains(version) {
		r.failed.Insert(version)
		r.changed = true
	}
}

// RequestReport makes the next report due early.
func (c *Core) RequestReport() { c.reporter.changed = true }

func (c *Core) getReportDeadline() time.Duration {
	switch {
	case !c.stream.open || c.session.id == 0:
		return timeline.Never
	case c.reporter.changed:
		return min(c.reporter.periodicAt, c.reporter.allowedAt)
	}
	return c.reporter.periodicAt
}

func (c *Core) sendDueReport(now time.Duration) {
	if now >= c.getReportDeadline() {
		c.sendReport(now)
	}
}

func (c *Core) schedulePeriodicReport(now time.Duration) {
	interval := c.settings.HeartbeatInterval
	offset := time.Duration(c.reporter.phase * float64(interval))
	c.reporter.periodicAt = now + interval - (now+offset)%interval
}

func (c *Core) sendReport(now time.Duration) {
	if !c.stream.open || c.session.id == 0 {
		return
	}
	c.updateBusyTime(now)
	c.session.sequence++
	report := &pb.WorkerReport{
		Session:         c.session.id,
		Incarnation:     c.session.incarnation,
		Sequence:        c.session.sequence,
		Applied:         c.session.applied,
		ReceivedBytes:   c.session.receivedBytes,
		BusyNanoseconds: int64(c.session.busyTime),
		Witness:         c.witness.buildReport(c.getEpoch(), now),
		SignedPosition:  c.position.stored,
		BuildRate:       c.builds.getRate(),
		Leaving:         c.leaving,
		DiskError:       c.diskError,
		PeerFaults:      c.listPeerFaults(now),
		SuspectObjects:  c.reporter.listSuspectObjects(now),
	}
	if c.session.incarnation == 0 {
		report.Spec = c.spec
	} else {
		report.Capacity = c.spec.Capacity
		c.addDifferences(report)
		if !c.stream.synchronized {
			report.AssignmentChecksum = new(c.session.checksum)
		}
	}
	if c.reporter.changed {
		interval := c.settings.Cycle / reportsPerCycle
		cost := interval
		if len(report.Complete)+len(report.Absent)+len(report.Unknown)+len(report.Failures) <= maxShortReportEntries {
			cost /= shortReportsPerReport
		}
		c.reporter.changed, c.reporter.allowedAt = false, max(c.reporter.allowedAt, now-(reportBurst-1)*interval)+cost
		c.reporter.allowedAt = min(c.reporter.allowedAt, now+interval)
	}
	c.schedulePeriodicReport(now)
	c.output.SendReport(report)
}

func (c *Core) addDifferences(report *pb.WorkerReport) {
	if !slices.ContainsFunc(c.verifying, func(d *download) bool { return d.method == VerifyAdopted }) {
		report.OfferedBelow = c.offeredBelow
		c.awaitsFirstOffer = c.awaitsFirstOffer && c.offeredBelow == 0
	}
	report.Complete = listVersions(&c.reporter.versions[differenceComplete], report)
	report.Absent = listVersions(&c.reporter.versions[differenceAbsent], report)
	// A draining worker offers nothing.
	c.awaitsFirstOffer = c.awaitsFirstOffer && !c.session.status.GetReconciled() && !c.leaving && !c.session.status.GetDraining()
	if c.awaitsFirstOffer && len(report.Absent) > 0 {
		report.Absent, report.Truncated = nil, true
	}
	for _, version := range listVersions(&c.reporter.versions[differenceUnknown], report) {
		held := c.replicas[version]
		report.Unknown = append(report.Unknown, &pb.UnknownCopy{Version: version, Size: held.charge, Fingerprint: held.fingerprint})
	}
	for _, version := range listVersions(&c.reporter.failed, report) {
		report.Failures = append(report.Failures, c.downloads[version].failure)
	}
	report.Progress = c.listProgress()
}

func (c *Core) listProgress() []*pb.DownloadProgress {
	var list []*pb.DownloadProgress
	for _, downloads := range [][]*download{c.verifying, c.queue} {
		for _, d := range downloads {
			hasStarted := d.verifying || d.received > 0 || d.lastError != ""
			if hasStarted && c.replicas[d.version].state == stateAssigned && len(list) < nodeprotocol.MaxReportEntries {
				list = append(list, d.getProgress())
			}
		}
	}
	return list
}

// listVersions returns the lowest versions of set, and marks the report if it has more.
func listVersions(set *btree.Set[uint64], report *pb.WorkerReport) []uint64 {
	if set.Len() == 0 {
		return nil
	}
	report.Truncated = report.Truncated || set.Len() > nodeprotocol.MaxReportEntries
	versions := make([]uint64, 0, min(set.Len(), nodeprotocol.MaxReportEntries))
	set.Scan(func(version uint64) bool {
		versions = append(versions, version)
		return len(versions) < cap(versions)
	})
	return versions
}

func (c *Core) updateBusyTime(now time.Duration) {
	if c.session.busy {
		c.session.busyTime += now - c.session.busyUntil
	}
	c.session.busy, c.session.busyUntil = len(c.queue) > 0 && c.session.status.GetReconciled(), now
}
