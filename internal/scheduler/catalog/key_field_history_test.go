package catalog

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func TestRoutingEntryStatesItsFormerKeyFields(t *testing.T) {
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
	require.Len(t, first.GetFormerKeyFields(), 1)
	original := first.GetFormerKeyFields()[0]
	assert.Equal(t, "key", original.GetName())
	assert.Less(t, original.GetSince(), first.GetCreatedAt())
	expected := []*pb.FormerKeyField{{Name: "other", Since: first.GetCreatedAt()}, original}
	for _, keyField := range []string{"other", "other", "key"} {
		assert.EqualExportedValues(t, expected, recreateDataset(keyField).GetFormerKeyFields())
	}
}
