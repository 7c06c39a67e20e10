package proxy

import (
	"bytes"
	"context"
	"net"
	"sync"
	"sync/atomic"
	"time"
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
	return &connection{proxy: proxy, client: client, opened: time.Now(), ctx: ctx, cancel: cancel}
}

func (c *connection) run(address string) {
	defer c.cancel()
	if !c.waitUntilDue(segment{}) {
		return
	}
	target, err := (&net.Dialer{Timeout: dialTimeout}).DialContext(c.ctx, "tcp", address)
	if err != nil {
		return
	}
	context.AfterFunc(c.ctx, func() { _ = target.Close() })
	var group sync.WaitGroup
	requests, responses := make(chan segment, 1), make(chan segment, queueLength)
	group.Go(func() { c.readSegments(c.client, requests, false) })
	group.Go(func() { c.readSegments(target, responses, true) })
	group.Go(func() { c.writeSegments(target, requests) })
	c.writeSegments(c.client, responses)
	group.Wait()
}

func (c *connection) readSegments(source net.Conn, queue chan<- segment, isFromTarget bool) {
	buffer := make([]byte, bufferSize)
	for {
		count, _ := source.Read(buffer) // A TCP read returns data or an error, never both.
		now := time.Now()
		elapsed := now.Sub(c.opened)
		responseTime := min(elapsed-time.Duration(c.lastActivity.Swap(int64(elapsed))), maxResponseTime)
		select {
		case queue <- segment{bytes.Clone(buffer[:count]), now, responseTime, isFromTarget}:
		case <-c.ctx.Done():
			return
		}
		if count == 0 {
			return
		}
	}
}

// writeSegments ends the whole connection when its direction ends. TLS and HTTP
// clients do not use half-closed connections.
func (c *connection) writeSegments(destination net.Conn, queue <-chan segment) {
	defer c.cancel()
	for {
		select {
		case next := <-queue:
			if !c.waitUntilDue(next) || len(next.data) == 0 {
				return
			}
			if _, err := destination.Write(next.data); err != nil {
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
