package sim

import (
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/fathom-archive/chunksched/internal/lab/scenario"
	"github.com/fathom-archive/chunksched/internal/scheduler/schedulercore"
)

// linkFaults are the faults between a node and the schedulers. They outlive a
// restart of the node.
type linkFaults struct {
	partitionedUntil time.Duration
	// laggingUntil is the latest end of lags.
	laggingUntil time.Duration
	lags         []lag
}

type lag struct{ delay, from, until time.Duration }

func (f *linkFaults) addLag(delay, from, until time.Duration) {
	f.lags, f.laggingUntil = append(f.lags, lag{delay, from, until}), max(f.laggingUntil, until)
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
	// searchCount is the number of searches for a nearer scheduler since the stream last stayed at a near one.
	searchCount int
}

// stream is an ordered, reliable connection. A partition delays its messages
// until the partition ends, as TCP would.
type stream struct {
	s      *simulation
	id     schedulercore.StreamID
	client *streamClient
	// clientProcess is &client.process, whose nil check would read each node's memory in a broadcast.
	clientProcess *process
	scheduler     *schedulerProcess
	openedAt      time.Duration
	// site is the client's.
	site int
	// The latest arrival times keep each direction in order.
	upstreamAt, downstreamAt time.Duration
	// hasFaults is false until the link has had a fault. It saves a broadcast from
	// reading each node's memory.
	hasFaults bool
	// lagged holds the messages that a lag delays, oldest first.
	lagged []laggedMessage
	// unsent holds the messages that wait for the scheduler's link. The first is being sent in pieces.
	unsent []unsentMessage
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

func (c *streamClient) scheduleConnection(node streamNode) {
	c.node, c.schedulerIndex = node, c.s.random.IntN(scenario.SchedulerCount)
	c.runAfter(c.s.drawDuration(c.s.settings.HeartbeatInterval/8), c.connect)
}

func (c *streamClient) isGateway() bool { return c.operator == "" }

// noteFault must follow each change of c.faults.
func (c *streamClient) noteFault() {
	if c.stream != nil {
		c.stream.hasFaults = true
	}
}

func (c *streamClient) crash() {
	c.closeStream()
	c.hasCrashed = true
}

// reconnect tries the next scheduler: at once, and then with a jittered exponential backoff.
func (c *streamClient) reconnect() {
	c.closeStream()
	var backoff time.Duration
	if c.failureCount > 0 {
		backoff = c.s.settings.HeartbeatInterval >> max(5-c.failureCount, 0)
	}
	c.failureCount++
	c.runAfter(backoff/2+c.s.drawDuration(backoff/2), c.connect)
}

func (c *streamClient) connect() {
	c.schedulerIndex = (c.schedulerIndex + 1) % scenario.SchedulerCount
	host := c.s.log.hosts[c.schedulerIndex]
	target := host.process
	if c.isPartitionedFrom(host) || target != nil && target.isPaused() {
		c.runAfter(c.s.settings.HeartbeatInterval, c.reconnect)
		return
	}
	c.runAfter(handshakeRoundTrips*c.s.getRoundTrip(c.site, host.site), func() {
		if target == nil || target.hasCrashed || !target.isServing {
			c.reconnect()
			return
		}
		c.stream = &stream{
			id: schedulercore.StreamID(len(target.streams)), site: c.site,
			s: c.s, client: c, clientProcess: &c.process, scheduler: target, openedAt: c.s.now,
			hasFaults: c.s.now < max(c.faults.laggingUntil, c.faults.partitionedUntil),
		}
		target.streams = append(target.streams, c.stream)
		c.node.handleStreamOpened()
		c.scheduleNearestSearch()
	})
}

func (c *streamClient) isPartitionedFrom(scheduler *schedulerHost) bool {
	return c.s.now < c.faults.partitionedUntil || c.s.areSitesPartitioned(c.site, scheduler.site)
}

func (c *streamClient) closeStream() {
	if c.stream != nil {
		if c.s.now-c.stream.openedAt >= c.s.settings.HeartbeatInterval {
			c.failureCount = 0
		}
		c.send(streamReset{})
		c.stream = nil
	}
}

func (c *streamClient) send(message any) {
	st := c.stream
	st.transmit(message, 0, &st.upstreamAt, &st.scheduler.process, (*upstream)(st))
}

func (st *stream) intercept(message any) any {
	if st.s.options.InterceptMessage != nil {
		if original, isProtocolMessage := message.(proto.Message); isProtocolMessage {
			return st.s.options.InterceptMessage(st.client.name, original)
		}
	}
	return message
}

// transmit delivers a message after extraDelay and the link's latency, and not
// before lastArrival, which it advances.
func (st *stream) transmit(message any, extraDelay time.Duration, lastArrival *time.Duration, owner *process, target receiver) {
	s := st.s
	message = st.intercept(message)
	if message == nil {
		return
	}
	sentAt := max(s.now, s.getPartitionEnd(st.site, st.scheduler.site))
	if st.hasFaults {
		sentAt = max(sentAt, st.client.faults.partitionedUntil)
	}
	delay := extraDelay + s.getLatency(st.site, st.scheduler.site)
	*lastArrival = max(*lastArrival, sentAt+delay+s.drawJitter())
	if *lastArrival == s.now+delay {
		s.scheduleMessage(delay, owner, target, message)
	} else {
		s.schedule(*lastArrival, owner, target, message)
	}
}

func (st *stream) isLagging() bool {
	return st.hasFaults && (len(st.lagged) > 0 || st.s.now < st.client.faults.laggingUntil)
}

// getReleaseTime returns when a lagged message that is sent now leaves.
func (st *stream) getReleaseTime() time.Duration {
	s := st.s
	releaseAt := s.now
	for _, lag := range st.client.faults.lags {
		delay := lag.delay
		if st.client.isGateway() {
			// A gateway abandons a stream that is silent, so a long lag can only build
			// up gradually: the stream runs at half speed until it is delay behind.
			delay = min(delay, s.settings.HeartbeatInterval+s.now-max(lag.from, st.openedAt))
		}
		releaseAt = max(releaseAt, min(s.now+delay, lag.until))
	}
	return releaseAt
}

// sendLagged sends a message after the node's lag, behind earlier lagged ones.
func (st *stream) sendLagged(message any) {
	st.lagged = append(st.lagged, laggedMessage{st.getReleaseTime(), message})
	if len(st.lagged) == 1 {
		st.releaseLagged()
	}
}

func (st *stream) releaseLagged() {
	s := st.s
	if st.client.stream != st {
		return
	}
	for len(st.lagged) > 0 {
		if wait := st.lagged[0].releaseAt - s.now; wait > 0 {
			s.runAfter(wait, st.releaseLagged)
			return
		}
		st.sendToNode(st.lagged[0].message)
		st.lagged[0].message = nil
		st.lagged = st.lagged[1:]
	}
}

func (d *downstream) receive(message any) {
	client := d.client
	if client.stream != (*stream)(d) {
		return
	}
	if _, isReset := message.(streamReset); isReset {
		client.node.handleStreamClosed()
		client.reconnect()
		return
	}
	client.node.receiveUpdate(message)
}

func (u *upstream) receive(message any) {
	if u.scheduler.streams[u.id] != nil {
		u.scheduler.receiveFromNode((*stream)(u), message)
	}
}
