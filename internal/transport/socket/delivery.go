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

// MeasureSendState is the function of that name, also for a stream of a tunnel.
func (c *Conn) MeasureSendState() SendState {
	if multiplexed, ok := c.Conn.(interface{ MeasureSendState() SendState }); ok {
		return multiplexed.MeasureSendState()
	}
	return MeasureSendState(c.Conn)
}

// SendState has the kernel's counters of the sending side of a connection.
type SendState struct {
	// AcknowledgedSize is a total. UnsentSize bytes have been written, and wait for their first transmission.
	AcknowledgedSize, UnsentSize int64
	// IsBusy means that some written byte is not acknowledged.
	IsBusy bool
	// ReaderLimitedTime is the total time for which the receiver's window has stopped the transmission.
	ReaderLimitedTime time.Duration
}
