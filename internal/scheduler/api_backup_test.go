package scheduler_test

import (
	"crypto/rand"
	"testing"

	"connectrpc.com/connect/v2"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/transport/pki"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
	api "github.com/fathom-archive/chunksched/proto/chunksched/v1/chunkschedv1connect"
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
	_, err = c.restoreBackup(follower, backup)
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

func TestPublisherWaitsForTheEndOfARestore(t *testing.T) {
	t.Parallel()
	c := newCluster(t, "5s") // The restore lasts for five heartbeat intervals.
	c.startMembers(c.members...)
	leader, _ := c.findLeader()
	_, err := c.restoreBackup(leader, c.downloadBackup(leader))
	require.NoError(t, err)
	publisher := api.NewSchedulerServiceClient(c.connect(c.pki.Issue(pki.RolePublisher, "pipeline"), leader))
	_, err = publisher.ListDatasets(t.Context(), &pb.ListDatasetsRequest{})
	assertCode(t, connect.CodeUnavailable, err, "a restore is in progress")
}

// downloadBackup returns a backup that fits in one message.
func (c *cluster) downloadBackup(m *member) []byte {
	download, err := m.admin.Backup(c.t.Context(), &pb.BackupRequest{})
	require.NoError(c.t, err)
	defer download.Close()
	backup, err := download.Receive()
	require.NoError(c.t, err)
	return backup.Data
}
