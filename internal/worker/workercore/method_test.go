package workercore

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

const (
	baseSize  = 10 * testRate
	patchSize = 1000
)

// startHolder returns an idle worker on which version 1 is listed.
func startHolder(t *testing.T, capacity int64) *harness {
	h := newHarness(t, capacity, testRate)
	h.roundTrip, h.verifyTime = 80*time.Millisecond, 10*time.Millisecond
	h.addCopy(1, baseSize)
	h.startWorker().setState(1, stateListed)
	h.advanceTime(2 * h.settings.Cycle)
	return h
}

func newPatchOrder() *pb.DownloadOrder {
	order := newOrder(2, baseSize, reasonChange)
	order.Chunk.Patch = &pb.Patch{BaseSha256: []string{formatHash(1)}, Size: patchSize}
	return order
}

func TestPatchTakesOneRoundTrip(t *testing.T) {
	h := startHolder(t, 1<<40)
	assert.Equal(t, h.roundTrip+h.verifyTime, h.measureDownload(2, newPatchOrder()))
	assert.Equal(t, []uint64{2}, h.report.Complete)
	assert.Equal(t, []uint64{1}, h.verifications[0].Bases)
	assert.Zero(t, h.countRequestedBytes(sourceOrigin))
	assert.EqualValues(t, 2*baseSize, h.core.GetStatus().UsedBytes)
}

func TestPatchDoesNotWaitForRunningDownload(t *testing.T) {
	h := startHolder(t, 1<<40)
	h.assignVersion(3, baseSize, pb.Reason_REASON_LAST_COPY)
	assert.Less(t, h.measureDownload(2, newPatchOrder()), h.settings.Cycle+3*h.roundTrip)
}

func TestFailedPatchFallsBackToObject(t *testing.T) {
	for _, test := range []struct {
		fetchFault, verifyFault Fault
		capacity                int64
	}{
		{FaultObject, FaultNone, 1 << 40}, {FaultAccess, FaultNone, 1 << 40}, {FaultDisk, FaultNone, 1 << 40},
		{FaultTransient, FaultNone, 1 << 40}, {faultHang, FaultNone, 1 << 40},
		{FaultNone, FaultObject, 1 << 40}, {FaultNone, FaultDisk, 1 << 40}, {FaultNone, FaultNone, 2 * baseSize},
	} {
		h := startHolder(t, test.capacity)
		h.getFetchFault = func(request FetchRequest) Fault {
			return map[pb.TransferSource]Fault{sourcePatch: test.fetchFault}[request.Source]
		}
		h.getVerifyFault = func(request VerifyRequest) Fault {
			return map[Method]Fault{VerifyPatch: test.verifyFault}[request.Method]
		}
		h.measureDownload(2, newPatchOrder())
		assert.EqualValues(t, baseSize, h.countRequestedBytes(sourceOrigin), test)
		assert.Empty(t, h.report.Failures)
	}
}

func TestPatchIsUsedAfterOriginOutage(t *testing.T) {
	h := startHolder(t, 1<<40)
	outageEnd := h.now + time.Minute
	h.getFetchFault = func(request FetchRequest) Fault {
		switch {
		case request.Source == sourcePeer:
			return FaultNoPeer
		case h.now < outageEnd:
			return FaultTransient
		}
		return FaultNone
	}
	h.measureDownload(2, newPatchOrder())
	assert.Equal(t, VerifyPatch, h.verifications[0].Method)
}

func TestIdenticalCopyIsLinkedUnlessDropping(t *testing.T) {
	for state, expected := range map[pb.ReplicaState]Method{stateListed: VerifyLink, stateRetired: VerifyLink, stateDropping: VerifyDownload} {
		h := startHolder(t, 1<<40)
		h.deleteTime = time.Hour
		h.setState(1, state)
		h.measureDownload(2, newOrder(1, baseSize, reasonChange))
		assert.Equal(t, expected, h.verifications[0].Method, state)
		assert.Equal(t, expected == VerifyLink, len(h.requests) == 0)
		assert.EqualValues(t, baseSize, h.core.GetStatus().UsedBytes)
	}
}

func TestLinkedCopiesAreChargedOnce(t *testing.T) {
	for _, dropOrder := range [][]uint64{{1, 2, 3}, {3, 1, 2}} {
		h := startHolder(t, baseSize)
		h.measureDownload(2, newOrder(1, baseSize, reasonChange))
		h.measureDownload(3, newOrder(1, baseSize, reasonChange))
		for _, version := range dropOrder {
			assert.EqualValues(t, baseSize, h.core.GetStatus().UsedBytes)
			h.setState(version, stateDropping)
			h.advanceTime(time.Second)
		}
		assert.Zero(t, h.core.GetStatus().UsedBytes)
	}
}

func TestFailedLinkIsNotDownloadedBeyondCapacity(t *testing.T) {
	h := startHolder(t, baseSize)
	h.getVerifyFault = func(VerifyRequest) Fault { return FaultDisk }
	h.assignOrder(2, newOrder(1, baseSize, reasonChange))
	h.advanceTime(time.Minute)
	assert.Len(t, h.verifications, 1)
	assert.Len(t, h.report.Failures, 1)
	assert.Empty(t, h.requests)
	assert.EqualValues(t, baseSize, h.core.GetStatus().UsedBytes)
}

func TestRestartChargesTheBlocksOfEachFileOnce(t *testing.T) {
	h := newHarness(t, 1<<40, testRate)
	h.spec.BlockSize = 4096
	config := Config{Spec: h.spec}
	for index, content := range []uint64{7, 7, 8} {
		config.Copies = append(config.Copies, Copy{Version: uint64(index + 1), Size: 100, SHA256: formatHash(content)})
	}
	assert.EqualValues(t, 2*3*4096, New(config, h, 0).GetStatus().UsedBytes)
}

func TestFailedBuildOfWithdrawnPatchDoesNotBlameObject(t *testing.T) {
	h := startHolder(t, 1<<40)
	h.getVerifyFault = func(request VerifyRequest) Fault { return map[Method]Fault{VerifyPatch: FaultObject}[request.Method] }
	h.assignOrder(2, newPatchOrder())
	h.advanceUntil(func() bool { return len(h.verifications) == 1 })
	h.assignVersion(2, baseSize, reasonChange)
	h.advanceTime(time.Minute)
	assert.Empty(t, h.report.Failures)
	assert.Equal(t, []uint64{2}, h.report.Complete)
}

func TestFailedLinkDownloadsNothingWhileDownloadsArePaused(t *testing.T) {
	h := startHolder(t, 1<<40)
	setPaused := func(isPaused bool) {
		h.settings.PauseDownloads = isPaused
		h.setCycle(h.settings.Cycle)
	}
	h.getVerifyFault = func(request VerifyRequest) Fault { return map[Method]Fault{VerifyLink: FaultObject}[request.Method] }
	h.assignVersion(3, baseSize, reasonChange)
	setPaused(true)
	h.assignOrder(2, newOrder(1, baseSize, reasonChange))
	h.advanceTime(time.Minute)
	assert.Equal(t, []uint64{3}, h.report.Complete, "only the order from before the pause")
	assert.EqualValues(t, baseSize, h.countRequestedBytes(sourceOrigin))
	setPaused(false)
	h.advanceTime(time.Minute)
	assert.ElementsMatch(t, []uint64{2, 3}, h.report.Complete)
}

func TestDownloadAfterAFailedLinkIsChargedOnce(t *testing.T) {
	h := startHolder(t, 3*baseSize)
	h.getVerifyFault = func(request VerifyRequest) Fault { return map[Method]Fault{VerifyLink: FaultDisk}[request.Method] }
	h.measureDownload(2, newOrder(1, baseSize, reasonChange))
	assert.EqualValues(t, baseSize, h.core.GetStatus().UsedBytes)
}
