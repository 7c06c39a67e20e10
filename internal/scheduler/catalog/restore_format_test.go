package catalog

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/chunk/format"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func TestRollbackDoesNotTakeTheFormatOfItsLowestChunk(t *testing.T) {
	t.Parallel()
	for name, removeChunks := range map[string]func(script){
		"dataset deleted": func(s script) { s.deleteDataset() },
		"chunks deleted":  func(s script) { s.runStatements(`d = -0:20 based -> visible`) },
	} {
		t.Run(name, func(t *testing.T) {
			s := newScript(t)
			s.runStatements(`b = B@10:20 -> visible`)
			lowest := newAddition(newChunk("A", 0, 10))
			lowest.Add[0].Format = format.Opaque
			s.publishRequest(lowest)
			backup := s.copyCatalog()
			removeChunks(s)
			s.publishRollback(Rollback{Backup: backup, Base: s.number})
			assert.Equal(t, formatLines, s.Dataset(datasetName).GetExpectedFormat())
		})
	}
}

func TestRollbackComparesChargesWithTheSpareBytes(t *testing.T) {
	t.Parallel()
	// A small chunk is charged three blocks.
	for spareBytes, changeCount := range map[int64]int{6 * 4096: 1, 6*4096 - 1: 2} {
		s := newScript(t)
		s.runStatements(`a = A@0:10 B@10:20 -> visible`)
		backup := s.copyCatalog()
		s.runStatements(`c = C@0:10 D@10:20 based -> visible`)
		rollback := Rollback{Backup: backup, Base: s.number, SpareBytes: []int64{spareBytes, spareBytes, spareBytes}, BlockSizes: []uint32{4096, 4096, 4096}}
		assert.Len(t, s.submitRollback(rollback), changeCount)
	}
}

func (s script) publishParquet(name string, start, end int64) {
	addition := newAddition(newChunk(name, start, end))
	addition.Add[0].Format = format.Parquet
	s.publishRequest(addition)
}

func TestRollbackThatPublishesNoChunkKeepsTheFormat(t *testing.T) {
	t.Parallel()
	s := newScript(t)
	s.runStatements(`a = A@0:10 -> visible`)
	rollback := Rollback{Backup: s.copyCatalog()}
	s.runStatements(`recreate`)
	s.publishParquet("B", 0, 10)

	rollback.Base = s.number
	s.changes["rollback"] = s.submitRollback(rollback)[0]
	assert.Equal(t, format.Parquet, s.Dataset(datasetName).Format(), "while it is pending")
	require.NoError(t, s.applyEffect(NewFailEffect(s.changes["rollback"].GetId(), "the object is wrong")).Err)
	assert.Equal(t, format.Parquet, s.Dataset(datasetName).Format(), "after its failure")

	rollback.MissingVersions = map[uint64]bool{s.changes["a"].GetFirstVersion(): true}
	assert.Empty(t, s.submitRollback(rollback))
	assert.Equal(t, format.Parquet, s.Dataset(datasetName).Format(), "without the missing object")
}

func TestRollbackAndItsRevertKeepAStatedFormat(t *testing.T) {
	t.Parallel()
	s := newScript(t)
	s.runStatements(`a = A@0:10 -> visible`)
	backup := s.copyCatalog()
	update, err := s.ResolveUpdateDataset(&pb.Dataset{Name: datasetName, Format: format.Parquet})
	require.NoError(t, err)
	s.mustApply(update)
	s.publishParquet("B", 10, 20)

	s.changes["rollback"] = s.publishRollback(Rollback{Backup: backup, Base: s.number})
	assert.Equal(t, format.Parquet, s.Dataset(datasetName).Format())
	s.runStatements(`undo = revert=rollback -> visible`)
	assert.Equal(t, format.Parquet, s.Dataset(datasetName).Format())
}
