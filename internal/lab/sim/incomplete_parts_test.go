package sim

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/fathom-archive/chunksched/internal/lab/testenv"
)

// In this seed, a deletion stalls because retired parts stay while their chunk lacks its whole copies.
// See journal/bugs/outage-deletes-only-parts.md.
func TestIncompletePartsAreDeletedOnFullDisks(t *testing.T) {
	testenv.ExpectFailure(t, "it is not collected|the deletion of version")
	assert.NoError(t, runRandomCluster(5108, true))
}
