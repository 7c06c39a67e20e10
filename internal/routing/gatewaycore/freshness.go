package gatewaycore

import (
	"math"
	"time"
)

// unknownTime precedes every monotonic time, also after a setting is added to it.
const unknownTime = time.Duration(math.MinInt64 / 2)

// freshness implements the start rule and the lease.
//
// A heartbeat that acknowledges a report names a number that was the newest at
// some time after the report was sent. Once that number is applied, the send
// time is a lower bound for when the gateway's snapshot was last the newest. The
// arrival time would prove nothing, because a stream can be minutes behind.
type freshness struct {
	// started is true once any acknowledged number has been applied.
	started bool
	// newestAt is the best such lower bound.
	newestAt time.Duration

	// acknowledged is the highest sequence acknowledged, and sent the highest sent.
	acknowledged, sent uint64
	// sendTimes belong to the last len(sendTimes) sequences, through sent.
	sendTimes []time.Duration

	// pending is the oldest acknowledgement whose number is not yet applied.
	pending       bool
	pendingNumber uint64
	pendingSentAt time.Duration
}

func newFreshness(seed uint64) freshness {
	// The multiplication spreads consecutive seeds; the shift leaves room to count below 2^53.
	sequence := seed * 0x9e3779b97f4a7c15 >> 12
	return freshness{newestAt: unknownTime, acknowledged: sequence, sent: sequence}
}

// recordReport returns the sequence of a report sent at now.
func (f *freshness) recordReport(now, graceWindow time.Duration) uint64 {
	for len(f.sendTimes) > 0 && now-f.sendTimes[0] > graceWindow {
		f.sendTimes = f.sendTimes[1:]
	}
	f.sendTimes = append(f.sendTimes, now)
	f.sent++
	return f.sent
}

// recordAcknowledgement reports whether sequence is a report of this process
// that had not been acknowledged.
func (f *freshness) recordAcknowledgement(sequence, number, applied uint64) bool {
	if sequence <= f.acknowledged || sequence > f.sent {
		return false
	}
	f.acknowledged = sequence
	sentAt := unknownTime
	if laterCount := f.sent - sequence; laterCount < uint64(len(f.sendTimes)) {
		index := len(f.sendTimes) - 1 - int(laterCount)
		sentAt = f.sendTimes[index]
		f.sendTimes = append(f.sendTimes[:0], f.sendTimes[index+1:]...)
	}
	if !f.pending || number <= applied {
		f.pending, f.pendingNumber, f.pendingSentAt = true, number, sentAt
	}
	f.recordApplied(applied)
	return true
}

func (f *freshness) recordApplied(applied uint64) {
	if f.pending && applied >= f.pendingNumber {
		f.pending, f.started, f.newestAt = false, true, max(f.newestAt, f.pendingSentAt)
	}
}
