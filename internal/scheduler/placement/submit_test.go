package placement_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement/placementtest"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// submitCall applies one log entry with count copies of request.
func (f scaleFixture) submitCall(callID string, request *pb.ChangeRequest, count int) []placement.Submission {
	request.Dataset = placementtest.DatasetName
	submit := &pb.SubmitChanges{Requests: slices.Repeat([]*pb.ChangeRequest{request}, count)}
	for index := range count {
		submit.ReceiptKeys = append(submit.ReceiptKeys, fmt.Append(nil, callID, index))
	}
	return f.MustRun(&pb.Command{Call: newCall("publisher", callID), Command: &pb.Command_SubmitChanges{SubmitChanges: submit}}).Submissions
}

func TestWorkOfOneEntryIsBounded(t *testing.T) {
	f := scaleFixture{placementtest.New(t, nil)}
	f.importKeys(0, 10_000)
	for end, expectedCount := range map[int64]int{1: 100, 10_000: 2} {
		deletion := newReplacement(0, end)
		deletion.ExpectedVersions = []uint64{0}
		assert.Len(t, f.submitCall(fmt.Sprint("range ", end, ":"), deletion, 100), expectedCount)
	}
	for key := range int64(10_000) {
		f.submitRequest(newReplacement(key, key+1))
	}
	assert.Len(t, f.submitCall("pending deletions", newReplacement(0, 10_000, f.NewChunk(0, 1, 1)), 100), 2)
}

func TestDependenciesAreLinearInPendingChanges(t *testing.T) {
	const changeCount = 100
	f := scaleFixture{placementtest.New(t, nil)}
	kept := f.NewChunk(changeCount, changeCount+1, 1)
	f.Put(kept)
	f.importKeys(0, changeCount)
	var deletion *placement.Change
	for key := range int64(changeCount) {
		deletion = f.PendingChange(f.submitRequest(newReplacement(key, key+1)))
	}
	var acceptedIDs []uint64
	for range changeCount {
		if change, err := f.Submit(newReplacement(0, changeCount+1, kept)); err == nil {
			acceptedIDs = append(acceptedIDs, change.GetId())
		} else {
			require.ErrorContains(t, err, "wait for them or cancel them")
		}
	}
	require.Len(t, acceptedIDs, 16)

	lastID := acceptedIDs[0]
	for range 1000 {
		f.cancelChange(lastID)
		lastID = f.submitRequest(newReplacement(0, changeCount+1, kept))
	}
	assert.Less(t, len(deletion.Dependents), changeCount, "cancelled dependents are retained")
	// A change that alters the keys takes its dependencies' role, so it is never refused.
	f.submitRequest(newReplacement(0, changeCount, f.NewChunk(0, changeCount, 1)))
	require.NoError(t, f.CheckInvariants())
}

func TestLargestCallKeepsAllItsRefusals(t *testing.T) {
	f := scaleFixture{placementtest.New(t, nil)}
	deletion := newReplacement(0, 1)
	deletion.Force = true
	f.Put(f.NewChunk(0, 2, 1))
	for entryIndex := range 50 {
		require.ErrorContains(t, f.submitCall(fmt.Sprint("entry ", entryIndex, ":"), deletion, 5000)[4999].Err, "covers only part")
	}
	f.submitRequest(newReplacement(0, 2, f.NewChunk(0, 1, 1)))
	assert.ErrorContains(t, f.submitCall("entry 0:", deletion, 1)[0].Err, "covers only part")
}

func TestStagedRequestKeepsItsRevert(t *testing.T) {
	f := placementtest.New(t, nil)
	_, err := f.Submit(&pb.ChangeRequest{RevertChange: 7, ExpectedVersions: make([]uint64, 300_000)})
	assert.ErrorContains(t, err, "has no change 7")
}

func TestCallIsRefusedAfterLostCommits(t *testing.T) {
	f := scaleFixture{placementtest.New(t, nil)}
	earlier := newReplacement(0, 1, f.NewChunk(0, 1, 1))
	require.NoError(t, f.submitCall("earlier", earlier, 1)[0].Err)
	f.MustRun(&pb.Command{Command: &pb.Command_Barrier{Barrier: &pb.Barrier{GatewayNumber: f.Number() + 1}}})
	require.NoError(t, f.submitCall("earlier", earlier, 1)[0].Err)
	assert.ErrorContains(t, f.submitCall("later", newReplacement(1, 2, f.NewChunk(1, 2, 1)), 1)[0].Err, "publication has stopped")
}
