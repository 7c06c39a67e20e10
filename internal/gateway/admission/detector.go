package admission

import "time"

const (
	// delayTarget is the longest wait in an overloaded queue. It follows from
	// clients' timeouts, so it does not scale with the heartbeat interval.
	delayTarget = 500 * time.Millisecond
	// burstInterval outlasts the handshakes of a cold start, and a short lack of CPU time.
	burstInterval = 4 * time.Second
	// minExcess is above the random variation of a short queue of long answers.
	minExcess = 16
	// An excess of maxExcessPerProcessor is not tolerated for burstInterval, since each query of it costs a new connection.
	maxExcessPerProcessor = 128
	// An overload has ended when its queue has refused nothing for recoveryInterval.
	recoveryInterval = time.Second
)

// overloadDetector tells a queue that will drain from one that will not. What has accumulated when
// the delay first exceeds delayTarget is a burst. The queue is overloaded if it then grows by half.
type overloadDetector struct {
	maxExcess int
	// burstLength is zero while the delay is below the target.
	burstLength int
	burstAt     time.Time
	// excessCount is the number of arrivals minus that of admissions since burstAt, so cancellations hide no growth.
	excessCount     int
	overloadedUntil time.Time
}

func (d *overloadDetector) observeQueue(length int, delay time.Duration, now time.Time) {
	hasGrown := d.excessCount > max(d.burstLength/2, minExcess)
	isTolerable := d.excessCount < d.maxExcess && now.Sub(d.burstAt) < burstInterval
	switch {
	case delay < delayTarget:
		d.burstLength = 0
	case d.burstLength == 0:
		d.burstLength, d.burstAt, d.excessCount = length, now, 0
	case hasGrown && !isTolerable:
		d.extendOverload(now)
	}
}

func (d *overloadDetector) extendOverload(now time.Time) {
	d.overloadedUntil = now.Add(recoveryInterval)
}

func (d *overloadDetector) isOverloaded(now time.Time) bool { return now.Before(d.overloadedUntil) }
