package workerclient

import (
	"context"
	"time"
)

type acquireResult struct {
	connection *Connection
	err        error
}

// channelReceiver has room for its one result.
type channelReceiver chan acquireResult

func (c channelReceiver) TakeConnection(exchange Exchange) bool {
	connection := exchange.(*Connection)
	c <- acquireResult{connection: connection}
	return true
}

func (c channelReceiver) HandleDialError(err error) { c <- acquireResult{err: err} }

// Acquire is the blocking form of AddWaiter. It fails with the error of a dial or the error of ctx.
func (p *Pool) Acquire(ctx context.Context, target Target, rank time.Duration) (*Connection, error) {
	results := make(channelReceiver, 1)
	waiter := &Waiter{Receiver: results, Rank: rank}
	p.AddWaiter(target, waiter)
	defer context.AfterFunc(ctx, func() {
		if p.RemoveWaiter(waiter) {
			results <- acquireResult{err: ctx.Err()}
		}
	})()
	result := <-results
	return result.connection, result.err
}
