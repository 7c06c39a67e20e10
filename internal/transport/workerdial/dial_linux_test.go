package workerdial

import (
	"net"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/fathom-archive/chunksched/internal/transport/socket"
)

func TestForwardedConnectionEndsWithItsLink(t *testing.T) {
	for name, request := range map[string]string{"idle": "", "unacknowledged": "request"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var config net.ListenConfig
			config.SetMultipathTCP(false) // Such a socket has no filters.
			listener, err := config.Listen(t.Context(), "tcp", "127.0.0.1:0")
			require.NoError(t, err)
			defer listener.Close()
			connection, err := new(Dialer).DialForCaller(t.Context(), Target{Address: listener.Addr().String()})
			require.NoError(t, err)
			defer connection.Close()
			worker, err := listener.Accept()
			require.NoError(t, err)
			defer worker.Close()
			socket.ControlDescriptor(worker, func(descriptor int) {
				dropAll := &unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET}}
				require.NoError(t, unix.SetsockoptSockFprog(descriptor, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, dropAll))
			})
			_, err = connection.Write([]byte(request))
			require.NoError(t, err)
			require.NoError(t, connection.SetReadDeadline(time.Now().Add(time.Minute)))
			_, err = connection.Read(make([]byte, 1))
			require.ErrorIs(t, err, syscall.ETIMEDOUT)
		})
	}
}

// The host of a computing engine sends no data, but answers the keepalive probes.
func TestForwardedConnectionOutlastsASilentWorker(t *testing.T) {
	t.Parallel()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	connection, err := new(Dialer).DialForCaller(t.Context(), Target{Address: listener.Addr().String()})
	require.NoError(t, err)
	defer connection.Close()
	worker, err := listener.Accept()
	require.NoError(t, err)
	defer worker.Close()
	time.AfterFunc(forwardedLinkTimeout*3/2, func() { _, _ = worker.Write([]byte("answer")) })
	_, err = connection.Read(make([]byte, 1))
	require.NoError(t, err)
}
