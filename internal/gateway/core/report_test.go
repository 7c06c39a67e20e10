package core_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	gatewaycore "github.com/fathom-archive/chunksched/internal/gateway/core"
)

func TestSuccessfulProbeIsReportedBeforeTheNextHeartbeat(t *testing.T) {
	fleet := buildFleet(t, 3, 1)
	h := newServingHarness(fleet)
	read := startRead(h.Selector(), fleet, 0, 0)
	refused := read.attempts[0].worker.ID
	read.finishLast(gatewaycore.Unreachable)
	read.finishLast(gatewaycore.Succeeded)
	h.advanceTime(heartbeatInterval)
	sequence := h.getLastReport().Sequence

	h.ProbeFinished(refused, false, h.now)
	h.ProbeFinished(refused+1, true, h.now)
	h.advanceTime(heartbeatInterval / 10)
	assert.Equal(t, sequence, h.getLastReport().Sequence, "neither result changes the report")

	h.ProbeFinished(refused, true, h.now)
	for range 2 {
		h.advanceTime(heartbeatInterval / 10)
		assert.Equal(t, sequence+1, h.getLastReport().Sequence)
		assert.Empty(t, h.getLastReport().UnreachableWorkers)
	}
}
