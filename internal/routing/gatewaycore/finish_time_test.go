package gatewaycore_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/fathom-archive/chunksched/internal/routing/gatewaycore"
)

// countChoices makes reads of size bytes, one every 15 s, and returns how many each worker has served.
func countChoices(t *testing.T, size int64, isReaderSlow bool) map[uint32]int {
	fleet := buildFleet(t, 3, 1)
	selector, counts := gatewaycore.NewSelector(fleet, ""), map[uint32]int{}
	throughputs := map[uint32]float64{1: 2.5e6, 2: 10e6, 3: 60e6}
	for seed := range uint64(300) {
		read, request := &readHarness{now: time.Duration(seed) * 15 * time.Second}, newRequest(fleet, seed)
		request.Size, request.Deadline = size, read.now+time.Hour
		read.Read = selector.StartRead(request, read, read.now)
		read.now += 50 * time.Millisecond
		read.finishLast(gatewaycore.Succeeded)
		id := read.listWorkerIDs()[0]
		counts[id]++
		elapsed := time.Duration(float64(size) / throughputs[id] * float64(time.Second))
		if isReaderSlow {
			read.CountBufferedBytes(int(size))
		} else {
			read.ObserveTransfer(int(size), elapsed, 0, read.now+elapsed)
		}
		read.Complete(read.now + elapsed)
	}
	return counts
}

func TestLargeReadsPreferTheReplicaThatFinishesFirst(t *testing.T) {
	counts := countChoices(t, 8<<20, false)
	assert.Greater(t, counts[3], 270)
	assert.Less(t, counts[1], 5)
	for _, evenCounts := range []map[uint32]int{countChoices(t, 4<<10, false), countChoices(t, 8<<20, true)} {
		assert.InDelta(t, 100, evenCounts[1], 35)
	}
}
