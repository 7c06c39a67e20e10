package placement_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement/placementtest"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func TestSourcesOfAnUnverifiedObjectAreNotCollected(t *testing.T) {
	f := placementtest.New(t, nil)
	chunk, baseDigest, otherDigest := f.NewChunk(0, 1, 10), strings.Repeat("b", 64), strings.Repeat("c", 64)
	chunk.Patch = &pb.Patch{BaseSha256: []string{baseDigest}, Url: "http://origin.test/patch", Size: 2}
	change := f.Put(chunk)
	version := change.Adds[0]
	var uploads []*pb.OriginObject
	for _, key := range []string{"other/" + otherDigest, version.Dataset.Name + "/" + otherDigest, "other/" + baseDigest, "other/" + chunk.GetSha256() + "-1"} {
		uploads = append(uploads, &pb.OriginObject{Url: "s3://archive/" + key + ".token"})
	}
	setObjectState := func(next pb.ObjectState) {
		f.RunCycle(&pb.Operation{Kind: placement.OpSetObjectState, Version: version.ID, ObjectState: next})
	}
	assert.Equal(t, uploads[:2], f.ExcludeRebuildSources(slices.Clone(uploads)))
	f.Start(change)
	f.Place(version, f.AddWorkers(3, 100)...)
	setObjectState(catalog.ObjectPresent)
	require.True(t, f.TryPublish(change))
	assert.Equal(t, uploads[:1], f.ExcludeRebuildSources(slices.Clone(uploads)))
	setObjectState(catalog.ObjectVerified)
	assert.Equal(t, uploads, f.ExcludeRebuildSources(slices.Clone(uploads)))
	setObjectState(catalog.ObjectWrong)
	assert.Equal(t, uploads[:1], f.ExcludeRebuildSources(slices.Clone(uploads)))
}

func voteForRoot(f *placementtest.Fixture, version *placement.Version) {
	root := [32]byte{1}
	f.RunCycle(&pb.Operation{Kind: placement.OpSetRoot, Version: version.ID, Root: root[:], Format: pb.ChunkFormat_CHUNK_FORMAT_JSON_LINES, ObjectState: catalog.ObjectPresent})
}

func TestUpgradeChecksTheVotedRootOfAnUpload(t *testing.T) {
	f := placementtest.NewAtVersion(t, 2, nil)
	chunk := f.NewChunk(0, 1, 1)
	chunk.Url = registerUpload(f, "token")
	change := f.Put(chunk)
	version := change.Adds[0]
	f.Start(change)
	f.Place(version, f.AddWorkers(3, 100)...)
	voteForRoot(f, version)
	require.True(t, f.TryPublish(change))
	raiseCommandVersion(f)
	assert.Equal(t, catalog.ObjectPresent, version.Object)
}

func TestVotedRootOfARepeatedImportIsChecked(t *testing.T) {
	f := newRerunFixture(t)
	chunk := f.NewChunk(0, 1, 1)
	f.publishRequest(newAddition(chunk))
	f.publishRequest(newAddition(f.NewChunk(0, 1, 1)))
	version := f.submitPending(&pb.ChangeRequest{Add: []*pb.ChunkSpec{chunk}, Force: true}).Adds[0]
	require.False(t, f.NeedsObjectHash(version))
	voteForRoot(f.Fixture, version)
	f.RunCycle(&pb.Operation{Kind: placement.OpSetObjectState, Version: version.ID, ObjectState: catalog.ObjectPresent})
	assert.Equal(t, catalog.ObjectPresent, version.Object, "a check of the size does not verify the root")
}
