package nat

import (
	"crypto/rand"
	"flag"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

var isMeasuring = flag.Bool("measure", false, "compare relayed and direct reads")

// linkModel is the link of a home, or of a gateway.
type linkModel struct {
	roundTrip      time.Duration
	bytesPerSecond float64
}

// createLink passes packets between two TUN devices, because the kernel may lack netem.
func (m linkModel) createLink(hub *host, hubDevice string, pid int) {
	if m == (linkModel{}) {
		createVirtualEthernet(hub, hubDevice, pid)
		return
	}
	near, far := openTUN(hub.t, hubDevice), openTUN(hub.t, "wan")
	hub.runScript("ip link set %s txqueuelen 10000; ip link set wan txqueuelen 10000 netns %d", hubDevice, pid)
	go m.passPackets(near, far)
	go m.passPackets(far, near)
}

func openTUN(t *testing.T, name string) *os.File {
	descriptor, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	require.NoError(t, err)
	request, err := unix.NewIfreq(name)
	require.NoError(t, err)
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI | unix.IFF_VNET_HDR)
	require.NoError(t, unix.IoctlIfreq(descriptor, unix.TUNSETIFF, request))
	require.NoError(t, unix.IoctlSetInt(descriptor, unix.TUNSETOFFLOAD, unix.TUN_F_CSUM|unix.TUN_F_TSO4))
	device := os.NewFile(uintptr(descriptor), name)
	t.Cleanup(func() { _ = device.Close() })
	return device
}

// passPackets drops a packet that would queue for over 100 ms.
func (m linkModel) passPackets(source, destination *os.File) {
	type packet struct {
		data      []byte
		deliverAt time.Time
	}
	inFlight := make(chan packet, 1<<16)
	defer close(inFlight)
	go func() {
		for next := range inFlight {
			time.Sleep(time.Until(next.deliverAt))
			_, _ = destination.Write(next.data) // TCP repeats a lost packet.
		}
	}()
	var freeAt time.Time
	for buffer := make([]byte, 1<<17); ; {
		size, err := source.Read(buffer)
		if err != nil {
			return
		}
		if queueDelay := max(time.Until(freeAt), 0); queueDelay <= 100*time.Millisecond {
			freeAt = time.Now().Add(queueDelay + time.Duration(float64(size)/m.bytesPerSecond*float64(time.Second)))
			inFlight <- packet{slices.Clone(buffer[:size]), freeAt.Add(m.roundTrip / 2)}
		}
	}
}

// TestRelayedReads compares two workers of one home, of which one has a forwarded port.
func TestRelayedReads(t *testing.T) {
	if !*isMeasuring {
		t.Skip("it needs -measure, and a quiet machine")
	}
	for name, test := range map[string]struct {
		home, reader linkModel
		size         int
	}{
		"20ms_100Mbit":         {home: linkModel{20 * time.Millisecond, 12.5e6}, size: 24 << 20},
		"100ms_1Gbit":          {home: linkModel{100 * time.Millisecond, 125e6}, size: 64 << 20},
		"20ms_1Gbit_far_relay": {home: linkModel{20 * time.Millisecond, 125e6}, reader: linkModel{80 * time.Millisecond, 125e6}, size: 64 << 20},
		"unlimited":            {size: 256 << 20},
	} {
		t.Run(name, func(t *testing.T) {
			runInHub(t, func(hub *host) { measureReads(hub, test.home, test.reader, test.size) })
		})
	}
}

func measureReads(hub *host, homeLink, readerLink linkModel, size int) {
	t, c := hub.t, startCluster(hub, "pause_rebalance=true")
	machine, router := hub.addHome(homeLink.createLink)
	router.runScript("nft add rule ip nat inbound tcp dport 7401 dnat to %s", machine.address)
	gateways := []*node{c.startGateway(hub, "relay", "--relay-listen :7403"), c.startGateway(hub.addHost(readerLink.createLink), "other", "")}
	if readerLink != (linkModel{}) {
		// The client's link to the gateway must not be the delayed one.
		hub.runScript("ip link add client type veth peer name client netns %d; ip address add 198.19.0.1/24 dev client; ip link set client up", gateways[1].host.pid)
		gateways[1].host.runScript("ip address add 198.19.0.2/24 dev client; ip link set client up; ip route add 198.19.0.1 dev client")
		hub.runScript("ip route add %s dev client src 198.19.0.1 table 7; ip rule add ipproto tcp dport 8000-8999 to %[1]s table 7", gateways[1].host.address)
	}
	data := make([]byte, size)
	paths := map[string]string{}
	for index, kind := range []string{"direct", "relayed"} {
		flags := map[string]string{"direct": "--listen :7401 --advertise-address " + router.address}[kind]
		if index > 0 {
			// The first worker must have no room for the second chunk.
			flags += " --capacity 2GB"
		} else {
			flags += fmt.Sprintf(" --capacity %dB", size*3/2)
		}
		c.startWorker(machine, kind, flags)
		c.waitForWorkers(index + 1)
		_, _ = rand.Read(data)
		require.NoError(t, os.WriteFile(filepath.Join(c.directory, "chunk.bin"), data, 0o600))
		c.runCommand("dataset create %s --replicas 1", kind)
		c.runCommand("dataset set %s --parts=false", kind)
		c.runCommand("chunk put %s chunk.bin --range 0:1 --format opaque --wait", kind)
		require.Equal(t, [][]string{{kind}}, c.listHolders(kind))
		var list strings.Builder
		err := gateways[0].fetch("/v1/datasets/"+kind+"/chunks", &list)
		require.NoError(t, err)
		_, path, _ := strings.Cut(list.String(), gateways[0].address)
		paths[kind], _, _ = strings.Cut(path, `"`)
	}
	for _, gateway := range gateways {
		latencies, rates := map[string][]string{}, map[string][]string{}
		for range 4 {
			for _, kind := range []string{"direct", "relayed"} {
				var samples []time.Duration
				for range 11 {
					samples = append(samples, gateway.timeRead(paths[kind], "bytes=0-4095"))
				}
				duration := gateway.timeRead(paths[kind], fmt.Sprint("bytes=0-", size-1))
				latencies[kind] = append(latencies[kind], fmt.Sprintf("%.2f", slices.Sorted(slices.Values(samples))[5].Seconds()*1e3))
				rates[kind] = append(rates[kind], fmt.Sprintf("%.1f", float64(size)/duration.Seconds()/1e6))
			}
		}
		t.Logf("%s at %s: ms for 4 KiB %v; MB/s %v", t.Name(), gateway.name, latencies, rates)
	}
}

func (n *node) timeRead(path, byteRange string) time.Duration {
	t := n.cluster.t
	request, err := http.NewRequest(http.MethodGet, "http://"+n.address+path, nil)
	require.NoError(t, err)
	request.Header.Set("Range", byteRange)
	startedAt := time.Now()
	response, err := httpClient.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	require.Equal(t, http.StatusPartialContent, response.StatusCode)
	_, err = io.CopyBuffer(struct{ io.Writer }{io.Discard}, response.Body, make([]byte, 256<<10))
	require.NoError(t, err)
	return time.Since(startedAt)
}
