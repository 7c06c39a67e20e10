package checker

import (
	"maps"
	"slices"
)

// damage is the time during which a fault made a copy unusable.
type damage struct {
	start, end Time
}

// absence is the first proof that a worker lacked a listed or retired copy.
type absence struct {
	*listedReplica
	started, finished Time
	wasPresent        bool
}

// workerState is what the history shows of one worker.
type workerState struct {
	Worker
	joined    Time
	isScanned bool
	peakBytes int64
	// files is true for a complete file, and false for one that is gone.
	files   map[uint64]bool
	damages map[uint64][]*damage
	// required holds the listings whose file has not been found absent.
	required    []*listedReplica
	absences    []absence
	probes      []timedProbe
	transfers   []transfer
	growthScans []timedScan
	// requestedPatches is by object.
	requestedPatches map[int64]bool
	// isOverCapacity makes one excess count once, however many scans show it.
	isOverCapacity bool
}

type timedProbe struct {
	*Probe
	finished Time
}

func (c *Checker) getWorker(name string) *workerState {
	worker := c.workers[name]
	if worker == nil {
		worker = &workerState{
			Worker: Worker{Name: name, Operator: name},
			files:  map[uint64]bool{}, damages: map[uint64][]*damage{}, requestedPatches: map[int64]bool{},
		}
		c.workers[name] = worker
	}
	return worker
}

func (w *workerState) damageCopy(version uint64, now Time) {
	w.damages[version] = append(w.damages[version], &damage{now, never})
}

func (w *workerState) isCopyDamaged(version uint64, from, to Time) bool {
	return slices.ContainsFunc(w.damages[version], func(d *damage) bool { return d.start <= to && d.end >= from })
}

func (c *Checker) addDiskScan(scan *DiskScan, now Time) {
	worker := c.getWorker(scan.Worker)
	worker.isScanned, worker.peakBytes = true, max(worker.peakBytes, scan.Bytes)
	for _, version := range scan.Removed {
		worker.files[version] = false
		if scan.Injected {
			worker.damageCopy(version, scan.Started)
		}
	}
	for _, version := range scan.Added {
		worker.files[version] = true
		for _, damage := range worker.damages[version] {
			damage.end = min(damage.end, now)
		}
	}
	if !scan.Injected && scan.Written > 0 {
		worker.growthScans = append(worker.growthScans, timedScan{scan, now})
	}
	worker.required = slices.DeleteFunc(worker.required, func(replica *listedReplica) bool {
		isPresent, wasPresent := worker.files[replica.version.Version]
		if isPresent || scan.Started < replica.observed {
			return false
		}
		worker.absences = append(worker.absences, absence{replica, scan.Started, now, wasPresent})
		return true
	})
	if worker.Capacity > 0 {
		c.result.MaxDiskUse = max(c.result.MaxDiskUse, float64(scan.Bytes)/float64(worker.Capacity))
		if scan.Bytes > worker.Capacity && !worker.isOverCapacity {
			c.report(ruleCapacity, now, "%s holds %d bytes with a capacity of %d", worker.Name, scan.Bytes, worker.Capacity)
		}
		worker.isOverCapacity = scan.Bytes > worker.Capacity
	}
}

func (c *Checker) addProbe(probe *Probe, now Time) {
	if probe.Result == ProbeMissing || probe.Result == ProbeWrongBytes {
		worker := c.getWorker(probe.Worker)
		worker.probes = append(worker.probes, timedProbe{probe, now})
	}
}

func (c *Checker) checkFailedProbe(probe timedProbe) {
	if probe.Result == ProbeWrongBytes {
		if !c.hasFault(probe.Worker, EffectForgery, probe.Sent, probe.finished) {
			c.report(ruleWrongBytes, probe.finished, "%s served wrong bytes of version %d", probe.Worker, probe.Version)
		}
		return
	}
	isCovered := probe.finished <= c.findPublication(probe.Snapshot+1).after+c.header.GraceWindow
	if isCovered && c.isCopyUsable(probe.Worker, probe.Version, probe.Sent, probe.finished) {
		c.report(ruleProbeMissed, probe.finished, "%s does not serve version %d, for which the covered snapshot %d lists it", probe.Worker, probe.Version, probe.Snapshot)
	}
}

// checkAbsences reports the copies that were missing while a snapshot that lists
// them was covered.
func (c *Checker) checkAbsences() {
	for _, name := range slices.Sorted(maps.Keys(c.workers)) {
		worker := c.workers[name]
		for _, absence := range worker.absences {
			if !worker.isCopyDamaged(absence.version.Version, absence.started, absence.finished) {
				c.checkAbsence(absence)
			}
		}
		for _, probe := range worker.probes {
			c.checkFailedProbe(probe)
		}
	}
}

func (c *Checker) checkAbsence(a absence) {
	version := a.version.Version
	sinceRetirement := a.finished - c.findPublication(a.until).after
	switch {
	case sinceRetirement >= c.header.GraceWindow+c.header.MaxQueryDuration:
	case !a.wasPresent && a.from == a.version.VisibleFrom:
		c.report(ruleVisibleWithoutFile, a.finished, "version %d became visible in snapshot %d before %s had the file", version, a.from, a.worker)
	case !a.wasPresent:
		c.report(ruleListedWithoutFile, a.finished, "snapshot %d lists %s for version %d before it has the file", a.from, a.worker, version)
	case a.until == stillListed || sinceRetirement < 0:
		c.report(ruleDeletedInGraceWindow, a.finished, "%s deleted version %d while it was listed", a.worker, version)
	case sinceRetirement < c.header.GraceWindow:
		c.report(ruleDeletedInGraceWindow, a.finished, "%s deleted version %d at most %s after its retirement", a.worker, version, sinceRetirement.Duration())
	default:
		c.report(ruleDeletedInRetention, a.finished, "%s deleted version %d at most %s after its retirement", a.worker, version, sinceRetirement.Duration())
	}
}
