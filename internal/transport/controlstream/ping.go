package controlstream

import (
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptrace"
	"os"
	"sync/atomic"
	"time"

	"github.com/fathom-archive/chunksched/internal/base/ctxtime"
	"github.com/fathom-archive/chunksched/internal/transport/pki"
)

// A ping is a request on the stream's connection. The pings of HTTP/2 do not fit: their
// timeouts are fixed at the dial, before the node knows the cluster's heartbeat_interval.

var errPingTimeout = errors.New("connection lost: the scheduler answered no ping")

// MinPingInterval replaces a shorter heartbeat interval in the timeouts of pings.
const MinPingInterval = 2 * minTimeout

// recheckTimeout is the deadline of a read that only collects bytes that have arrived.
const recheckTimeout = 50 * time.Millisecond

// monitoredConn fails its reads when no bytes follow a ping. The reader gives that
// verdict, so that a delay in this process does not count as the scheduler's silence.
type monitoredConn struct {
	net.Conn
	openedAt time.Time
	// roundTrip is that of the TCP handshake, or zero.
	roundTrip time.Duration
	// lastRead and lastPing are durations since openedAt.
	lastRead, lastPing atomic.Int64
}

func (c *monitoredConn) Read(buffer []byte) (int, error) {
	byteCount, err := c.Conn.Read(buffer)
	// Setting a deadline fails only on a closed connection, as the next read then does.
	if errors.Is(err, os.ErrDeadlineExceeded) && c.lastRead.Load() < c.lastPing.Load() {
		_ = c.SetReadDeadline(time.Now().Add(recheckTimeout))
		if byteCount, err = c.Conn.Read(buffer); errors.Is(err, os.ErrDeadlineExceeded) {
			return 0, errPingTimeout
		}
	} else if errors.Is(err, os.ErrDeadlineExceeded) {
		_ = c.SetReadDeadline(time.Time{})
		return c.Read(buffer)
	}
	c.lastRead.Store(int64(time.Since(c.openedAt)))
	return byteCount, err
}

func (c *monitoredConn) getIdleTime() time.Duration {
	return time.Since(c.openedAt) - time.Duration(c.lastRead.Load())
}

// getPingTimeouts bounds the time to detect a lost machine, which resets no connection.
// Workers are many, so they ping only when a heartbeat is overdue. Gateways ping
// between heartbeats too, because no change is served until they have reconnected.
// phase, from 0 to 1, spreads the pings of workers whose heartbeats stop together.
func getPingTimeouts(role pki.Role, heartbeatInterval time.Duration, phase float64) (idleTimeout, answerTimeout time.Duration) {
	interval := max(heartbeatInterval, MinPingInterval)
	if role == pki.RoleGateway {
		return interval/2 + interval/16, interval / 2
	}
	return interval + interval/16 + time.Duration(phase*float64(interval/4)), interval / 2
}

// suspendPings follows a sign of overload. The pings of a whole fleet would add to it,
// time out and cause reconnects, so for a while a worker relies on its core's timeout.
func (c *Client) suspendPings() {
	const intervalCount = 30
	if c.role == pki.RoleWorker {
		c.pingsResumeAt.Store(new(time.Now().Add(intervalCount * c.getHeartbeatInterval())))
	}
}

// pingWhenIdle returns when ctx ends.
func (c *Client) pingWhenIdle(ctx context.Context, target *connection) {
	if resumeAt := c.pingsResumeAt.Load(); resumeAt != nil {
		ctxtime.Sleep(ctx, time.Until(*resumeAt))
	}
	for phase := rand.Float64(); ctx.Err() == nil; {
		idleTimeout, answerTimeout := getPingTimeouts(c.role, c.getHeartbeatInterval(), phase)
		if remaining := idleTimeout - target.socket.getIdleTime(); remaining > 0 {
			ctxtime.Sleep(ctx, remaining)
			continue
		}
		pingCtx, cancel := context.WithTimeout(ctx, idleTimeout+answerTimeout)
		if c.sendPing(pingCtx, target, answerTimeout) != nil {
			// A scheduler that shuts down refuses new requests, and then ends the stream with its reason.
			<-pingCtx.Done()
		}
		cancel()
	}
}

// sendPing starts answerTimeout once the request is written. Any bytes count as an answer.
func (c *Client) sendPing(ctx context.Context, target *connection, answerTimeout time.Duration) error {
	socket := target.socket
	// An earlier ping's deadline must not apply to this one.
	_ = socket.SetReadDeadline(time.Time{})
	socket.lastPing.Store(int64(time.Since(socket.openedAt)))
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{WroteHeaders: func() { _ = socket.SetReadDeadline(time.Now().Add(answerTimeout)) }})
	request, err := http.NewRequestWithContext(ctx, http.MethodHead, "https://"+target.address+"/healthz", nil)
	if err != nil {
		return err
	}
	response, err := target.RoundTrip(request)
	if err != nil {
		return err
	}
	return response.Body.Close()
}
