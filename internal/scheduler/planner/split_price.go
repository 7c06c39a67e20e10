package planner

import (
	"time"

	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	"github.com/fathom-archive/chunksched/internal/scheduler/planner/priority"
)

// This file limits what parts cost the fleet's other work. They use budget in addition
// to the whole copies, which delays later corrections, and repairs. See journal/price-of-parts.md.

const (
	// Parts and joins triple the budget that a correction takes, so none is split while the others need over
	// maxCorrectionLoad of the fleet's. That is a mean over loadWindowTransfers mean transfers.
	maxCorrectionLoad   = 0.1
	loadWindowTransfers = 8
	// maxRepairSlowdown is the share by which parts may lengthen the time from a loss to the end of its repairs.
	maxRepairSlowdown = 0.03
)

// recordCorrectionLoad adds a change that starts, and reports whether those before it exceed maxCorrectionLoad.
func (t *changeTracker) recordCorrectionLoad(current *changeTask) (isHigh bool) {
	load, window := &t.correctionLoad, loadWindowTransfers*t.fleet.Model.TransferSeconds
	isHigh = load.decayTo(t.Now, window) > maxCorrectionLoad*window*t.fleet.GetTotalRate()
	if current.reason == priority.SmallChange && !current.isAppend() {
		load.sum += current.transferShare * float64(current.footprint)
	}
	return isHigh
}

// repairDebt is a leaky bucket of the seconds by which parts have delayed repairs. It drains by maxRepairSlowdown each second.
type repairDebt struct {
	seconds   float64
	updatedAt time.Duration
}

func (d *repairDebt) getSeconds(now time.Duration) float64 {
	return max(d.seconds-maxRepairSlowdown*(now-d.updatedAt).Seconds(), 0)
}

func (d *repairDebt) addSeconds(seconds float64, now time.Duration) {
	d.seconds, d.updatedAt = d.getSeconds(now)+seconds, now
}

// getRepairSeconds returns the time that the whole fleet needs for all known repairs.
func (s *splitter) getRepairSeconds() float64 {
	return s.queues.getRepairBytes() / s.fleet.GetTotalRate()
}

// estimateRepairDelay returns the seconds by which parts of ByteCount bytes delay the known repairs.
// Those that wait for joiners leave the other workers' budget idle.
func (s *splitter) estimateRepairDelay(byteCount float64) float64 {
	totalRate := s.fleet.GetTotalRate()
	return s.splitBudget.repairRate / totalRate * byteCount / totalRate
}

// canDelayRepairs reports whether parts of ByteCount bytes keep the repairs within maxRepairSlowdown.
// Appends leave half of that to corrections, because the first and the last of a burst would take it all.
func (s *splitter) canDelayRepairs(current *changeTask, byteCount float64) bool {
	delay, maxDebt := s.estimateRepairDelay(byteCount),
		maxRepairSlowdown*(s.Settings.RepairDelay.Seconds()+s.getRepairSeconds())
	if current.isAppend() {
		maxDebt /= 2
	}
	return delay == 0 || s.repairDebt.getSeconds(s.Now)+delay <= maxDebt
}

// estimateSchedulerRead returns the wait and the bytes that a split adds if the holders of its parts cannot confirm the
// SHA-256.
func (s *splitter) estimateSchedulerRead(version placement.Version) (seconds, byteCount float64) {
	// One scheduler reads an object, at 1 Gbit/s.
	const schedulerCount, bytesPerSecond = 3, 125e6
	if version.HasPartClaims() || version.HasPublishedBytes() {
		return 0, 0
	}
	size := float64(version.Size())
	backlogBytes := float64(s.Step.PendingReadBytes) + s.splitBudget.readBytes
	return max(size, (backlogBytes+size)/schedulerCount) / bytesPerSecond, size
}
