package scheduler_test

import (
	"testing"

	"connectrpc.com/connect/v2"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// The backup is valid, so only the missing end can cause the refusal.
func TestRestoreThatEndsEarlyIsRefused(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	leader, follower := c.findLeader()
	download, err := leader.admin.Backup(t.Context(), &pb.BackupRequest{})
	require.NoError(t, err)
	backup, err := download.Receive()
	require.NoError(t, err)
	require.NoError(t, download.Close())
	c.createDatasets(leader, "after")
	for _, m := range []*member{leader, follower} {
		stream, err := m.admin.Restore(t.Context())
		require.NoError(t, err)
		require.NoError(t, stream.Send(&pb.RestoreRequest{Data: backup.Data, CallId: m.name}))
		_, err = stream.CloseAndReceive()
		assertCode(t, connect.CodeInvalidArgument, err, "the backup was interrupted")
	}
	response, err := leader.admin.ListDatasets(t.Context(), &pb.ListDatasetsRequest{})
	require.NoError(t, err)
	assert.Len(t, response.Datasets, 1)
	_, err = c.restoreBackup(follower, backup.Data)
	assert.NoError(t, err)
}
