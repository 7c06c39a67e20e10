package schedulercore_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// getPhaseSeconds returns the timeline of the change that decideCorrection submits.
func (h *harness) getPhaseSeconds() map[string]float64 {
	const id = 2
	seconds := map[string]float64{}
	for _, phase := range h.core.ListChangePhases(id) {
		seconds[phase.GetName()] = phase.GetSeconds()
	}
	return seconds
}

func TestTimelineAttributesEachWaitToItsPhase(t *testing.T) {
	h := decideCorrection(t)
	seconds := h.getPhaseSeconds()
	require.Contains(t, seconds, "committed")
	require.Less(t, seconds["assigned"], 1.0)
	require.GreaterOrEqual(t, seconds["downloaded"], 1.0, "the workers report their copies after a second")
	require.InDelta(t, seconds["downloaded"], seconds["decided"], 0.2)
	require.InDelta(t, seconds["decided"], seconds["witnessed"], 0.2)
	require.NotContains(t, seconds, "archived")

	number := h.machine.State().Number()
	h.reportHistoryRead(number, 0)
	h.publishCorrection()
	seconds = h.getPhaseSeconds()
	require.InDelta(t, 4, seconds["archived"], 0.2, "the archive was stalled until then")
	require.InDelta(t, seconds["archived"], seconds["published"], 0.2)
	require.InDelta(t, seconds["published"], seconds["released"], 0.2)
	require.NotContains(t, seconds, "served")

	h.reportHistoryRead(h.machine.State().Number(), 0)
	require.InDelta(t, 7, h.getPhaseSeconds()["served"], 0.01)
}

func TestTimelineOfANewLeaderCountsFromTheSubmission(t *testing.T) {
	h := decideCorrection(t)
	h.restartFromCheckpoint()
	require.Empty(t, h.core.ListChangePhases(2))
	h.publishCorrection()
	h.runFor(time.Second)
	seconds := h.getPhaseSeconds()
	require.NotContains(t, seconds, "committed")
	require.Greater(t, seconds["published"], 4.0)
}
