package scheduler_test

import (
	"bytes"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"testing"

	"connectrpc.com/connect/v2"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/checkpoint"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// The backup is valid, so only the missing end can cause the refusal.
func TestRestoreThatEndsEarlyIsRefused(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	leader, follower := c.findLeader()
	backup := c.downloadBackup(leader)
	c.createDatasets(leader, "after")
	for _, m := range []*member{leader, follower} {
		stream, err := m.admin.Restore(t.Context())
		require.NoError(t, err)
		require.NoError(t, stream.Send(&pb.RestoreRequest{Data: backup, CallId: m.name}))
		_, err = stream.CloseAndReceive()
		assertCode(t, connect.CodeInvalidArgument, err, "the backup was interrupted")
	}
	response, err := leader.admin.ListDatasets(t.Context(), &pb.ListDatasetsRequest{})
	require.NoError(t, err)
	assert.Len(t, response.Datasets, 1)
	_, err = c.restoreBackup(follower, backup, &pb.RestoreRequest{CallId: "complete"})
	assert.NoError(t, err)
}

func TestRestoreRefusesOtherDataBeforeItsEnd(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	leader, follower := c.findLeader()
	for _, m := range []*member{leader, follower} {
		stream, err := m.admin.Restore(t.Context())
		require.NoError(t, err)
		message := &pb.RestoreRequest{Data: make([]byte, 512<<10), CallId: rand.Text()}
		for messageCount := 0; stream.Send(message) == nil; messageCount++ {
			require.Less(t, messageCount, 500)
		}
		_, err = stream.CloseAndReceive()
		assertCode(t, connect.CodeInvalidArgument, err, "not a chunksched backup")
	}
}

func TestLargeRestoreThroughAFollowerIsOneChange(t *testing.T) {
	const chunkCount = 10_000
	f := newCallFixture(t)
	change := f.buildChange("blocks", 0, chunkCount)
	f.writeObject("shared", "x")
	for _, chunk := range change.Add {
		chunk.Sha256 = fmt.Sprintf("%x", sha256.Sum256([]byte(chunk.Url)))
		chunk.Root, chunk.Url, chunk.Format = chunk.Sha256, f.originURL+"/shared", pb.ChunkFormat_CHUNK_FORMAT_OPAQUE
	}
	submitted := f.submitChange(f.follower, change)
	backup := f.decideInBackup(f.downloadBackup(f.follower), submitted.Id)
	require.Greater(t, len(backup), 256<<10, "the backup spans several messages")
	f.requireSuccess("CancelChange", fmt.Sprintf(`{"id": %d}`, submitted.Id))
	conflicting := f.buildChange("blocks", 5, 1)
	conflicting.BasedOn = f.readBase(f.follower)
	pending := f.submitChange(f.follower, conflicting)

	_, err := f.restoreBackup(f.follower, backup[:len(backup)-10], &pb.RestoreRequest{CallId: "truncated"})
	assertCode(t, connect.CodeInvalidArgument, err, "damaged")
	_, err = f.restoreBackup(f.follower, backup, &pb.RestoreRequest{CallId: "conflicting", Force: true})
	assert.ErrorContains(t, err, `nothing was restored: keys 5:6 of dataset "blocks" have the pending change`)
	f.requireSuccess("CancelChange", fmt.Sprintf(`{"id": %d}`, pending.Id))
	for _, callID := range []string{"first", "rerun"} {
		response, err := f.restoreBackup(f.follower, backup, &pb.RestoreRequest{CallId: callID})
		require.NoError(t, err)
		require.Len(t, response.Changes, 1)
		assert.Equal(t, pending.Id+1, response.Changes[0].Id)
	}

	f.stopMembers()
	f.startMembers(f.members...)
	assert.Zero(t, f.getStatus().RecoveryCount)
	restored, err := f.follower.admin.GetChange(t.Context(), &pb.GetChangeRequest{Id: pending.Id + 1})
	require.NoError(t, err)
	assert.EqualValues(t, chunkCount, restored.Change.AddedCount)
}

func TestLateRestoreAndLateCallsAfterARestoreHaveNoEffect(t *testing.T) {
	f := newCallFixture(t)
	backup, before := f.downloadBackup(f.follower), f.getStatus()
	restoreBackup := func(request *pb.RestoreRequest) error {
		_, err := f.restoreBackup(f.follower, backup, request)
		return err
	}
	deletion := `{"callId": "delete", "name": "blocks"}`
	f.requireSuccess("DeleteDataset", deletion)
	assertCode(t, connect.CodeInvalidArgument, restoreBackup(&pb.RestoreRequest{}), "call_id")
	assertCode(t, connect.CodeFailedPrecondition, restoreBackup(&pb.RestoreRequest{CallId: "abandoned", ObservedSnapshot: before.Snapshot}), "has deleted dataset")
	assertCode(t, connect.CodeFailedPrecondition, restoreBackup(&pb.RestoreRequest{CallId: "foreign", ObservedClusterId: "other"}), "the call is for cluster")
	require.NoError(t, restoreBackup(&pb.RestoreRequest{CallId: "first"}))
	f.createDatasets(f.follower, "later")

	assertCode(t, connect.CodeAlreadyExists, restoreBackup(&pb.RestoreRequest{CallId: "first"}), "call_id")
	f.requireSuccess("DeleteDataset", deletion)
	assert.Regexp(t, "blocks.*later", f.requireSuccess("ListDatasets", `{}`))
}

func (c *cluster) downloadBackup(m *member) (backup []byte) {
	download, err := m.admin.Backup(c.t.Context(), &pb.BackupRequest{})
	require.NoError(c.t, err)
	defer download.Close()
	for {
		message, err := download.Receive()
		if errors.Is(err, io.EOF) {
			return backup
		}
		require.NoError(c.t, err)
		backup = append(backup, message.Data...)
	}
}

// decideInBackup decides a pending change, which a cluster without workers cannot do.
func (c *cluster) decideInBackup(backup []byte, changeID uint64) []byte {
	stored, err := checkpoint.DecodeCatalog(bytes.NewReader(backup))
	require.NoError(c.t, err)
	require.NoError(c.t, stored.Apply(catalog.NewDecideEffect(changeID), catalog.Commit{}).Err)
	var encoded bytes.Buffer
	require.NoError(c.t, checkpoint.EncodeCatalog(&encoded, placement.NewFromCatalog(stored).BeginCheckpoint(), &sync.Mutex{}))
	return encoded.Bytes()
}

// restoreBackup sends the fields of message with each part of backup.
func (c *cluster) restoreBackup(m *member, backup []byte, message *pb.RestoreRequest) (*pb.RestoreResponse, error) {
	stream, err := m.admin.Restore(c.t.Context())
	require.NoError(c.t, err)
	for _, part := range append(slices.Collect(slices.Chunk(backup, 100_000)), nil) {
		message.Data = part
		_ = stream.Send(message) // CloseAndReceive returns the reason for a failure.
	}
	return stream.CloseAndReceive()
}
