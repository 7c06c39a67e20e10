package catalog

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/chunk/format"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func TestRollbackOfADeletedDatasetKeepsTheStampsOfEmptyKeys(t *testing.T) {
	t.Parallel()
	for name, deleteDataset := range map[string]func(script){
		"deleted":       func(s script) { s.deleteDataset() },
		"created again": func(s script) { s.runStatements(`recreate; other = E@15:25 -> visible`) },
	} {
		t.Run(name, func(t *testing.T) {
			s := newScript(t)
			s.runStatements(`a = A@0:10 -> visible; b = B@10:15 -> visible; d = -10:20 based -> visible; c = C@30:40 -> pending; cancel c`)
			backup := s.copyCatalog()
			deleteDataset(s)
			s.publishRollback(Rollback{Backup: backup, Base: s.number})
			sequence := s.Sequence()
			assert.Empty(t, s.submitRollback(Rollback{Backup: backup, Base: s.number}))
			assert.Equal(t, sequence, s.Sequence())
			s.runStatements(`b -> decided; c -> decided; next = D@40:50 -> visible; shows A@0:10 D@40:50`)
		})
	}
}

func TestRollbackExemptsItsChunksFromTheChecksOfNewOnes(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	publishParquet := func(label string, schemaHash uint64) {
		request := newAddition(newChunk(label, 0, 10))
		request.Add[0].Format, request.Add[0].SchemaHash, request.AllowSchemaChange = format.Parquet, schemaHash, true
		f.publishRequest(request)
	}
	publishParquet("A", 1)
	backup := f.copyCatalog()
	publishParquet("B", 2)
	change := f.submitRollback(Rollback{Backup: backup, Base: f.number})[0]
	assert.True(t, f.Version(change.GetFirstVersion()).HasPublishedBytes())
	assert.Zero(t, change.GetReverts())
	assert.Zero(t, f.completeChange(change.GetId()).GetReverts())
	assert.Equal(t, "A@0:10", f.describeVisible())
}

func TestRollbackStatesTheDetectedFormats(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	id := f.publishRequest(newAddition(newChunk("A", 0, 10), newChunk("B", 10, 20))).GetFirstVersion() + 1
	backup := f.copyCatalog()
	backup.Version(id).format = packEnum(formatUnknown)
	f.publishRequest(newDeletion(0, 20))
	f.publishRollback(Rollback{Backup: backup, Base: f.number, Formats: map[uint64]pb.ChunkFormat{id: formatOpaque}})
	assert.Equal(t, formatOpaque, f.Dataset(datasetName).FindVisible(10).Format())
}

func TestRollbackTakesStepsOnlyIfItDoesNotFitAtOnce(t *testing.T) {
	t.Parallel()
	for name, testCase := range map[string]struct {
		spareBytes  []int64
		changeCount int
	}{
		"fits":                  {[]int64{400, 400, 400}, 1},
		"fleet is full":         {[]int64{200, 200, 200}, 3},
		"one operator is full":  {[]int64{200, 4000, 4000}, 3},
		"an operator is absent": {[]int64{400, 400}, 1},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScript(t)
			s.runStatements(`a = A@0:10 B@10:20 C@20:30 D@30:40 -> visible`)
			backup := s.copyCatalog()
			s.runStatements(`e = E@0:10 F@10:30 G@30:40 -0:40 based -> visible`)
			rollback := Rollback{Backup: backup, Base: s.number, SpareBytes: testCase.spareBytes}
			changes := s.submitRollback(rollback)
			require.Len(t, changes, testCase.changeCount)
			for len(changes) > 0 {
				for _, rollback.SpareBytes = range [][]int64{{0, 0, 0}, {400, 400, 400}} {
					assert.EqualExportedValues(t, changes, s.submitRollback(rollback), "a repetition must join the pending changes")
				}
				s.completeChange(changes[0].GetId())
				changes = changes[1:]
			}
			s.runStatements(`shows A@0:10 B@10:20 C@20:30 D@30:40`)
		})
	}
}

func TestRollbackReturnsTheFormatOfTheBackup(t *testing.T) {
	t.Parallel()
	s := newScript(t)
	s.runStatements(`a = A@0:10 -> visible`)
	backup := s.copyCatalog()
	s.runStatements(`recreate`)
	later := newAddition(newChunk("B", 0, 10))
	later.Add[0].Format = format.Parquet
	s.publishRequest(later)
	s.publishRollback(Rollback{Backup: backup, Base: s.number})
	assert.Equal(t, formatLines, s.Dataset(datasetName).GetExpectedFormat())

	backup = s.copyCatalog()
	update, err := s.ResolveUpdateDataset(&pb.Dataset{Name: datasetName, Format: format.Parquet})
	require.NoError(t, err)
	s.mustApply(update)
	assert.Empty(t, s.submitRollback(Rollback{Backup: backup, Base: s.number}))
	assert.Equal(t, format.Parquet, s.Dataset(datasetName).GetExpectedFormat())
}
