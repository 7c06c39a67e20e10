package server

import (
	"time"

	"github.com/fathom-archive/chunksched/internal/transport/socket"
)

const (
	// deliveryTimeout bounds how long a peer that does not read can hold memory and budget.
	deliveryTimeout = 10 * time.Second
	// The send queue is polled after 1/deliveryPollDivisor of the time so far, and at least minDeliveryPollInterval.
	deliveryPollDivisor     = 8
	minDeliveryPollInterval = 2 * time.Millisecond
)

// watchDelivery precedes the write of byteCount granted bytes, and its result follows it. The
// bytes stay outstanding in the budget until the peer has acknowledged them or a reset has
// discarded them: after a packet loss, they would otherwise leave together with the next cycle's.
func (s *Server) watchDelivery(connection *socket.Conn, byteCount int) (afterWrite func()) {
	finishUpload := func() {
		if s.config.FinishPeerUpload != nil {
			s.config.FinishPeerUpload(byteCount)
		}
	}
	if connection == nil {
		return finishUpload
	}
	timeout := time.AfterFunc(deliveryTimeout, connection.CloseWithReset)
	return func() {
		acknowledgedCount, queuedCount := socket.MeasureSendQueue(connection.Conn)
		endOffset, writtenAt := acknowledgedCount+queuedCount, time.Now()
		go func() {
			for queuedCount > 0 && acknowledgedCount < endOffset {
				time.Sleep(max(time.Since(writtenAt)/deliveryPollDivisor, minDeliveryPollInterval))
				acknowledgedCount, queuedCount = socket.MeasureSendQueue(connection.Conn)
			}
			timeout.Stop()
			finishUpload()
		}()
	}
}
