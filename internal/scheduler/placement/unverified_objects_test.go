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
	version := change.Adds()[0]
	var uploads []*pb.OriginObject
	for _, key := range []string{"other/" + otherDigest, version.Dataset().Name() + "/" + otherDigest, "other/" + baseDigest, "other/" + chunk.GetSha256() + "-1"} {
		uploads = append(uploads, &pb.OriginObject{Url: "s3://archive/" + key + ".token"})
	}
	setObjectState := func(next pb.ObjectState) {
		f.RunCycle(&pb.Operation{Kind: placement.OpSetObjectState, Version: version.ID(), ObjectState: next})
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
