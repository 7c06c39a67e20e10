package queryserver

import (
	"context"
	"time"

	"github.com/fathom-archive/chunksched/internal/base/ctxtime"
	"github.com/fathom-archive/chunksched/internal/transport/socket"
)

const (
	// deliveryTimeout bounds how long a peer that does not read can hold memory and budget.
	deliveryTimeout      = 10 * time.Second
	progressPollInterval = deliveryTimeout / 20
)

// watchDelivery precedes the write of byteCount granted bytes, and its result follows it. The
// bytes stay outstanding in the budget until the peer has acknowledged them or a reset has
// discarded them: after a packet loss, they would otherwise leave together with the next cycle's.
func (s *Server) watchDelivery(connection *socket.Conn, byteCount int, deadline time.Time) (afterWrite func()) {
	finishUpload := func() {
		if s.config.FinishPeerUpload != nil {
			s.config.FinishPeerUpload(byteCount)
		}
	}
	if connection == nil {
		return finishUpload
	}
	ctx, cancel := context.WithCancel(context.Background())
	go resetStalledConnection(ctx, connection, deadline)
	return func() {
		waitForDelivery := connection.WatchDelivery()
		go func() {
			waitForDelivery()
			cancel()
			finishUpload()
		}()
	}
}

// resetStalledConnection resets the connection after deliveryTimeout, unless ctx ends first. Acknowledged
// bytes restart the timeout until the response's deadline, if that is not zero.
func resetStalledConnection(ctx context.Context, connection *socket.Conn, deadline time.Time) {
	previousCount, _ := socket.MeasureSendQueue(connection.Conn)
	for progressedAt := time.Now(); ctxtime.Sleep(ctx, progressPollInterval); {
		acknowledgedCount, _ := socket.MeasureSendQueue(connection.Conn)
		now := time.Now()
		if acknowledgedCount > previousCount && (deadline.IsZero() || now.Before(deadline)) {
			previousCount, progressedAt = acknowledgedCount, now
		}
		if now.Sub(progressedAt) >= deliveryTimeout {
			connection.CloseWithReset()
			return
		}
	}
}
