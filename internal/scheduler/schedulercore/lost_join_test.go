package schedulercore_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/lab/testenv"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
)

// A gateway of v0.4.0 ignores pb.JoinList, and reads only the replicas that a snapshot lists.
func TestSnapshotListsTheOnlyWholeCopyAfterALostJoin(t *testing.T) {
	testenv.ExpectFailure(t, "the only whole copy is not listed")
	h, _ := startRecoveryOfSplitChunk(t)
	h.restartWithCopies(2, 3, 1)
	h.restartWithCopies(3, 9)
	h.runFor(3 * time.Minute)
	require.False(t, h.machine.State().IsRestoring())
	require.False(t, h.getVersion().FindReplica(h.getRecord(2)).IsZero())
	assert.Equal(t, 1, h.getVersion().CountEligible(placement.Listed), "the only whole copy is not listed")
}
