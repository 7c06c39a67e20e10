package schedulercore_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/fathom-archive/chunksched/internal/scheduler/placement/placementtest"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func TestNewLeaderKeepsTheArchivesLagAndProblem(t *testing.T) {
	h := newHarness(t, 1)
	h.isArchiveStalled = true
	command := placementtest.NewDatasetCommand(&pb.Dataset{Name: "events"})
	command.UnixMilliseconds = h.readWallClock().UnixMilli()
	h.apply(command)
	h.runFor(time.Minute)
	h.core.BecomeLeader(1, h.now)
	status := h.getStatus().GetArchive()
	assert.NotEmpty(t, status.GetProblem())
	assert.GreaterOrEqual(t, status.GetLagSeconds(), 60.0)
}
