package controlstream

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http/httptrace"
	"slices"
	"time"

	"github.com/fathom-archive/chunksched/internal/base/ctxtime"
	"github.com/fathom-archive/chunksched/internal/base/hedge"
	"github.com/fathom-archive/chunksched/internal/transport/addresslist"
	"github.com/fathom-archive/chunksched/internal/transport/pki"
)

// staggerDivisor gives the part of the handshake timeout after which the next
// address is dialed too: 250 ms at the default settings.
const staggerDivisor = 16

// maxOverloadDoublings limits the random delay after a handshake that a scheduler
// had no capacity for. It starts at two heartbeat intervals.
const maxOverloadDoublings = 3

// dialOrder is the order in which one stream tries the addresses. With one order
// for all nodes, restarting each scheduler in turn would leave every node on the same one.
type dialOrder struct {
	list *addresslist.List
	// current is the list's current addresses when addresses was shuffled.
	current, addresses []string
}

// getAddresses starts after previousAddress, so that comes last among the current
// addresses. Configured addresses that are no longer announced follow them.
func (o *dialOrder) getAddresses(previousAddress string) []string {
	if current := o.list.GetCurrent(); !addresslist.AreEqual(current, o.current) {
		o.current, o.addresses = current, o.list.GetShuffled()
	}
	currentCount := min(len(o.current), len(o.addresses))
	first := slices.Index(o.addresses[:currentCount], previousAddress) + 1
	return slices.Concat(o.addresses[first:currentCount], o.addresses[:first], o.addresses[currentCount:])
}

// dialAny returns a connection to the first address that completes a TLS handshake.
// Each address has its own retries and timeout, so it fails only when ctx ends.
func (c *Client) dialAny(ctx context.Context, addresses []string, onFailure func(address string, err error)) (*connection, error) {
	return hedge.Race(ctx, len(addresses), c.getTimeout(0)/2, func(ctx context.Context, index int, startNext func()) (*connection, error) {
		stagger := time.AfterFunc(c.getTimeout(0)/staggerDivisor, startNext)
		defer stagger.Stop()
		if c.role == pki.RoleWorker {
			// Workers reconnect in thousands, and their handshakes queue at a live
			// scheduler. Early parallel handshakes would multiply that load.
			ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{ConnectDone: func(_, _ string, err error) {
				if err == nil {
					stagger.Stop()
				}
			}})
		}
		for retryCount, doublingCount := 1, 0; ; retryCount++ {
			connection, err := c.dialWithTimeout(ctx, addresses[index], c.getDoubledTimeout(doublingCount))
			if err == nil || ctx.Err() != nil {
				return connection, err
			}
			if errors.Is(err, errHandshakeTimeout) {
				doublingCount++
			}
			onFailure(addresses[index], err)
			startNext()
			backoff := getBackoff(retryCount, c.getHeartbeatInterval())
			if isOverloaded(err) {
				c.suspendPings()
				backoff += rand.N(c.getHeartbeatInterval() << min(retryCount, maxOverloadDoublings))
			}
			ctxtime.Sleep(ctx, backoff)
		}
	}, func(unused *connection) { unused.Close() })
}

// isOverloaded recognizes the TLS alert of a scheduler that admits no further handshake.
// Package tls exports no type for an alert that it receives.
func isOverloaded(err error) bool {
	const internalError = tls.AlertError(80)
	failure, isNetworkError := errors.AsType[*net.OpError](err)
	return isNetworkError && failure.Op == "remote error" && failure.Err.Error() == internalError.Error()
}

func (c *Client) dialWithTimeout(ctx context.Context, address string, timeout time.Duration) (*connection, error) {
	ctx, cancel := context.WithTimeoutCause(ctx, timeout, fmt.Errorf("%w after %s", errHandshakeTimeout, timeout))
	defer cancel()
	connection, err := c.dial(ctx, address)
	if err != nil {
		return nil, getCause(ctx, err)
	}
	return connection, nil
}
