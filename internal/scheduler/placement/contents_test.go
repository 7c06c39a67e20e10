package placement_test

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement/placementtest"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

var exampleRoot = bytes.Repeat([]byte{7}, 32)

const (
	jsonLines = pb.ChunkFormat_CHUNK_FORMAT_JSON_LINES
	opaque    = pb.ChunkFormat_CHUNK_FORMAT_OPAQUE
)

func TestPublicationAwaitsTheRootAndTheObjectCheck(t *testing.T) {
	f := placementtest.New(t, nil)
	workers := f.AddWorkers(4, 100)
	base := f.AddVisible(0, 1, 10, workers[:3]...)
	f.RunCycle(&pb.Operation{Kind: placement.OpRequireProofs})
	chunk := f.NewChunk(0, 1, 10)
	chunk.Patch = &pb.Patch{BaseSha256: []string{base.ToSpec().GetSha256()}, Url: "http://origin.test/patch", Size: 2}
	change := f.Put(chunk)
	version := change.Adds[0]
	assert.Equal(t, []placement.LocalSource{{workers[0], 2}, {workers[1], 2}, {workers[2], 2}}, f.FindLocalSources(version))
	f.Start(change)
	f.Place(version, workers[:3]...)
	require.False(t, f.TryPublish(change))
	f.RunCycle(&pb.Operation{Kind: placement.OpSetRoot, Version: version.ID, Root: exampleRoot, Format: jsonLines})
	require.False(t, f.TryPublish(change))
	f.RunCycle(&pb.Operation{Kind: placement.OpSetObjectState, Version: version.ID, ObjectState: catalog.ObjectPresent})
	require.True(t, f.TryPublish(change))
	assert.False(t, f.TryCycle(&pb.Operation{Kind: placement.OpSetRoot, Version: version.ID, Root: bytes.Repeat([]byte{8}, 32), Format: opaque}))
}

func TestDatasetKeepsItsFormat(t *testing.T) {
	f := placementtest.New(t, nil)
	undetected := f.Put(f.NewChunk(1, 2, 1))
	named := f.NewChunk(5, 6, 1)
	named.Url += ".JSONL"
	assert.Equal(t, jsonLines, f.Put(named).Adds[0].Format, "by its extension")
	first := f.AddVisible(0, 1, 1, f.AddWorkers(3, 100)...)
	f.RunCycle(&pb.Operation{Kind: placement.OpSetRoot, Version: first.ID, Root: exampleRoot, Format: jsonLines})
	assert.Equal(t, jsonLines, f.Put(f.NewChunk(2, 3, 1)).Adds[0].Format, "from the dataset")
	declared := f.NewChunk(3, 4, 1)
	declared.Format = opaque
	assert.Equal(t, opaque, f.Put(declared).Adds[0].Format)

	f.RunCycle(&pb.Operation{Kind: placement.OpSetRoot, Version: undetected.Adds[0].ID, Root: exampleRoot, Format: opaque})
	assert.Equal(t, pb.ChangeState_CHANGE_STATE_FAILED, undetected.State)
}

func TestObjectIsReadIfItsBytesBecomeLinkableAfterTheSubmission(t *testing.T) {
	f := newRerunFixture(t)
	original, imported := f.NewChunk(0, 1, 1), f.NewChunk(1, 2, 1)
	imported.Sha256 = original.GetSha256()
	f.publishRequest(newAddition(original))
	change := f.Put(imported)
	version := change.Adds[0]
	require.Equal(t, catalog.ObjectVerified, version.Object, "no scheduler checks it")
	f.publishRequest(newReplacement(0, 1))
	f.Start(change)
	f.RunCycle(f.NewOperation(placement.OpAssign, version, f.workers[0]))
	assignment := f.BuildAssignment(f.workers[0], change.Adds)
	assert.True(t, assignment.GetEntries()[0].GetDownload().GetNeedsObjectRead())
	assert.Empty(t, f.FindLocalSources(version))
}
