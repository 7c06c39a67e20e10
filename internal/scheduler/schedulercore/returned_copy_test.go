package schedulercore_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	"github.com/fathom-archive/chunksched/internal/scheduler/quarantine"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// The holders' volumes are unmounted, and the workers restart once they are back.
func TestCopiesThatReturnAfterALossAreListedAgain(t *testing.T) {
	for _, lostCount := range []int{1, 3} {
		h := newHarness(t, 3)
		h.submitChunk(3, nil)
		h.completeChunk()
		for _, worker := range h.workers[:lostCount] {
			worker.findings.Reset()
			worker.findings.Absent = []uint64{1}
		}
		h.runFor(3 * time.Second)
		for _, worker := range h.workers[:lostCount] {
			worker.findings.DiskError = "no such file or directory"
		}
		h.runFor(30 * time.Second)
		require.Len(t, slices.Collect(h.getVersion().Replicas()), 3-lostCount)
		for index := range lostCount {
			h.restartWorker(index)
			h.workers[index].unknown = []*pb.UnknownCopy{{Version: 1, Size: 10, Fingerprint: nodeprotocol.ComputeFingerprint(strings.Repeat("a", 64))}}
		}
		h.runFor(5 * time.Second)
		seconds := 0
		for ; seconds < 7200 && h.getVersion().CountEligible(placement.Listed) < 3; seconds++ {
			for _, worker := range h.workers {
				worker.unknown = nil
			}
			for ; len(h.audits) > 0; h.audits = h.audits[1:] {
				h.core.AuditFinished(h.audits[0], quarantine.AuditResult{Outcome: quarantine.AuditPassed}, h.now)
			}
			h.runFor(time.Second)
		}
		assert.Less(t, seconds, 60, "%d lost copies", lostCount)
	}
}
