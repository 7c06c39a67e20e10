package workercore

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

const pacedRate = 16_000_000

func startPacedHolder(t *testing.T) *harness {
	h := newHarness(t, 1<<40, pacedRate)
	h.roundTrip = 20 * time.Millisecond
	h.addCopy(1, baseSize)
	h.startWorker().setState(1, stateListed)
	h.advanceTime(2 * h.settings.Cycle)
	return h
}

func TestPatchWaitsForOneSlotOfARepairAtAnyPhase(t *testing.T) {
	for phase := time.Duration(0); phase < time.Second; phase += 70 * time.Millisecond {
		h := startPacedHolder(t)
		h.assignVersion(3, 100*pacedRate, pb.Reason_REASON_REPAIR)
		h.advanceTime(20*h.settings.Cycle + phase)
		order := newPatchOrder()
		order.Chunk.Patch.Size = 1_000_000
		assert.LessOrEqual(t, h.measureDownload(2, order), h.settings.Cycle/slotsPerCycle+3*h.roundTrip, "phase %s", phase)
	}
}

func TestPacingCostsALongDownloadUnderOneCycle(t *testing.T) {
	measure := func(reason pb.Reason) time.Duration {
		return startPacedHolder(t).measureDownload(3, newOrder(3, 30*pacedRate, reason))
	}
	unpaced := measure(reasonChange)
	assert.Less(t, unpaced, 30*time.Second)
	assert.InDelta(t, unpaced+time.Second/2, measure(reasonBalance), float64(time.Second/2))
}
