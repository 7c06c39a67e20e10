package schedulercore_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
)

func TestUnawaitedRecordAfterASnapshotIsArchivedWithinAHeartbeat(t *testing.T) {
	h := newHarness(t, 3)
	h.submitChunk(1, nil)
	h.completeChunk()
	h.runFor(time.Minute)
	number := h.commitNumber()
	h.runStep()
	h.apply(placement.NewEffectCommand(catalog.NewObjectStateEffect(1, catalog.ObjectWrong)))
	current := h.machine.State().Catalog()
	require.Equal(t, number, h.machine.State().Number())
	require.Equal(t, number, current.CompleteNumber())
	sequence := current.Sequence()
	h.runFor(h.machine.State().Settings().HeartbeatInterval + 200*time.Millisecond)
	require.GreaterOrEqual(t, h.core.GetArchivedSequence(), sequence, "a recovery would expire the snapshot")
}
