package gatewaycore_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func TestRenewalOfAnEndingLeaseIsReportedAtOnce(t *testing.T) {
	for _, outage := range []time.Duration{graceWindow - time.Millisecond, 2 * graceWindow} {
		for _, isDeltaFirst := range []bool{true, false} {
			h := newServingHarness(buildFleet(t, 3, 1))
			next, delta := advanceSnapshot(t, h.Snapshot(), &pb.SnapshotDelta{})
			h.now = outage
			h.connect("cluster")
			require.True(t, h.getLastReport().BarrierRequested, "outage=%s", outage)
			if isDeltaFirst {
				h.deliver(delta)
			}
			reportCount := len(h.reports)
			h.acknowledge(h.getLastReport().Sequence, next.Number())
			h.deliver(delta)
			assert.False(t, h.getLastReport().BarrierRequested, "outage=%s isDeltaFirst=%t", outage, isDeltaFirst)
			h.acknowledge(h.getLastReport().Sequence, next.Number())
			assert.Len(t, h.reports, reportCount+1)
		}
	}
}
