package worker

import (
	"net"
	"os"
	"os/exec"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/lab/tun"
)

// A connection to remoteAddress crosses the emulated link, and reaches a listener on localAddress.
const localAddress, remoteAddress = "192.0.2.1", "192.0.2.2"

// The link records the packets from ports up to maxServerPort.
const maxServerPort = 1023

// emulatedLink delays, shapes and drops IP packets on a TUN device, so that the kernel's TCP,
// with its slow start and its windows, runs as over a long distance.
type emulatedLink struct {
	device *os.File
	// roundTrip is a time.Duration.
	roundTrip      atomic.Int64
	bytesPerSecond float64

	mutex    sync.Mutex
	arrivals []arrival
}

type packet struct {
	data      []byte
	deliverAt time.Time
}

type arrival struct {
	at          time.Time
	payloadSize int
}

func startLink(b *testing.B, roundTrip time.Duration, bytesPerSecond float64) *emulatedLink {
	interfaces, err := net.Interfaces()
	require.NoError(b, err)
	if len(interfaces) > 1 {
		b.Skip("needs a network namespace of its own: go test -exec 'unshare -rn'")
	}
	device, err := tun.Open("link0")
	require.NoError(b, err)
	link := &emulatedLink{device: device, bytesPerSecond: bytesPerSecond}
	link.setRoundTrip(roundTrip)
	b.Cleanup(func() { link.device.Close() })
	script := "ip link set lo up && ip address add " + localAddress + "/24 dev link0 && ip link set link0 txqueuelen 10000 up"
	output, err := exec.Command("sh", "-c", script).CombinedOutput()
	require.NoError(b, err, "%s", output)
	go link.receivePackets()
	return link
}

func (l *emulatedLink) setRoundTrip(roundTrip time.Duration) { l.roundTrip.Store(int64(roundTrip)) }

func (l *emulatedLink) receivePackets() {
	const maxQueueDelay, maxPacketsInFlight = 100 * time.Millisecond, 1 << 16
	var freeAt [2]time.Time
	var directions [2]chan packet
	for index := range directions {
		directions[index] = make(chan packet, maxPacketsInFlight)
		defer close(directions[index])
		go l.deliverPackets(directions[index], index == 1)
	}
	buffer := make([]byte, tun.MaxFrameSize)
	for {
		size, err := l.device.Read(buffer)
		if err != nil {
			return
		}
		frame := slices.Clone(buffer[:size])
		data := frame[tun.OffloadHeaderSize:]
		if isIPv4 := data[0] == 0x45; !isIPv4 {
			continue
		}
		// Swapping the two addresses leaves every checksum valid.
		source := [4]byte(data[12:])
		copy(data[12:], data[16:20])
		copy(data[16:], source[:])
		direction, now := 0, time.Now()
		if sourcePort := int(data[20])<<8 | int(data[21]); sourcePort <= maxServerPort {
			direction = 1
		}
		queueDelay := max(0, freeAt[direction].Sub(now))
		if queueDelay <= maxQueueDelay {
			freeAt[direction] = now.Add(queueDelay + time.Duration(float64(size)/l.bytesPerSecond*1e9))
			directions[direction] <- packet{frame, freeAt[direction].Add(time.Duration(l.roundTrip.Load()) / 2)}
		}
	}
}

func (l *emulatedLink) deliverPackets(packets <-chan packet, isRecorded bool) {
	const headerSize = tun.OffloadHeaderSize + 52 // IPv4, and TCP with timestamps.
	var deliverAt time.Time
	for next := range packets {
		// Packets stay in order when the round trip falls.
		if next.deliverAt.After(deliverAt) {
			deliverAt = next.deliverAt
		}
		time.Sleep(time.Until(deliverAt))
		_, _ = l.device.Write(next.data) // TCP repeats a lost packet.
		if isRecorded {
			l.mutex.Lock()
			l.arrivals = append(l.arrivals, arrival{deliverAt, max(0, len(next.data)-headerSize)})
			l.mutex.Unlock()
		}
	}
}

// findPeakBytes returns the most TCP payload that the origin has delivered within any window.
func (l *emulatedLink) findPeakBytes(window time.Duration) (peak int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	var sum, oldest int
	for _, newest := range l.arrivals {
		sum += newest.payloadSize
		for newest.at.Sub(l.arrivals[oldest].at) >= window {
			sum -= l.arrivals[oldest].payloadSize
			oldest++
		}
		peak = max(peak, sum)
	}
	return peak
}
