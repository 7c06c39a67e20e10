package queryserver

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/transport/socket"
)

var busyGateway, otherGateway = gatewayID{name: "busy"}, gatewayID{name: "other"}

func TestBacklogCountsOnlyWhatDelaysTheResponse(t *testing.T) {
	const rate, size = 2.5e6, 256 << 10
	repeat := func(entry backlogEntry, count int) []backlogEntry { return slices.Repeat([]backlogEntry{entry}, count) }
	var crowd []backlogEntry
	for index := range uint64(32) {
		crowd = append(crowd, backlogEntry{gateway: gatewayID{keyHash: index}, size: size})
	}
	for name, test := range map[string]struct {
		entries  []backlogEntry
		gateway  gatewayID
		expected bool
	}{
		"long downloads":           {repeat(backlogEntry{gateway: busyGateway, size: 1 << 30}, 4), busyGateway, false},
		"many responses":           {repeat(backlogEntry{gateway: busyGateway, size: size}, 13), busyGateway, true},
		"those of another gateway": {repeat(backlogEntry{gateway: busyGateway, size: size}, 100), otherGateway, false},
		"a crowd of gateways":      {crowd, otherGateway, true},
		"queued frames":            {[]backlogEntry{{busyGateway, 13 * size, true}}, busyGateway, true},
	} {
		assert.Equal(t, test.expected, isBacklogged(slices.Values(test.entries), test.gateway, size, rate), name)
	}
}

// startSending returns a meter whose only connection has queuedSize bytes of frames, and sends 1 MB/s.
func startSending(queuedSize int64, isReaderLimited bool) *uplinkMeter {
	meter, startedAt := newUplinkMeter(), time.Now()
	meter.measureSocket = func(*socket.Conn) (state socket.SendState) {
		elapsed := time.Since(startedAt)
		if state.AcknowledgedSize = min(elapsed.Microseconds(), queuedSize); elapsed > 0 {
			state.UnsentSize = queuedSize - state.AcknowledgedSize
		}
		if state.IsBusy = state.UnsentSize > 0; isReaderLimited {
			state.ReaderLimitedTime = elapsed
		}
		return state
	}
	meter.recordWrite(new(socket.Conn), backlogEntry{busyGateway, queuedSize, true}, 0)
	return meter
}

func TestMeterRefusesOnlyDuringALastingBacklog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		meter := startSending(4e6, false)
		require.NoError(t, meter.checkBacklog(busyGateway, 32<<10, true), "a burst is no saturation")
		time.Sleep(time.Second + time.Millisecond)
		assert.ErrorContains(t, meter.checkBacklog(busyGateway, 32<<10, true), "about 1000000 B/s")
		assert.NoError(t, meter.checkBacklog(otherGateway, 1<<20, false))
		time.Sleep(2500 * time.Millisecond)
		assert.NoError(t, meter.checkBacklog(busyGateway, 32<<10, true))
		time.Sleep(2 * time.Second)
		assert.False(t, meter.isSampling)
		assert.Empty(t, meter.senders)
	})
}

func TestSlowReaderIsNoSaturation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		meter := startSending(4e6, true)
		time.Sleep(time.Second)
		assert.NoError(t, meter.checkBacklog(busyGateway, 32<<10, true))
		time.Sleep(5 * time.Second)
	})
}

func TestGatewayWithoutUnsentBytesGetsOneShortRead(t *testing.T) {
	meter := newUplinkMeter()
	meter.measureSocket = func(*socket.Conn) socket.SendState { return socket.SendState{} }
	meter.isSaturated.Store(true)
	// The samples are out of date: the kernel has no unsent byte.
	for index := range uint64(300) {
		stale := socket.SendState{UnsentSize: 1 << 20}
		meter.senders[new(socket.Conn)] = &sender{gateway: gatewayID{keyHash: index}, isShared: true, state: stale}
	}
	assert.NoError(t, meter.checkBacklog(gatewayID{}, 32<<10, true))
	assert.Error(t, meter.checkBacklog(gatewayID{}, 1<<20, false))
}
