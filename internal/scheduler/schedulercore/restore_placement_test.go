package schedulercore_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func TestPausedDownloadsAreNoStallOfAForcedRestore(t *testing.T) {
	h := startRestoreOfDroppedChunk(t, true)
	setPauseDownloads := func(value string) {
		h.apply(&pb.Command{Command: &pb.Command_UpdateSettings{UpdateSettings: &pb.Settings{Values: map[string]string{"pause_downloads": value}}}})
	}
	setPauseDownloads("true")
	h.runFor(30 * time.Minute)
	setPauseDownloads("false")
	h.runFor(time.Minute)
	assert.True(t, h.machine.State().IsRestoring())
}

func TestNewLeaderAwaitsTheFloorOfARestoredChunk(t *testing.T) {
	h := startRestoreOfDroppedChunk(t, false)
	completeDownload := func() {
		for index, worker := range h.workers {
			if replica := h.getVersion().FindReplica(h.getRecord(index)); replica != nil && replica.State == placement.Assigned {
				worker.findings.Complete = []uint64{1}
				break
			}
		}
		h.runFor(10 * time.Second)
	}
	h.runFor(30 * time.Second)
	completeDownload()
	completeDownload()
	require.Equal(t, 2, h.getVersion().CountEligible(placement.Listed))
	h.core.BecomeLeader(1, h.now)
	h.runFor(30 * time.Second)
	require.True(t, h.machine.State().IsRestoring())
	completeDownload()
	assert.False(t, h.machine.State().IsRestoring())
}
