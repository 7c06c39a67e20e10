package placement_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/fathom-archive/chunksched/internal/lab/testenv"
)

func TestCorrectedRootReplacesAPendingVersion(t *testing.T) {
	f := newRerunFixture(t)
	f.requireAddition(f.NewChunk(0, 10, 1))
	mistaken := f.NewChunk(0, 10, 1)
	corrected := proto.CloneOf(mistaken)
	mistaken.Root, corrected.Root = strings.Repeat("1", 64), strings.Repeat("2", 64)
	first, second := f.submitPending(newImport(mistaken)), f.submitPending(newImport(corrected))
	require.Len(t, second.Adds, 1)
	f.failChange(first)
	require.Len(t, second.Adds, 1)
	assert.EqualValues(t, 0x22, second.Adds[0].Root[0])
	require.True(t, f.tryComplete(second))

	// The root of a visible version has been checked.
	assert.Zero(t, f.publishRequest(newImport(mistaken)).GetAddedCount())
	assert.Zero(t, f.publishRequest(newImport(corrected)).GetAddedCount())
}

func TestManifestWithoutARootReplacesAPendingVersionWithAWrongOne(t *testing.T) {
	testenv.ExpectFailure(t, "the second change only repeats the first")
	f := newRerunFixture(t)
	mistaken := f.NewChunk(0, 10, 1)
	corrected := proto.CloneOf(mistaken)
	mistaken.Root, corrected.Root = strings.Repeat("1", 64), ""
	f.submitPending(newImport(mistaken))
	assert.Len(t, f.submitPending(newImport(corrected)).Adds, 1, "the second change only repeats the first")
}

func TestOutdatedRerunWithoutARootEndsWithThePendingChangeThatItRepeats(t *testing.T) {
	f := newRerunFixture(t)
	outdated := f.NewChunk(0, 10, 1)
	outdated.Root = ""
	f.requireAddition(outdated)
	f.requireAddition(f.NewChunk(0, 10, 1))
	withRoot := proto.CloneOf(outdated)
	withRoot.Root = strings.Repeat("1", 64)
	forced, rerun := f.submitPending(newForcedRequest(newImport(withRoot))), f.submitPending(newImport(outdated))
	f.failChange(forced)
	assert.False(t, rerun.IsPending(), "the rerun would replace the correction")
}
