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
)

func TestPublicationAwaitsTheRootAndTheObjectCheck(t *testing.T) {
	f := placementtest.New(t, nil)
	workers := f.AddWorkers(4, 100)
	base := f.AddVisible(0, 1, 10, workers[:3]...)
	chunk := f.NewChunk(0, 1, 10)
	chunk.Patch = &pb.Patch{BaseSha256: []string{base.ToSpec().GetSha256()}, Url: "http://origin.test/patch", Size: 2}
	chunk.Root = ""
	change := f.Put(chunk)
	version := change.Adds()[0]
	assert.Equal(t, []placement.LocalSource{{workers[0], 2}, {workers[1], 2}, {workers[2], 2}}, f.FindLocalSources(version))
	f.Start(change)
	f.Place(version, workers[:3]...)
	require.False(t, f.TryPublish(change))
	f.RunCycle(&pb.Operation{Kind: placement.OpSetRoot, Version: version.ID(), Root: exampleRoot, Format: jsonLines})
	require.False(t, f.TryPublish(change))
	f.RunCycle(&pb.Operation{Kind: placement.OpSetObjectState, Version: version.ID(), ObjectState: catalog.ObjectPresent})
	require.True(t, f.TryPublish(change))
}

func TestObjectIsReadIfItsBytesAreReplacedAfterTheSubmission(t *testing.T) {
	f := placementtest.New(t, nil)
	workers := f.AddWorkers(3, 100)
	original, imported := f.AddVisible(0, 1, 1, workers...).ToSpec(), f.NewChunk(1, 2, 1)
	imported.Sha256 = original.GetSha256()
	change := f.Put(imported)
	version := change.Adds()[0]
	require.Equal(t, catalog.ObjectVerified, version.Object(), "no scheduler checks it")
	f.AddVisible(0, 1, 1, workers...)
	f.Start(change)
	f.RunCycle(f.NewOperation(placement.OpAssign, version, workers[0]))
	assignment := f.BuildAssignment(workers[0], change.Adds())
	assert.True(t, assignment.GetEntries()[0].GetDownload().GetNeedsObjectRead())
	assert.Empty(t, f.FindLocalSources(version))
}
