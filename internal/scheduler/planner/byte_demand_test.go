package planner_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// runWithDemand runs cycles in which each of gatewayCount gateways reports reads for one second.
func (h *harness) runWithDemand(cycleCount, gatewayCount int, reads ...*pb.VersionReads) {
	for range cycleCount {
		for index := range gatewayCount {
			report := &pb.GatewayReport{Name: fmt.Sprint("gateway-", index), HotWindow: durationpb.New(time.Second), HotVersions: reads}
			h.planner.ObserveReads(report, h.now)
		}
		h.runCycles(1)
	}
}

func TestExtraReplicasFollowBytesAndRefusals(t *testing.T) {
	for name, test := range map[string]struct {
		gatewayCount         int
		reads                *pb.VersionReads
		minExtras, maxExtras uint16
	}{
		"few bytes":            {4, &pb.VersionReads{ReadCount: 10, ByteCount: 10}, 0, 0},
		"hits":                 {4, &pb.VersionReads{HitCount: 1e6}, 0, 0},
		"one gateway's bytes":  {1, &pb.VersionReads{ReadCount: 10, ByteCount: 1 << 40, RefusalCount: 5}, 0, 0},
		"bytes above uplinks":  {4, &pb.VersionReads{ReadCount: 10, ByteCount: 1 << 40}, 10, 100},
		"half of them refused": {4, &pb.VersionReads{ReadCount: 10, ByteCount: 10, RefusalCount: 5}, 7, 8},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t)
			version := h.addChunks(1, h.addCurrentWorkers(30, "", 20*chunkSize, 1000))[0]
			test.reads.Version = version.ID()
			// The reports stay the same while replicas arrive, which must not multiply them.
			h.runWithDemand(40, test.gatewayCount, test.reads)
			assert.GreaterOrEqual(t, version.ExtraReplicas(), test.minExtras)
			assert.LessOrEqual(t, version.ExtraReplicas(), test.maxExtras)
		})
	}
}

func TestExtraReplicasSpareHoldersThatRefuseReads(t *testing.T) {
	for refusalCount, expectsOrigin := range map[uint32]bool{0: false, 500: true} {
		h := newHarness(t)
		version := h.addChunks(1, h.addCurrentWorkers(30, "", 20*chunkSize, 1000))[0]
		reads := &pb.VersionReads{Version: version.ID(), ReadCount: 1500, ByteCount: 1000, RefusalCount: refusalCount}
		for cycleCount := 0; version.CountEligible(placement.Assigned) == 0; cycleCount++ {
			require.Less(t, cycleCount, 20)
			h.runWithDemand(1, 2, reads)
		}
		sourceCounts := countSources([]placement.Version{version})
		assert.Equal(t, expectsOrigin, len(sourceCounts) == 1 && sourceCounts[0] > 0, "sources: %v", sourceCounts)
	}
}

func TestVisiblePartGetsExtraReplicasBeforeItsJoin(t *testing.T) {
	h, _, _ := newPartsHarness(t)
	change, version := h.putWithParts(0)
	h.runUntilVisible(20, change)
	hot := version.Parts()[1]
	for range 20 {
		require.True(t, version.HasParts() && hot.IsLive(), "the join has ended first")
		if hot.CountEligible(placement.Listed)+hot.CountEligible(placement.Assigned) > version.Floor() {
			return
		}
		h.runWithDemand(1, 2, &pb.VersionReads{Version: version.ID(), ReadCount: 1500}, &pb.VersionReads{Version: hot.ID(), ReadCount: 1500})
	}
	t.Fatal("the part has no extra replica")
}

func TestAppendInheritsTheDemandOfTheChunkBeforeIt(t *testing.T) {
	h := newHarness(t)
	previous := h.addChunks(1, h.AddWorkers(30, 20*chunkSize))[0]
	reads := &pb.VersionReads{Version: previous.ID(), ReadCount: 1500}
	h.runWithDemand(10, 2, reads)
	require.Positive(t, previous.ExtraReplicas())
	appended := h.Put(h.newChunks(1, 1)...).Adds()[0]
	require.Equal(t, previous.End(), appended.Start())
	for cycleCount := 0; appended.Phase() != catalog.Visible; cycleCount++ {
		require.Less(t, cycleCount, 100)
		require.Zero(t, appended.ExtraReplicas(), "the publication waits for extra replicas")
		h.runWithDemand(1, 2, reads)
	}
	h.runWithDemand(2, 2, reads)
	assert.Equal(t, previous.ExtraReplicas(), appended.ExtraReplicas())
}
