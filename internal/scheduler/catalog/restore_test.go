package catalog

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func (f *fixture) publishRollback(rollback Rollback) *pb.Change {
	f.t.Helper()
	changes := f.submitRollback(rollback)
	require.Len(f.t, changes, 1)
	return f.completeChange(changes[0].GetId())
}

func (f *fixture) submitRollback(rollback Rollback) (changes []*pb.Change) {
	f.t.Helper()
	creation, err := f.ResolveRollbackDataset(rollback, datasetName)
	require.NoError(f.t, err)
	if creation != nil {
		f.mustApply(creation)
	}
	effects, err := f.ResolveRollback(rollback, datasetName, f.number)
	require.NoError(f.t, err)
	for _, effect := range effects {
		if change := f.mustApply(effect).Change; change != nil {
			changes = append(changes, change)
		}
	}
	return changes
}

func newScript(t *testing.T) script {
	return script{newFixture(t), map[string]*pb.ChangeRequest{}, map[string]*pb.Change{}}
}

func TestRollbackIsAnOrdinaryChangeOfTheKeysThatDiffer(t *testing.T) {
	t.Parallel()
	s := newScript(t)
	s.runStatements(`a = A@0:10 B@10:20 C@20:30 -> visible; d = D@30:40 -> pending; decide d`)
	backup := s.copyCatalog()
	backup.PublishDecidedChanges()
	s.runStatements(`publish d; move = A-moved@0:10 based -> visible; merged = E@10:30 -10:30 based -> visible
		appended = F@40:50 -> visible; late = G@10:30 based; unaffected = H@30:40 based`)

	rollback := s.publishRollback(Rollback{Backup: backup, Base: s.number})
	s.changes["rollback"] = rollback
	s.runStatements(`shows A-moved@0:10 B@10:20 C@20:30 D@30:40; merged -> decided; appended -> decided; late -> decided`)
	repetition, err := s.ResolveRollback(Rollback{Backup: backup, Base: s.number}, datasetName, s.number)
	require.NoError(t, err)
	assert.Empty(t, repetition)
	s.runStatements(`unaffected -> visible; next = I@50:60 -> visible; undo = revert=rollback -> visible
		shows A-moved@0:10 E@10:30 H@30:40 F@40:50 I@50:60`)

	s.publishRollback(Rollback{Backup: backup, Base: s.number})
	s.runStatements(`undo -> decided; repeated = E@10:30 -10:30 based -> visible; deletion = -0:10 based -> visible; shows E@10:30 D@30:40`)
}

func TestDelayedRollbackUndoesNoLaterChange(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.publishRequest(newAddition(newChunk("A", 0, 10)))
	rollback := Rollback{Backup: f.copyCatalog(), Base: f.number}
	f.publishRequest(newAddition(newChunk("B", 10, 20)))
	_, err := f.ResolveRollback(rollback, datasetName, f.number)
	assert.Equal(t, KeyConflict, getErrorCode(err))
	f.deleteDataset()
	_, err = f.ResolveRollbackDataset(rollback, datasetName)
	require.ErrorContains(t, err, "has deleted dataset")

	rollback.Base = f.number
	f.publishRollback(rollback)
	assert.Equal(t, "A@0:10", f.describeVisible())
	f.deleteDataset()
	f.createDataset(&pb.Dataset{Name: datasetName, KeyField: "height"})
	_, err = f.ResolveRollbackDataset(rollback, datasetName)
	assert.ErrorContains(t, err, "delete it first")
}

func TestRollbackKeepsTheKeysOfAMissingObject(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	missing := f.publishRequest(newAddition(newChunk("A", 0, 10), newChunk("B", 10, 20), newChunk("C", 20, 30))).GetFirstVersion()
	backup := f.copyCatalog()
	correction := newDeletion(0, 30)
	correction.Add = []*pb.ChunkSpec{newChunk("D", 0, 20), newChunk("E", 20, 30)}
	f.publishRequest(correction)
	f.publishRollback(Rollback{Backup: backup, Base: f.number, MissingVersions: map[uint64]bool{missing: true}})
	assert.Equal(t, "D@0:20 C@20:30", f.describeVisible())
}

func TestRollbackRefusesAPendingChangeThatTheBackupLacks(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.mustSubmit(newAddition(newChunk("A", 0, 10)))
	rollback := Rollback{Backup: f.copyCatalog(), Base: f.number}
	_, err := f.ResolveRollback(rollback, datasetName, f.number)
	require.NoError(t, err)
	later := f.mustSubmit(newAddition(newChunk("B", 10, 20)))
	_, err = f.ResolveRollback(rollback, datasetName, f.number)
	assert.Equal(t, later.GetId(), EncodeRefusal(err).GetConflict().GetChange())
}
