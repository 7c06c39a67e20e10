package schedulercore_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// reportHistoryRead sends a report of a gateway that has a query of the snapshot oldestReadable.
func (h *harness) reportHistoryRead(applied, oldestReadable uint64) {
	report := &pb.GatewayReport{Name: "gateway", Sequence: uint64(h.now / time.Millisecond), Applied: applied, OldestReadable: oldestReadable}
	h.core.ReceiveBatch(&pb.ReportBatch{Id: &pb.BatchID{Session: 2}, Gateways: []*pb.GatewayReport{report}}, h.now)
}

func TestCopiesOutlastAnExactSnapshotQueryOfASilentOrLaggingGateway(t *testing.T) {
	for name, isSilent := range map[string]bool{"silent": true, "lagging": false} {
		t.Run(name, func(t *testing.T) {
			h := newServingHarness(t)
			number := h.machine.State().Number()
			isDropped := h.deleteChunk()
			h.runFor(h.machine.State().Retention() - 10*time.Second)
			// The query starts now, and may last for max_query_duration.
			for range 60 {
				h.reportHistoryRead(h.machine.State().Number(), number)
				h.runFor(time.Second)
			}
			require.False(t, isDropped(), "the report of a current gateway has no effect")

			applied := h.machine.State().Number()
			h.commitNumber()
			for range 60 {
				if !isSilent {
					h.reportHistoryRead(applied, number)
				}
				h.runFor(time.Second)
				require.False(t, isDropped(), "the copy is dropped before the query's deadline")
			}
		})
	}
}

func TestSilentOrLaggingGatewayPostponesADeletionByOneRetention(t *testing.T) {
	for name, isSilent := range map[string]bool{"silent": true, "lagging": false} {
		t.Run(name, func(t *testing.T) {
			h := newServingHarness(t)
			number, retention := h.machine.State().Number(), h.machine.State().Retention()
			isDropped := h.deleteChunk()
			h.runFor(retention / 2)
			applied := h.machine.State().Number()
			h.reportHistoryRead(applied, number)
			h.commitNumber()
			for second := range int((retention + 30*time.Second) / time.Second) {
				if !isSilent {
					h.reportHistoryRead(applied, number)
				}
				if second%100 == 99 {
					h.core.BecomeLeader(1, h.now)
				}
				if h.runFor(time.Second); second < int(retention/time.Second)*9/10 {
					require.False(t, isDropped(), "second %d", second)
				}
			}
			require.True(t, isDropped())
		})
	}
}
