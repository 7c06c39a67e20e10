package sim

import (
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/fathom-archive/chunksched/internal/scenario"
	"github.com/fathom-archive/chunksched/internal/schedulercore"
)

// linkFaults are the faults between a node and the schedulers. They outlive a
// restart of the node.
type linkFaults struct {
	partitionedUntil time.Duration
	// laggingUntil is the latest end of lags.
	laggingUntil time.Duration
	lags         []lag
}

type lag struct{ delay, until time.Duration }

func (f *linkFaults) addLag(delay, until time.Duration) {
	f.lags, f.laggingUntil = append(f.lags, lag{delay, until}), max(f.laggingUntil, until)
}

// getReleaseTime returns when a lagged message that is sent at now leaves.
func (f *linkFaults) getReleaseTime(now time.Duration) time.Duration {
	releaseAt := now
	for _, lag := range f.lags {
		releaseAt = max(releaseAt, min(now+lag.delay, lag.until))
	}
	return releaseAt
}

// streamNode is the worker or gateway at the end of a stream.
type streamNode interface {
	receiveUpdate(message any)
	handleStreamOpened()
	handleStreamClosed()
}

// streamClient is the process of a worker or gateway with its control stream.
type streamClient struct {
	process
	node streamNode
	// operator is empty for a gateway.
	operator       string
	faults         *linkFaults
	stream         *stream
	schedulerIndex int
	failureCount   int
}

// stream is an ordered, reliable connection. A partition delays its messages
// until the partition ends, as TCP would.
type stream struct {
	id        schedulercore.StreamID
	client    *streamClient
	scheduler *schedulerProcess
	// The latest arrival times keep each direction in order.
	upstreamAt, downstreamAt time.Duration
	isClosedByScheduler      bool
	// lagged holds the messages that a lag delays, oldest first.
	lagged []laggedMessage
}

type laggedMessage struct {
	releaseAt time.Duration
	message   any
}

// streamReset is the last message of a stream, in either direction.
type streamReset struct{}

// upstream and downstream are the receivers of a stream's two directions.
type (
	upstream   stream
	downstream stream
)

func (c *streamClient) start(node streamNode, core timedCore) {
	c.node, c.core, c.schedulerIndex = node, core, c.s.random.IntN(scenario.SchedulerCount)
	c.runAfter(c.s.drawDuration(c.s.settings.HeartbeatInterval/8), c.connect)
	c.armTimer()
}

func (c *streamClient) crash() {
	c.closeStream()
	c.hasCrashed = true
}

// reconnect tries the next scheduler after a jittered exponential backoff.
func (c *streamClient) reconnect() {
	c.closeStream()
	backoff := c.s.settings.HeartbeatInterval / 16 << min(c.failureCount, 4)
	c.failureCount++
	c.runAfter(backoff/2+c.s.drawDuration(backoff/2), c.connect)
}

func (c *streamClient) connect() {
	// TCP and TLS take one round trip each.
	handshakeTime := 4 * c.s.latency
	c.schedulerIndex = (c.schedulerIndex + 1) % scenario.SchedulerCount
	target := c.s.log.hosts[c.schedulerIndex].process
	if c.s.now < c.faults.partitionedUntil || target != nil && target.isPaused() {
		c.runAfter(c.s.settings.HeartbeatInterval, c.reconnect)
		return
	}
	c.runAfter(handshakeTime, func() {
		if target == nil || target.hasCrashed || !target.isServing {
			c.reconnect()
			return
		}
		c.s.lastStreamID++
		c.stream = &stream{id: schedulercore.StreamID(c.s.lastStreamID), client: c, scheduler: target}
		c.failureCount, target.streams[c.stream.id] = 0, c.stream
		c.node.handleStreamOpened()
	})
}

func (c *streamClient) closeStream() {
	if c.stream != nil {
		c.send(streamReset{})
		c.stream = nil
	}
}

func (c *streamClient) send(message any) {
	st := c.stream
	if message = c.intercept(message); message != nil {
		st.upstreamAt = st.getArrivalTime(st.upstreamAt)
		c.s.schedule(st.upstreamAt, &st.scheduler.process, (*upstream)(st), message)
	}
}

func (c *streamClient) intercept(message any) any {
	if c.s.options.InterceptMessage != nil {
		if original, isProtocolMessage := message.(proto.Message); isProtocolMessage {
			return c.s.options.InterceptMessage(c.name, original)
		}
	}
	return message
}

func (st *stream) getArrivalTime(previous time.Duration) time.Duration {
	s := st.client.s
	return max(previous, max(s.now, st.client.faults.partitionedUntil)+s.drawLatency())
}

// sendToNode sends a message that no lag delays.
func (st *stream) sendToNode(message any) {
	if message = st.client.intercept(message); message != nil {
		st.downstreamAt = st.getArrivalTime(st.downstreamAt)
		st.client.s.schedule(st.downstreamAt, &st.client.process, (*downstream)(st), message)
	}
}

func (st *stream) isLagging() bool {
	return len(st.lagged) > 0 || st.client.s.now < st.client.faults.laggingUntil
}

// sendLagged sends a message after the node's lag, behind earlier lagged ones.
func (st *stream) sendLagged(message any) {
	s := st.client.s
	st.lagged = append(st.lagged, laggedMessage{st.client.faults.getReleaseTime(s.now), message})
	if len(st.lagged) == 1 {
		st.releaseLagged()
	}
}

func (st *stream) releaseLagged() {
	s := st.client.s
	if st.client.stream != st {
		return
	}
	for ; len(st.lagged) > 0; st.lagged = st.lagged[1:] {
		if wait := st.lagged[0].releaseAt - s.now; wait > 0 {
			s.runAfter(wait, st.releaseLagged)
			return
		}
		st.sendToNode(st.lagged[0].message)
		st.lagged[0].message = nil
	}
}

func (d *downstream) receive(message any) {
	client := d.client
	if client.stream != (*stream)(d) {
		return
	}
	if _, isReset := message.(streamReset); isReset {
		client.stream = nil
		client.node.handleStreamClosed()
		client.reconnect()
		return
	}
	client.node.receiveUpdate(message)
}

func (u *upstream) receive(message any) {
	if !u.isClosedByScheduler {
		u.scheduler.receiveFromNode((*stream)(u), message)
	}
}
