package schedulercore_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/lab/testenv"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// reportHistoryRead sends a report of a gateway that has a query of the snapshot oldestReadable.
func (h *harness) reportHistoryRead(applied, oldestReadable uint64) {
	report := &pb.GatewayReport{Name: "gateway", Sequence: uint64(h.now / time.Millisecond), Applied: applied, OldestReadable: oldestReadable}
	h.core.ReceiveBatch(&pb.ReportBatch{Id: &pb.BatchID{Session: 2}, Gateways: []*pb.GatewayReport{report}}, h.now)
}

// The bug is open; see journal/bugs/exact-snapshot-outlasts-its-copies.md.
func TestCopiesOutlastAnExactSnapshotQueryOfASilentOrLaggingGateway(t *testing.T) {
	for name, isSilent := range map[string]bool{"silent": true, "lagging": false} {
		t.Run(name, func(t *testing.T) {
			testenv.ExpectFailure(t, "the copy is dropped before the query's deadline")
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
