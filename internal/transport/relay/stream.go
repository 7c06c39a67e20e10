package relay

import (
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/libp2p/go-yamux/v5"
)

var expiredDeadline = time.Unix(1, 0)

// stream gives a yamux stream the behavior that crypto/tls and net/http expect of a TCP connection.
type stream struct {
	inner *yamux.Stream
	// onClose, if not nil, runs once inner has ended after Close.
	onClose   func()
	isRetired atomic.Bool

	mutex        sync.Mutex
	readDeadline time.Time
	// While isConsuming, inner has no read deadline.
	isConsuming, isAwaiting, isClosed bool
	// credit is nil unless this is a relay's end.
	credit *idleCredit
}

// awaitData returns nil once a read will not block.
func (s *stream) awaitData() error {
	s.setAwaiting(true, false)
	_, err := s.inner.Read(nil)
	s.setAwaiting(false, err == nil)
	return s.convertError(err)
}

func (s *stream) setAwaiting(isAwaiting, hasData bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isAwaiting = isAwaiting; hasData && s.credit != nil {
		s.credit.hasReceived = true
		s.reserveWindowLocked()
	}
}

// Read applies the deadline only to the wait. If it expired while yamux sends the window
// update for the consumed bytes, that update would be lost, and the stream would stall.
func (s *stream) Read(buffer []byte) (int, error) {
	if err := s.awaitData(); err != nil {
		return 0, err
	}
	if !s.setConsuming(true) {
		return 0, net.ErrClosed
	}
	count, err := s.inner.Read(buffer)
	s.setConsuming(false)
	return count, s.convertError(err)
}

// setConsuming returns false after Close.
func (s *stream) setConsuming(isConsuming bool) (isOpen bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isConsuming = isConsuming; !s.readDeadline.IsZero() {
		s.applyReadDeadline()
	}
	return !s.isClosed
}

func (s *stream) applyReadDeadline() {
	deadline := s.readDeadline
	if s.isConsuming && !s.isClosed {
		deadline = time.Time{}
	}
	_ = s.inner.SetReadDeadline(deadline) // It never fails.
}

func (s *stream) Write(data []byte) (int, error) {
	count, err := s.inner.Write(data)
	return count, s.convertError(err)
}

// convertError keeps the timeout of a session from looking like an expired deadline, after which a caller would read again.
func (s *stream) convertError(err error) error {
	if err == nil || err == io.EOF { //nolint:errorlint // Readers compare likewise.
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch {
	case s.isClosed:
		return net.ErrClosed
	case err == yamux.ErrTimeout: //nolint:errorlint // A failed session can wrap it.
		return os.ErrDeadlineExceeded
	}
	return errors.New("relay: " + err.Error())
}

// Close never blocks. The other end can still read what has been written, and its writes fail.
func (s *stream) Close() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.closeLocked()
	return nil
}

func (s *stream) closeLocked() {
	if s.isClosed {
		return
	}
	if s.credit != nil {
		s.credit.timer.Stop()
		s.credit.endCredit()
	}
	s.isClosed, s.readDeadline = true, expiredDeadline
	_ = s.inner.SetDeadline(s.readDeadline)
	go func() {
		// They fail only if the stream has already ended.
		_ = s.inner.CloseWrite()
		_ = s.inner.Reset()
		if s.onClose != nil {
			s.onClose()
		}
	}()
}

func (s *stream) SetReadDeadline(deadline time.Time) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isClosed {
		return net.ErrClosed
	}
	s.readDeadline = deadline
	s.applyReadDeadline()
	return nil
}

func (s *stream) SetWriteDeadline(deadline time.Time) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isClosed {
		return net.ErrClosed
	}
	return s.inner.SetWriteDeadline(deadline)
}

func (s *stream) SetDeadline(deadline time.Time) error {
	return errors.Join(s.SetReadDeadline(deadline), s.SetWriteDeadline(deadline))
}

func (s *stream) LocalAddr() net.Addr { return s.inner.LocalAddr() }

func (s *stream) RemoteAddr() net.Addr { return s.inner.RemoteAddr() }
