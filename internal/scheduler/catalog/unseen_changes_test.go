package catalog

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func TestExpectedVersionPermitsOnlyItsOwnKeys(t *testing.T) {
	runScripts(t, map[string]string{
		"deleted keys": `b = B@10:20 -> visible; d = -10:20 based -> visible; a = A@0:10 -> visible
			refill = C@0:10 B@10:20 expect=a -> decided; grown = D@0:20 -0:20 expect=a -> decided; own = C@0:10 expect=a -> visible`,
		"unwritten keys": `a = A@0:10 -> visible; grown = B@0:20 -0:20 expect=a -> visible`,
		"emptied keys":   `b = B@10:20 -> visible; d = -10:20 based -> visible; a = A@0:10 -> visible; all = -0:20 expect=a -> visible`,
		"own deletion":   `b = B@10:20 -> visible; d = -0:100 based -> visible; a = A@0:10 after=d -> visible; grown = B@0:20 -0:20 expect=a after=d -> visible`,
	})
}

func TestDatasetDeletionWithABaseKeepsAPendingChange(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	request := &pb.DeleteDatasetRequest{Name: datasetName, BasedOn: f.number}
	pending := f.mustSubmit(newAddition(newChunk("A", 0, 10)))
	_, err := f.ResolveDeleteDataset(request, "admin", f.number)
	assert.Equal(t, pending.GetId(), GetConflict(err).GetChange())

	request.CancelPending = true
	deletion, err := f.ResolveDeleteDataset(request, "admin", f.number)
	require.NoError(t, err)
	f.mustApply(deletion)
	assert.True(t, f.PendingChange(pending.GetId()).IsZero())
}
