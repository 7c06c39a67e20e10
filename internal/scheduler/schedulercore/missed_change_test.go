package schedulercore_test

import (
	"encoding/hex"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/lab/testenv"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func TestMissedAppendEndsNoRead(t *testing.T) {
	h := newHarness(t, 3)
	number := h.machine.State().Number()
	h.submitChunkWithRoot(3, nil, trueRoot)
	h.completeChunk(trueRoot, trueRoot, trueRoot)
	require.Greater(t, h.getVersion().VisibleFrom, number)
	assert.False(t, h.core.HasPublishedChangeAfter(number), "an append counts as a missed correction")
}

func TestMissedRemovalIsProvenAfterItsExpiryAndARestart(t *testing.T) {
	h := newServingHarness(t)
	h.deleteChunk()
	removedAt := h.getVersion().ReplacedAt
	for _, duration := range []time.Duration{0, h.machine.State().Settings().Retention() + 5*time.Minute} {
		h.runFor(duration)
		require.Equal(t, duration > 0, h.machine.Snapshot().Version(1) == nil)
		for range 2 {
			assert.True(t, h.core.HasPublishedChangeAfter(removedAt-1), "after %s", duration)
			assert.False(t, h.core.HasPublishedChangeAfter(removedAt), "after %s", duration)
			h.restartFromCheckpoint()
		}
	}
}

func TestMissedAdditionInTheRangeOfADiscardedVersionIsProven(t *testing.T) {
	h := newHarness(t, 3)
	backup := h.encodeBackup()
	h.submitChunkWithRoot(3, nil, trueRoot)
	h.completeChunk(trueRoot, trueRoot, trueRoot)
	number := h.machine.State().Number()
	h.restoreBackup(backup, h.machine.State(), nil)
	for index := range h.workers {
		h.restartInEpoch(index, 0)
	}
	h.runFor(time.Minute)
	require.False(t, h.machine.State().IsRestoring())
	h.resumeDeletions()

	chunk := &pb.ChunkSpec{End: 1, Url: "http://origin.test/2", Size: 10, Sha256: strings.Repeat("b", 64), Root: hex.EncodeToString(trueRoot)}
	h.apply(&pb.Command{Command: &pb.Command_CreateDataset{CreateDataset: &pb.Dataset{Name: "events", Replicas: 3}}})
	h.apply(placement.BuildSubmitCommands([]*pb.ChangeRequest{{Dataset: "events", Add: []*pb.ChunkSpec{chunk}}}, 1)[0])
	h.runFor(time.Second)
	version := h.machine.Snapshot().LastVersion()
	for _, worker := range h.workers {
		worker.findings.Complete, worker.findings.Roots = []uint64{version}, []*pb.CopyRoot{{Version: version, Root: trueRoot, Format: jsonLines}}
	}
	h.runFor(5 * time.Second)
	require.NotNil(t, h.machine.Snapshot().Lookup("events", 0))
	assert.True(t, h.core.HasPublishedChangeAfter(number))
}

func TestMissedRemovalOfAnotherChunkEndsNoRead(t *testing.T) {
	testenv.ExpectFailure(t, "the proof names no version")
	h := newServingHarness(t)
	number := h.getVersion().VisibleFrom - 1
	h.deleteChunk()
	assert.False(t, h.core.HasPublishedChangeAfter(number), "the proof names no version")
}
