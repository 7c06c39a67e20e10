package quarantine

import (
	"strings"
	"time"

	"github.com/fathom-archive/chunksched/internal/base/timeline"
	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
)

// This file sets how long a quarantine lasts at least. The backoff keeps out a worker
// that passes audits and lies in between. It yields to progress, since every read is
// verified anyway, and it does not apply to a disk error, which the worker itself reports.

const diskErrorPrefix = nodeprotocol.DiskErrorPrefix

const (
	// The first quarantine lasts at least repair_delay / firstQuarantineDivisor. Each
	// further one lasts four times as long, up to maxQuarantineDelays times repair_delay:
	// from 30 s to a day by default. As long a time without one resets the count.
	firstQuarantineDivisor = 4
	doublingsPerQuarantine = 2
	maxQuarantineDelays    = 720
)

func isDiskError(reason string) bool { return strings.HasPrefix(reason, diskErrorPrefix) }

// canRelease reports whether a passed audit would end the worker's quarantine.
func (t *Tracker[Process]) canRelease(worker placement.Worker, now time.Duration) bool {
	if !isDiskError(worker.QuarantineReason()) && (t.explainTestFailures(worker, now) != "" || !t.fleet.HaveAllGatewaysReported()) {
		return false
	}
	return t.getRecord(worker).hasWorkingDisk && t.state.Elapsed()-worker.QuarantineChangedAt() >= t.getMinQuarantine(worker, now)
}

func (t *Tracker[Process]) getMinQuarantine(worker placement.Worker, now time.Duration) time.Duration {
	if isDiskError(worker.QuarantineReason()) {
		return t.state.Settings().SilenceTimeout()
	}
	if now >= t.needExpiresAt {
		t.areWorkersNeeded, t.needExpiresAt = needsQuarantinedWorkers(t.state), now+t.state.Settings().HeartbeatInterval
	}
	repairDelay, repeatCount := t.state.Settings().RepairDelay, max(int(worker.QuarantineCount())-1, 0)
	if t.areWorkersNeeded {
		repeatCount = 0
	}
	return timeline.ComputeBackoff(repairDelay/firstQuarantineDivisor, maxQuarantineDelays*repairDelay, doublingsPerQuarantine*repeatCount)
}

// needsQuarantinedWorkers reports whether the other workers have no operator to spare, or
// too little space: the quarantined capacity exceeds a third of the fleet's free space.
func needsQuarantinedWorkers(current *placement.State) bool {
	const freeSpaceDivisor = 3
	var freeBytes, quarantinedCapacity int64
	operators := map[string]bool{}
	for worker := range current.Workers() {
		if !worker.IsConnected() || worker.IsDraining() {
			continue
		}
		freeBytes += worker.Spec().GetCapacity()
		if worker.IsQuarantined() {
			quarantinedCapacity += worker.Spec().GetCapacity()
		} else {
			operators[worker.Operator()] = true
		}
	}
	maxFloor := 0
	for dataset := range current.Datasets() {
		freeBytes -= dataset.VisibleBytes() * int64(dataset.Replicas())
		maxFloor = max(maxFloor, dataset.Replicas())
	}
	return len(operators) <= maxFloor || quarantinedCapacity > freeBytes/freeSpaceDivisor
}
