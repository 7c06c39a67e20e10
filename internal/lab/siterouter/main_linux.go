// Command siterouter delays the packets between sites, for scenarios/sites/local. It creates the
// devices site0, site1 and so on, prints a line, and sends a packet for 10.88.N.x to siteN.
package main

import (
	"fmt"
	"log"
	"os"
	"slices"
	"time"

	"github.com/fathom-archive/chunksched/internal/lab/scenario"
	"github.com/fathom-archive/chunksched/internal/lab/tun"
)

const (
	// With one queue, a rewrite's parts delayed the other packets by seconds.
	queueCount        = 16
	maxFramesInFlight = 1 << 16
	// siteOffset is that of the third byte of an IPv4 packet's destination.
	siteOffset = tun.OffloadHeaderSize + 18
)

type frame struct {
	data      []byte
	deliverAt time.Time
}

func main() {
	if len(os.Args) != 2 {
		log.Fatal("usage: siterouter SCENARIO")
	}
	spec, err := scenario.Load(os.Args[1])
	if err != nil {
		log.Fatal(err)
	}
	failures := make(chan error)
	for range queueCount {
		devices := make([]*os.File, len(spec.Sites))
		for index := range devices {
			if devices[index], err = tun.Open(fmt.Sprintf("site%d", index)); err != nil {
				log.Fatal(err)
			}
		}
		for index, site := range spec.Sites {
			go func() { failures <- routeFrames(devices[index], devices, site.RoundTrips) }()
		}
	}
	fmt.Println("ready")
	log.Fatal(<-failures)
}

func routeFrames(source *os.File, devices []*os.File, roundTrips []time.Duration) error {
	queues := make([]chan frame, len(devices))
	for index, device := range devices {
		queues[index] = make(chan frame, maxFramesInFlight)
		go deliverFrames(queues[index], device)
	}
	buffer := make([]byte, tun.MaxFrameSize)
	for {
		size, err := source.Read(buffer)
		if err != nil {
			return err
		}
		isIPv4 := size > siteOffset && buffer[tun.OffloadHeaderSize]>>4 == 4
		if site := int(buffer[siteOffset]); isIPv4 && site < len(devices) {
			queues[site] <- frame{slices.Clone(buffer[:size]), time.Now().Add(roundTrips[site] / 2)}
		}
	}
}

func deliverFrames(frames <-chan frame, device *os.File) {
	for next := range frames {
		time.Sleep(time.Until(next.deliverAt))
		_, _ = device.Write(next.data) // TCP repeats a lost packet.
	}
}
