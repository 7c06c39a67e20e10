//go:build linux

package history

import (
	"context"
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// clientName stands for every process that is no node.
const clientName = "client"

const proxyBufferSize = 32 << 10

// partition reports whether the bytes from sender to receiver are held back. As in TCP, they arrive once it ends.
type partition func(sender, receiver string) bool

func isolateNodes(names ...string) partition {
	return func(sender, receiver string) bool {
		return slices.Contains(names, sender) != slices.Contains(names, receiver)
	}
}

func separateNodes(first, second string) partition {
	return func(sender, receiver string) bool {
		return sender == first && receiver == second || sender == second && receiver == first
	}
}

func isolateFromRole(name, role string) partition {
	return func(sender, receiver string) bool {
		return sender == name && strings.HasPrefix(receiver, role) || receiver == name && strings.HasPrefix(sender, role)
	}
}

func isolateFromSchedulers(name string) partition { return isolateFromRole(name, roleScheduler) }

func (c *cluster) startPartition(rule partition) (endPartition func()) {
	c.partitions.Store(&rule, nil)
	return func() { c.partitions.Delete(&rule) }
}

func (c *cluster) isPartitioned(getSender, getReceiver func() string) bool {
	for rule := range c.partitions.Range {
		if (*rule.(*partition))(getSender(), getReceiver()) {
			return true
		}
	}
	return false
}

// startProxy returns an address that forwards to target. With delaysRequests, some connections stall
// in mid-request for longer than the CLI waits, so that the request arrives after its retry.
func (c *cluster) startProxy(target *node, delaysRequests bool) string {
	listener, err := net.Listen("tcp4", "127.0.0.1:0")
	require.NoError(c.t, err)
	context.AfterFunc(c.ctx, func() { listener.Close() })
	go func() {
		for {
			inbound, err := listener.Accept()
			if err != nil {
				return
			}
			delayedReadIndex := -1
			if delaysRequests && rand.IntN(12) == 0 {
				delayedReadIndex = 2 + rand.IntN(10)
			}
			go c.forwardConnection(inbound, target, delayedReadIndex)
		}
	}()
	return listener.Addr().String()
}

func (c *cluster) forwardConnection(inbound net.Conn, target *node, delayedReadIndex int) {
	defer inbound.Close()
	outbound, err := net.Dial("tcp4", target.listenAddress)
	if err != nil {
		return
	}
	defer outbound.Close()
	getSource, getTarget := sync.OnceValue(func() string { return c.findDialer(inbound) }), func() string { return target.name }
	target.connections.Store(inbound, nil)
	defer target.connections.Delete(inbound)
	if target.isForging.Load() {
		inbound, outbound, err = c.interceptAnswers(inbound, outbound, target)
	} else if target.isRelay && c.hasRewrites && strings.HasPrefix(getSource(), roleWorker) {
		worker := c.findWorker(getSource())
		worker.connections.Store(inbound, nil)
		defer worker.connections.Delete(inbound)
		inbound, outbound, err = c.interceptSession(inbound, outbound, worker, target)
	}
	if err != nil {
		return
	}
	// The arguments of the earlier calls were the connections below the interception.
	defer inbound.Close()
	defer outbound.Close()
	go func() {
		c.copyBytes(inbound, outbound, getTarget, getSource, -1, c.newResponseMeter(getSource, target.name))
		inbound.Close()
	}()
	c.copyBytes(outbound, inbound, getSource, getTarget, delayedReadIndex, func(int) {})
}

func (c *cluster) copyBytes(destination, source net.Conn, getSender, getReceiver func() string, delayedReadIndex int, countBytes func(int)) {
	buffer := make([]byte, proxyBufferSize)
	for index := 0; ; index++ {
		isDelayed := index == delayedReadIndex
		if isDelayed {
			// The next read then returns a whole request, without its later cancellation.
			sleepFor(c.ctx, 100*time.Millisecond)
		}
		size, err := source.Read(buffer)
		countBytes(size)
		c.waitForUplink(getSender, getReceiver, size)
		if isDelayed {
			sleepFor(c.ctx, 2*time.Second+rand.N(5*time.Second))
		}
		for c.isPartitioned(getSender, getReceiver) && sleepFor(c.ctx, pollInterval) {
			isDelayed = isDelayed || getSender() == clientName
		}
		if _, writeErr := destination.Write(buffer[:size]); err != nil || writeErr != nil {
			return
		}
		if isDelayed {
			// The server gets time to act before it learns that the client has left.
			sleepFor(c.ctx, 300*time.Millisecond)
		}
	}
}

// findDialer returns the name of the node whose process holds the other end of connection.
func (c *cluster) findDialer(connection net.Conn) string {
	inode, err := findSocketInode(connection.RemoteAddr().(*net.TCPAddr), connection.LocalAddr().(*net.TCPAddr))
	c.checkError(err)
	for _, n := range c.listNodes() {
		paths, _ := filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", n.pid.Load()))
		for _, path := range paths {
			if link, _ := os.Readlink(path); link == fmt.Sprintf("socket:[%d]", inode) {
				return n.name
			}
		}
	}
	return clientName
}

// findSocketInode sends one inet_diag_req_v2 of sock_diag(7). It returns 0 for a closed socket.
func findSocketInode(local, remote *net.TCPAddr) (uint32, error) {
	descriptor, err := unix.Socket(unix.AF_NETLINK, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, unix.NETLINK_SOCK_DIAG)
	if err != nil {
		return 0, err
	}
	defer unix.Close(descriptor)
	request, response := make([]byte, unix.SizeofNlMsghdr+56), make([]byte, 4096)
	binary.NativeEndian.PutUint32(request, uint32(len(request)))
	binary.NativeEndian.PutUint16(request[4:], unix.SOCK_DIAG_BY_FAMILY)
	binary.NativeEndian.PutUint16(request[6:], unix.NLM_F_REQUEST)
	copy(request[unix.SizeofNlMsghdr:], []byte{unix.AF_INET, unix.IPPROTO_TCP})
	socketID := request[unix.SizeofNlMsghdr+8:]
	binary.BigEndian.PutUint16(socketID, uint16(local.Port))
	binary.BigEndian.PutUint16(socketID[2:], uint16(remote.Port))
	copy(socketID[4:], local.IP.To4())
	copy(socketID[20:], remote.IP.To4())
	binary.NativeEndian.PutUint64(socketID[40:], math.MaxUint64) // INET_DIAG_NOCOOKIE
	if _, err := unix.Write(descriptor, request); err != nil {
		return 0, err
	}
	if _, err := unix.Read(descriptor, response); err != nil || binary.NativeEndian.Uint16(response[4:]) == unix.NLMSG_ERROR {
		return 0, err
	}
	const inodeOffset = unix.SizeofNlMsghdr + 68
	return binary.NativeEndian.Uint32(response[inodeOffset:]), nil
}

// Without this, every connection would count as a client's, and most partitions would have no effect.
func TestProxyIdentifiesDialer(t *testing.T) {
	listener, err := net.Listen("tcp4", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	outbound, err := net.Dial("tcp4", listener.Addr().String())
	require.NoError(t, err)
	defer outbound.Close()
	inbound, err := listener.Accept()
	require.NoError(t, err)
	defer inbound.Close()
	c := &cluster{t: t, workers: []*node{{name: "worker-1"}}}
	c.ctx, c.abort = context.WithCancel(t.Context())
	require.Equal(t, clientName, c.findDialer(inbound))
	c.workers[0].pid.Store(int64(os.Getpid()))
	require.Equal(t, "worker-1", c.findDialer(inbound))
}
