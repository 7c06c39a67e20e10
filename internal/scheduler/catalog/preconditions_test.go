package catalog

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/fathom-archive/chunksched/internal/chunk/format"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func runScripts(t *testing.T, scripts map[string]string) {
	t.Parallel()
	for name, text := range scripts {
		t.Run(name, func(t *testing.T) { newScript(t).runStatements(text) })
	}
}

func TestConflictRecommendsNoBase(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.publishRequest(newAddition(newChunk("A", 0, 10)))
	f.publishRequest(newAddition(newChunk("B", 10, 20)))
	for _, request := range []*pb.ChangeRequest{newDeletion(0, 20), newDeletion(5, 20)} {
		refusal := f.requireRefusal(request, KeyConflict, "read the data again")
		assert.NotRegexp(t, `--(based-on|after) \d`, refusal.GetMessage())
		assert.Zero(t, refusal.GetConflict().GetRequiredBase())
	}
}

func TestAfterCoversOnlyTheKeysOfItsChange(t *testing.T) {
	runScripts(t, map[string]string{
		"own change": `a = A@0:10 -> visible; b = B@0:10 after=a -> visible; b -> unchanged; c = C@0:10 after=a -> decided; shows B@0:10`,
		"earlier change of other keys": `a = A@0:10 -> visible; b = B@10:20 -> visible; c = C@0:10 D@10:20 after=b -> decided
			both = C@0:10 D@10:20 after=a after=b -> visible`,
		"growing manifest": `a = A@0:10 B@10:20 -> visible; c = C@0:10 based -> visible; d = -10:1000 based -> visible
			grown = A@0:10 E@10:20 after=d skip -> visible; f = F@10:20 based -> visible
			longer = A@0:10 E@10:20 G@20:30 after=d skip -> visible; shows C@0:10 F@10:20 G@20:30`,
		"rerun after a revert": `a = A@0:10 -> visible; b = B@0:10 after=a -> visible; r = revert=b -> visible
			a -> unchanged; b -> decided; shows A@0:10`,
		"rerun after a cancellation": `a = A@0:10 -> visible; b = B@0:10 after=a -> pending; cancel b; b -> decided`,
		"cancelled change":           `a = A@0:10 -> pending; b = B@0:10 after=a -> locked; cancel a; b -> invalid`,
		"failed change":              `a = A@0:10 -> pending; fail a; b = B@0:10 after=a -> invalid`,
		"revert":                     `a = A@0:10 -> visible; b = B@0:10 based -> visible; r = revert=b -> visible; c = C@0:10 after=r -> invalid`,
		"recreated dataset":          `a = A@0:10 -> visible; recreate; b = B@0:10 after=a -> invalid`,
		"no change":                  `a = A@0:10 -> visible; b = B@0:10 after=unknown -> refused`,
		"split of its own chunk":     `a = A@0:10 -> visible; b = B@0:5 after=a -> refused; c = B@0:5 C@5:10 -0:10 after=a -> visible`,
	})
}

func TestAfterOfAnUnchangedRerunPermitsNothing(t *testing.T) {
	t.Parallel()
	s := newScript(t)
	s.runStatements(`a = A@0:10 -> visible; b = B@0:10 after=a -> visible; r = revert=b -> visible`)
	s.changes["rerun"] = s.mustSubmit(s.requests["a"])
	s.runStatements(`again = B@0:10 after=rerun -> decided`)
}

func TestDelayedEffectWithAfterIsStale(t *testing.T) {
	t.Parallel()
	s := newScript(t)
	s.runStatements(`a = A@0:10 -> visible; b = B@0:10 after=a`)
	resolution, err := s.ResolveChange(s.requests["b"], "pipeline", s.number)
	require.NoError(t, err)
	s.runStatements(`confirmation = A@0:10 based -> unchanged`)
	assert.Equal(t, Stale, getErrorCode(s.applyEffect(resolution.Effect).Err))
}

func TestSeveralRevertsKeepOtherChanges(t *testing.T) {
	const prefix = `a = A@0:10 B@10:20 -> visible; x = X@0:10 X@10:20 based -> visible; `
	runScripts(t, map[string]string{
		"no other change": prefix + `y = Y@0:10 based -> visible; z = -0:20 based -> visible; rz = revert=z -> visible
			ry = revert=y after=rz -> visible; incomplete = revert=x after=ry -> decided
			rx = revert=x after=rz after=ry -> visible; rx -> unchanged; shows A@0:10 B@10:20
			redo = revert=rx -> visible; rx -> decided`,
		"correction of another chunk": prefix + `c = C@10:20 based -> visible; y = Y@0:10 based -> visible; ry = revert=y -> visible
			rx = revert=x after=ry -> decided; skipping = revert=x after=ry skip -> visible; shows A@0:10 C@10:20`,
		"correction that a reverted change had replaced": prefix + `c = C@10:20 based -> visible; y = Y@0:10 Y@10:20 based -> visible
			ry = revert=y -> visible; rx = revert=x after=ry -> decided; skipping = revert=x after=ry skip -> visible; shows A@0:10 C@10:20`,
		"confirmation in between": prefix + `c = X@0:10 based -> unchanged; y = Y@0:10 based -> visible; ry = revert=y -> visible
			rx = revert=x after=ry -> decided`,
		"failed change in between": prefix + `c = C@0:10 based -> pending; fail c; y = Y@0:10 based -> visible; ry = revert=y -> visible
			rx = revert=x after=ry -> visible`,
		"later correction": prefix + `y = Y@0:10 based -> visible; ry = revert=y -> visible; c = C@0:10 based -> visible; rx = revert=x after=ry -> decided`,
	})
}

func TestMoveAndItsRevertApplyWhollyOrConflict(t *testing.T) {
	const prefix = `a = A@0:10 B@10:20 -> visible; m = A-moved@0:10 B-moved@10:20 based; `
	const cancellation = `c = C@10:20 based -> pending; cancel c; `
	runScripts(t, map[string]string{
		"move":   prefix + cancellation + `m -> decided; shows A@0:10 B@10:20`,
		"revert": prefix + `m -> visible; ` + cancellation + `r = revert=m -> decided; s = revert=m skip -> visible; shows A@0:10 B-moved@10:20`,
	})
}

func TestExpectedVersionsAreThoseThatTheRequestRemoves(t *testing.T) {
	runScripts(t, map[string]string{
		"wrong range":    `a = A@0:10 -> visible; d = -100:200 expect=a -> unexpected; append = B@100:200 -> visible`,
		"pending twin":   `a = A@0:10 -> visible; b = B@10:20 -> visible; d = -10:20 based -> pending; twin = -10:20 expect=a -> unexpected`,
		"rerun":          `a = A@0:10 -> visible; d = -0:10 expect=a -> visible; d -> unchanged`,
		"grown manifest": `a = A@0:10 expect=0 -> visible; grown = A@0:10 B@10:20 expect=0 -> visible`,
	})
}

func TestRepairOfADamagedVersionNeedsNoBaseAndStampsNothing(t *testing.T) {
	t.Parallel()
	s := newScript(t)
	s.runStatements(`a = A@0:10 -> visible; b = B@0:10 after=a; repair = A-repaired@0:10; other = C@0:10`)
	for _, job := range []string{"repair", "other"} {
		s.requests[job].DamagedVersion = s.changes["a"].GetFirstVersion()
	}
	s.runStatements(`other -> decided; repair -> visible; shows A-repaired@0:10; repair -> unchanged; b -> visible`)
}

func TestRequestWithAFlagDoesNotJoinAChangeThatAwaitsItsCheck(t *testing.T) {
	t.Parallel()
	for name, setFlag := range map[string]func(*pb.ChangeRequest){
		"allow_empty":         func(request *pb.ChangeRequest) { request.AllowEmpty = true },
		"allow_schema_change": func(request *pb.ChangeRequest) { request.AllowSchemaChange = true },
		"allow_shrink":        func(request *pb.ChangeRequest) { request.AllowShrink = true },
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			former, request := newAddition(newChunk("A", 0, 10)), newAddition(newChunk("B", 0, 10))
			former.Add[0].Format, request.Add[0].Format = format.Zip, format.Zip
			former.AllowSchemaChange = true
			request.BasedOn = new(f.publishRequest(former).GetSnapshot())
			pending := f.mustSubmit(request)
			flagged := proto.CloneOf(request)
			setFlag(flagged)
			f.requireRefusal(flagged, KeyConflict, fmt.Sprint("--supersede ", pending.GetId()))
			flagged.SkipConflicts = true
			assert.EqualValues(t, 1, f.mustSubmit(flagged).GetSkippedCount())
			flagged.SkipConflicts, flagged.Supersede = false, pending.GetId()
			replacement := f.mustSubmit(flagged)
			for _, rerun := range []*pb.ChangeRequest{flagged, request} {
				assert.Equal(t, replacement.GetId(), f.mustSubmit(rerun).GetId())
			}
		})
	}
}

func TestDatasetDeletionKeepsASuccessorAndLaterChanges(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	resolveDeletion := func(base uint64) (*pb.CatalogEffect, error) {
		return f.ResolveDeleteDataset(&pb.DeleteDatasetRequest{Name: datasetName, BasedOn: base}, "admin", f.number)
	}
	formerBase := f.number
	deletion, err := resolveDeletion(0)
	require.NoError(t, err)
	id := f.completeChange(f.mustApply(deletion).Change.GetId()).GetId()
	repetition, err := resolveDeletion(0)
	require.NoError(t, err)

	f.createDataset(&pb.Dataset{Name: datasetName})
	assert.Equal(t, id, f.mustApply(repetition).Change.GetId())
	emptyBase := f.number
	delayed, err := resolveDeletion(emptyBase)
	require.NoError(t, err)
	f.publishRequest(newAddition(newChunk("A", 0, 10)))
	require.Error(t, f.applyEffect(delayed).Err)
	for _, base := range []uint64{0, formerBase, emptyBase, f.number + 1} {
		_, err := resolveDeletion(base)
		assert.Equal(t, KeyConflict, getErrorCode(err), "base %d", base)
	}
	assert.Equal(t, "A@0:10", f.describeVisible())
	deletion, err = resolveDeletion(f.number)
	require.NoError(t, err)
	assert.EqualValues(t, 1, f.completeChange(f.mustApply(deletion).Change.GetId()).GetRemovedCount())
}

func TestImportFindsTheKeyThatAnEarlierReleaseGaveItsFirstChange(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	request := newAddition(newChunk("A", 0, 10))
	request.IdempotencyKey = "export/0"
	first := f.publishRequest(request)
	f.publishRequest(newAddition(newChunk("B", 0, 10)))
	request.IdempotencyKey, request.IdempotencyHash = "export", 7
	assert.Equal(t, first.GetId(), f.publishRequest(request).GetId())
	request.Add[0] = newChunk("C", 0, 10)
	f.requireRefusal(request, AlreadyExists, "other contents")
	assert.Equal(t, "B@0:10", f.describeVisible())
}

func TestDetectedFormatsOfNewChunksMustAgree(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	request := newAddition(newChunk("A", 0, 10), newChunk("B", 10, 20))
	request.Add[1].Format, request.DetectedFormats = formatOpaque, true
	f.requireRefusal(request, Conflict, "state its format")
	empty := proto.CloneOf(request)
	empty.Add[1].Size, empty.AllowEmpty = 0, true
	f.mustApply(NewFailEffect(f.mustSubmit(empty).GetId(), "failed"))
	request.DetectedFormats = false
	f.publishRequest(request)
	request.Add[1].Url, request.DetectedFormats = "s3://other/B-moved", true
	f.publishRequest(request)
	assert.Equal(t, "A@0:10 B-moved@10:20", f.describeVisible())
}

func TestKeyOfAnUnchangedRequestLastsAsLongAsTheHistory(t *testing.T) {
	f := newFixture(t)
	f.DivideLimits(1000)
	deletion := newDeletion(0, 10)
	deletion.IdempotencyKey = "cleanup"
	f.publishRequest(deletion)
	f.publishRequest(newAddition(newChunk("A", 0, 10)))
	for range f.limits.endedChanges - 2 {
		f.mustSubmit(newDeletion(100, 200))
	}
	f.publishRequest(deletion)
	require.Equal(t, "A@0:10", f.describeVisible(), "the rerun has deleted the later chunk")
}

func TestManyDeletionsRefuseNoAppendToUnwrittenKeys(t *testing.T) {
	const rangeCount = 17_000
	f := newFixture(t)
	deletion := newAddition()
	for index := range int64(rangeCount) {
		deletion.Replace = append(deletion.Replace, &pb.KeyRange{Start: 10 * index, End: 10*index + 1})
	}
	f.mustSubmit(deletion)
	for index := range int64(rangeCount) {
		_, err := f.ResolveChange(newAddition(newChunk("A", 10*index+5, 10*index+6)), "pipeline", f.number)
		require.NoError(t, err, "the append to unwritten keys is refused")
	}
}
