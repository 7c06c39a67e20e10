package schedulercore_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/fathom-archive/chunksched/internal/protocol/generation"
	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func TestHelloIsRefusedWithAReason(t *testing.T) {
	h := newHarness(t, 1)
	assert.ErrorContains(t, h.core.OpenWorkerStream(5, "new", "new", &pb.Hello{}, h.now), "too old")
	foreign := newHello(0)
	foreign.ClusterId = "other"
	assert.ErrorContains(t, h.core.OpenGatewayStream(5, "new", foreign, h.now), `belongs to cluster "other"`)

	h.apply(placement.NewEffectCommand(catalog.NewRevokeEffect("worker-0")))
	assert.ErrorContains(t, h.closed[0], "revoked")
	assert.ErrorContains(t, h.core.OpenWorkerStream(0, "worker-0", "worker-0", newHello(0), h.now), "revoked")
}

func TestSecondStreamOfAWorkerClosesTheFirst(t *testing.T) {
	h := newHarness(t, 2)
	h.workers = append(h.workers, h.workers[0])
	h.openWorkerStream(2)
	require.Len(t, h.closed, 1)
	assert.ErrorContains(t, h.closed[0], `node "worker-0" has opened another stream`)
}

func TestGatewayGetsDeltasAFullSnapshotOrNothingOlder(t *testing.T) {
	h := newHarness(t, 0)
	first := h.commitNumber()
	second := h.commitNumber()
	openStream := func(applied uint64) {
		h.core.StreamClosed(gatewayStream)
		h.gatewayUpdates, h.fullSnapshots = nil, nil
		require.NoError(t, h.core.OpenGatewayStream(gatewayStream, "gateway", newHello(applied), h.now))
	}
	openStream(first)
	require.Len(t, h.gatewayUpdates, 2)
	assert.Equal(t, second, h.gatewayUpdates[1].GetDelta().GetNumber())

	openStream(second + 1)
	h.runFor(5 * time.Second)
	assert.Len(t, h.gatewayUpdates, 1, "a scheduler that is behind the gateway sends only its Welcome")

	h.commitUpTo(320)
	openStream(first)
	assert.Empty(t, h.fullSnapshots)

	// Each delta lists all revoked names, so these exceed the history's bytes.
	h.commitUpTo(1024)
	openStream(first)
	assert.Equal(t, []uint64{getCommitNumber(1024)}, h.fullSnapshots)
}

func TestOnlyABarrierProposedAfterAReportAcknowledgesIt(t *testing.T) {
	h := newHarness(t, 0)
	h.commitNumber()
	require.NoError(t, h.core.OpenGatewayStream(gatewayStream, "gateway", newHello(0), h.now))
	h.isPartitioned = true
	h.runFor(3 * time.Second)
	earlierBarriers := h.proposals
	h.proposals = nil
	h.core.ReceiveGatewayReport(gatewayStream, &pb.GatewayReport{Sequence: 7, BarrierRequested: true}, h.now)
	require.NotEmpty(t, earlierBarriers)
	for _, barrier := range earlierBarriers {
		h.apply(barrier)
	}
	assert.Zero(t, h.getAcknowledged())

	h.isPartitioned = false
	h.runFor(200 * time.Millisecond)
	assert.EqualValues(t, 7, h.getAcknowledged())
}

func TestNewLeaderExpectsTheGatewaysThatWereInContact(t *testing.T) {
	h := newHarness(t, 0)
	require.NoError(t, h.core.OpenGatewayStream(gatewayStream, "gateway", newHello(0), h.now))
	h.core.ReceiveGatewayReport(gatewayStream, &pb.GatewayReport{Sequence: 1}, h.now)
	h.runFor(3 * time.Second)
	h.core.BecomeLeader(1, h.now)
	nodes, err := h.core.ListNodes(h.now)
	require.NoError(t, err)
	require.Len(t, nodes.GetGateways(), 1)
	assert.False(t, nodes.GetGateways()[0].GetLagging())
	h.runFor(15 * time.Second)
	assert.Zero(t, h.getStatus().GetGateways())
}

func TestSupersededSessionIsUnregisteredAndItsReportsAreIgnored(t *testing.T) {
	h := newHarness(t, 4)
	spec := &pb.WorkerSpec{Address: "elsewhere:1", Capacity: 1, DownloadBudget: 1}
	h.core.ReceiveBatch(&pb.ReportBatch{Id: &pb.BatchID{Session: 2}, Workers: []*pb.WorkerReport{{Name: "worker-0", Session: 2, Sequence: 1, Spec: spec}}}, h.now)
	h.runFor(5 * time.Second)
	assert.True(t, h.workers[0].isUnregistered)
	assert.EqualValues(t, 2, h.getRecord(0).Session())
	assert.False(t, h.getRecord(0).IsReconciled())
}

// getCommitNumber returns the number of the commit with this count, in a cluster that has published no generation.
func getCommitNumber(count uint64) uint64 { return generation.GetFirstNumber(1) + count - 1 }

func (h *harness) commitUpTo(count uint64) {
	for h.machine.State().CommitCount() < count {
		h.commitNumber()
	}
}

func (h *harness) offerSnapshot(offer *pb.SnapshotOffer) {
	h.core.StreamClosed(gatewayStream)
	hello := newHello(0)
	h.gatewayUpdates, h.fullSnapshots, hello.Offer = nil, nil, offer
	require.NoError(h.t, h.core.OpenGatewayStream(gatewayStream, "gateway", hello, h.now))
}

func TestRestartingGatewaysShareARecentSnapshot(t *testing.T) {
	h := newHarness(t, 0)
	shared := h.commitNumber()
	h.offerSnapshot(nil)
	next := h.commitNumber()
	h.offerSnapshot(nil)
	assert.Equal(t, []uint64{shared}, h.fullSnapshots)
	require.Len(t, h.gatewayUpdates, 2)
	assert.Equal(t, next, h.gatewayUpdates[1].GetDelta().GetNumber())

	h.commitUpTo(100)
	h.offerSnapshot(nil)
	assert.Equal(t, []uint64{getCommitNumber(64)}, h.fullSnapshots)
	assert.Len(t, h.gatewayUpdates, 1+100-64)
}

func TestTransferThatAGatewayReportsCanBeContinued(t *testing.T) {
	h := newHarness(t, 0)
	h.commitUpTo(64)
	h.offerSnapshot(nil)
	h.core.ReceiveGatewayReport(gatewayStream, &pb.GatewayReport{Sequence: 1, TransferNumber: getCommitNumber(64)}, h.now)
	h.runFor(3 * time.Second)
	h.commitUpTo(512)
	h.offerSnapshot(&pb.SnapshotOffer{Number: getCommitNumber(64), PageCount: 7})
	assert.Equal(t, []uint64{getCommitNumber(64)}, h.fullSnapshots)
	assert.Equal(t, 7, h.firstPage)

	h.runFor(time.Minute)
	h.offerSnapshot(&pb.SnapshotOffer{Number: getCommitNumber(64), PageCount: 7})
	assert.Equal(t, []uint64{getCommitNumber(512)}, h.fullSnapshots)
	assert.Zero(t, h.firstPage)
}

func TestStoredSnapshotNeedsTheChecksumOfItsNumber(t *testing.T) {
	h := newHarness(t, 0)
	offer := &pb.SnapshotOffer{Number: h.commitNumber(), Checksum: h.machine.Outline().CombinedChecksum()}
	for deltaCount := range 3 {
		h.offerSnapshot(offer)
		assert.Empty(t, h.fullSnapshots)
		require.Len(t, h.gatewayUpdates, 2+deltaCount)
		assert.Same(t, offer, h.gatewayUpdates[1].GetAcceptedOffer())
		h.commitNumber()
	}
	offer.Checksum++
	h.offerSnapshot(offer)
	assert.Len(t, h.fullSnapshots, 1)
	assert.Len(t, h.gatewayUpdates, 1)
}

func TestSettingsReachWorkersAsADelta(t *testing.T) {
	h := newHarness(t, 2)
	h.apply(placement.NewEffectCommand(catalog.NewRevokeEffect("worker-0")))
	received := h.workers[1].lastAssignment
	assert.False(t, received.GetFull())
	assert.Equal(t, h.machine.State().Number(), received.GetNumber())
	assert.Equal(t, []string{"worker-0"}, received.GetRevokedNodes())
	assert.NotEmpty(t, received.GetSettings().GetValues())
}

func TestOversizedSpecIsRefused(t *testing.T) {
	h := newHarness(t, 1)
	h.restartWorker(0)
	spec := &pb.WorkerSpec{}
	spec.ProtoReflect().SetUnknown(protowire.AppendBytes(protowire.AppendTag(nil, 1000, protowire.BytesType), make([]byte, 1<<20)))
	h.workers[0].findings.Spec = spec
	h.runFor(5 * time.Second)
	require.ErrorContains(t, h.closed[0], "the spec has")
	assert.Empty(t, h.getRecord(0).Spec().ProtoReflect().GetUnknown())
}
