package schedulercore_test

import (
	"bytes"
	"encoding/hex"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/protocol/snapshot"
	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/objectcore"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement/placementtest"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

const jsonLines = pb.ChunkFormat_CHUNK_FORMAT_JSON_LINES

const wrongHashMessage = "another SHA-256"

var trueRoot, falseRoot = bytes.Repeat([]byte{1}, 32), bytes.Repeat([]byte{2}, 32)

// publicationTime follows a decision: one tick for the archive, and one for the next cycle.
const publicationTime = 100 * time.Millisecond

// submitChunk submits version 1, and runs until it is assigned.
func (h *harness) submitChunk(floor uint32, patch *pb.Patch) {
	h.submitSpec(floor, &pb.ChunkSpec{Patch: patch, Root: hex.EncodeToString(trueRoot), Format: jsonLines})
}

// submitChunkWithRoot names no format.
func (h *harness) submitChunkWithRoot(floor uint32, patch *pb.Patch, root []byte) {
	h.submitSpec(floor, &pb.ChunkSpec{Patch: patch, Root: hex.EncodeToString(root)})
}

func (h *harness) submitSpec(floor uint32, chunk *pb.ChunkSpec) {
	chunk.End, chunk.Url, chunk.Size, chunk.Sha256 = 1, "http://origin.test/1", 10, strings.Repeat("a", 64)
	h.apply(placementtest.NewDatasetCommand(&pb.Dataset{Name: "events", Replicas: floor}))
	h.submitRequest(&pb.ChangeRequest{Dataset: "events", Add: []*pb.ChunkSpec{chunk}})
	h.runFor(50 * time.Millisecond)
	require.Len(h.t, slices.Collect(h.getVersion().Replicas()), int(floor), "the assignment must not wait for the periodic cycle")
}

func (h *harness) getVersion() placement.Version { return h.machine.State().Version(1) }

// completeChunk makes each worker report version 1 at once.
func (h *harness) completeChunk() {
	for _, worker := range h.workers {
		worker.findings.Complete = []uint64{1}
	}
	h.sendReports()
	h.runFor(100*time.Millisecond + publicationTime)
}

// answerCheck answers the only running check.
func (h *harness) answerCheck(result pb.ObjectState, message string) objectcore.Check {
	require.Len(h.t, h.checks, 1)
	check := h.checks[0]
	h.checks = nil
	h.core.ObjectChecked(&pb.ObjectReport{Version: check.Version, State: result, Error: message, Root: trueRoot, Format: jsonLines,
		ContentsWrong: message == wrongHashMessage}, h.now)
	h.runFor(200 * time.Millisecond)
	return check
}

func TestFormatOfAChunkWithARootNeedsOnlyItsFirstBytes(t *testing.T) {
	h := newHarness(t, 3)
	h.submitChunkWithRoot(3, nil, trueRoot)
	check := h.answerCheck(catalog.ObjectPresent, "")
	assert.True(t, check.DetectsFormat && !check.ReadsContents)
	h.completeChunk()
	assert.Equal(t, catalog.Visible, h.getVersion().Phase())
	assert.Equal(t, jsonLines, h.getVersion().Format())
	assert.Empty(t, h.checks)
}

func TestOnlyTheOriginSuppliesAMissingRoot(t *testing.T) {
	for _, isMigrating := range []string{"false", "true"} {
		h := newHarness(t, 3)
		h.submitChunkWithRoot(3, nil, nil)
		require.Len(t, h.checks, 1, "the hash must overlap with the downloads")
		h.apply(placement.NewEffectCommand(catalog.NewSettingsEffect(map[string]string{"migrating": isMigrating})))
		h.completeChunk()
		h.restartFromCheckpoint()
		h.runFor(time.Minute)
		require.Equal(t, catalog.Pending, h.getVersion().Phase())

		assert.True(t, h.answerCheck(catalog.ObjectVerified, "").ReadsContents)
		h.runFor(2 * time.Second)
		assert.Equal(t, trueRoot, h.getVersion().RootBytes())
		assert.Equal(t, catalog.Visible, h.getVersion().Phase())
	}
}

var testPatch = &pb.Patch{BaseSha256: []string{strings.Repeat("b", 64)}, Url: "http://origin.test/patch", Size: 1}

func newPatchedHarness(t *testing.T) *harness {
	h := newHarness(t, 2)
	h.submitChunk(2, testPatch)
	require.Len(t, h.checks, 1, "the check must overlap with the build")
	h.completeChunk()
	return h
}

func (h *harness) getChange() *pb.Change {
	change, err := h.core.GetChange(1, h.now)
	require.NoError(h.t, err)
	return change
}

func TestBackgroundHashReplacesAFalseRoot(t *testing.T) {
	h := newHarness(t, 3)
	h.submitSpec(3, &pb.ChunkSpec{Root: hex.EncodeToString(falseRoot), Format: jsonLines})
	h.completeChunk()
	h.requireBackgroundHashes()
	require.Equal(t, catalog.Visible, h.getVersion().Phase())
	h.restartFromCheckpoint()
	h.runFor(2 * time.Second)
	assert.True(t, h.answerCheck(catalog.ObjectVerified, "").IsBackground)
	h.runFor(5 * time.Second)
	published, err := snapshot.ApplyPages(h.machine.NewFullSnapshot().Pages(new(sync.Mutex), true))
	require.NoError(t, err)
	assert.Equal(t, trueRoot, published.Version(1).Root[:])
	assert.Equal(t, catalog.ObjectVerified, h.getVersion().Object())
}

func TestFencedCycleDoesNotRepeatTheHashForARoot(t *testing.T) {
	h := newHarness(t, 3)
	h.submitChunkWithRoot(3, nil, nil)
	h.completeChunk()
	h.isPartitioned = true
	h.answerCheck(catalog.ObjectVerified, "")
	require.NotEmpty(t, h.proposals)
	h.commitNumber()
	h.isPartitioned = false
	h.runFor(3 * time.Second)
	assert.Empty(t, h.checks)
	assert.Equal(t, catalog.Visible, h.getVersion().Phase())
}
