package workercore

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// newLongPatchOrder has a patch of four cycles, for a chunk whose build is measured.
func newLongPatchOrder(version uint64) *pb.DownloadOrder {
	order := newOrder(version, 2*MinMeasuredSize, reasonChange)
	order.Chunk.Patch = &pb.Patch{BaseSha256: []string{formatHash(1)}, Size: 4 * testRate}
	return order
}

func TestBuildOverlapsTheTransferOfItsPatch(t *testing.T) {
	h := startHolder(t, 1<<40)
	h.verifyTime = 5 * time.Second
	assert.Equal(t, h.roundTrip+h.verifyTime, h.measureDownload(2, newLongPatchOrder(2)))
	h.advanceTime(h.settings.HeartbeatInterval)
	assert.Zero(t, h.report.BuildRate, "the network may have limited the build")
}

func TestBuildThatAwaitsItsPatchDelaysNoOther(t *testing.T) {
	h := startHolder(t, 1<<40)
	h.getFetchFault = func(request FetchRequest) Fault {
		if request.Version == 2 && request.Offset > 0 {
			return FaultTransient
		}
		return FaultNone
	}
	h.assignOrder(2, newLongPatchOrder(2))
	h.advanceUntil(func() bool { return h.earlyBuilds[2] != nil })
	link := newOrder(3, baseSize, reasonChange)
	link.Chunk.Sha256 = formatHash(1)
	assert.Equal(t, h.verifyTime, h.measureDownload(3, link))
	assert.NotNil(t, h.earlyBuilds[2])
}

func TestCancelledEarlyBuildKeepsTheMethod(t *testing.T) {
	h := startHolder(t, 1<<40)
	h.assignOrder(2, newLongPatchOrder(2))
	h.advanceUntil(func() bool { return h.earlyBuilds[2] != nil })
	h.core.SetSpec(h.spec, h.now)
	require.Nil(t, h.earlyBuilds[2])
	h.connectStream()
	h.advanceUntil(func() bool { return h.completedAt[2] != 0 })
	assert.Zero(t, h.countRequestedBytes(sourceOrigin))
}
