package schedulercore_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/protocol/snapshot"
)

func TestReusedPagesGiveTheSameSnapshot(t *testing.T) {
	machine, expected := buildPlacedMachine(t, 300, 90_000), snapshot.Empty()
	for _, page := range slices.Collect(machine.State().RoutingPages()) {
		var err error
		expected, err = expected.Advance(page)
		require.NoError(t, err)
	}
	require.Equal(t, 90_000, expected.VersionCount())
	require.Equal(t, expected.CombinedChecksum(), machine.Snapshot().CombinedChecksum())
}
