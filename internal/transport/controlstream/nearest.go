package controlstream

import (
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"slices"
	"time"

	"github.com/fathom-archive/chunksched/internal/base/ctxtime"
	"github.com/fathom-archive/chunksched/internal/base/hedge"
	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
)

// This file moves a stream from a distant scheduler to a near one. Each change passes the stream of a holder
// twice, and that of a gateway once. Nodes that are about equally near to all schedulers stay spread over them.

var errNearerScheduler = errors.New("another scheduler is nearer")

// nearestSearch outlives the connections of a stream.
type nearestSearch struct {
	// count is the number of searches since the stream last stayed at a near scheduler.
	count int
	// address is the result of the last search, until it is dialed.
	address string
}

// moveToFront returns addresses with the search's result first.
func (s *nearestSearch) moveToFront(addresses []string) []string {
	if index := slices.Index(addresses, s.address); index > 0 {
		addresses = slices.Concat(addresses[index:index+1], addresses[:index], addresses[index+1:])
	}
	s.address = ""
	return addresses
}

// waitForNearerScheduler returns false when ctx ends. A scheduler that accepts connections may still refuse
// the stream, so the delay grows until a stream has lasted at a near one.
func (c *Client) waitForNearerScheduler(ctx context.Context, current *connection, search *nearestSearch) bool {
	roundTrip := current.socket.roundTrip
	if roundTrip <= nodeprotocol.MinRoundTripGain {
		if ctxtime.Sleep(ctx, nodeprotocol.GetNearestSearchDelay(c.getHeartbeatInterval(), search.count+1)) {
			search.count = 0
		}
		return false
	}
	for {
		delay := nodeprotocol.GetNearestSearchDelay(c.getHeartbeatInterval(), search.count)
		if !ctxtime.Sleep(ctx, delay/2+rand.N(delay/2+1)) {
			return false
		}
		search.count++
		if search.address = c.findNearerScheduler(ctx, current.address, roundTrip); search.address != "" {
			return true
		}
	}
}

// findNearerScheduler returns "" unless a scheduler's round trip is below roundTrip by the least gain.
func (c *Client) findNearerScheduler(ctx context.Context, currentAddress string, roundTrip time.Duration) string {
	ctx, cancel := context.WithTimeout(ctx, c.getTimeout(0))
	defer cancel()
	addresses := slices.DeleteFunc(c.addresses.GetCurrent(), func(address string) bool { return address == currentAddress })
	if len(addresses) == 0 {
		return ""
	}
	nearest, _ := hedge.Race(ctx, len(addresses), 0, func(ctx context.Context, index int, _ func()) (string, error) {
		probe, err := new(net.Dialer).DialContext(ctx, "tcp", addresses[index])
		if err != nil {
			return "", err
		}
		defer probe.Close()
		if c.measureRoundTrip(probe) > roundTrip-nodeprotocol.MinRoundTripGain {
			return "", errors.New("the scheduler is not nearer")
		}
		return addresses[index], nil
	}, nil)
	return nearest
}
