package admission

import "time"

const (
	// delayTarget is the longest wait in an overloaded queue. It follows from
	// clients' timeouts, so it does not scale with the heartbeat interval.
	delayTarget = 500 * time.Millisecond
	// overloadedDelayTarget is the wait after which an overloaded queue prefers a newer query.
	overloadedDelayTarget = 50 * time.Millisecond
	// burstInterval outlasts the handshakes of a cold start, and a short lack of CPU time.
	burstInterval = 4 * time.Second
	// minExcess is above the random variation of a short queue of long answers.
	minExcess = 16
	// An excess of maxExcessPerProcessor is not tolerated for burstInterval, since each query of it costs a new connection.
	maxExcessPerProcessor = 128
	// An excess below maxMildExcessShare of the admissions often ends by itself, so it may queue for maxMildDelay.
	maxMildExcessShare, maxMildDelay = 0.4, 5 * time.Second
	// maxMildTimeoutShare also bounds that delay, which counts toward the query's timeout.
	maxMildTimeoutShare = 0.375
	// An overload has ended when its queue has refused nothing for recoveryInterval. With the
	// last refusals before it and the next refuseExpired after it, that takes at most a second.
	recoveryInterval = time.Second - overloadedDelayTarget - 2*expiryInterval
)

// overloadDetector tells a queue that will drain from one that will not. What has accumulated when
// the delay first exceeds delayTarget is a burst. The queue is overloaded if it then grows by half,
// unless it grows slowly and its queries are still served in time.
type overloadDetector struct {
	maxExcess int
	// burstLength is zero while the delay is below the target.
	burstLength int
	burstAt     time.Time
	// excessCount is the number of arrivals minus that of admissions since burstAt, so cancellations hide no growth.
	excessCount int
	// Both count since burstAt. A timeout is the end of the oldest waiter without its admission.
	admissionCount, timeoutCount int
	overloadedUntil              time.Time
	// staleCount counts the calls of countStaleRefusal since overloadedUntil was set.
	staleCount int
}

func (d *overloadDetector) observeQueue(length int, delay, queryTimeout time.Duration, now time.Time) {
	hasGrown := d.excessCount > max(d.burstLength/2, minExcess)
	isTolerable := d.excessCount < d.maxExcess && now.Sub(d.burstAt) < burstInterval
	leavesTimeToAnswer := delay < min(maxMildDelay, time.Duration(maxMildTimeoutShare*float64(queryTimeout)))
	isMild := float64(d.excessCount) < maxMildExcessShare*float64(d.admissionCount) && leavesTimeToAnswer && d.timeoutCount < minExcess
	switch {
	case delay < delayTarget:
		d.burstLength = 0
	case d.burstLength == 0:
		d.burstLength, d.burstAt, d.excessCount = length, now, 0
		d.admissionCount, d.timeoutCount = 0, 0
	case hasGrown && !isTolerable && !isMild:
		d.extendOverload(now)
	}
}

func (d *overloadDetector) countAdmission() {
	d.excessCount--
	d.admissionCount++
}

func (d *overloadDetector) extendOverload(now time.Time) {
	d.overloadedUntil, d.staleCount = now.Add(recoveryInterval), 0
}

// countStaleRefusal lets an overload end despite the few short delays of a load below the capacity.
func (d *overloadDetector) countStaleRefusal(now time.Time) {
	d.staleCount++
	if d.staleCount >= minExcess {
		d.extendOverload(now)
	}
}

func (d *overloadDetector) isOverloaded(now time.Time) bool { return now.Before(d.overloadedUntil) }
