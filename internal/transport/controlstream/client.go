// Package controlstream is the node side of NodeService: one stream to any
// scheduler, reconnected for as long as the node runs, and unary calls with
// failover.
//
// An established stream ends here only if its scheduler answers no ping. Otherwise
// the node's core decides when it has lost contact, and calls Stream.Reconnect.
package controlstream

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"connectrpc.com/connect/v2/connecthttp"

	"github.com/fathom-archive/chunksched/internal/base/rawio"
	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
	"github.com/fathom-archive/chunksched/internal/protocol/settings"
	"github.com/fathom-archive/chunksched/internal/transport/addresslist"
	"github.com/fathom-archive/chunksched/internal/transport/httpserver"
	"github.com/fathom-archive/chunksched/internal/transport/pki"
	"github.com/fathom-archive/chunksched/internal/transport/socket"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
	"github.com/fathom-archive/chunksched/proto/chunksched/v1/chunkschedv1connect"
)

// A handshake may take two heartbeat intervals, within these limits: its cost in
// CPU time and round trips does not shrink with the interval.
const (
	minTimeout = time.Second
	maxTimeout = time.Minute
)

// Client reaches the schedulers of one cluster. It is safe for concurrent use.
type Client struct {
	addresses *addresslist.List
	role      pki.Role
	transport *http.Transport
	options   []connecthttp.Option
	logger    *slog.Logger
	// measureRoundTrip returns zero if it cannot.
	measureRoundTrip func(net.Conn) time.Duration
	// heartbeatInterval is the last one that a scheduler sent, in nanoseconds.
	heartbeatInterval atomic.Int64
	// callTimeoutCount is the argument of getTimeout for unary calls.
	callTimeoutCount atomic.Int32
	// pingsResumeAt is nil or the end of suspendPings.
	pingsResumeAt atomic.Pointer[time.Time]
	// established is the connection of the stream, or nil. Unary calls share it.
	established atomic.Pointer[connection]
}

// NewClient returns a client of credentials.SchedulerList. logger may be nil, for
// slog.Default. options apply to every connection.
func NewClient(credentials *pki.Credentials, logger *slog.Logger, options ...connecthttp.Option) (*Client, error) {
	if len(credentials.Schedulers()) == 0 {
		return nil, fmt.Errorf("the credentials of %s have no scheduler address", credentials.Identity())
	}
	client := &Client{
		addresses: credentials.SchedulerList(),
		role:      credentials.Identity().Role,
		transport: &http.Transport{TLSClientConfig: credentials.ClientTLS(pki.RoleScheduler, ""), Protocols: new(http.Protocols)},
		// Schedulers are trusted, and the list of revoked names has no limit.
		options: append([]connecthttp.Option{connecthttp.WithReadMaxBytes(0)}, options...),
		logger:  cmp.Or(logger, slog.Default()),

		measureRoundTrip: socket.MeasureMinRoundTrip,
	}
	client.transport.Protocols.SetHTTP2(true)
	if client.role == pki.RoleWorker {
		client.transport.TLSClientConfig.NextProtos = []string{nodeprotocol.WorkerALPN}
	}
	client.heartbeatInterval.Store(int64(settings.Default().HeartbeatInterval))
	return client, nil
}

func (c *Client) getHeartbeatInterval() time.Duration {
	return time.Duration(c.heartbeatInterval.Load())
}

func (c *Client) observeSettings(message *pb.Settings) {
	if message == nil {
		return
	}
	if values, err := settings.FromProto(message); err == nil {
		c.heartbeatInterval.Store(int64(values.HeartbeatInterval))
	}
}

// getTimeout doubles with each round in which every scheduler timed out, so that
// a node behind a slow link, or an overloaded cluster, still connects.
func (c *Client) getTimeout(timeoutCount int) time.Duration {
	return c.getDoubledTimeout(timeoutCount / len(c.addresses.GetCurrent()))
}

func (c *Client) getDoubledTimeout(doublingCount int) time.Duration {
	return min(max(2*c.getHeartbeatInterval(), minTimeout)<<min(doublingCount, 6), maxTimeout)
}

// connection is one HTTP/2 connection outside any pool: a retry must never reuse
// the connection to a paused or partitioned scheduler.
type connection struct {
	*http.ClientConn
	address string
	socket  *monitoredConn
	service chunkschedv1connect.NodeServiceClient
	usage   chunkschedv1connect.UsageServiceClient
}

func (c *Client) dial(ctx context.Context, address string) (*connection, error) {
	transport := c.transport.Clone()
	// The clones would otherwise append to one array.
	transport.TLSClientConfig.NextProtos = slices.Clip(transport.TLSClientConfig.NextProtos)
	socket := &monitoredConn{openedAt: time.Now()}
	transport.DialContext = func(ctx context.Context, network, address string) (_ net.Conn, err error) {
		if socket.Conn, err = new(net.Dialer).DialContext(ctx, network, address); err != nil {
			return nil, err
		}
		socket.roundTrip = c.measureRoundTrip(socket.Conn)
		socket.Conn = rawio.WrapConn(socket.Conn)
		return socket, nil
	}
	clientConn, err := transport.NewClientConn(ctx, "https", address)
	if err != nil {
		return nil, err
	}
	identified := addresslist.Transport{RoundTripper: clientConn, List: c.addresses, IgnoresAnnouncements: true}
	client := httpserver.NewConnectClient(&http.Client{Transport: identified}, address, c.options...)
	return &connection{
		ClientConn: clientConn, address: address, socket: socket,
		service: chunkschedv1connect.NewNodeServiceClient(client), usage: chunkschedv1connect.NewUsageServiceClient(client),
	}, nil
}
