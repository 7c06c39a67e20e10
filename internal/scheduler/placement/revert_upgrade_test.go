package placement_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/fathom-archive/chunksched/internal/lab/testenv"
)

func TestRevertKeepsAPublishersRootFromBeforeTheUpgrade(t *testing.T) {
	testenv.ExpectFailure(t, "the revert needs the origin")
	f := newVersion2Fixture(t)
	chunk := f.NewChunk(0, 10, 1)
	chunk.Root = strings.Repeat("ab", 32)
	f.requireAddition(chunk)
	deletion := f.publishRequest(newReplacement(0, 10))
	raiseCommandVersion(f.Fixture)
	assert.True(t, f.submitPending(newRevert(deletion)).Adds[0].HasRoot(), "the revert needs the origin")
}
