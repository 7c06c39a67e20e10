package gatewaycore_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func TestSequenceOfALostHistoryIsNotReportedWithTheNextEpoch(t *testing.T) {
	const firstNumber = 65 << nodeprotocol.EpochShift
	lost, _ := advanceSnapshot(t, buildFleet(t, 3, 1), &pb.SnapshotDelta{Number: 20})
	filled, _ := advanceSnapshot(t, lost, &pb.SnapshotDelta{Number: firstNumber})
	h := newServingHarness(lost)
	h.Receive(&pb.GatewayUpdate{Update: &pb.GatewayUpdate_Heartbeat{Heartbeat: &pb.Heartbeat{Number: 20, ArchivedSequence: 9, ReportNow: true}}}, h.now)
	require.EqualValues(t, 9, h.getLastReport().GetArchivedSequence())

	h.StreamOpened(h.now)
	h.Receive(&pb.GatewayUpdate{Update: &pb.GatewayUpdate_Welcome{Welcome: &pb.Welcome{
		ProtocolVersion: nodeprotocol.ProtocolVersion, ClusterId: "cluster", EpochStart: firstNumber, LostNumbers: []*pb.NumberRange{{First: 11, Last: firstNumber - 1}},
	}}}, h.now)
	h.deliver(slices.Collect(filled.Pages())...)
	require.EqualValues(t, firstNumber, h.getLastReport().GetApplied())
	require.Zero(t, h.getLastReport().GetArchivedSequence())
}
