package peers

import (
	"context"
	"errors"
	"time"

	"connectrpc.com/connect/v2"

	"github.com/fathom-archive/chunksched/internal/base/ctxtime"
	"github.com/fathom-archive/chunksched/internal/scheduler/consensus"
)

const (
	// LeaderPollInterval paces the check for a new leader, which reads memory only.
	LeaderPollInterval = 20 * time.Millisecond
	// minElectionWait is the lower bound on the wait for a leader, which is
	// otherwise one heartbeat interval. Raft's timeouts have a lower bound too.
	minElectionWait = 2 * time.Second
	// formerLeaderTimeout is how long a forwarded call may still take once another
	// leader is known. It lets the call that transferred leadership finish.
	formerLeaderTimeout = 500 * time.Millisecond
	// codeNotLeader tells a forwarding scheduler that the call had no effect.
	codeNotLeader = connect.CodeAborted
)

// LeaderRoute is the path to one leader. A new leader gets a new route, with its
// own connections, so a paused leader cannot delay its successor.
type LeaderRoute struct {
	Name, Address string
	// Context ends when another route replaces this one.
	Context context.Context
	// API has its own connection, so that a large request cannot delay the reports.
	API    *connect.Client
	cancel context.CancelFunc
}

// GetLeaderRoute returns nil while no leader is known.
func (c *Client) GetLeaderRoute() *LeaderRoute {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	name, address := c.process.Node.GetLeader()
	if name == "" || c.process.Context.Err() != nil {
		return nil
	}
	if current := c.route; current != nil {
		if current.Name == name && current.Address == address {
			return current
		}
		current.cancel()
	}
	route := &LeaderRoute{Name: name, Address: address}
	route.Context, route.cancel = context.WithCancel(c.process.Context)
	route.API = c.newConnectClient(route.Context, route.Name, route.Address)
	c.route = route
	return route
}

// RetryOnLeader calls attempt with the current leader until its error is not repeatable, for about one election.
func (c *Client) RetryOnLeader(ctx context.Context, attempt func(*LeaderRoute) error, isRepeatable func(error) bool) error {
	var deadline time.Time
	for {
		if route := c.GetLeaderRoute(); route != nil {
			if err := attempt(route); !isRepeatable(err) {
				return err
			}
		}
		if deadline.IsZero() {
			deadline = time.Now().Add(max(minElectionWait, c.process.GetSettings().HeartbeatInterval))
		}
		if time.Now().After(deadline) || c.process.Context.Err() != nil || !ctxtime.Sleep(ctx, LeaderPollInterval) {
			return connect.Errorf(connect.CodeUnavailable, "scheduler %q cannot reach a leader", c.process.Name)
		}
	}
}

// NewCallContext ends formerLeaderTimeout after the route.
func (r *LeaderRoute) NewCallContext(parent context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(parent)
	stop := context.AfterFunc(r.Context, func() { time.AfterFunc(formerLeaderTimeout, cancel) })
	return ctx, func() { stop(); cancel() }
}

// MarkNotLeader is the inverse of ConvertLeaderError.
func MarkNotLeader(err error) error {
	if errors.Is(err, consensus.ErrNotLeader) {
		return connect.NewError(codeNotLeader, err.Error())
	}
	return err
}

// ConvertLeaderError passes the leader's answer on, and tells the failures that
// had no effect from those with an unknown outcome.
func ConvertLeaderError(err error) error {
	if answer, ok := errors.AsType[*connect.Error](err); ok && answer.IsRemote() {
		if answer.Code() == codeNotLeader {
			return consensus.ErrNotLeader
		}
		forwarded := connect.NewError(answer.Code(), answer.Message())
		for _, detail := range answer.Details() {
			forwarded = forwarded.WithDetail(detail)
		}
		return forwarded
	}
	if IsDialFailure(err) {
		return consensus.ErrNotLeader
	}
	return consensus.ErrLeadershipLost
}
