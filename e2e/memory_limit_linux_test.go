package e2e

import (
	"fmt"
	"io"
	"net"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestGatewayStaysWithinItsMemoryLimitUnderSlowClients(t *testing.T) {
	const clientCount, keyCount, memoryLimit = 10_000, 600_000, 1 << 30
	w := newWorkspace(t)
	w.usesCache = true
	gateway := w.startDev("--workers", "3", "--gateways", "1").listNodes("gateway")[0]
	w.runCommand("dataset create events")
	w.putRows(keyCount, 1)
	killNode(t, gateway)
	w.startNode(&gateway, "--memory-limit", "1GiB", "--queue-timeout", "2s")
	waitUntilNodeIsReady(t, gateway)

	var connections []net.Conn
	closeConnections := func() {
		for _, connection := range connections {
			connection.Close()
		}
	}
	defer closeConnections()
	for index := range clientCount {
		// Each answer exceeds the socket buffers, and 100 addresses together can take every share.
		dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 1, byte(1+index%100))}, Timeout: testTimeout}
		dialer.Control = func(_, _ string, raw syscall.RawConn) error {
			return raw.Control(func(descriptor uintptr) {
				_ = syscall.SetsockoptInt(int(descriptor), syscall.SOL_SOCKET, syscall.SO_RCVBUF, 4096)
			})
		}
		connection, err := dialer.Dial("tcp", getAddress(gateway))
		require.NoError(t, err)
		connections = append(connections, connection)
		// The gateway closes the connections above its limit.
		_, _ = fmt.Fprintf(connection, "GET /v1/datasets/events/rows?from=%d HTTP/1.1\r\nHost: gateway\r\n\r\n", index*25)
	}
	answeredCount := 0
	for _, connection := range connections {
		status := make([]byte, len("HTTP/1.1 200"))
		require.NoError(t, connection.SetReadDeadline(time.Now().Add(testTimeout)))
		if _, err := io.ReadFull(connection, status); err == nil && string(status) == "HTTP/1.1 200" {
			answeredCount++
		}
	}
	process, err := procfs.NewProc(gateway.PID)
	require.NoError(t, err)
	status, err := process.NewStatus()
	require.NoError(t, err)
	assert.Less(t, status.VmHWM, uint64(memoryLimit))
	assert.Positive(t, answeredCount)
	t.Logf("%d answers started, with a peak of %d MiB", answeredCount, status.VmHWM>>20)

	closeConnections()
	waitUntil(t, "the gateway answers again", func() bool {
		rows, _, err := fetchRows(gateway, 10)
		return err == nil && rows == buildRows(0, 10, 1)
	})
}
