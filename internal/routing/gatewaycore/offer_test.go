package gatewaycore_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func TestInterruptedTransferContinuesOrStartsAgain(t *testing.T) {
	pages := slices.Collect(buildFleet(t, 3, 30000).Pages())
	for _, firstPage := range []int{2, 0} {
		h := newCoreHarness(1)
		h.deliver(pages[:2]...)
		h.connect("cluster")
		assert.EqualValues(t, 2, h.hello.GetOffer().GetPageCount())
		assert.Equal(t, pages[0].Number, h.getLastReport().TransferNumber)
		h.deliver(pages[firstPage:]...)
		assert.Empty(t, h.reconnects)
		assert.Equal(t, 30000, h.Snapshot().VersionCount())
	}
}

func TestStoredSnapshotIsServedOnlyAfterItsAcceptanceAndABarrier(t *testing.T) {
	stored, h := buildFleet(t, 3, 1), newCoreHarness(1)
	h.OfferSnapshot(stored)
	h.connect("cluster")
	assert.Zero(t, h.hello.Applied)
	assert.Zero(t, h.Snapshot().Number())
	h.Receive(&pb.GatewayUpdate{Update: &pb.GatewayUpdate_AcceptedOffer{AcceptedOffer: h.hello.Offer}}, h.now)
	require.Nil(t, h.View().Snapshot)
	h.acknowledge(h.getLastReport().Sequence, stored.Number())
	assert.Same(t, stored, h.View().Snapshot)
}

func TestStoredSnapshotOfAHigherEpochYieldsToAFullOne(t *testing.T) {
	current, h := buildFleet(t, 3, 1), newCoreHarness(1)
	foreign, _ := advanceSnapshot(t, current, &pb.SnapshotDelta{Number: 1 << 40})
	h.OfferSnapshot(foreign)
	h.connect("cluster")
	h.deliver(slices.Collect(current.Pages())...)
	assert.Equal(t, current.Number(), h.Snapshot().Number())
}
