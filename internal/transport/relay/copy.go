package relay

import (
	"net"
	"sync"
)

// copyBuffer fills one frame.
type copyBuffer [maxFrameSize - 12]byte

var copyBuffers = sync.Pool{New: func() any { return new(copyBuffer) }}

// joinConnections returns when either end has closed. A worker that closes first still delivers its answer.
func (s *Server) joinConnections(caller, worker net.Conn) {
	go func() {
		if hasSourceEnded := s.copyBytes(worker, caller); hasSourceEnded {
			_ = worker.Close()
		}
	}()
	s.copyBytes(caller, worker)
}

// copyBytes holds no buffer while a stream is idle, as most pooled connections are.
func (s *Server) copyBytes(destination, source net.Conn) (hasSourceEnded bool) {
	for {
		if multiplexed, isStream := source.(*stream); isStream && multiplexed.awaitData() != nil {
			return true
		}
		buffer := copyBuffers.Get().(*copyBuffer)
		count, readErr := source.Read(buffer[:])
		_, writeErr := destination.Write(buffer[:count])
		copyBuffers.Put(buffer)
		s.byteCount.Add(int64(count))
		if readErr != nil || writeErr != nil {
			return readErr != nil
		}
	}
}
