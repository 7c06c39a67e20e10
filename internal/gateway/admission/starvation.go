package admission

import "time"

// A process that gets a small fraction of a processor, as under a CPU quota or on a crowded host, cannot drain a
// burst in time, and each runnable query delays its snapshots and its lease ten times as long. So it runs few queries,
// and refuses the rest before their clients open further connections, which cost more than refusals. See
// journal/starved-gateways.md.
const (
	// A process is starved if its timers are late for minLateShare of starvationWindow, although it
	// uses less than maxStarvedShare of a processor.
	starvationWindow              = 750 * time.Millisecond
	minLateShare, maxStarvedShare = 0.6, 0.2
	// maxSampleWeight keeps one pause of the process from filling the window.
	maxSampleWeight = starvationWindow / 3
	// starvationHoldTime bridges the times in which the refusals keep the process below its quota.
	starvationHoldTime = 5 * time.Second

	// starvedLimit replaces both the minimum limit and the run queue target.
	starvedLimit = 4
	// starvedDelayTarget is the wait at which a client is overloaded, even by a burst.
	starvedDelayTarget = delayTarget / 2
	// starvedRefusalRate is per second of CPU time, and takes up to two thirds of it.
	starvedRefusalRate = 16_000
)

// starvationDetector has no clock or lock.
type starvationDetector struct {
	// These sum the samples of the current window.
	elapsed, lateTime, cpuTime time.Duration
	// cpuShare is the part of a processor that the last starved window had.
	cpuShare     float64
	starvedUntil time.Time
}

func (d *starvationDetector) resetWindow() { d.elapsed, d.lateTime, d.cpuTime = 0, 0, 0 }

// observeSleep takes a sleep of sampleInterval that has lasted for elapsed, during which the process has used cpuTime.
func (d *starvationDetector) observeSleep(elapsed, cpuTime time.Duration, now time.Time) {
	if elapsed > maxSampleWeight {
		elapsed, cpuTime = maxSampleWeight, time.Duration(float64(cpuTime)*float64(maxSampleWeight)/float64(elapsed))
	}
	d.elapsed, d.lateTime, d.cpuTime = d.elapsed+elapsed, d.lateTime+elapsed-sampleInterval, d.cpuTime+cpuTime
	if d.elapsed < starvationWindow {
		return
	}
	share := float64(d.cpuTime) / float64(d.elapsed)
	if float64(d.lateTime) >= minLateShare*float64(d.elapsed) && share < maxStarvedShare {
		d.cpuShare, d.starvedUntil = max(share, minCPUShare), now.Add(starvationHoldTime)
	}
	d.resetWindow()
}

func (d *starvationDetector) isStarved(now time.Time) bool { return now.Before(d.starvedUntil) }
