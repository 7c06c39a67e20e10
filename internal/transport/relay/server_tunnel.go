package relay

import (
	"context"
	"errors"
	"net"
	"sync/atomic"

	"github.com/libp2p/go-yamux/v5"
)

// serverTunnel is the relay's end of a tunnel. It keeps each stream's window reserved until the
// stream is closed here: yamux releases it at the worker's reset, while its bytes may still be unread.
type serverTunnel struct {
	*yamux.Session
	budget *windowBudget
	// opening admits one OpenStream at a time, which pairs the stream with its reservation.
	opening chan struct{}
	// expected is the reservation of the stream that is being opened, or nil.
	expected atomic.Pointer[windowReservation]
}

// takeReservation ends the session if the worker opens a stream.
func (t *serverTunnel) takeReservation() (yamux.MemoryManager, error) {
	if reservation := t.expected.Swap(nil); reservation != nil {
		return reservation, nil
	}
	return nil, errors.New("a worker cannot open a stream on its tunnel")
}

func (t *serverTunnel) connectWorker(ctx context.Context) (net.Conn, error) {
	select {
	case t.opening <- struct{}{}:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	reservation := &windowReservation{budget: t.budget, initialSize: int(answerWindow.initial), outlivesStream: true}
	t.expected.Store(reservation)
	opened, err := t.OpenStream(ctx)
	isTaken := t.expected.Swap(nil) == nil
	<-t.opening
	if err != nil {
		if reservation.releaseAll(); isTaken && ctx.Err() == nil {
			// yamux has not freed this stream's slot among those that are being opened.
			_ = t.Close()
		}
		return nil, err
	}
	return startStream(ctx, newServerStream(opened, t.budget, answerWindow.initial, reservation.releaseAll), nil)
}
