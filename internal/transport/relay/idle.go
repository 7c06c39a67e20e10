package relay

import (
	"time"

	"github.com/libp2p/go-yamux/v5"
)

// defaultIdleInterval is the period without data after which a stream counts as idle.
const defaultIdleInterval = time.Second

// idleCredit returns a stream's initial window to the budget while the stream is idle and buffers
// nothing, so that pooled connections displace no working one. The stream's mutex guards it.
type idleCredit struct {
	budget     *windowBudget
	windowSize int64
	timer      *time.Timer
	// hasReceived means that data has arrived since the last check.
	hasReceived bool
	isCredited  bool
}

// newServerStream returns a stream whose window, initially of windowSize bytes, is reserved in budget.
func newServerStream(inner *yamux.Stream, budget *windowBudget, windowSize uint32, onClose func()) *stream {
	s := &stream{inner: inner, onClose: onClose, credit: &idleCredit{budget: budget, windowSize: int64(windowSize)}}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.credit.timer = time.AfterFunc(budget.idleInterval, s.checkIdleness)
	return s
}

// checkIdleness also finds the data that arrives while nobody reads.
func (s *stream) checkIdleness() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isClosed {
		return
	}
	credit := s.credit
	credit.timer.Reset(credit.budget.idleInterval)
	switch {
	case credit.hasReceived:
		credit.hasReceived = false
	case !s.isEmptyLocked():
		s.reserveWindowLocked()
	case !credit.isCredited:
		credit.isCredited = true
		credit.budget.reserved.Add(-credit.windowSize)
	}
}

// isEmptyLocked reports whether the stream is open and has no unread data. It does not block.
func (s *stream) isEmptyLocked() bool {
	if s.isAwaiting || s.isConsuming {
		return s.isAwaiting
	}
	_ = s.inner.SetReadDeadline(expiredDeadline) // It never fails.
	_, err := s.inner.Read(nil)
	s.applyReadDeadline()
	return err == yamux.ErrTimeout //nolint:errorlint // A failed session can wrap it.
}

// reserveWindowLocked ends the credit, and closes the stream if its window no longer fits.
func (s *stream) reserveWindowLocked() {
	if s.credit.endCredit() && !s.credit.budget.canResume() {
		s.closeLocked()
	}
}

// endCredit reports whether the window was credited.
func (c *idleCredit) endCredit() bool {
	wasCredited := c.isCredited
	if c.isCredited = false; wasCredited {
		c.budget.reserved.Add(c.windowSize)
	}
	return wasCredited
}
