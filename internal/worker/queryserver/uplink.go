package queryserver

import (
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fathom-archive/chunksched/internal/protocol/workerapi"
	"github.com/fathom-archive/chunksched/internal/transport/socket"
)

const (
	uplinkSampleInterval = 100 * time.Millisecond
	// The rate is a mean over rateSampleCount samples. The uplink is saturated once each of them has had a backlog.
	rateSampleCount = 5
	// During saturation, an earlier and higher rate is forgotten with this time constant.
	capacityDecayTime = 10 * time.Second
)

// uplinkMeter measures the uplink from the kernel's counters of the connections that have bytes to send. Without an
// upload limit, a write returns at once, and the backlog is in their send queues.
type uplinkMeter struct {
	// measureSocket is socket.Conn.MeasureSendState, except in tests.
	measureSocket func(*socket.Conn) socket.SendState
	isSaturated   atomic.Bool

	mutex sync.Mutex
	// A goroutine samples while isSampling, until senders has been empty for all samples.
	senders    map[*socket.Conn]*sender
	isSampling bool
	// samples is a ring, whose next index is sampleCount modulo its length.
	samples     [rateSampleCount]uplinkSample
	sampleCount int
	// rate and capacity are in bytes per second. capacity is a lower bound until the first saturation.
	rate, capacity float64
}

type uplinkSample struct {
	duration              time.Duration
	acknowledgedSize      int64
	hasSender, hasBacklog bool
}

// sender is a connection with unacknowledged bytes.
type sender struct {
	gateway  gatewayID
	isShared bool
	// state is that of the last sample. Its UnsentSize includes later writes.
	state socket.SendState
	// unwrittenSize is the rest of its response.
	unwrittenSize int64
	// awaitsReader means that the receiver's window has limited it, so its bytes do not wait for the uplink.
	awaitsReader bool
}

func newUplinkMeter() *uplinkMeter {
	return &uplinkMeter{measureSocket: (*socket.Conn).MeasureSendState, senders: map[*socket.Conn]*sender{}}
}

// recordWrite precedes the write of written.size bytes, after which unwrittenSize follow. connection may be nil.
func (m *uplinkMeter) recordWrite(connection *socket.Conn, written backlogEntry, unwrittenSize int64) {
	if connection == nil {
		return
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	current := m.senders[connection]
	if current == nil {
		current = &sender{gateway: written.gateway, isShared: written.isShared, state: m.measureSocket(connection)}
		m.senders[connection] = current
	}
	current.state.UnsentSize += written.size
	current.unwrittenSize = unwrittenSize
	if !m.isSampling {
		m.isSampling = true
		go m.runSampling()
	}
}

func (m *uplinkMeter) runSampling() {
	for isSampling := true; isSampling; {
		startedAt := time.Now()
		time.Sleep(uplinkSampleInterval)
		isSampling = m.takeSample(time.Since(startedAt))
	}
}

func (m *uplinkMeter) takeSample(elapsed time.Duration) (isSampling bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	latest := uplinkSample{duration: elapsed, hasSender: len(m.senders) > 0}
	for connection, current := range m.senders {
		state := m.measureSocket(connection)
		// A closed connection has the zero state.
		latest.acknowledgedSize += max(state.AcknowledgedSize-current.state.AcknowledgedSize, 0)
		current.awaitsReader = state.ReaderLimitedTime-current.state.ReaderLimitedTime > elapsed/2
		latest.hasBacklog = latest.hasBacklog || state.UnsentSize > 0 && !current.awaitsReader
		if current.state = state; !state.IsBusy {
			delete(m.senders, connection)
		}
	}
	m.samples[m.sampleCount%rateSampleCount] = latest
	m.sampleCount++
	sum := uplinkSample{hasBacklog: true}
	for _, sample := range m.samples {
		sum.duration += max(sample.duration, uplinkSampleInterval)
		sum.acknowledgedSize += sample.acknowledgedSize
		sum.hasSender, sum.hasBacklog = sum.hasSender || sample.hasSender, sum.hasBacklog && sample.hasBacklog
	}
	if sum.hasBacklog {
		m.capacity *= math.Exp(-elapsed.Seconds() / capacityDecayTime.Seconds())
	}
	m.rate = float64(sum.acknowledgedSize) / sum.duration.Seconds()
	m.capacity, m.isSampling = max(m.capacity, m.rate), sum.hasSender
	m.isSaturated.Store(sum.hasBacklog)
	return m.isSampling
}

// checkBacklog refuses a gateway's response of size bytes that could not be sent soon. A short one is refused only
// while its gateway has not received an earlier one, so that a refused test read means a fault.
func (m *uplinkMeter) checkBacklog(gateway gatewayID, size int64, isShort bool) error {
	if !m.isSaturated.Load() {
		return nil
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if !isBacklogged(m.listEntries, gateway, size, m.capacity) || isShort && !m.hasUnsentBytes(gateway) {
		return nil
	}
	return newStatusError(workerapi.StatusOverloaded, "the worker's uplink of about %.0f B/s is saturated", m.capacity)
}

func (m *uplinkMeter) listEntries(yield func(backlogEntry) bool) {
	for _, current := range m.senders {
		entry := backlogEntry{current.gateway, current.state.UnsentSize + current.unwrittenSize, current.isShared}
		if !current.awaitsReader && !yield(entry) {
			return
		}
	}
}

// hasUnsentBytes asks the kernel, because the gateway may have received everything since the last sample.
func (m *uplinkMeter) hasUnsentBytes(gateway gatewayID) bool {
	for connection, current := range m.senders {
		if current.gateway == gateway && m.measureSocket(connection).UnsentSize > 0 {
			return true
		}
	}
	return false
}

// Uplink describes what the worker sends to gateways and peers, in bytes per second.
type Uplink struct {
	// Rate is the mean of the last half second. Capacity is the upload limit, or else the highest recent rate.
	Rate, Capacity float64
	// IsSaturated means that bytes have been waiting for the link or the limit.
	IsSaturated bool
}

// GetUplink returns the current measurement.
func (s *Server) GetUplink() Uplink {
	s.uplink.mutex.Lock()
	uplink := Uplink{s.uplink.rate, s.uplink.capacity, s.uplink.isSaturated.Load()}
	s.uplink.mutex.Unlock()
	if limiter := s.uploadLimiter.Load(); limiter != nil && !uplink.IsSaturated {
		uplink.Capacity, uplink.IsSaturated = float64(limiter.tokens.Limit()), !limiter.tryTakeTokens(0)
	}
	return uplink
}
