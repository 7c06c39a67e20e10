package nat

import (
	"flag"
	"fmt"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	// The import makes go test discard cached results when the binary changes.
	"github.com/fathom-archive/chunksched/internal/base/childprocess"
	_ "github.com/fathom-archive/chunksched/internal/cli"
	"github.com/fathom-archive/chunksched/internal/lab/testenv"
)

const (
	// binaryVariable is set in the process that runs one test in its own namespace, the hub.
	binaryVariable = "CHUNKSCHED_NAT_TEST_BINARY"
	// hubAddress has the schedulers, the origin and the clients. It is public, and reserved for documentation.
	hubAddress                = "198.51.100.1"
	testTimeout, pollInterval = 2 * time.Minute, 50 * time.Millisecond
)

var binaryPath, isInHub = os.LookupEnv(binaryVariable)

func TestMain(m *testing.M) {
	if !isInHub {
		directory, err := os.MkdirTemp("", "chunksched-nat-")
		if err != nil {
			log.Fatal(err)
		}
		defer os.RemoveAll(directory)
		binaryPath = filepath.Join(directory, "chunksched")
		if output, err := exec.Command("go", "build", "-o", binaryPath, "../../cmd/chunksched").CombinedOutput(); err != nil {
			log.Panicf("go build: %v\n%s", err, output)
		}
	}
	m.Run()
}

// runInHub runs body in a new process whose namespace has no route to any other host.
func runInHub(t *testing.T, body func(hub *host)) {
	if isInHub {
		hub := &host{t: t, pid: os.Getpid(), address: hubAddress}
		hub.runScript("ip link set lo up; ip address add %s/32 dev lo; echo 1 >/proc/sys/net/ipv4/ip_forward", hubAddress)
		hub.runScript("nft 'add table ip filter; add chain ip filter links { type filter hook forward priority 0; }'")
		body(hub)
		return
	}
	t.Parallel()
	if output, err := exec.Command("unshare", "-rn", "sh", "-ec", "nsenter -V; ip link set lo up; nft add table ip nat").CombinedOutput(); err != nil {
		testenv.SkipUnlessRequired(t, "cannot create a network namespace with nftables: %v: %s", err, output)
	}
	pattern := "^" + strings.ReplaceAll(regexp.QuoteMeta(t.Name()), "/", "$/^") + "$"
	child := exec.Command("unshare", "-rn", os.Args[0], "-test.v", "-test.run", pattern, "-measure="+flag.Lookup("measure").Value.String())
	child.Env, child.SysProcAttr = append(os.Environ(), binaryVariable+"="+binaryPath), childprocess.NewAttributes()
	output, err := child.CombinedOutput()
	t.Logf("%s", output)
	require.NoError(t, err)
	require.Contains(t, string(output), "--- PASS: "+t.Name())
}

// host is a network namespace.
type host struct {
	t       *testing.T
	pid     int
	address string
	// linkCount is the number of links that the hub has.
	linkCount int
}

func (h *host) newCommand(argv ...string) *exec.Cmd {
	command := exec.Command("nsenter", append([]string{"--net", "--target", fmt.Sprint(h.pid)}, argv...)...)
	command.SysProcAttr = childprocess.NewAttributes()
	return command
}

func (h *host) runScript(format string, values ...any) {
	h.t.Helper()
	script := fmt.Sprintf(format, values...)
	output, err := h.newCommand("sh", "-ec", script).CombinedOutput()
	require.NoError(h.t, err, "%s\n%s", script, output)
}

func killProcess(command *exec.Cmd) {
	_ = command.Process.Kill()
	_ = command.Wait()
}

func (h *host) createNamespace(address string) *host {
	holder := h.newCommand("unshare", "--net", "sh", "-c", "ip link set lo up; echo; exec sleep 3600")
	output, err := holder.StdoutPipe()
	require.NoError(h.t, err)
	require.NoError(h.t, holder.Start())
	h.t.Cleanup(func() { killProcess(holder) })
	_, err = output.Read(make([]byte, 1))
	require.NoError(h.t, err)
	return &host{t: h.t, pid: holder.Process.Pid, address: address}
}

// createLink gives the hub the device hubDevice, whose other end is "wan" in the namespace of pid.
type createLink func(hub *host, hubDevice string, pid int)

func createVirtualEthernet(hub *host, hubDevice string, pid int) {
	hub.runScript("ip link add %s type veth peer name wan netns %d", hubDevice, pid)
}

// addHost returns a host with a public address in a subnet of its own, which the hub routes.
func (h *host) addHost(connect createLink) *host {
	h.linkCount++
	subnet, device := fmt.Sprint("198.18.", h.linkCount), fmt.Sprint("link", h.linkCount)
	added := h.createNamespace(subnet + ".2")
	connect(h, device, added.pid)
	h.runScript("ip address add %s.1/24 dev %s; ip link set %[2]s up", subnet, device)
	added.runScript("ip address add %s.2/24 dev wan; ip link set wan up; ip route add default via %[1]s.1", subnet)
	return added
}

// addHome returns a machine behind a router that masquerades, and drops the connections from outside. All have one private address.
func (h *host) addHome(connect createLink) (machine, router *host) {
	router, machine = h.addHost(connect), h.createNamespace("192.168.1.2")
	router.runScript(`ip link add lan type veth peer name eth netns %d; ip address add 192.168.1.1/24 dev lan; ip link set lan up
		echo 1 >/proc/sys/net/ipv4/ip_forward
		nft 'add table ip nat; add chain ip nat outbound { type nat hook postrouting priority 100; }; add rule ip nat outbound oifname wan masquerade random
			add chain ip nat inbound { type nat hook prerouting priority -100; }
			add chain ip nat local { type filter hook input priority 0; }; add rule ip nat local iifname wan drop'`, machine.pid)
	machine.runScript("ip address add 192.168.1.2/24 dev eth; ip link set eth up; ip route add default via 192.168.1.1")
	return machine, router
}

// changeAddress gives a router another public address, which ends its mappings without a packet to either end.
func (h *host) changeAddress() {
	separator := strings.LastIndex(h.address, ".")
	subnet := h.address[:separator]
	h.linkCount++
	h.address = fmt.Sprint(subnet, ".", 2+h.linkCount)
	h.runScript("ip address flush dev wan; ip address add %s/24 dev wan; ip route add default via %s.1", h.address, subnet)
}

func waitUntil(t *testing.T, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(testTimeout); !condition(); time.Sleep(pollInterval) {
		require.True(t, time.Now().Before(deadline), "timed out waiting until %s", description)
	}
}
