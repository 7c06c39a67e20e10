package sim

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/fathom-archive/chunksched/internal/lab/testenv"
)

// In these seeds, a chunk loses its whole copies and some of its retired parts, in a fleet that lacks the
// space for its repairs. See journal/bugs/outage-deletes-only-parts.md.
func TestIncompletePartsAreDeletedOnFullDisks(t *testing.T) {
	testenv.ExpectFailure(t, "it is not collected|the deletion of version")
	assert.NoError(t, runRandomCluster(2549, false))
	assert.NoError(t, runRandomCluster(2923, true))
}
