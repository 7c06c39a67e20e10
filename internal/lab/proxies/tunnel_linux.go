package main

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// This file delays IP packets. A delaying TCP proxy would hide the round trip from the kernel, and so from the gateway.

// namespaceVariable is set for the process that rerunInNamespace starts.
const namespaceVariable = "CHUNKSCHED_PROXIES_NAMESPACE"

// rerunInNamespace repeats the command line in new user and network namespaces.
func rerunInNamespace(ctx context.Context) error {
	command := exec.CommandContext(ctx, "/proc/self/exe", os.Args[1:]...)
	command.Env, command.Stdout, command.Stderr = append(os.Environ(), namespaceVariable+"=1"), os.Stdout, os.Stderr
	command.Cancel = func() error { return command.Process.Signal(os.Interrupt) }
	command.SysProcAttr = &syscall.SysProcAttr{
		Cloneflags:  syscall.CLONE_NEWUSER | syscall.CLONE_NEWNET,
		UidMappings: []syscall.SysProcIDMap{{HostID: os.Getuid(), Size: 1}}, GidMappings: []syscall.SysProcIDMap{{HostID: os.Getgid(), Size: 1}},
	}
	return command.Run()
}

// runWithDistantHost calls run in a network namespace in which distantHost is 127.0.0.1, roundTrip away.
func runWithDistantHost(ctx context.Context, roundTrip time.Duration, run func() error) error {
	if os.Getenv(namespaceVariable) == "" {
		return rerunInNamespace(ctx)
	}
	descriptor, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	if err != nil {
		return fmt.Errorf("open /dev/net/tun: %w", err)
	}
	request, _ := unix.NewIfreq("delay") // The name is short enough.
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
	if err := unix.IoctlIfreq(descriptor, unix.TUNSETIFF, request); err != nil {
		return fmt.Errorf("create a tunnel: %w", err)
	}
	tunnel := os.NewFile(uintptr(descriptor), "tunnel")
	defer tunnel.Close()
	output, err := exec.CommandContext(ctx, "sh", "-ec", `ip link set lo up; ip link set delay up mtu 65535 txqueuelen 10000
		echo 1 > /proc/sys/net/ipv4/conf/all/route_localnet
		ip route add table local `+distantHost+` dev delay src 127.0.0.1`).CombinedOutput()
	if err != nil {
		return fmt.Errorf("configure the tunnel: %w: %s", err, output)
	}
	go reflectPackets(tunnel, roundTrip/2)
	return run()
}

// reflectPackets returns each IPv4 packet after delay, with its addresses swapped, which keeps its checksums.
func reflectPackets(tunnel *os.File, delay time.Duration) {
	type delayedPacket struct {
		data  []byte
		dueAt time.Time
	}
	queue := make(chan delayedPacket, 1<<16)
	defer close(queue)
	go func() {
		for packet := range queue {
			time.Sleep(time.Until(packet.dueAt))
			_, _ = tunnel.Write(packet.data) // TCP repeats a lost packet.
		}
	}()
	for buffer := make([]byte, 1<<16); ; {
		size, err := tunnel.Read(buffer)
		if err != nil {
			return
		}
		if isIPv4 := buffer[0]>>4 == 4; isIPv4 {
			queue <- delayedPacket{slices.Concat(buffer[:12], buffer[16:20], buffer[12:16], buffer[20:size]), time.Now().Add(delay)}
		}
	}
}
