package consensus

import (
	"context"
	"errors"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// lowMTUConnection loses each write that needs a packet of over 1,200 bytes.
type lowMTUConnection struct{ net.Conn }

func (c lowMTUConnection) Write(data []byte) (int, error) {
	if len(data) > 1200 {
		return len(data), nil
	}
	return c.Conn.Write(data)
}

// dialFault replaces the result of a successful dial.
type dialFault func(testLink, net.Conn) (net.Conn, error)

// interceptDials must precede the start of the nodes.
func (c *testCluster) interceptDials() (setFault func(dialFault)) {
	var current atomic.Pointer[dialFault]
	c.configure = func(config *Config) {
		dial, name := config.Dial, config.Name
		config.Dial = func(ctx context.Context, peerName, address string) (net.Conn, error) {
			connection, err := dial(ctx, peerName, address)
			if fault := current.Load(); fault != nil && err == nil {
				return (*fault)(testLink{name, peerName}, connection)
			}
			return connection, err
		}
	}
	return func(fault dialFault) { current.Store(&fault) }
}

func refuseConnection(_ testLink, connection net.Conn) (net.Conn, error) {
	return nil, errors.Join(errors.New("connection refused"), connection.Close())
}

func TestLeaderWithoutInboundTrafficIsReplaced(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		leader, first, second := c.startAll()
		time.Sleep(settleTime)
		c.network.cutLink(first, leader.name)
		c.network.cutLink(second, leader.name)
		time.Sleep(20 * time.Second)
		require.NotNil(t, c.findLeader(first, second))
		c.commit(c.findLeader(first, second), "first")
		c.network.healAll()
		c.requireCommands("first")
	})
}

func TestOnlyALeaderThatAloneAcceptsNoNewConnectionIsReplaced(t *testing.T) {
	isToLeader := func(link testLink, leader, _ string) bool { return link.to == leader }
	lowerMTU := func(_ testLink, connection net.Conn) (net.Conn, error) { return lowMTUConnection{connection}, nil }
	for name, test := range map[string]struct {
		isAffected func(link testLink, leader, follower string) bool
		fault      dialFault
		duration   time.Duration
		isReplaced bool
	}{
		"refused":      {isToLeader, refuseConnection, 20 * time.Second, true},
		"low MTU":      {isToLeader, lowerMTU, 20 * time.Second, true},
		"briefly":      {isToLeader, refuseConnection, 5 * time.Second, false},
		"on all links": {func(testLink, string, string) bool { return true }, refuseConnection, time.Minute, false},
		"from one follower": {
			func(link testLink, leader, follower string) bool { return link == testLink{follower, leader} }, refuseConnection, time.Minute, false,
		},
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, func(t *testing.T, c *testCluster) {
				setFault := c.interceptDials()
				leader, first, second := c.startAll()
				time.Sleep(settleTime)
				leadership := c.getLeadership(leader)
				setFault(func(link testLink, connection net.Conn) (net.Conn, error) {
					if test.isAffected(link, leader.name, first) {
						return test.fault(link, connection)
					}
					return connection, nil
				})
				time.Sleep(test.duration)
				if test.isReplaced {
					require.NotNil(t, c.findLeader(first, second))
					return
				}
				setFault(func(_ testLink, connection net.Conn) (net.Conn, error) { return connection, nil })
				time.Sleep(20 * time.Second)
				require.Equal(t, leadership, c.getLeadership(leader))
			})
		})
	}
}
