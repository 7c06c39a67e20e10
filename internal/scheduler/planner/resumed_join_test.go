package planner_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func TestJoinOfAReplacedVersionResumesOnlyIfAQueryNeedsIt(t *testing.T) {
	h, version := newEngineHarness(t)
	for _, worker := range listWorkers(version, placement.Assigned)[:2] {
		h.RunCycle(h.NewOperation(placement.OpRecordComplete, version, worker))
	}
	// During a pause, a change does not wait for the join.
	h.SetSetting("pause_downloads", "true")
	status, err := h.Submit(&pb.ChangeRequest{Replace: []*pb.KeyRange{{Start: 0, End: 10}}, BasedOn: new(h.Number())})
	require.NoError(t, err)
	h.runUntilVisible(4, h.PendingChange(status.GetId()))
	h.runCycles(5)
	require.Equal(t, catalog.Replaced, version.Phase())
	require.Len(t, listWorkers(version, placement.Retired), 2)
	require.Empty(t, listWorkers(version, placement.Assigned))

	h.planner.ObserveReads(&pb.GatewayReport{Name: "gateway", UnservedVersions: []uint64{version.ID()}}, h.now)
	h.runUntil(5, func() bool { return len(listWorkers(version, placement.Assigned)) > 0 })
	h.changeLeader()
	h.runUntil(20, func() bool { return len(listWorkers(version, placement.Retired)) == 3 })
	h.runCycles(2)
	assert.Empty(t, listWorkers(version, placement.Assigned))
	h.SetSetting("pause_downloads", "false")
	h.runCycles(60)
	assert.NoError(t, h.planner.CheckSettled())
}

func TestJoinForEnginesYieldsToNoLaterCorrection(t *testing.T) {
	h, version := newEngineHarness(t)
	// At this floor, the harness's fleet counts as small.
	h.SetFloor(4)
	formerJoiners := listWorkers(version, placement.Assigned)
	var reason pb.Reason
	h.runUntil(20, func() bool {
		for replica := range version.Replicas() {
			if !slices.Contains(formerJoiners, replica.Worker()) {
				reason = replica.Reason()
			}
		}
		return reason != pb.Reason_REASON_UNSPECIFIED
	})
	assert.Equal(t, pb.Reason_REASON_CHANGE, reason)
}
