package workerclient

import (
	"crypto/tls"
	"fmt"
	"io"
	"runtime"
	"sync"

	"github.com/fathom-archive/chunksched/internal/protocol/workerapi"
	"github.com/fathom-archive/chunksched/internal/transport/frames"
)

// abandonedCall occupies the slot of a cancelled request until its answer.
var abandonedCall = new(call)

// multiplexer is the gateway's end of a connection of package frames. The pool's mutex may be held around its own.
type multiplexer struct {
	writer frames.Writer
	// hasRedirects means that the worker has accepted frames.RedirectProtocol.
	hasRedirects bool

	mutex     sync.Mutex
	calls     [frames.SlotCount]*call
	freeSlots []uint8
	// unsent holds the requests that the goroutine which has set isFlushing will write.
	unsent, spare []byte
	isFlushing    bool
	// isClosed refuses new calls. The socket is closed once none is left.
	isClosed bool
}

func newMultiplexer(secured *tls.Conn) *multiplexer {
	m := &multiplexer{writer: frames.Writer{Connection: secured, Timeout: acknowledgementTimeout}}
	for slot := range uint8(frames.SlotCount) {
		m.freeSlots = append(m.freeSlots, slot)
	}
	return m
}

// reserveCall returns nil if no slot is free, or if the connection is closed.
func (m *multiplexer) reserveCall() (reserved *call, isClosed bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	last := len(m.freeSlots) - 1
	if m.isClosed || last < 0 {
		return nil, m.isClosed
	}
	reserved = calls.Get().(*call)
	reserved.multiplexer, reserved.slot = m, m.freeSlots[last]
	m.calls[reserved.slot], m.freeSlots = reserved, m.freeSlots[:last]
	return reserved, false
}

func (m *multiplexer) hasCalls() bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return len(m.freeSlots) < frames.SlotCount
}

func (m *multiplexer) sendRequest(slot uint8, request workerapi.Request) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	request.MayRedirect = request.MayRedirect && m.hasRedirects
	m.unsent = frames.AppendRequest(m.unsent, slot, request)
	m.flushRequests()
}

// flushRequests requires the mutex, and releases it while it yields and writes.
func (m *multiplexer) flushRequests() {
	if m.isFlushing {
		return
	}
	m.isFlushing = true
	if hasOtherCalls := len(m.freeSlots) < frames.SlotCount-1; hasOtherCalls {
		// The queries that are already runnable add their requests to this write.
		m.mutex.Unlock()
		runtime.Gosched()
		m.mutex.Lock()
	}
	for len(m.unsent) > 0 {
		batch := m.unsent
		m.unsent = m.spare[:0]
		m.mutex.Unlock()
		m.writer.WriteFrames(batch)
		m.mutex.Lock()
		m.spare = batch
	}
	m.isFlushing = false
}

// abandonCall ensures that the reading goroutine no longer uses abandoned.
func (m *multiplexer) abandonCall(abandoned *call) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	switch {
	case m.calls[abandoned.slot] != abandoned:
	case abandoned.isSent && !m.isClosed:
		m.calls[abandoned.slot] = abandonedCall
		m.unsent = frames.AppendRequest(m.unsent, abandoned.slot, workerapi.Request{})
		m.flushRequests()
	default:
		m.freeSlot(abandoned.slot)
	}
}

// freeSlot requires the mutex.
func (m *multiplexer) freeSlot(slot uint8) {
	m.calls[slot], m.freeSlots = nil, append(m.freeSlots, slot)
	m.closeIfDrained()
}

func (m *multiplexer) closeIfDrained() {
	if m.isClosed && len(m.freeSlots) == frames.SlotCount {
		_ = m.writer.Connection.NetConn().Close()
	}
}

// closeAfterCalls lets the calls finish that somebody still waits for.
func (m *multiplexer) closeAfterCalls() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.isClosed = true
	for slot, pending := range m.calls {
		if pending == abandonedCall {
			m.freeSlot(uint8(slot))
		}
	}
	m.closeIfDrained()
}

// readAnswers runs until the connection ends. It calls notify then, and when a full connection gets a free slot.
func (m *multiplexer) readAnswers(notify func()) {
	var header [frames.AnswerHeaderSize]byte
	var err error
	for err == nil {
		var wasFull bool
		if wasFull, err = m.readAnswer(&header); wasFull {
			notify()
		}
	}
	m.closeAfterCalls()
	for slot := range uint8(frames.SlotCount) {
		_, _ = m.finishCall(slot, answer{err: err}) // It does not fail on a closed connection.
	}
	notify()
}

func (m *multiplexer) readAnswer(encoded *[frames.AnswerHeaderSize]byte) (wasFull bool, err error) {
	if _, err := io.ReadFull(m.writer.Connection, encoded[:]); err != nil {
		return false, err
	}
	header, err := frames.DecodeAnswerHeader(encoded)
	if err != nil {
		return false, err
	}
	received := newAnswer(header)
	if _, err := io.ReadFull(m.writer.Connection, received.unread); err != nil {
		return false, err
	}
	return m.finishCall(header.Slot, received)
}

func (m *multiplexer) finishCall(slot uint8, received answer) (wasFull bool, err error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	finished := m.calls[slot]
	switch {
	case finished == nil && m.isClosed:
		return false, nil
	case finished == nil:
		return false, fmt.Errorf("an answer has slot %d, which has no request", slot)
	case finished == abandonedCall:
		received.release()
	default:
		finished.result <- received
	}
	m.freeSlot(slot)
	return len(m.freeSlots) == 1, nil
}
