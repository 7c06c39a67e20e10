package placement_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/protocol/generation"
	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
)

func TestLastSnapshotOfAVersionThatARecoveryReplacesIsNotLost(t *testing.T) {
	f, decided, _ := newDecidedChange(t)
	replacedID := decided.Removes()[0].ID()
	require.NoError(t, f.BeginRecoveryAt(1<<nodeprotocol.EpochShift+1000, 0))
	// A gateway gives this number with the version's rows.
	lastNumber := f.Version(replacedID).ReplacedAt() - 1
	assert.False(t, catalog.ContainsNumber(f.Catalog().ListLostNumbers(), lastNumber))
	for _, skipped := range []uint64{lastNumber + 1 + generation.GetFirstNumber(1), f.Number() - 1} {
		assert.True(t, catalog.ContainsNumber(f.Catalog().ListLostNumbers(), skipped))
	}
}
