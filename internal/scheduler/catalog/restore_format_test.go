package catalog

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/fathom-archive/chunksched/internal/chunk/format"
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
