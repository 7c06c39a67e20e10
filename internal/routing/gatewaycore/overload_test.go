package gatewaycore_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/routing/gatewaycore"
)

func TestExcessReadsFailAtOnceWhileFewWaitForCapacity(t *testing.T) {
	const readCount = 1000
	fleet := buildFleet(t, 3, 1)
	selector := gatewaycore.NewSelector(fleet, "")
	startRefusedRead := func(seed uint64) *readHarness {
		read := startRead(selector, fleet, seed, 0)
		for range 3 {
			read.finishLast(gatewaycore.Overloaded)
		}
		require.True(t, read.WasRefused())
		return read
	}
	var waiting []*readHarness
	for seed := range uint64(readCount) {
		if read := startRefusedRead(seed); read.err == nil {
			waiting = append(waiting, read)
		}
	}
	assert.InDelta(t, 64+readCount*9/100, len(waiting), 20)
	for _, read := range waiting {
		read.Cancel()
	}
	// The budget is empty, and the parallel reads of one client still wait.
	for seed := range uint64(64) {
		require.NoError(t, startRefusedRead(seed).err)
	}
}
