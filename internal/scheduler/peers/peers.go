// Package peers makes the calls from one scheduler to the others: it tracks the route to
// the leader, repeats a call across an election, and asks peers to repeat a failed access.
package peers

import (
	"context"
	"errors"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect/v2"
	"connectrpc.com/connect/v2/connecthttp"

	"github.com/fathom-archive/chunksched/internal/base/hedge"
	"github.com/fathom-archive/chunksched/internal/scheduler/process"
	"github.com/fathom-archive/chunksched/internal/transport/httpserver"
	"github.com/fathom-archive/chunksched/internal/transport/pki"
	api "github.com/fathom-archive/chunksched/proto/chunksched/v1/chunkschedv1connect"
)

// Client is safe for concurrent use.
type Client struct {
	process *process.Process

	mutex sync.Mutex
	route *LeaderRoute
	links map[string]*Link
}

// NewClient opens no connection.
func NewClient(process *process.Process) *Client {
	return &Client{process: process, links: map[string]*Link{}}
}

// NewPeerService returns a client of a scheduler's PeerService, whose connections close when ctx ends.
func (c *Client) NewPeerService(ctx context.Context, name, address string) api.PeerServiceClient {
	return api.NewPeerServiceClient(c.newConnectClient(ctx, name, address))
}

// NewTransport closes its connections when ctx ends.
func (c *Client) NewTransport(ctx context.Context, name string) *http.Transport {
	timeout := c.process.GetTimeout()
	transport := &http.Transport{
		DialContext:         (&net.Dialer{Timeout: timeout}).DialContext,
		TLSClientConfig:     c.process.Credentials.ClientTLS(pki.RoleScheduler, name),
		TLSHandshakeTimeout: timeout,
		IdleConnTimeout:     time.Minute,
		Protocols:           new(http.Protocols),
		HTTP2:               &http.HTTP2Config{SendPingTimeout: timeout, PingTimeout: timeout},
	}
	transport.Protocols.SetHTTP2(true)
	context.AfterFunc(ctx, transport.CloseIdleConnections)
	return transport
}

// newConnectClient closes its connections when ctx ends.
func (c *Client) newConnectClient(ctx context.Context, name, address string) *connect.Client {
	transport := c.NewTransport(ctx, name)
	// The leader is trusted, and its answers are limited by the caller that they are forwarded to.
	options := append(httpserver.ConnectOptions(), connecthttp.WithReadMaxBytes(0))
	return connect.NewClient(connecthttp.NewTransport(&http.Client{Transport: transport}, "https://"+address, options...))
}

// peerCall asks a peer to repeat an access that has failed on this scheduler.
type peerCall func(context.Context, api.PeerServiceClient) error

// FindSucceedingPeer returns the name of another scheduler on which call succeeds, or "".
//
// A leader that can dial neither peer leads only through connections that it already had,
// and can open none to a worker or the origin either. So it transfers leadership.
func (c *Client) FindSucceedingPeer(timeout time.Duration, call peerCall) string {
	ctx, cancel := context.WithTimeout(c.process.Context, timeout)
	defer cancel()
	names, addresses := c.process.MemberNames, c.process.Node.GetAdvertisedAddresses()
	ownIndex, peerCount := slices.Index(names, c.process.Name), len(names)-1
	var dialFailureCount atomic.Int64
	name, _ := hedge.Race(ctx, peerCount, 0, func(ctx context.Context, offset int, _ func()) (string, error) {
		index := (ownIndex + 1 + offset) % len(names)
		err := call(ctx, c.NewPeerService(ctx, names[index], addresses[index]))
		if IsDialFailure(err) {
			dialFailureCount.Add(1)
		}
		return names[index], err
	}, nil)
	if int(dialFailureCount.Load()) == peerCount && c.process.Node.TransferLeadership(c.process.Context, "") == nil {
		c.process.Logger.Error("this scheduler can open no connection, so it has transferred leadership")
	}
	return name
}

// IsDialFailure reports whether err shows that no connection was opened.
func IsDialFailure(err error) bool {
	failure, isNetworkError := errors.AsType[*net.OpError](err)
	return isNetworkError && failure.Op == "dial"
}
