package placement_test

import (
	"bytes"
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

func registerUpload(f *placementtest.Fixture, token string) string {
	registration := &pb.RegisterUpload{ContentUrl: "http://origin.test/a", Token: token, Size: 1}
	return f.MustRun(&pb.Command{Command: &pb.Command_RegisterUpload{RegisterUpload: registration}}).Objects[0].GetUrl()
}

func tryCollect(f *placementtest.Fixture, objectURL string, minAge time.Duration) bool {
	collection := &pb.CollectUploads{Urls: []string{objectURL}, OlderThanNanoseconds: int64(minAge)}
	return len(f.Run(&pb.Command{Command: &pb.Command_CollectUploads{CollectUploads: collection}}).Objects) == 1
}

func TestUploadIsCollectedOnlyWhenUnreferenced(t *testing.T) {
	f := newRerunFixture(t)
	objectURL := registerUpload(f.Fixture, "first")
	assert.Equal(t, objectURL, registerUpload(f.Fixture, "unused"))
	assert.False(t, tryCollect(f.Fixture, objectURL, 0), "the publisher may be uploading")

	chunk := f.NewChunk(0, 1, 1)
	chunk.Url = "HTTP://moved.test:80/a%2Efirst"
	id := f.Put(chunk).ID
	commitInterval(f.Fixture, 10*time.Hour, 0)
	f.reloadCheckpoint()
	assert.False(t, tryCollect(f.Fixture, objectURL, 0), "a pending change names it in another spelling")
	f.failChange(f.PendingChange(id))
	assert.False(t, tryCollect(f.Fixture, objectURL, time.Hour))
	commitInterval(f.Fixture, time.Hour, 0)
	require.True(t, tryCollect(f.Fixture, objectURL, time.Hour))

	assert.True(t, strings.HasSuffix(registerUpload(f.Fixture, "second"), ".second"))
	objects, _ := f.ListCollectableUploads(1000*time.Hour, "")
	assert.Len(t, objects, 1, "an interrupted deletion is found again")
	f.MustRun(&pb.Command{Command: &pb.Command_ForgetUploads{ForgetUploads: &pb.NameList{Names: []string{objectURL}}}})
	f.reloadCheckpoint()
	objects, _ = f.ListCollectableUploads(0, "")
	assert.Empty(t, objects)
	f.requireRefusal(&pb.ChangeRequest{Add: []*pb.ChunkSpec{chunk}, Force: true}, "`origin gc` has deleted")
}

func TestRestoreRestartsAgesAndReusesNoUnreferencedURL(t *testing.T) {
	f := placementtest.New(t, nil)
	objectURL := registerUpload(f, "first")
	commitInterval(f, 10*time.Hour, 0)
	restored, err := placement.DecodeBackup(bytes.NewReader(encodeBackup(t, f.State)), placement.New())
	require.NoError(t, err)
	f.State = restored
	f.RunCycle(&pb.Operation{Kind: placement.OpEndRestore})
	f.SetSetting("pause_deletions", "false")
	assert.False(t, tryCollect(f, objectURL, time.Hour))
	assert.NotEqual(t, objectURL, registerUpload(f, "second"))
	commitInterval(f, time.Hour, 0)
	assert.True(t, tryCollect(f, objectURL, time.Hour))
}

func TestRestoredPendingChangeAwaitsTheCheckOfItsObject(t *testing.T) {
	f := newRerunFixture(t)
	chunk := f.NewChunk(0, 1, 1)
	chunk.Url = registerUpload(f.Fixture, "first")
	change := f.Put(chunk)
	backup := encodeBackup(t, f.State)
	f.failChange(change)
	require.True(t, tryCollect(f.Fixture, chunk.GetUrl(), 0))
	restored, err := placement.DecodeBackup(bytes.NewReader(backup), f.State)
	require.NoError(t, err)
	assert.NotEmpty(t, restored.ExplainUnverified(restored.PendingChange(change.ID).Adds[0]), "workers may still have copies to confirm")
}

func TestRestoredUploadOutlastsAnEarlierCollection(t *testing.T) {
	for _, isVerified := range []bool{false, true} {
		f := placementtest.New(t, nil)
		workers, chunk := f.AddWorkers(3, 100), f.NewChunk(0, 1, 1)
		chunk.Url = registerUpload(f, "first")
		change := f.Put(chunk)
		f.Start(change)
		f.Place(change.Adds[0], workers...)
		require.True(t, f.TryPublish(change))
		backup := encodeBackup(t, f.State)
		deleteChunk := func() {
			deletion, err := f.Submit(&pb.ChangeRequest{Dataset: placementtest.DatasetName, Replace: []*pb.KeyRange{{End: 1}}})
			require.NoError(t, err)
			require.True(t, f.TryPublish(f.PendingChange(deletion.GetId())))
			f.ExpiredNumber = f.Number()
			f.RunCycle(&pb.Operation{Kind: placement.OpExpireVersion, Version: 1})
		}
		deleteChunk()
		require.True(t, tryCollect(f, chunk.GetUrl(), 0)) // The DELETE request fails.

		restoreAt(f, backup, 0)
		f.RunCycle(&pb.Operation{Kind: placement.OpEndRestore})
		f.SetSetting("pause_deletions", "false")
		if isVerified {
			f.RunCycle(&pb.Operation{Kind: placement.OpSetObjectState, Version: 1, ObjectState: catalog.ObjectVerified})
		}
		deleteChunk()
		assert.False(t, tryCollect(f, chunk.GetUrl(), time.Hour), "the object was just visible")
		assert.True(t, f.IsInheritedUpload(&pb.OriginObject{Url: chunk.GetUrl()}))
		_, err := f.Submit(&pb.ChangeRequest{Dataset: placementtest.DatasetName, Add: []*pb.ChunkSpec{chunk}, Force: true})
		assert.Equal(t, isVerified, err == nil, "a change may name the object only if it is known to exist: %v", err)
	}
}
