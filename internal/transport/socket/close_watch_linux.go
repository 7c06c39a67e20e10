package socket

import (
	"context"
	"net"
	"time"

	"golang.org/x/sys/unix"

	"github.com/fathom-archive/chunksched/internal/base/ctxtime"
)

const closePollInterval = 5 * time.Millisecond

// CloseWatch keeps a TCP socket open after its connection's Close, to learn when the peer has answered that.
type CloseWatch struct {
	connection net.Conn
	descriptor int
	isShutDown bool
}

// WatchClose returns nil unless the connection, or the one below its TLS, has a socket of its own. The caller must call Release.
func WatchClose(connection net.Conn) (watch *CloseWatch) {
	for {
		wrapper, isWrapper := connection.(interface{ NetConn() net.Conn })
		if !isWrapper {
			break
		}
		connection = wrapper.NetConn()
	}
	ControlDescriptor(connection, func(descriptor int) {
		if copied, err := unix.FcntlInt(uintptr(descriptor), unix.F_DUPFD_CLOEXEC, 0); err == nil {
			watch = &CloseWatch{connection: connection, descriptor: copied}
		}
	})
	return watch
}

// WaitForPeer returns true if the connection is closed, and the peer has not answered that within timeout.
// An answer follows every packet that the peer has sent before it.
func (w *CloseWatch) WaitForPeer(ctx context.Context, timeout time.Duration) (isUnanswered bool) {
	for deadline := time.Now().Add(timeout); !w.isAnswered(); {
		if time.Now().After(deadline) || !ctxtime.Sleep(ctx, max(closePollInterval, timeout/1000)) {
			return w.isShutDown
		}
	}
	return false
}

func (w *CloseWatch) isAnswered() bool {
	if !w.isShutDown {
		isOpen := false
		if ControlDescriptor(w.connection, func(int) { isOpen = true }); isOpen {
			return false
		}
		// As after a close, the next data resets the connection. It fails only if that has happened.
		_ = unix.Shutdown(w.descriptor, unix.SHUT_RDWR)
		w.isShutDown = true
	}
	info, err := unix.GetsockoptTCPInfo(w.descriptor, unix.IPPROTO_TCP, unix.TCP_INFO)
	return err != nil || info.State != unix.BPF_TCP_FIN_WAIT1
}

// Release accepts nil. After WaitForPeer it resets a closed connection, so that the peer sends nothing later.
func (w *CloseWatch) Release() {
	if w == nil {
		return
	}
	if w.isShutDown {
		_ = unix.SetsockoptLinger(w.descriptor, unix.SOL_SOCKET, unix.SO_LINGER, &unix.Linger{Onoff: 1})
	}
	_ = unix.Close(w.descriptor)
}
