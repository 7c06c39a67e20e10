package schedulercore_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// reportSession sends one report in each second for duration, with the incarnation of the registered session if isConfirmed.
func (h *harness) reportSession(session uint64, isConfirmed bool, duration time.Duration) {
	for range duration / time.Second {
		report := &pb.WorkerReport{
			Name: "new", Operator: "new", Session: session, Sequence: uint64(h.now/time.Millisecond) + 1,
			Spec: &pb.WorkerSpec{Address: "new:1", Capacity: 1000, DownloadBudget: 100},
		}
		if isConfirmed {
			report.Incarnation = h.machine.State().WorkerByName("new").Incarnation()
		}
		h.core.ReceiveBatch(&pb.ReportBatch{Id: &pb.BatchID{Session: 2}, Workers: []*pb.WorkerReport{report}}, h.now)
		h.runFor(time.Second)
	}
}

func TestDisplacedSessionRegistersOnlyOnceItsSuccessorIsSilent(t *testing.T) {
	h := newHarness(t, 3)
	getSession := func() uint64 { return h.machine.State().WorkerByName("new").Session() }
	h.reportSession(1, false, 3*time.Second)
	h.reportSession(2, false, 3*time.Second)
	for range 20 {
		h.reportSession(2, true, time.Second)
		h.reportSession(1, false, time.Second)
		require.EqualValues(t, 2, getSession(), "a delayed report has displaced a running session")
	}
	h.reportSession(1, false, time.Minute)
	require.EqualValues(t, 1, getSession(), "the only running session is not registered")
}
