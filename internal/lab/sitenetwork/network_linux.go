// Package sitenetwork runs the hosts of several sites on one Linux machine. Each host is a network
// namespace, and a router in this process delays the packets between them. It needs the program ip.
package sitenetwork

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"runtime"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/fathom-archive/chunksched/internal/lab/scenario"
	"github.com/fathom-archive/chunksched/internal/lab/tun"
)

const (
	deviceName = "site"
	// observerSite is the third address byte of the process's own namespace, which has no delay to any host.
	observerSite = 255
)

// Host is one network namespace. It lasts as long as the process.
type Host struct {
	Address string
	site    int
	// queues are those of its device.
	queues []*os.File
	// calls run on the thread that is in the namespace.
	calls chan func()
}

// Network has the delays of a scenario. The process itself is an observer, which reaches every host without delay.
type Network struct {
	scenario *scenario.Scenario
	hosts    map[netip.Addr]*Host
}

// New must follow Isolate.
func New(spec *scenario.Scenario) (*Network, error) {
	if os.Getenv(isolationVariable) == "" {
		return nil, errors.New("the process shares the machine's network: call Isolate first")
	}
	n := &Network{scenario: spec, hosts: map[netip.Addr]*Host{}}
	return n, errors.Join(spec.CheckRoundTrips(), n.newHost(observerSite).openDevice())
}

func (n *Network) newHost(site int) *Host {
	address := netip.AddrFrom4([4]byte{10, 88, byte(site), 1})
	for n.hosts[address] != nil {
		address = address.Next()
	}
	n.hosts[address] = &Host{Address: address.String(), site: site, calls: make(chan func())}
	return n.hosts[address]
}

// AddHost adds a host at the site of an index. It must precede Start.
func (n *Network) AddHost(site int) (*Host, error) {
	host := n.newHost(site)
	go func() {
		runtime.LockOSThread()
		for call := range host.calls {
			call()
		}
	}()
	return host, host.run(func() error {
		if err := unix.Unshare(unix.CLONE_NEWNET); err != nil {
			return fmt.Errorf("create the network namespace of %s: %w", host.Address, err)
		}
		return host.openDevice()
	})
}

func (h *Host) run(call func() error) error {
	result := make(chan error)
	h.calls <- func() { result <- call() }
	return <-result
}

// openDevice configures the namespace of the calling thread.
func (h *Host) openDevice() error {
	for range queueCount {
		queue, err := tun.Open(deviceName)
		if err != nil {
			return err
		}
		h.queues = append(h.queues, queue)
	}
	// Reno starts like CUBIC, which a namespace may lack.
	if err := os.WriteFile("/proc/sys/net/ipv4/tcp_congestion_control", []byte("reno"), 0); err != nil {
		return err
	}
	command := exec.Command("ip", "-batch", "-")
	command.Stdin = strings.NewReader(
		fmt.Sprintf("link set lo up\naddress add %s/16 dev %[2]s\nlink set %[2]s up\n", h.Address, deviceName),
	)
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("configure the device of %s: %w: %s", h.Address, err, output)
	}
	// Only the machine's root may lengthen the queue. A short one drops the packets of a burst.
	_ = exec.Command("ip", "link", "set", deviceName, "txqueuelen", "30000").Run()
	return nil
}

// StartCommand starts command on the host.
func (h *Host) StartCommand(command *exec.Cmd) error { return h.run(command.Start) }

// Listen opens a TCP port of the host.
func (h *Host) Listen(port int) (listener net.Listener, _ error) {
	err := h.run(func() (err error) {
		listener, err = net.Listen("tcp", fmt.Sprintf("%s:%d", h.Address, port))
		return err
	})
	return listener, err
}
