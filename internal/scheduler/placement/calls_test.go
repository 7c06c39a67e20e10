package placement_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement/placementtest"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func newCall(owner, key string) *pb.Call { return &pb.Call{Owner: owner, ReceiptKey: []byte(key)} }

func TestLateAttemptAffectsNoLaterFailureOrDrain(t *testing.T) {
	f := newRerunFixture(t)
	worker := f.AddWorkers(1, 100)[0]
	attempts := []*pb.Command{
		{Call: newCall("", "dead"), Command: &pb.Command_MarkDead{MarkDead: &pb.MarkDead{}}},
		{Call: newCall("", "drain"), Command: &pb.Command_SetDraining{SetDraining: &pb.SetDraining{Name: worker.Name, Draining: true}}},
	}
	for _, attempt := range attempts {
		f.MustRun(attempt)
	}
	f.MustRun(&pb.Command{Command: &pb.Command_SetDraining{SetDraining: &pb.SetDraining{Name: worker.Name}}})
	f.SetLiveness(worker, placement.Suspect)
	f.reloadCheckpoint()
	for _, attempt := range attempts {
		f.MustRun(attempt)
	}
	assert.Equal(t, placement.Suspect, f.Worker(worker.ID).Liveness)
	assert.False(t, f.Worker(worker.ID).Draining)
}

func TestReceiptsOfOneOwnerDisplaceNoOthers(t *testing.T) {
	f := newRerunFixture(t)
	recordRefusal := func(call *pb.Call, message string) error {
		return f.Run(&pb.Command{Call: call, Command: &pb.Command_RecordOutcome{RecordOutcome: &pb.CallOutcome{ErrorCode: uint32(catalog.NotFound), Message: message}}}).Err
	}
	require.EqualError(t, recordRefusal(newCall("other", "kept"), "first"), "first")
	message := strings.Repeat("x", 2000)
	for index := range 1<<18 + 1 {
		outcome := &pb.CallOutcome{ErrorCode: uint32(catalog.NotFound), Message: "short"}
		if index >= 225_000 {
			outcome.Message = message
		}
		require.Error(t, f.Apply(f.Term, &pb.Command{Call: newCall("flooding", fmt.Sprint(index)), Command: &pb.Command_RecordOutcome{RecordOutcome: outcome}}).Err)
	}
	f.reloadCheckpoint()
	assert.EqualError(t, recordRefusal(newCall("other", "kept"), "second"), "first")
	assert.ErrorContains(t, recordRefusal(newCall("flooding", "1"), "second"), "first attempt")
	assert.ErrorContains(t, recordRefusal(newCall("flooding", "225000"), "second"), "first attempt")
	assert.EqualError(t, recordRefusal(newCall("flooding", "0"), "second"), "second")
	assert.EqualError(t, recordRefusal(newCall("flooding", "230000"), "second"), message[:1024])
}

func TestStagingOutlivesTermsUntilItExpires(t *testing.T) {
	f := newRerunFixture(t)
	stageParts := func(id uint64) *pb.Command {
		for _, index := range []int64{0, 0, 1, 0, 1} {
			part := &pb.ChangeRequest{Add: []*pb.ChunkSpec{f.NewChunk(index, index+1, 1)}}
			stage := &pb.StageChunks{StagingId: id, Part: part, PartIndex: uint32(index), ExpiresAtNanoseconds: int64(time.Minute)}
			require.NoError(t, f.Apply(uint64(100+index), &pb.Command{Command: &pb.Command_StageChunks{StageChunks: stage}}).Err)
			f.reloadCheckpoint()
		}
		return &pb.Command{Call: newCall("", "import"), Command: &pb.Command_SubmitChanges{SubmitChanges: &pb.SubmitChanges{
			Requests: []*pb.ChangeRequest{{Dataset: placementtest.DatasetName}}, StagingId: id, StagedPartCount: 2, ReceiptKeys: [][]byte{{byte(id)}},
		}}}
	}
	completed, abandoned := stageParts(1), stageParts(2)
	for range 2 {
		assert.EqualValues(t, 2, f.MustRun(completed).Submissions[0].Change.GetAddedCount())
	}
	commitInterval(f.Fixture, time.Minute, 0)
	assert.ErrorContains(t, f.Run(abandoned).Err, "being staged")
	assert.Equal(t, 1, f.PendingChangeCount())
}
