package workercore

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/chunk/parts"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

const (
	firstPartVersion = 100
	testPartSize     = testRate * 9 / 10
)

func addParts(order *pb.DownloadOrder, count int) *pb.DownloadOrder {
	for index := range count {
		size := parts.GetBoundary(order.Chunk.Size, count, index+1) - parts.GetBoundary(order.Chunk.Size, count, index)
		version := uint64(firstPartVersion + index)
		order.Parts = append(order.Parts, &pb.JoinedPart{Version: version, Size: size, Root: formatHash(version)})
	}
	return order
}

func newJoinOrder() *pb.DownloadOrder {
	order := newOrder(1, 10*testPartSize, reasonChange)
	order.Published = true
	return addParts(order, 10)
}

func TestPartTakesOneRoundTripAndPreemptsAJoin(t *testing.T) {
	h := newHarness(t, 1<<40, parts.DefaultSize)
	h.roundTrip, h.config.ConnectionWindow = 180*time.Millisecond, 256<<10
	h.startWorker().advanceTime(2 * h.settings.Cycle)
	measurePart := func(version uint64) time.Duration {
		order := newOrder(version, parts.GetBoundary(5e8, parts.GetCount(5e8, parts.DefaultSize), 1), reasonChange)
		order.ObjectSize = 5e8
		return h.measureDownload(version, order)
	}
	assert.Equal(t, h.roundTrip, measurePart(2))
	h.assignOrder(1, addParts(newOrder(1, 5e8, reasonChange), 38))
	h.advanceTime(5 * time.Second)
	assert.Less(t, measurePart(3), h.settings.Cycle+3*h.roundTrip)
}

func TestJoinReadsOnlyProvenRangesOfParts(t *testing.T) {
	h := startIdleWorker(t)
	assert.Less(t, h.measureDownload(1, newJoinOrder()), 10*time.Second)
	for _, request := range h.requests {
		require.True(t, request.Proven && request.Source == sourcePeer && request.Copy.Version >= firstPartVersion)
		require.Equal(t, formatHash(request.Copy.Version), request.Copy.Root)
	}
}

func TestJoinReadsOnlyThePartWithoutAWorkingHolderFromTheOrigin(t *testing.T) {
	const oneFaultyHolder, allFaultyHolders = firstPartVersion + 2, firstPartVersion + 5
	for _, fault := range []Fault{FaultTransient, FaultInvalidProof, faultHang} {
		h := startIdleWorker(t)
		blamedVersions := map[uint64]bool{}
		h.getFetchFault = func(request FetchRequest) Fault {
			for _, reported := range h.report.PeerFaults {
				blamedVersions[reported.Version] = true
			}
			if request.Copy.Version == allFaultyHolders || request.Copy.Version == oneFaultyHolder && request.peerFailureCount == 0 {
				return fault
			}
			return FaultNone
		}
		h.measureDownload(1, newJoinOrder())
		assert.EqualValues(t, testPartSize, h.countRequestedBytes(sourceOrigin), fault)
		assert.Empty(t, h.deletes, fault)
		if fault == FaultInvalidProof {
			assert.Equal(t, map[uint64]bool{oneFaultyHolder: true, allFaultyHolders: true}, blamedVersions)
		} else {
			assert.Empty(t, blamedVersions)
		}
	}
}

func TestJoinLeavesHoldersThatAreAllSilent(t *testing.T) {
	h := startIdleWorker(t)
	h.getFetchFault = failOrigin(FaultNone, faultHang)
	assert.Less(t, h.measureDownload(1, newJoinOrder()), time.Minute)
}

func TestJoinReturnsToHoldersDuringAnOutageOfTheOrigin(t *testing.T) {
	h := startIdleWorker(t)
	h.getFetchFault = func(request FetchRequest) Fault {
		if request.Copy.Version >= firstPartVersion && h.now > 20*time.Second {
			return FaultNone
		}
		return FaultTransient
	}
	assert.Less(t, h.measureDownload(1, newJoinOrder()), 40*time.Second)
}

func TestJoinThatPrefersTheOriginReadsHoldersOnlyIfItFails(t *testing.T) {
	for _, originFault := range []Fault{FaultNone, FaultTransient} {
		h, order := startIdleWorker(t), newJoinOrder()
		order.PrefersOrigin = true
		h.getFetchFault = func(request FetchRequest) Fault {
			switch {
			case request.Source == sourceOrigin:
				return originFault
			case request.Copy.Version < firstPartVersion:
				return FaultNoPeer
			}
			return FaultNone
		}
		assert.Less(t, h.measureDownload(1, order), 12*time.Second)
		assert.Equal(t, originFault != FaultNone, h.countRequestedBytes(sourcePeer) > 0)
	}
}

func TestFailedJoinBlamesTheObjectAndNoHolder(t *testing.T) {
	h := startIdleWorker(t)
	h.getVerifyFault = func(VerifyRequest) Fault { return FaultObject }
	h.getFetchFault = func(request FetchRequest) Fault {
		if request.Source == sourcePeer && request.Copy.Version == request.Version {
			return FaultNoPeer
		}
		return FaultNone
	}
	h.assignOrder(1, newJoinOrder())
	h.advanceUntil(func() bool {
		require.Empty(t, h.report.PeerFaults)
		return len(h.report.Failures) > 0
	})
	assert.Equal(t, pb.FailureKind_FAILURE_KIND_OBJECT, h.report.Failures[0].Kind)
	assert.EqualValues(t, 10*testPartSize, h.countRequestedBytes(sourceOrigin))
}

func TestSelectPeerTriesEachHolderInOrderOfPreference(t *testing.T) {
	holders := []*pb.RoutingWorker{{Id: 2, Site: "a", Quarantined: true}, {Id: 1, Site: "b"}, {Id: 0, Site: "a"}}
	for index := range 9 {
		assert.EqualValues(t, index%3, FetchRequest{session: uint64(index / 3), peerFailureCount: index, site: "a"}.SelectPeer(holders).Id)
	}
}

func TestJoinOnALowBudgetTakesOneRequestForEachPart(t *testing.T) {
	const budget, size = 20_000, 400_000
	h := newHarness(t, 1<<40, budget).startWorker()
	count := parts.GetCount(size, budget)
	h.measureDownload(1, addParts(newOrder(1, size, reasonChange), count))
	assert.Len(t, h.requests, count)
	assert.Less(t, h.countTransferredBytes(0, h.now), int64(size*1.01))
	h.transfers = nil
	h.advanceTime(2 * h.settings.Cycle)
	h.measureDownload(2, newPeerOrder(2, size))
	assert.Less(t, h.countTransferredBytes(0, h.now), int64(size*1.03))
}

func TestJoinerThatHoldsAPartCanUploadWhileItWaits(t *testing.T) {
	h := newHarness(t, 1<<40, testRate)
	h.addCopy(firstPartVersion+1, testPartSize)
	h.getFetchFault = failOrigin(FaultNone, faultHang)
	h.startWorker().advanceTime(2 * h.settings.Cycle)
	h.assignOrder(1, newJoinOrder())
	assert.NotEmpty(t, h.requests)
	assert.GreaterOrEqual(t, h.uploadBytes(testRate), int64(testRate/2))
	h.getFetchFault = failOrigin(FaultNone, FaultNone)
	h.advanceUntil(func() bool { return h.completedAt[1] != 0 })
}
