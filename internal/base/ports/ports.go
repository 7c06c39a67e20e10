// Package ports reserves loopback ports across the processes of a machine.
package ports

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"strconv"
)

const (
	// LoopbackHost is the host of every reserved address.
	LoopbackHost = "127.0.0.1"

	// Ports are reserved in aligned blocks. The first port of a block is its lock:
	// the owner listens on it, so the kernel arbitrates between the allocators of a
	// machine and releases the block when the owner dies.
	blockSize = 64
	// The range ends below the default ephemeral range of every supported system.
	firstBlock = 10240 / blockSize
	blockCount = 29952/blockSize - firstBlock
)

// Allocator hands out loopback ports that no other Allocator takes while their
// server is down, and that the kernel does not use for outgoing connections.
type Allocator struct {
	locks map[int]net.Listener // by block number
	used  map[int]bool         // by port
	// candidates are the unexamined ports of the locked blocks.
	candidates []int
}

// NewAllocator returns an allocator without reservations.
func NewAllocator() *Allocator {
	return &Allocator{locks: map[int]net.Listener{}, used: map[int]bool{}}
}

// Reclaim reserves an address of an earlier run, and reports whether it was free.
func (a *Allocator) Reclaim(address string) bool {
	_, portText, _ := net.SplitHostPort(address)
	port, err := strconv.Atoi(portText)
	return err == nil && a.lockBlock(port/blockSize) && a.take(port)
}

// Allocate reserves a free address.
func (a *Allocator) Allocate() (string, error) {
	for {
		if len(a.candidates) == 0 && !a.lockFreeBlock() {
			return "", errors.New("no free loopback port from 10240 to 29951")
		}
		port := a.candidates[0]
		a.candidates = a.candidates[1:]
		if a.take(port) {
			return formatAddress(port), nil
		}
	}
}

func (a *Allocator) take(port int) bool {
	if a.used[port] {
		return false
	}
	listener, err := net.Listen("tcp", formatAddress(port))
	if err != nil {
		return false
	}
	a.used[port] = true
	return listener.Close() == nil
}

// lockFreeBlock takes a random block, so that a stopped cluster is likely to
// find its ports free again. It takes a block inside the ephemeral range only if
// the system is configured to leave no other.
func (a *Allocator) lockFreeBlock() bool {
	low, high := readEphemeralRange()
	for _, allowEphemeral := range []bool{false, true} {
		for _, index := range rand.Perm(blockCount) {
			block := firstBlock + index
			isEphemeral := (block+1)*blockSize > low && block*blockSize <= high
			if a.locks[block] == nil && (allowEphemeral || !isEphemeral) && a.lockBlock(block) {
				return true
			}
		}
	}
	return false
}

func (a *Allocator) lockBlock(block int) bool {
	if a.locks[block] != nil {
		return true
	}
	lock, err := net.Listen("tcp", formatAddress(block*blockSize))
	if err != nil {
		return false
	}
	a.locks[block] = lock
	for index := 1; index < blockSize; index++ {
		a.candidates = append(a.candidates, block*blockSize+index)
	}
	return true
}

// Release ends every reservation.
func (a *Allocator) Release() {
	for _, lock := range a.locks {
		_ = lock.Close()
	}
	*a = *NewAllocator()
}

// readEphemeralRange returns the ports of outgoing connections, inclusive.
func readEphemeralRange() (low, high int) {
	text, _ := os.ReadFile("/proc/sys/net/ipv4/ip_local_port_range")
	if _, err := fmt.Sscan(string(text), &low, &high); err != nil {
		return 32768, 65535
	}
	return low, high
}

func formatAddress(port int) string { return net.JoinHostPort(LoopbackHost, strconv.Itoa(port)) }
