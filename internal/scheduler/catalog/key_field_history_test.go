package catalog

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func TestRoutingEntryStatesSinceWhenItsKeyFieldHolds(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	recreateDataset := func(keyField string) *pb.Dataset {
		f.deleteDataset()
		creation, err := f.ResolveCreateDataset(&pb.Dataset{Name: datasetName, KeyField: keyField})
		require.NoError(t, err)
		creation.Call = &pb.Call{ReceiptKey: []byte{byte(f.lastDataset)}}
		f.mustApply(creation)
		return f.Dataset(datasetName).ToRouting()
	}
	first := recreateDataset("other")
	assert.Zero(t, first.GetKeyFieldSince())
	for range 2 {
		assert.Equal(t, first.GetCreatedAt(), recreateDataset("other").GetKeyFieldSince())
	}
	assert.Zero(t, recreateDataset("key").GetKeyFieldSince())
}
