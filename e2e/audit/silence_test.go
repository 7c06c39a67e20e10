package audit

import (
	"errors"
	"fmt"
	"log"
	"net"
	"net/url"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"
)

const faultDrop = "drop"

// hasPrivateNetwork means that the test may change routing rules.
var hasPrivateNetwork bool

// TestMain configures the new network namespace of `go test -exec 'unshare -rn'`, in which no interface is up.
func TestMain(m *testing.M) {
	interfaces, err := net.Interfaces()
	isUp := func(link net.Interface) bool { return link.Flags&net.FlagUp != 0 }
	hasPrivateNetwork = err == nil && len(interfaces) > 0 && !slices.ContainsFunc(interfaces, isUp)
	if hasPrivateNetwork {
		if err := configureNetwork(); err != nil {
			log.Fatal(err)
		}
	}
	m.Run()
}

// configureNetwork routes table 7 to a link whose peer discards every packet. A blackhole route would give the sender an error.
func configureNetwork() error {
	err := runIPCommands(`link set lo up
		link add sink type veth peer name sink-peer
		link set sink-peer up
		link set sink up arp off
		route add default dev sink table 7
		rule add pref 100 lookup local
		rule del pref 0
	`)
	return errors.Join(err, os.WriteFile("/proc/sys/net/ipv4/conf/sink/route_localnet", []byte("1"), 0))
}

func runIPCommands(lines string) error {
	command := exec.Command("ip", "-batch", "-")
	command.Stdin = strings.NewReader(lines)
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("ip -batch: %w: %s", err, output)
	}
	return nil
}

// silenceNodes drops the packets of the nodes' listening ports for duration. Without a private network it pauses the nodes.
func (c *cluster) silenceNodes(duration time.Duration, nodes ...*node) {
	if !hasPrivateNetwork {
		c.injectFault(faultPause, duration, nodes...)
		return
	}
	changeRules := func(verb string) {
		var lines strings.Builder
		for _, n := range nodes {
			address, _ := url.Parse(n.URL)
			for _, direction := range []string{"sport", "dport"} {
				fmt.Fprintf(&lines, "rule %s pref 10 ipproto tcp %s %s lookup 7\n", verb, direction, address.Port())
			}
		}
		c.checkError(runIPCommands(lines.String()))
	}
	start := c.getTime()
	changeRules("add")
	sleepFor(c.ctx, duration)
	changeRules("del")
	c.appendFaults(faultDrop, nodes, start)
}
