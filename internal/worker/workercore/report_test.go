package workercore

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func TestDiskErrorFailsHungDownloadUntilRecovery(t *testing.T) {
	h := startIdleWorker(t)
	h.verifyTime = time.Hour
	h.assignVersion(1, 100, reasonChange)
	h.advanceTime(time.Second)
	h.core.SetDiskError("fsync hangs", h.now)
	assert.Equal(t, "fsync hangs", h.report.DiskError)
	require.Len(t, h.report.Failures, 1)
	assert.Equal(t, pb.FailureKind_FAILURE_KIND_DISK, h.report.Failures[0].Kind)

	h.verifyTime = 0
	h.core.SetDiskError("", h.now)
	h.assignVersion(2, 100, reasonChange)
	h.advanceTime(time.Second)
	assert.Empty(t, h.report.DiskError)
	assert.Equal(t, []uint64{2}, h.report.Complete)
}
