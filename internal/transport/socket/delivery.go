package socket

import "time"

// PollUntil sleeps for 1/pollDivisor of the time so far, and at least minPollInterval.
const (
	pollDivisor     = 8
	minPollInterval = 2 * time.Millisecond
)

// PollUntil returns once isDone is true.
func PollUntil(isDone func() bool) {
	for startedAt := time.Now(); !isDone(); {
		time.Sleep(max(time.Since(startedAt)/pollDivisor, minPollInterval))
	}
}

// WatchDelivery returns a function that blocks until the other end of the link has acknowledged
// the bytes written so far, or the connection is closed.
func (c *Conn) WatchDelivery() (waitForDelivery func()) {
	if multiplexed, ok := c.Conn.(interface{ WatchDelivery() func() }); ok {
		return multiplexed.WatchDelivery()
	}
	acknowledgedCount, queuedCount := MeasureSendQueue(c.Conn)
	endOffset := acknowledgedCount + queuedCount
	return func() {
		PollUntil(func() bool {
			acknowledgedCount, queuedCount := MeasureSendQueue(c.Conn)
			return queuedCount == 0 || acknowledgedCount >= endOffset
		})
	}
}
