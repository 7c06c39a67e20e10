package catalog

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCompactionKeepsTheSnapshotOfTheLastChangeOfRows(t *testing.T) {
	f := newCompactionFixture(t)
	correction := f.publishRequest(newAddition(newCountedChunk("correction", 1, 2)))
	for end := int64(2); end <= 3; end++ {
		compaction := f.completeChange(f.mustSubmit(f.newCompaction(0, end)).GetId())
		for _, state := range []*Catalog{f.Catalog, f.copyCatalog()} {
			merged, last := state.Dataset(datasetName).FindVisible(0), state.Dataset(datasetName).FindVisible(3)
			require.Equal(t, compaction.GetSnapshot(), merged.VisibleFrom())
			require.Equal(t, correction.GetSnapshot(), merged.RowsChangedAt())
			require.Equal(t, last.VisibleFrom(), last.RowsChangedAt())
		}
	}
}
