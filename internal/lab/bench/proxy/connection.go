package proxy

import (
	"bytes"
	"context"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fathom-archive/chunksched/internal/base/rawio"
)

// segment is the result of one read. No data stands for the end of the stream.
type segment struct {
	data     []byte
	received time.Time
	// responseTime is the time since the previous segment of either direction.
	responseTime time.Duration
	isFromTarget bool
}

// connection is one proxied connection.
type connection struct {
	proxy  *Proxy
	client net.Conn
	opened time.Time
	// lastActivity is the time of the latest read, since opened.
	lastActivity atomic.Int64
	ctx          context.Context
	cancel       context.CancelFunc
}

func newConnection(proxy *Proxy, client net.Conn) *connection {
	ctx, cancel := context.WithCancel(context.Background())
	context.AfterFunc(ctx, func() { _ = client.Close() })
	return &connection{proxy: proxy, client: rawio.WrapConn(client), opened: time.Now(), ctx: ctx, cancel: cancel}
}

func (c *connection) run(address string) {
	defer c.cancel()
	if !c.waitUntilDue(segment{}) {
		return
	}
	dialed, err := (&net.Dialer{Timeout: dialTimeout}).DialContext(c.ctx, "tcp", address)
	if err != nil {
		return
	}
	context.AfterFunc(c.ctx, func() { _ = dialed.Close() })
	var group sync.WaitGroup
	target := rawio.WrapConn(dialed)
	group.Go(func() { c.forwardSegments(c.client, target, false) })
	c.forwardSegments(target, c.client, true)
	group.Wait()
}

// forwardSegments ends the whole connection when its direction ends. TLS and HTTP
// clients do not use half-closed connections.
func (c *connection) forwardSegments(source, destination net.Conn, isFromTarget bool) {
	defer c.cancel()
	buffer := make([]byte, bufferSize)
	// A link that was never slowed needs no queue, copy or second goroutine, which
	// would take CPU time from the cluster under test.
	next := c.readSegment(source, buffer, isFromTarget)
	for ; !isFromTarget || !c.proxy.isSlowed(); next = c.readSegment(source, buffer, isFromTarget) {
		if !c.writeSegment(destination, next) {
			return
		}
	}
	queue := make(chan segment, queueLength)
	c.proxy.group.Go(func() { c.writeQueuedSegments(destination, queue) })
	for ; c.ctx.Err() == nil; next = c.readSegment(source, buffer, isFromTarget) {
		next.data = bytes.Clone(next.data)
		select {
		case queue <- next:
		case <-c.ctx.Done():
		}
		if len(next.data) == 0 {
			<-c.ctx.Done()
		}
	}
}

func (c *connection) readSegment(source net.Conn, buffer []byte, isFromTarget bool) segment {
	count, _ := source.Read(buffer) // A TCP read returns data or an error, never both.
	now := time.Now()
	elapsed := now.Sub(c.opened)
	responseTime := min(elapsed-time.Duration(c.lastActivity.Swap(int64(elapsed))), maxResponseTime)
	return segment{buffer[:count], now, responseTime, isFromTarget}
}

// writeSegment returns false if the connection must end.
func (c *connection) writeSegment(destination net.Conn, next segment) bool {
	if !c.waitUntilDue(next) || len(next.data) == 0 {
		return false
	}
	_, err := destination.Write(next.data)
	return err == nil
}

func (c *connection) writeQueuedSegments(destination net.Conn, queue <-chan segment) {
	defer c.cancel()
	for {
		select {
		case next := <-queue:
			if !c.writeSegment(destination, next) {
				return
			}
		case <-c.ctx.Done():
			return
		}
	}
}

// waitUntilDue returns false if the connection ends first.
func (c *connection) waitUntilDue(next segment) bool {
	dequeued := time.Now()
	for {
		conditions, delayStart, changed := c.proxy.getConditions()
		var due <-chan time.Time
		if !conditions.Partitioned {
			if !next.isFromTarget {
				return true
			}
			delay := min(conditions.Delay, next.received.Sub(delayStart), next.received.Sub(c.opened))
			slowdown := time.Duration(float64(next.responseTime) * max(0, conditions.Slowdown-1))
			remaining := max(time.Until(next.received.Add(delay)), time.Until(dequeued.Add(slowdown)))
			if remaining <= 0 {
				return true
			}
			due = time.After(remaining)
		}
		select {
		case <-due:
		case <-changed:
		case <-c.ctx.Done():
			return false
		}
	}
}
