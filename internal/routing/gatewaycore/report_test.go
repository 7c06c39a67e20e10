package gatewaycore_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func TestUnservedReplacedVersionIsReportedUntilTheAttemptTimeout(t *testing.T) {
	expected := []uint64{1}
	for _, replacedAt := range []uint64{0, 2} {
		fleet, _ := advanceSnapshot(t, buildFleet(t, 3, 1), &pb.SnapshotDelta{Chunks: []*pb.RoutingChunk{
			{Version: 1, Dataset: "events", End: 1, VisibleFrom: 1, ReplacedAt: replacedAt, Replicas: []uint32{1, 2, 3}},
		}})
		h := newServingHarness(fleet)
		startRead(h.Selector(), fleet, 0, 0).advanceTo(2 * heartbeatInterval)
		runHeartbeats := func(count int) []uint64 {
			for range count {
				h.acknowledge(h.getLastReport().Sequence, fleet.Number())
				h.advanceTime(heartbeatInterval)
			}
			return h.getLastReport().UnservedVersions
		}
		assert.Equal(t, expected, runHeartbeats(3))
		assert.Equal(t, expected, runHeartbeats(10))
		assert.Empty(t, runHeartbeats(6))
	}
}
