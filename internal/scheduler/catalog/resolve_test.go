package catalog

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func TestInvalidRequestsAreRefused(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.publishRequest(newAddition(newChunk("A", 0, 10)))
	sequence := f.Sequence()
	for text, modifyRequest := range map[string]func(*pb.ChangeRequest, *pb.ChunkSpec){
		"does not exist":        func(r *pb.ChangeRequest, _ *pb.ChunkSpec) { r.Dataset = "other" },
		"no chunk to add":       func(r *pb.ChangeRequest, _ *pb.ChunkSpec) { r.Add = nil },
		"invalid range 0:0":     func(_ *pb.ChangeRequest, c *pb.ChunkSpec) { c.End = 0 },
		"invalid range 9:3":     func(r *pb.ChangeRequest, _ *pb.ChunkSpec) { r.Replace = newDeletion(9, 3).GetReplace() },
		"sha256 \"00\"":         func(_ *pb.ChangeRequest, c *pb.ChunkSpec) { c.Sha256 = "00" },
		"root \"xy\"":           func(_ *pb.ChangeRequest, c *pb.ChunkSpec) { c.Root = "xy" },
		"size -1":               func(_ *pb.ChangeRequest, c *pb.ChunkSpec) { c.Size = -1 },
		"url must have":         func(_ *pb.ChangeRequest, c *pb.ChunkSpec) { c.Url = "" },
		"the patch has 0 bases": func(_ *pb.ChangeRequest, c *pb.ChunkSpec) { c.Patch = &pb.Patch{} },
		"of the change overlap": func(r *pb.ChangeRequest, _ *pb.ChunkSpec) { r.Add = append(r.Add, newChunk("C", 5, 15)) },
		"overlaps chunk 0:10":   func(_ *pb.ChangeRequest, c *pb.ChunkSpec) { c.End = 5 },
		"covers only part":      func(r *pb.ChangeRequest, _ *pb.ChunkSpec) { r.Replace = newDeletion(5, 20).GetReplace() },
		"set allow_empty":       func(_ *pb.ChangeRequest, c *pb.ChunkSpec) { c.Size = 0 },
		"set allow_shrink":      func(_ *pb.ChangeRequest, c *pb.ChunkSpec) { c.Size = 49 },
		"state its format": func(r *pb.ChangeRequest, c *pb.ChunkSpec) {
			r.DetectedFormats, c.Format = true, pb.ChunkFormat_CHUNK_FORMAT_PARQUET
		},
		"idempotency key has 513": func(r *pb.ChangeRequest, _ *pb.ChunkSpec) { r.IdempotencyKey = strings.Repeat("k", 513) },
		"above the current":       func(r *pb.ChangeRequest, _ *pb.ChunkSpec) { r.BasedOn = new(f.number + 1) },
		"change 99 does not":      func(r *pb.ChangeRequest, _ *pb.ChunkSpec) { r.Supersede = 99 },
		"not valid with add":      func(r *pb.ChangeRequest, _ *pb.ChunkSpec) { r.RevertChange = 1 },
		"not valid with replace": func(r *pb.ChangeRequest, _ *pb.ChunkSpec) {
			r.SkipConflicts, r.Replace = true, newDeletion(0, 10).GetReplace()
		},
	} {
		request := newAddition(newChunk("B", 0, 10))
		request.BasedOn = new(f.number)
		modifyRequest(request, request.GetAdd()[0])
		_, err := f.submitRequest(request)
		assert.ErrorContains(t, err, text)
	}
	assert.Equal(t, sequence, f.Sequence())
}

func TestConflictNamesTheKeysTheSnapshotAndTheAuthor(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	first := f.publishRequest(newAddition(newChunk("A", 0, 10)))
	cancelled := f.mustApply(NewCancelEffect(f.mustSubmit(newAddition(newChunk("B", 10, 20))).GetId(), "admin")).Change

	request := newAddition(newChunk("C", 0, 10), newChunk("D", 10, 20))
	request.SkipOutdated = true
	conflict := f.requireRefusal(request, KeyConflict, "a client of an earlier release needs an upgrade").Conflict
	assert.EqualExportedValues(t, &pb.Conflict{
		Kind: pb.ConflictKind_CONFLICT_KIND_DECIDED, Dataset: datasetName, Keys: &pb.KeyRange{End: 10},
		Snapshot: first.GetSnapshot(), Change: first.GetId(), Author: "pipeline",
	}, conflict)
	request.BasedOn = new(first.GetSnapshot())
	f.requireRefusal(request, KeyConflict, `keys 10:20 of dataset "events" were decided in snapshot 4194304 by admin (the cancellation of change 2), after the base 3145728. `+
		"Nothing was changed; to replace them, read the data again, and pass the snapshot of that read as --based-on")
	request.BasedOn = new(cancelled.GetSnapshot())
	f.mustSubmit(request)
	f.requireRefusal(newDeletion(0, 10), KeyConflict, "have the pending change 3 by pipeline. Nothing was changed; wait for it, or replace it with --supersede 3")
}

func TestRequestWithAnotherRootOrURLDoesNotShareAPendingFailure(t *testing.T) {
	t.Parallel()
	for name, modifyChunk := range map[string]func(*pb.ChunkSpec){
		"no root":    func(chunk *pb.ChunkSpec) { chunk.Root = "" },
		"other root": func(chunk *pb.ChunkSpec) { chunk.Root = chunk.GetSha256() },
		"other URL":  func(chunk *pb.ChunkSpec) { chunk.Url += "-copy" },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t)
			mistaken := f.mustSubmit(newAddition(newChunk("A", 0, 10)))
			corrected := newAddition(newChunk("A", 0, 10))
			modifyChunk(corrected.GetAdd()[0])
			f.requireRefusal(corrected, KeyConflict, "--supersede 1")
			corrected.Supersede = mistaken.GetId()
			assert.Equal(t, f.mustSubmit(corrected).GetId(), f.getStatus(mistaken.GetId()).GetSupersededBy())
			assert.Equal(t, pb.ChangeState_CHANGE_STATE_CANCELLED, f.getStatus(mistaken.GetId()).GetState())
		})
	}
}

func TestRerunJoinsAChangeWhoseRootAndFormatWereComputed(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	chunk := newChunk("A", 0, 10)
	chunk.Root, chunk.Format = "", formatUnknown
	pending := f.mustSubmit(newAddition(chunk))
	require.ErrorContains(t, f.applyEffect(NewDecideEffect(pending.GetId())).Err, "lacks its root")
	f.mustApply(NewRootEffect(pending.GetFirstVersion(), slices.Repeat([]byte{1}, 32), formatLines))
	assert.Equal(t, pending.GetId(), f.mustSubmit(newAddition(chunk)).GetId())
	f.completeChange(pending.GetId())
	assert.True(t, f.mustSubmit(newAddition(chunk)).GetUnchanged())
}

func TestSkipConflictsClassifiesEachChunk(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.publishRequest(newAddition(newChunk("A", 0, 10), newChunk("corrected", 10, 20)))
	pending := f.mustSubmit(newAddition(newChunk("C", 20, 30), newChunk("other", 30, 40)))
	request := newAddition(newChunk("A", 0, 10), newChunk("B", 10, 20), newChunk("C", 20, 30), newChunk("D", 30, 40), newChunk("E", 40, 50))
	request.SkipConflicts = true
	status := f.mustSubmit(request)
	assert.Equal(t, []uint32{1, 2, 1}, []uint32{status.GetAddedCount(), status.GetSkippedCount(), status.GetSharedCount()})
	assert.Equal(t, []uint64{pending.GetId()}, status.GetSharedChanges())
	assert.Contains(t, status.GetSkipReason(), "keys 10:20")
	assert.NotContains(t, status.GetSkipReason(), "Nothing was changed")
}

func TestSkippedChunksAreReportedAlthoughTheOthersArePending(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.publishRequest(newAddition(newChunk("corrected", 0, 10)))
	pending := f.mustSubmit(newAddition(newChunk("B", 10, 20)))
	request := newAddition(newChunk("A", 0, 10), newChunk("B", 10, 20))
	request.SkipConflicts = true
	status := f.mustSubmit(request)
	assert.EqualValues(t, 1, status.GetSkippedCount())
	assert.Equal(t, []uint64{pending.GetId()}, status.GetSharedChanges())
}

func TestFrozenHashRefusesTheSameBytesWithoutABase(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	converted := f.copyCatalog()
	converted.Dataset(datasetName).frozenHashGeneration = new(uint64(7))
	version, err := parseChunk(Dataset{}, newChunk("A", 0, 10))
	require.NoError(t, err)
	converted.frozenHashes = []truncatedHash{hashText(slices.Concat([]byte("chunk after 7\x00events\x00"), make([]byte, 15), []byte{10}, version.sha256[:]))}
	upgraded := &fixture{Catalog: converted, t: t, number: f.number}
	upgraded.Catalog = upgraded.copyCatalog()

	request := newAddition(newChunk("A", 0, 10))
	upgraded.requireRefusal(request, KeyConflict, "before the upgrade")
	request.ExpectedVersions = []uint64{upgraded.publishRequest(newAddition(newChunk("B", 0, 10))).GetFirstVersion()}
	upgraded.requireRefusal(request, KeyConflict, "before the upgrade")
	request.BasedOn = new(upgraded.number)
	upgraded.mustSubmit(newAddition(newChunk("A", 10, 20)))
	upgraded.mustSubmit(request)
}

func TestDatasetFormat(t *testing.T) {
	t.Parallel()
	submitChunk := func(f *fixture, name string, start int64, format pb.ChunkFormat) Version {
		request := newAddition(newChunk(name, start, start+10))
		request.BasedOn, request.Add[0].Format = new(f.number), format
		return f.Version(f.mustSubmit(request).GetFirstVersion())
	}
	for name, runCase := range map[string]func(*testing.T, *fixture, Dataset){
		"pending chunk sets it until it fails": func(t *testing.T, f *fixture, dataset Dataset) {
			first, second := submitChunk(f, "a", 0, pb.ChunkFormat_CHUNK_FORMAT_PARQUET), submitChunk(f, "b.jsonl", 10, formatUnknown)
			assert.Equal(t, pb.ChunkFormat_CHUNK_FORMAT_PARQUET, second.Format())
			assert.Equal(t, formatUnknown, dataset.ToProto().GetFormat())
			f.mustApply(NewFailEffect(first.change.id, "invalid"))
			f.mustApply(NewFailEffect(second.change.id, "invalid"))
			assert.Equal(t, formatLines, submitChunk(f, "b.jsonl", 10, formatUnknown).Format())
		},
		"pending opaque chunk exempts no other": func(_ *testing.T, f *fixture, _ Dataset) {
			submitChunk(f, "a", 0, formatOpaque)
			request := newAddition(newChunk("b.jsonl", 10, 20))
			request.Add[0].Format = formatUnknown
			f.requireRefusal(request, Conflict, "state its format")
		},
		"correction of the only chunk changes only an opaque format": func(t *testing.T, f *fixture, dataset Dataset) {
			for _, format := range []pb.ChunkFormat{formatOpaque, formatLines, pb.ChunkFormat_CHUNK_FORMAT_PARQUET} {
				f.completeChange(submitChunk(f, "a", 0, format).change.id)
			}
			assert.Equal(t, formatLines, dataset.format)
		},
		"explicit format stays": func(t *testing.T, f *fixture, dataset Dataset) {
			effect, err := f.ResolveUpdateDataset(&pb.Dataset{Name: datasetName, Format: pb.ChunkFormat_CHUNK_FORMAT_PARQUET})
			require.NoError(t, err)
			f.mustApply(effect)
			f.completeChange(submitChunk(f, "a", 0, formatLines).change.id)
			assert.Equal(t, pb.ChunkFormat_CHUNK_FORMAT_PARQUET, dataset.format)
			effect, _ = f.ResolveCreateDataset(&pb.Dataset{Name: datasetName, Format: formatLines})
			assert.ErrorContains(t, f.applyEffect(effect).Err, "does not have the format")
		},
		"detected mismatch fails the change": func(t *testing.T, f *fixture, _ Dataset) {
			first, second := submitChunk(f, "a", 0, formatUnknown), submitChunk(f, "b", 10, formatUnknown)
			assert.Equal(t, first.ID(), second.FindUndetectedFirstVersion().ID())
			f.mustApply(NewRootEffect(first.id, first.root[:], formatLines))
			assert.Zero(t, second.FindUndetectedFirstVersion())
			f.mustApply(NewRootEffect(second.id, second.root[:], formatOpaque))
			assert.Contains(t, f.getStatus(2).GetError(), "has the format opaque")
		},
		"concurrent first chunks": func(t *testing.T, f *fixture, _ Dataset) {
			request := newAddition(newChunk("b", 10, 20))
			request.DetectedFormats = true
			resolution, err := f.ResolveChange(request, "", f.number)
			require.NoError(t, err)
			submitChunk(f, "a", 0, pb.ChunkFormat_CHUNK_FORMAT_PARQUET)
			assert.Equal(t, Stale, getErrorCode(f.applyEffect(resolution.Effect).Err))
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t)
			runCase(t, f, f.Dataset(datasetName))
		})
	}
}

func TestRevertKeepsARootUnlessItMayComeFromVotes(t *testing.T) {
	t.Parallel()
	for _, testCase := range []struct {
		source    pb.RootSource
		object    pb.ObjectState
		keepsRoot bool
	}{
		{pb.RootSource_ROOT_SOURCE_PUBLISHER, ObjectPresent, true},
		{pb.RootSource_ROOT_SOURCE_UNSPECIFIED, ObjectVerified, true},
		{pb.RootSource_ROOT_SOURCE_UNSPECIFIED, ObjectPresent, false},
	} {
		original := newFixture(t)
		id := original.publishRequest(newAddition(newChunk("A", 0, 10))).GetFirstVersion()
		f := &fixture{Catalog: original.copyCatalog(), t: t, number: original.number}
		f.Version(id).rootSource, f.Version(id).object = packEnum(testCase.source), packEnum(testCase.object)
		deletion := f.publishRequest(newDeletion(0, 10))
		restored := f.Version(f.mustSubmit(&pb.ChangeRequest{Dataset: datasetName, RevertChange: deletion.GetId()}).GetFirstVersion())
		assert.Equal(t, testCase.keepsRoot, restored.HasRoot(), testCase)
		assert.False(t, restored.AwaitsObjectCheck())
		assert.True(t, restored.HasPublishedBytes())
	}
}

func TestUnchangedRequestReportsTheKeysThatItStamped(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	assert.EqualExportedValues(t, []*pb.KeyRange{{Start: 10, End: 1000}}, f.mustSubmit(newDeletion(10, 1000)).GetRanges())
	assert.Empty(t, f.mustSubmit(newDeletion(10, 1000)).GetRanges())
}

func TestMoveInheritsTheRootAndTheFormat(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.publishRequest(newAddition(newChunk("A", 0, 10)))
	chunk := newChunk("B", 10, 20)
	chunk.Format = formatOpaque
	original := f.Version(f.publishRequest(newAddition(chunk)).GetFirstVersion())
	chunk.Url, chunk.Root, chunk.Format = "s3://other/B", "", formatUnknown
	moved := f.Version(f.publishRequest(newAddition(chunk)).GetFirstVersion())
	assert.Equal(t, original.root, moved.root)
	assert.Equal(t, formatOpaque, moved.Format())
}
