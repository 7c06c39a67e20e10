package sitenetwork

import (
	"log"
	"net/netip"
	"os"
	"slices"
	"time"

	"github.com/fathom-archive/chunksched/internal/lab/tun"
)

const (
	// With one queue for each device, a rewrite's parts delayed the other packets by seconds.
	queueCount        = 8
	maxFramesInFlight = 1 << 14
	// destinationOffset is that of an IPv4 packet's destination address.
	destinationOffset = tun.OffloadHeaderSize + 16
)

type frame struct {
	data        []byte
	destination *os.File
	deliverAt   time.Time
}

// Start routes the packets until the process ends.
func (n *Network) Start() {
	for _, host := range n.hosts {
		for queue := range host.queues {
			go func() { log.Fatalf("read the packets of %s: %v", host.Address, n.routeFrames(host, queue)) }()
		}
	}
}

func (n *Network) getDelay(source, destination *Host) time.Duration {
	if source.site == observerSite || destination.site == observerSite {
		return 0
	}
	return n.scenario.GetLatency(source.site, destination.site)
}

func (n *Network) routeFrames(source *Host, queue int) error {
	// Frames with the same delay stay in order.
	framesByDelay := map[time.Duration]chan frame{}
	buffer := make([]byte, tun.MaxFrameSize)
	for {
		size, err := source.queues[queue].Read(buffer)
		if err != nil {
			return err
		}
		isIPv4 := size >= destinationOffset+4 && buffer[tun.OffloadHeaderSize]>>4 == 4
		destination := n.hosts[netip.AddrFrom4([4]byte(buffer[destinationOffset:]))]
		if !isIPv4 || destination == nil {
			continue
		}
		delay := n.getDelay(source, destination)
		if framesByDelay[delay] == nil {
			framesByDelay[delay] = make(chan frame, maxFramesInFlight)
			go deliverFrames(framesByDelay[delay])
		}
		framesByDelay[delay] <- frame{slices.Clone(buffer[:size]), destination.queues[queue], time.Now().Add(delay)}
	}
}

func deliverFrames(frames <-chan frame) {
	for next := range frames {
		time.Sleep(time.Until(next.deliverAt))
		_, _ = next.destination.Write(next.data) // TCP repeats a lost packet.
	}
}
