package admission

import (
	"errors"
	"os"
)

// pollProbe is a pipe whose readiness reaches a goroutine by the same path as a socket's.
type pollProbe struct {
	reader, writer *os.File
	buffer         [1]byte
}

func newPollProbe() (*pollProbe, error) {
	reader, writer, err := os.Pipe()
	return &pollProbe{reader: reader, writer: writer}, err
}

// awaitPoll returns once the runtime has polled the sockets that were ready at the call.
// runtime.Gosched and timers would return before that.
func (p *pollProbe) awaitPoll() error {
	raw, err := p.reader.SyscallConn()
	if err != nil {
		return err
	}
	var writeErr error
	hasWritten := false
	// Read clears the readiness before the first call, and parks if that returns false.
	err = raw.Read(func(uintptr) (isDone bool) {
		if hasWritten {
			return true
		}
		hasWritten = true
		_, writeErr = p.writer.Write(p.buffer[:])
		return writeErr != nil
	})
	if err = errors.Join(err, writeErr); err == nil {
		_, err = p.reader.Read(p.buffer[:])
	}
	return err
}

func (p *pollProbe) close() {
	_ = p.reader.Close()
	_ = p.writer.Close()
}
