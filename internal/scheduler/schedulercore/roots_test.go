package schedulercore_test

import (
	"bytes"
	"encoding/hex"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/lab/testenv"
	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	"github.com/fathom-archive/chunksched/internal/scheduler/schedulercore"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

const jsonLines = pb.ChunkFormat_CHUNK_FORMAT_JSON_LINES

const wrongHashMessage = "another SHA-256"

var trueRoot, falseRoot = bytes.Repeat([]byte{1}, 32), bytes.Repeat([]byte{2}, 32)

// submitChunk submits version 1, and runs until it is assigned.
func (h *harness) submitChunk(floor uint32, patch *pb.Patch) {
	h.submitChunkWithRoot(floor, patch, nil)
}

func (h *harness) submitChunkWithRoot(floor uint32, patch *pb.Patch, root []byte) {
	chunk := &pb.ChunkSpec{End: 1, Url: "http://origin.test/1", Size: 10, Sha256: strings.Repeat("a", 64), Patch: patch, Root: hex.EncodeToString(root)}
	h.apply(&pb.Command{Command: &pb.Command_CreateDataset{CreateDataset: &pb.Dataset{Name: "events", Replicas: floor}}})
	h.apply(placement.BuildSubmitCommands([]*pb.ChangeRequest{{Dataset: "events", Add: []*pb.ChunkSpec{chunk}}}, 1)[0])
	h.runFor(50 * time.Millisecond)
	require.Len(h.t, h.getVersion().Replicas, int(floor), "the assignment must not wait for the periodic cycle")
}

func (h *harness) getVersion() *placement.Version { return h.machine.State().Version(1) }

// completeChunk makes each worker report version 1 at once, with its element of roots, which may be nil.
func (h *harness) completeChunk(roots ...[]byte) {
	for index, root := range roots {
		h.workers[index].findings.Complete = []uint64{1}
		if root != nil {
			h.workers[index].findings.Roots = []*pb.CopyRoot{{Version: 1, Root: root, Format: jsonLines}}
		}
	}
	h.sendReports()
	h.runFor(100 * time.Millisecond)
}

// answerCheck answers the only running check.
func (h *harness) answerCheck(result pb.ObjectState, message string) schedulercore.ObjectCheck {
	require.Len(h.t, h.checks, 1)
	check := h.checks[0]
	h.checks = nil
	h.core.ObjectChecked(&pb.ObjectReport{Version: check.Version, State: result, Error: message, Root: trueRoot, Format: jsonLines,
		ContentsWrong: message == wrongHashMessage, FormatValidated: check.ValidatesFormat}, h.now)
	h.runFor(200 * time.Millisecond)
	return check
}

func TestAgreedFormatIsCommittedWithTheConfirmations(t *testing.T) {
	h := newHarness(t, 3)
	require.True(t, h.getStatus().GetProofsRequired())
	h.submitChunkWithRoot(3, nil, trueRoot)
	number := h.machine.State().Number()
	h.completeChunk(trueRoot, trueRoot, trueRoot)
	assert.Equal(t, number+1, h.getVersion().VisibleFrom)
	assert.Equal(t, jsonLines, h.getVersion().Format)
	assert.Empty(t, h.checks)
}

func TestOriginDecidesARootWithoutAgreement(t *testing.T) {
	for name, roots := range map[string][][]byte{
		"a majority lies": {falseRoot, falseRoot, trueRoot},
		"one votes":       {falseRoot, nil, nil},
		"two vote":        {falseRoot, falseRoot, nil},
		"floor of two":    {falseRoot, falseRoot},
		"none votes":      {nil, nil, nil},
		"floor of one":    {trueRoot},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t, len(roots))
			h.submitChunk(uint32(len(roots)), nil)
			h.completeChunk(roots...)
			assert.Equal(t, roots[0] != nil, len(h.checks) == 1, "the first vote must start the check")
			h.restartFromCheckpoint()
			h.runFor(4 * time.Second)
			require.Equal(t, catalog.Pending, h.getVersion().Phase)

			h.core.BecomeLeader(1, h.now)
			assert.True(t, h.answerCheck(catalog.ObjectVerified, "").ReadsContents)
			assert.Equal(t, trueRoot, h.getVersion().Root[:])
			h.runFor(2 * time.Second)
			for index, root := range roots {
				assert.Equal(t, bytes.Equal(root, falseRoot), h.getRecord(index).IsQuarantined(), "worker %d", index)
			}
		})
	}
}

func TestCopyWithAFalseRootDoesNotCountForPublication(t *testing.T) {
	h := newHarness(t, 3)
	h.submitChunk(3, nil)
	h.completeChunk(trueRoot, trueRoot, falseRoot)
	h.answerCheck(catalog.ObjectVerified, "")
	assert.Contains(t, h.getRecord(2).QuarantineReason, "false root")
	assert.Equal(t, catalog.Pending, h.getVersion().Phase)
}

var testPatch = &pb.Patch{BaseSha256: []string{strings.Repeat("b", 64)}, Url: "http://origin.test/patch", Size: 1}

func newPatchedHarness(t *testing.T) *harness {
	h := newHarness(t, 2)
	h.submitChunk(2, testPatch)
	require.Len(t, h.checks, 1, "the check must overlap with the build")
	h.completeChunk(trueRoot, trueRoot)
	return h
}

func (h *harness) getChange() *pb.Change {
	change, err := h.core.GetChange(1, h.now)
	require.NoError(h.t, err)
	return change
}

func TestColludingFloorSetsNoFalseRoot(t *testing.T) {
	h := newHarness(t, 3)
	h.submitChunk(3, nil)
	h.completeChunk(falseRoot, falseRoot, falseRoot)
	h.runFor(time.Minute)
	require.Equal(t, catalog.Pending, h.getVersion().Phase)
	h.answerChecksFor(time.Minute, catalog.ObjectVerified, "")
	assert.Equal(t, trueRoot, h.getVersion().Root[:])
	assert.True(t, h.getRecord(0).IsQuarantined())
}

// migrateWithFalseRoot runs until the object's size is checked.
func migrateWithFalseRoot(t *testing.T) *harness {
	h := newHarness(t, 3)
	h.submitChunk(3, nil)
	h.apply(&pb.Command{Command: &pb.Command_UpdateSettings{UpdateSettings: &pb.Settings{Values: map[string]string{"migrating": "true"}}}})
	h.completeChunk(falseRoot, falseRoot, falseRoot)
	h.runFor(2 * time.Second)
	h.answerCheck(catalog.ObjectPresent, "")
	h.runFor(2 * time.Second)
	return h
}

func TestBackgroundHashReplacesAFalseRoot(t *testing.T) {
	h := migrateWithFalseRoot(t)
	require.Equal(t, catalog.Visible, h.getVersion().Phase)
	h.restartFromCheckpoint()
	h.runFor(2 * time.Second)
	assert.True(t, h.answerCheck(catalog.ObjectVerified, "").IsBackground)
	h.runFor(5 * time.Second)
	assert.Equal(t, trueRoot, h.machine.Snapshot().Version(1).Root[:])
	assert.Equal(t, catalog.ObjectVerified, h.getVersion().Object)
}

func TestMigrationPublishesNoFalseRoot(t *testing.T) {
	testenv.ExpectFailure(t, "the visible version has the false root")
	version := migrateWithFalseRoot(t).getVersion()
	assert.False(t, version.Phase == catalog.Visible && version.HasOtherRoot(trueRoot), "the visible version has the false root")
}

func TestLargeImportDoesNotWaitForEveryHash(t *testing.T) {
	const versionCount, awaitedCount = 12, 8
	h := newHarness(t, 3)
	for _, worker := range h.workers {
		worker.session, worker.incarnation, worker.findings.Spec = 2, 0, &pb.WorkerSpec{Capacity: 1e12, DownloadBudget: 1e10}
	}
	h.runFor(5 * time.Second)
	h.apply(&pb.Command{Command: &pb.Command_CreateDataset{CreateDataset: &pb.Dataset{Name: "events", Replicas: 3}}})
	for key := range int64(versionCount) {
		chunk := &pb.ChunkSpec{Start: key, End: key + 1, Url: fmt.Sprint("http://origin.test/", key), Size: 500e6, Sha256: fmt.Sprintf("%064x", key)}
		h.apply(placement.BuildSubmitCommands([]*pb.ChangeRequest{{Dataset: "events", Add: []*pb.ChunkSpec{chunk}}}, 1)[0])
	}
	h.runFor(2 * time.Second)
	for id := uint64(1); id <= versionCount; id++ {
		for _, worker := range h.workers {
			worker.findings.Complete = append(worker.findings.Complete, id)
			worker.findings.Roots = append(worker.findings.Roots, &pb.CopyRoot{Version: id, Root: trueRoot, Format: jsonLines})
		}
	}
	h.runFor(4 * time.Second)
	for _, check := range h.checks {
		if !check.ReadsContents {
			h.core.ObjectChecked(&pb.ObjectReport{Version: check.Version, State: catalog.ObjectPresent}, h.now)
		}
	}
	h.checks = nil
	h.runFor(3 * time.Second)
	assert.Len(t, h.checks, versionCount-awaitedCount, "each voted root must be checked")
	assert.EqualValues(t, versionCount-awaitedCount, h.getVersion().Dataset.VisibleChunks)
}

func TestFencedCycleDoesNotRepeatTheHashForARoot(t *testing.T) {
	h := newHarness(t, 3)
	h.submitChunk(3, nil)
	h.completeChunk(trueRoot, trueRoot, trueRoot)
	h.isPartitioned = true
	h.answerCheck(catalog.ObjectVerified, "")
	require.NotEmpty(t, h.proposals)
	h.commitNumber()
	h.isPartitioned = false
	h.runFor(3 * time.Second)
	assert.Empty(t, h.checks)
	assert.Equal(t, catalog.Visible, h.getVersion().Phase)
}
