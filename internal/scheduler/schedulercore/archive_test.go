package schedulercore_test

import (
	"encoding/hex"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	"github.com/fathom-archive/chunksched/internal/scheduler/schedulercore"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func TestDecidedChangeIsPublishedByOneCommitAfterItsWrite(t *testing.T) {
	h := newHarness(t, 4)
	h.submitSpec(3, &pb.ChunkSpec{Root: hex.EncodeToString(trueRoot), Format: jsonLines})
	h.runFor(time.Second)
	h.archiveErr = errors.New("connection refused")
	h.completeChunk()
	h.runFor(time.Minute)
	require.True(t, h.getChange().GetDecided(), h.getChange().GetWaitingReason())
	status := h.getStatus().GetArchive()
	assert.Equal(t, "connection refused", status.GetProblem())
	assert.GreaterOrEqual(t, status.GetLagSeconds(), 60.0)

	h.archiveErr, h.isArchiveStalled = nil, true
	h.runFor(2 * time.Second)
	formerRequest := h.archiveRequest
	h.core.BecomeLeader(1, h.now)
	h.runFor(5 * time.Second)
	h.core.FinishArchiveRequest(formerRequest, schedulercore.ArchiveResult{}, h.now)
	h.runFor(5 * time.Second)
	require.Equal(t, catalog.Pending, h.getVersion().Phase(), "only a write of this term counts")

	cycleCount := h.cycleCount
	h.finishArchiveRequest()
	h.runFor(50 * time.Millisecond)
	assert.Equal(t, catalog.Visible, h.getVersion().Phase())
	assert.Equal(t, cycleCount+1, h.cycleCount)
}

func TestIdleLeaderPollsTheArchiveOnceInEachHeartbeat(t *testing.T) {
	h := newHarness(t, 1)
	requestCount, interval := h.archiveRequestCount, h.machine.State().Settings().HeartbeatInterval
	h.runFor(10 * interval)
	assert.Equal(t, requestCount+10, h.archiveRequestCount)
	assert.Zero(t, h.getStatus().GetArchive().GetLagSeconds())

	h.isArchiveStalled = true
	h.runFor(interval)
	require.True(t, h.archiveRequest.IsPoll)
	h.commitNumber()
	h.runFor(50 * time.Millisecond)
	assert.Len(t, h.archiveRequest.Records, 1, "a write does not wait for a poll")
}

func TestBacklogIsLimitedAndSharesOneWrite(t *testing.T) {
	h := newHarness(t, 0)
	h.archiveErr = errors.New("connection refused")
	for batchIndex := range 100 {
		require.NoError(t, h.core.CheckArchiveBacklog())
		var effects []*pb.CatalogEffect
		for index := range 1000 {
			call := &pb.Call{ReceiptKey: fmt.Appendf(nil, "%0*d", catalog.CallKeyBytes, 1000*batchIndex+index)}
			effects = append(effects, catalog.NewRefusalEffect(call, catalog.Errorf(catalog.Conflict, "refused")))
		}
		h.apply(placement.NewEffectCommand(effects...))
	}
	h.runFor(time.Second)
	require.ErrorContains(t, h.core.CheckArchiveBacklog(), "not yet archived")

	h.restartFromCheckpoint()
	require.Error(t, h.core.CheckArchiveBacklog())
	h.archiveErr, h.archiveRequestCount = nil, 0
	h.runFor(time.Second)
	assert.Equal(t, 1, h.archiveRequestCount)
	assert.NoError(t, h.core.CheckArchiveBacklog())
	h.runFor(2 * time.Second)
	assert.Empty(t, h.machine.State().UnarchivedRecords())
}

func TestExtensionOfAWriteCountsOnlyAfterIt(t *testing.T) {
	for _, failure := range []error{nil, errors.New("the listing has failed")} {
		h := newIdleHarness(t)
		h.isArchiveStalled = true
		h.commitNumber()
		h.runFor(100 * time.Millisecond)
		first := h.archiveRequest
		require.Nil(t, h.core.ExtendArchiveRequest(first, h.now), "no further record exists")
		h.commitNumber()
		second := h.core.ExtendArchiveRequest(first, h.now)
		require.Equal(t, first.GetLastSequence()+1, second.GetLastSequence())
		h.commitNumber()
		require.Nil(t, h.core.ExtendArchiveRequest(first, h.now))
		require.Nil(t, h.core.ExtendArchiveRequest(second, h.now), "at most two writes are unconfirmed")

		h.core.FinishArchiveRequest(first, schedulercore.ArchiveResult{Err: failure}, h.now)
		h.core.FinishArchiveRequest(second, schedulercore.ArchiveResult{}, h.now)
		if failure == nil {
			assert.Equal(t, second.GetLastSequence(), h.core.GetArchivedSequence())
		} else {
			assert.Equal(t, first.ArchivedSequence, h.core.GetArchivedSequence())
		}
		h.archiveRequest, h.isArchiveStalled = nil, false
		h.runFor(200 * time.Millisecond)
		assert.Equal(t, second.GetLastSequence()+1, h.core.GetArchivedSequence())
	}
}
