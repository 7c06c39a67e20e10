package archive_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/origin"
)

func TestFormerStoreDoesNotPassForTheCurrentOneAtAnotherURL(t *testing.T) {
	credentials, records := issueScheduler(t), generateRecords(3)
	_, first := findFixture(t, credentials, "file://"+t.TempDir(), origin.SetConfig{})
	secondLocator, second := findFixture(t, credentials, "file://"+t.TempDir(), origin.SetConfig{})
	first.adoptState(newStateAt(records[:1], 1, "address"), records[:1])
	require.NoError(t, first.NewWriter().Append(t.Context(), newStateAt(records[:2], 1, "address")))
	state := newStateAt(records[:2], 2, "address")
	assert.True(t, first.IsWrittenBy(t.Context(), state))
	assert.False(t, first.IsWrittenBy(t.Context(), newStateAt(records, 3, "address")), "it lacks an archived record")
	require.NoError(t, secondLocator.MoveArchive(t.Context(), first.URL(), second.NewWriter(), state, listSource(records[:2])))
	assert.False(t, first.IsWrittenBy(t.Context(), state), "it has a pointer")
}
