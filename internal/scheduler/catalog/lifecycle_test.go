package catalog

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func TestPublicationNeedsACheckedObjectAndAnArchivedDecision(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	request := newAddition(newChunk("A", 0, 10))
	request.Add[0].Patch = &pb.Patch{BaseSha256: []string{strings.Repeat("0", 64)}, Url: "s3://bucket/patch", Size: 1}
	wrong := f.mustSubmit(request)
	require.Error(t, f.applyEffect(NewDecideEffect(wrong.GetId())).Err)
	f.mustApply(NewObjectStateEffect(wrong.GetFirstVersion(), ObjectWrong))
	assert.Equal(t, pb.ChangeState_CHANGE_STATE_FAILED, f.getStatus(wrong.GetId()).GetState())

	change := f.PendingChange(f.mustSubmit(request).GetId())
	f.mustApply(NewObjectStateEffect(change.adds[0].id, ObjectVerified))
	require.Error(t, f.applyEffect(NewPublishEffect(change.id)).Err)
	decision := f.mustApply(NewDecideEffect(change.id)).Record.GetSequence()
	assert.False(t, f.CanPublish(change, decision-1))
	assert.True(t, f.CanPublish(change, decision))
	assert.ErrorContains(t, f.applyEffect(NewCancelEffect(change.id, "admin")).Err, "already decided")
}

func TestGatewaysSeeNoCreationOrDeletionOfADatasetBeforeItIsArchived(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	former := f.Dataset(datasetName)
	assert.Empty(t, slices.Collect(f.RoutedDatasets(f.Sequence()-1, f.number)))
	assert.Equal(t, former.ID(), f.RoutedDataset(datasetName, f.Sequence(), f.number).ID())

	decided, undecided := f.mustSubmit(newAddition(newChunk("A", 0, 10))), f.mustSubmit(newAddition(newChunk("B", 10, 20)))
	f.mustApply(NewDecideEffect(decided.GetId()))
	delayed := newDeleteDatasetEffect()
	delayed.GetDeleteDataset().PreviousChange = new(decided.GetId())
	require.ErrorContains(t, f.applyEffect(delayed).Err, "has followed previous_change")
	deletion := f.PendingChange(f.mustApply(newDeleteDatasetEffect()).Change.GetId())
	assert.Equal(t, pb.ChangeState_CHANGE_STATE_CANCELLED, f.getStatus(undecided.GetId()).GetState())
	assert.False(t, former.IsDeleted())
	assert.False(t, f.CanPublish(deletion, f.Sequence()))
	f.requireRefusal(newAddition(newChunk("C", 20, 30)), NotFound, "does not exist")
	f.verifyReproduction()

	f.deleteDataset()
	assert.Equal(t, Replaced, f.Version(decided.GetFirstVersion()).phase)
	f.createDataset(&pb.Dataset{Name: datasetName, KeyField: "height"})
	assert.True(t, f.RoutedDataset(datasetName, f.Sequence()-1, f.number).IsDeleted())
	assert.Equal(t, "height", f.RoutedDataset(datasetName, f.Sequence(), f.number).keyField)
	assert.Equal(t, "key", f.Version(decided.GetFirstVersion()).GetKeyField())
}

func TestEpochContinuesIDsAndRestartsTheRetentionHold(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	retention := f.Retention()
	f.mustApply(NewSettingsEffect(map[string]string{"max_query_duration": "1m"}))
	f.mustApply(NewRevokeEffect("worker-1"))
	f.mustApply(NewDrainEffect("worker-2", true))
	f.mustApply(NewArchiveEffect("s3://bucket/archive"))
	decided := f.mustSubmit(newAddition(newChunk("A", 0, 10)))
	f.mustApply(NewDecideEffect(decided.GetId()))
	decidedNumber := f.LastNumber()
	f.Catalog = f.copyCatalog()
	f.beginEpoch(0)

	first := f.number
	assert.Equal(t, []uint64{first, first}, []uint64{f.EpochStart(), f.RetentionHold()})
	assert.Equal(t, decidedNumber, f.getStatus(decided.GetId()).GetSnapshot(), "it keeps its own generation")
	next := f.mustSubmit(newAddition(newChunk("B", 10, 20)))
	assert.Equal(t, []uint64{first + 1, first + 1}, []uint64{next.GetId(), next.GetFirstVersion()})
	assert.True(t, f.IsRevoked("worker-1") && f.IsDrained("worker-2"))
	assert.Equal(t, "s3://bucket/archive", f.ArchiveURL())
	assert.Equal(t, retention, f.Retention())
	f.mustApply(NewEndRetentionHoldEffect())
	assert.Less(t, f.Retention(), retention)
}

func TestPendingChangeOfABackupIsNeverPublishedByItsRetry(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	request := newAddition(newChunk("A", 0, 10))
	pending := f.mustSubmit(request)
	f.beginEpoch(f.number)
	assert.Equal(t, pb.ChangeState_CHANGE_STATE_CANCELLED, f.getStatus(pending.GetId()).GetState())
	f.requireRefusal(request, KeyConflict, "the cancellation of change 1")
}

func TestEffectOfAReplacedClusterIsStale(t *testing.T) {
	t.Parallel()
	replaced, restored := newFixture(t), newFixture(t)
	resolution, err := replaced.ResolveChange(newAddition(newChunk("A", 0, 10)), "", replaced.number)
	require.NoError(t, err)
	restored.beginEpoch(restored.number)
	assert.Equal(t, Stale, getErrorCode(restored.applyEffect(resolution.Effect).Err))
}

func TestIdempotencyKeyReturnsTheFirstChange(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	request := newAddition(newChunk("A", 0, 10))
	request.IdempotencyKey = "run-1"
	concurrent, err := f.ResolveChange(request, "", f.number)
	require.NoError(t, err)
	first := f.publishRequest(request)
	assert.Equal(t, Stale, getErrorCode(f.applyEffect(concurrent.Effect).Err))
	f.publishRequest(newAddition(newChunk("B", 0, 10)))
	f.Catalog = f.copyCatalog()
	assert.Equal(t, first.GetId(), f.mustSubmit(request).GetId())
	assert.Equal(t, "B@0:10", f.describeVisible())

	other := newAddition(newChunk("C", 10, 20))
	other.IdempotencyKey = request.GetIdempotencyKey()
	f.requireRefusal(other, AlreadyExists, "has other contents")
	f.deleteDataset()
	f.createDataset(&pb.Dataset{Name: datasetName})
	f.requireRefusal(request, AlreadyExists, "was deleted")
}

func TestEveryAttemptOfACallHasTheFirstOutcome(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	drain := NewDrainEffect("worker-1", true)
	drain.Call = &pb.Call{ReceiptKey: []byte("drain"), PreviousCall: f.GetLastAdministrativeCall()}
	f.mustApply(drain)
	f.mustApply(NewDrainEffect("worker-1", false))
	f.publishRequest(newAddition(newChunk("A", 0, 10)))
	refusal := DecodeRefusal(f.requireRefusal(newDeletion(0, 10), KeyConflict, "--based-on"))
	refusedCall := &pb.Call{ReceiptKey: []byte("delete"), Owner: "pipeline"}
	require.Error(t, f.applyEffect(NewRefusalEffect(refusedCall, refusal)).Err)
	f.Catalog = f.copyCatalog()

	assert.True(t, f.mustApply(drain).IsRepeated)
	repeated, _ := f.FindOutcome(refusedCall)
	assert.EqualExportedValues(t, refusal, repeated.Err)
	for text, call := range map[string]*pb.Call{
		"used for another request":   {ReceiptKey: []byte("drain"), RequestHash: 1},
		"has followed previous_call": {ReceiptKey: []byte("late"), PreviousCall: drain.GetCall().GetPreviousCall()},
		"the call is for cluster":    {ClusterId: "other"},
	} {
		assert.ErrorContains(t, f.applyEffect(&pb.CatalogEffect{Effect: drain.GetEffect(), Call: call}).Err, text)
	}
	assert.False(t, f.IsDrained("worker-1"))
}

func TestReceiptsOfOneOwnerDisplaceNoOthers(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.limits.ownerReceipts, f.limits.ownerTextBytes = 10, 5*maxReceiptMessageBytes
	recordRefusal := func(owner string, key int, message string) error {
		return f.applyEffect(NewRefusalEffect(&pb.Call{Owner: owner, ReceiptKey: fmt.Append(nil, owner, key)}, Errorf(NotFound, "%s", message))).Err
	}
	require.EqualError(t, recordRefusal("other", 0, "first"), "first")
	message := strings.Repeat("x", 2000)
	for key := range 11 {
		require.Error(t, recordRefusal("flooding", key, message))
	}
	f.Catalog = f.copyCatalog()
	assert.EqualError(t, recordRefusal("other", 0, "second"), "first")
	assert.ErrorContains(t, recordRefusal("flooding", 1, "second"), "first attempt")
	assert.EqualError(t, recordRefusal("flooding", 10, "second"), message[:maxReceiptMessageBytes])
	assert.EqualError(t, recordRefusal("flooding", 0, "second"), "second")
}

// uploadChunk registers the object of a new chunk.
func (f *fixture) uploadChunk(label string, start, end int64) *pb.ChunkSpec {
	chunk := newChunk(label, start, end)
	effect := &pb.AddUpload{ContentUrl: chunk.GetUrl(), Token: fmt.Sprint(f.Sequence()), Size: chunk.GetSize()}
	chunk.Url = f.mustApply(&pb.CatalogEffect{Effect: &pb.CatalogEffect_AddUpload{AddUpload: effect}}).Objects[0].GetUrl()
	return chunk
}

func newCollectEffect(minAge time.Duration, urls ...string) *pb.CatalogEffect {
	return &pb.CatalogEffect{Effect: &pb.CatalogEffect_CollectUploads{CollectUploads: &pb.CollectUploads{Urls: urls, OlderThanNanoseconds: int64(minAge)}}}
}

// collectUploads makes the commits of one page of `origin gc`.
func (f *fixture) collectUploads(minAge time.Duration) (urls []string) {
	objects, _ := f.ListCollectableUploads(f.elapsed, minAge, "")
	for _, object := range objects {
		urls = append(urls, object.GetUrl())
	}
	require.Len(f.t, f.mustApply(newCollectEffect(minAge, urls...)).Objects, len(urls))
	f.mustApply(&pb.CatalogEffect{Effect: &pb.CatalogEffect_ForgetUploads{ForgetUploads: &pb.NameList{Names: urls}}})
	return urls
}

func TestUploadIsCollectedOnlyWhenUnreferenced(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	chunk := f.uploadChunk("A", 0, 10)
	assert.Equal(t, chunk.GetUrl(), f.uploadChunk("A", 0, 10).GetUrl())
	assert.Empty(t, f.collectUploads(0), "its publisher may still be uploading")
	version := f.publishRequest(newAddition(chunk)).GetFirstVersion()
	deletion := f.publishRequest(newDeletion(0, 10))
	f.Catalog, f.elapsed = f.copyCatalog(), 24*time.Hour
	assert.Empty(t, f.mustApply(newCollectEffect(0, chunk.GetUrl())).Objects, "its version is retained")
	f.mustApply(NewExpireEffect(version))
	assert.Empty(t, f.collectUploads(time.Hour))

	f.elapsed += time.Hour
	f.mustApply(NewSettingsEffect(map[string]string{"pause_deletions": "true"}))
	require.ErrorContains(t, f.applyEffect(newCollectEffect(0, chunk.GetUrl())).Err, "deletions are paused")
	f.mustApply(NewSettingsEffect(map[string]string{"pause_deletions": "false"}))
	revert := &pb.ChangeRequest{Dataset: datasetName, RevertChange: deletion.GetId()}
	concurrent, err := f.ResolveChange(revert, "", f.number)
	require.NoError(t, err)
	assert.Equal(t, []string{chunk.GetUrl()}, f.collectUploads(time.Hour))
	assert.Equal(t, Stale, getErrorCode(f.applyEffect(concurrent.Effect).Err))
	f.requireRefusal(revert, Conflict, "`origin gc` has deleted")
	assert.NotEqual(t, chunk.GetUrl(), f.uploadChunk("A", 0, 10).GetUrl())
}

func TestOnlyALostHistoryMakesUploadsInherited(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	object := &pb.OriginObject{Url: f.uploadChunk("A", 0, 10).GetUrl()}
	f.elapsed = 24 * time.Hour
	f.beginEpoch(0)
	assert.Empty(t, f.collectUploads(time.Hour), "a recovery restarts every age")
	assert.True(t, f.IsOwnUpload(object.GetUrl()))
	f.beginEpoch(f.number)
	assert.True(t, f.IsInheritedUpload(object))
	assert.NotEqual(t, object.GetUrl(), f.uploadChunk("A", 0, 10).GetUrl(), "the lost history may have collected it")
}

func TestCancellationOfAnEndedChangeStampsNothing(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	visible, cancelled := f.publishRequest(newAddition(newChunk("A", 0, 10))), f.mustSubmit(newAddition(newChunk("B", 10, 20)))
	assert.ErrorContains(t, f.applyEffect(NewCancelEffect(visible.GetId(), "admin")).Err, "has already ended")
	assert.NotZero(t, f.mustApply(NewCancelEffect(cancelled.GetId(), "admin")).Record.GetGeneration())
	assert.Zero(t, f.mustApply(NewCancelEffect(cancelled.GetId(), "admin")).Record.GetGeneration())
}

func TestDeletedDatasetIsCreatedAgainOnlyByALaterCallWithAnID(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	creation, err := f.ResolveCreateDataset(&pb.Dataset{Name: datasetName})
	require.NoError(t, err)
	creation.Call = &pb.Call{ReceiptKey: []byte("create")}
	f.mustApply(newDeleteDatasetEffect())
	assert.Equal(t, Unavailable, getErrorCode(f.applyEffect(creation).Err))
	f.deleteDataset()
	assert.ErrorContains(t, f.applyEffect(&pb.CatalogEffect{Effect: creation.GetEffect(), Call: &pb.Call{}}).Err, "needs a call_id")
	f.mustApply(creation)
}

func TestRootCompletesAVisibleVersionOfAnEarlierRelease(t *testing.T) {
	t.Parallel()
	original := newFixture(t)
	id := original.publishRequest(newAddition(newChunk("A", 0, 10))).GetFirstVersion()
	f := &fixture{Catalog: original.copyCatalog(), t: t, number: original.number}
	f.Version(id).root, f.Version(id).format, f.Dataset(datasetName).format = [32]byte{}, packEnum(formatUnknown), formatUnknown
	f.Catalog = f.copyCatalog()
	require.EqualValues(t, 1, f.Dataset(datasetName).chunksWithoutRoot)
	f.mustApply(NewRootEffect(id, original.Version(id).root[:], formatLines))
	assert.Zero(t, f.Dataset(datasetName).chunksWithoutRoot)
	assert.Equal(t, formatLines, f.Dataset(datasetName).format)
}
