package planner

import (
	"math"
	"time"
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

// correctionLoad is the exponentially decayed sum, as of updatedAt, of the bytes that small corrections need.
type correctionLoad struct {
	byteCount float64
	updatedAt time.Duration
}

// recordCorrectionLoad adds a change that starts, and reports whether those before it exceed maxCorrectionLoad.
func (p *Planner) recordCorrectionLoad(current *changeTask) (isHigh bool) {
	load, window := &p.correctionLoad, loadWindowTransfers*p.fleet.model.transferSeconds
	load.byteCount, load.updatedAt = load.byteCount*math.Exp((load.updatedAt-p.now).Seconds()/window), p.now
	isHigh = load.byteCount > maxCorrectionLoad*window*p.fleet.getTotalRate()
	if current.reason == smallChange && !current.isAppend {
		load.byteCount += current.transferShare * float64(current.footprint)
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
func (p *Planner) getRepairSeconds() float64 {
	return (p.getBacklogBytes(repair) + p.getBacklogBytes(lastCopy) + p.getUnreviewedBytes()) / p.fleet.getTotalRate()
}

// estimateRepairDelay returns the seconds by which parts of byteCount bytes delay the known repairs.
// Those that wait for joiners leave the other workers' budget idle.
func (p *Planner) estimateRepairDelay(byteCount float64) float64 {
	totalRate := p.fleet.getTotalRate()
	return p.splitBudget.repairRate / totalRate * byteCount / totalRate
}

// canDelayRepairs reports whether parts of byteCount bytes keep the repairs within maxRepairSlowdown.
func (p *Planner) canDelayRepairs(byteCount float64) bool {
	delay := p.estimateRepairDelay(byteCount)
	return delay == 0 || p.repairDebt.getSeconds(p.now)+delay <= maxRepairSlowdown*(p.settings.RepairDelay.Seconds()+p.getRepairSeconds())
}
