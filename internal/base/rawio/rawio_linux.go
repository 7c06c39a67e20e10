//go:build amd64 || arm64

package rawio

import (
	"io"
	"net"
	"os"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// WrapConn returns a connection with the same behavior as a *net.TCPConn's Read
// and Write, neither of which may be called concurrently with itself. It returns
// other connections unchanged.
func WrapConn(connection net.Conn) net.Conn {
	tcp, isTCP := connection.(*net.TCPConn)
	if !isTCP {
		return connection
	}
	descriptor, err := tcp.SyscallConn()
	if err != nil {
		return connection
	}
	c := &conn{TCPConn: tcp, descriptor: descriptor}
	c.reading.prepare(unix.SYS_RECVFROM, 0)
	c.writing.prepare(unix.SYS_SENDTO, unix.MSG_NOSIGNAL)
	c.pair.trySend = c.pair.sendOnce
	return c
}

type conn struct {
	*net.TCPConn
	descriptor       syscall.RawConn
	reading, writing operation
	pair             pairOperation
}

// operation holds the arguments and results of tryOnce, so that a call allocates no closure.
type operation struct {
	// tryOnce returns false if the socket is not ready.
	tryOnce func(fd uintptr) bool
	data    []byte
	count   int
	errno   syscall.Errno
}

func (o *operation) prepare(number, flags uintptr) {
	o.tryOnce = func(fd uintptr) bool {
		if number == unix.SYS_SENDTO {
			annotateSend(fd, o.data)
		}
		o.errno = unix.EINTR
		for o.errno == unix.EINTR {
			count, _, errno := unix.RawSyscall6(number, fd, uintptr(unsafe.Pointer(&o.data[0])), uintptr(len(o.data)), flags|unix.MSG_DONTWAIT, 0, 0)
			o.count, o.errno = int(count), errno
		}
		if number == unix.SYS_RECVFROM && o.errno == 0 {
			annotateReceive(fd, o.data[:o.count])
		}
		return o.errno != unix.EAGAIN
	}
}

// runOperation waits in the runtime's poller, which applies the deadlines.
func (c *conn) runOperation(name string, o *operation, poll func(func(uintptr) bool) error, data []byte) (int, error) {
	o.data = data
	err := poll(o.tryOnce)
	o.data = nil
	if wrapped, ok := err.(*net.OpError); ok { //nolint:errorlint // The outermost error is renamed.
		wrapped.Op = name
	}
	switch {
	case err != nil:
		return 0, err
	case o.errno != 0:
		return 0, &net.OpError{Op: name, Net: "tcp", Source: c.LocalAddr(), Addr: c.RemoteAddr(), Err: os.NewSyscallError(name, o.errno)}
	}
	return o.count, nil
}

func (c *conn) Read(buffer []byte) (int, error) {
	if len(buffer) == 0 || len(buffer) > maxSize {
		return c.TCPConn.Read(buffer)
	}
	count, err := c.runOperation("read", &c.reading, c.descriptor.Read, buffer)
	if count == 0 && err == nil {
		return 0, io.EOF
	}
	return count, err
}

func (c *conn) Write(data []byte) (sentCount int, err error) {
	if len(data) > maxSize {
		return c.TCPConn.Write(data)
	}
	for sentCount < len(data) && err == nil {
		var count int
		count, err = c.runOperation("write", &c.writing, c.descriptor.Write, data[sentCount:])
		sentCount += count
	}
	return sentCount, err
}

// pairOperation holds the arguments and the result of one sendmsg.
type pairOperation struct {
	trySend func(fd uintptr) bool
	parts   [2][]byte
	vectors [2]unix.Iovec
	message unix.Msghdr
	count   int
}

// sendOnce never waits, and leaves errors to the next Write.
func (o *pairOperation) sendOnce(fd uintptr) bool {
	for index, part := range o.parts {
		annotateSend(fd, part)
		o.vectors[index] = unix.Iovec{Base: &part[0], Len: uint64(len(part))}
	}
	o.message = unix.Msghdr{Iov: &o.vectors[0], Iovlen: uint64(len(o.vectors))}
	const flags = unix.MSG_NOSIGNAL | unix.MSG_DONTWAIT
	if count, _, errno := unix.RawSyscall(unix.SYS_SENDMSG, fd, uintptr(unsafe.Pointer(&o.message)), flags); errno == 0 {
		o.count = int(count)
	}
	return true
}

// TryWritePair sends as much of first and second as one call can without waiting, and returns that number of bytes.
// The caller writes the rest. It counts as a Write.
func (c *conn) TryWritePair(first, second []byte) (sentCount int) {
	if len(first) == 0 || len(second) == 0 || len(first)+len(second) > maxSize {
		return 0
	}
	o := &c.pair
	o.parts = [2][]byte{first, second}
	_ = c.descriptor.Write(o.trySend) // The next Write repeats an error.
	sentCount = o.count
	*o = pairOperation{trySend: o.trySend}
	return sentCount
}
