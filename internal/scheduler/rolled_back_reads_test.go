package scheduler_test

import (
	"context"
	"os"
	"path/filepath"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/transport/pki"
	"github.com/fathom-archive/chunksched/internal/worker"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
	api "github.com/fathom-archive/chunksched/proto/chunksched/v1/chunkschedv1connect"
)

func TestRolledBackArchiveShowsNoChangeBeforeTheWorkersReport(t *testing.T) {
	c := startCluster(t)
	m := c.members[0]
	_, err := m.admin.CreateDataset(t.Context(), &pb.CreateDatasetRequest{Dataset: &pb.Dataset{Name: "blocks", Replicas: 2}})
	require.NoError(t, err)
	workerContext, stopWorker := context.WithCancel(t.Context())
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	config := worker.Config{
		DataDirectory: t.TempDir(), JoinToken: c.pki.CreateToken(pki.RoleWorker, "worker", m.address),
		ListenAddress: "127.0.0.1:0", Capacity: 1 << 30, DownloadBudget: 1e8, Logger: newLogger(t),
	}
	running.Go(func() { assert.NoError(t, worker.Run(workerContext, config)) })
	c.waitUntil("the worker is registered", func() bool { return len(c.listNodes(m).Workers) == 1 })
	// The change stays pending, because it needs two workers.
	changeID := c.submitChange(m, c.writeRowObject(0)).Id

	// The archive is copied while no scheduler writes to it.
	c.stopMembers()
	olderArchive := filepath.Join(t.TempDir(), "archive")
	require.NoError(t, os.CopyFS(olderArchive, os.DirFS(c.archiveDirectory)))
	c.startMembers(c.members...)
	c.retryUnavailable("the revocation is acknowledged", func() error {
		_, err := m.admin.RevokeNode(t.Context(), &pb.RevokeNodeRequest{Name: "pipeline"})
		return err
	})
	c.retryUnavailable("the cancellation is acknowledged", func() error {
		_, err := m.admin.CancelChange(t.Context(), &pb.CancelChangeRequest{Id: changeID})
		return err
	})
	stopWorker()
	running.Wait()
	c.stopMembers()

	require.NoError(t, os.RemoveAll(c.archiveDirectory))
	require.NoError(t, os.Rename(olderArchive, c.archiveDirectory))
	for _, m := range c.members {
		m.config.DataDirectory = t.TempDir()
	}
	c.startMembers(c.members...)
	leader, _ := c.findLeader()
	_, err = leader.admin.ListChanges(t.Context(), &pb.ListChangesRequest{})
	require.ErrorContains(t, err, "the recovery has not yet heard the nodes")

	request := &pb.GetChangeRequest{Id: changeID}
	credentials := c.pki.IssueIdentity(pki.Identity{Role: pki.RolePublisher, Name: "pipeline", Datasets: []string{"blocks"}})
	_, err = api.NewSchedulerServiceClient(c.connect(credentials, leader)).GetChange(t.Context(), request)
	assert.Error(t, err, "the revoked publisher has read the change")
	// A refusal is correct too.
	response, _ := leader.admin.GetChange(t.Context(), request)
	assert.NotEqual(t, pb.ChangeState_CHANGE_STATE_PENDING, response.GetChange().GetState(), "the cancelled change is shown as pending")

	publisher := api.NewSchedulerServiceClient(c.connect(credentials, leader))
	_, err = publisher.ExplainChunk(t.Context(), &pb.ExplainChunkRequest{Dataset: "blocks"})
	assert.ErrorContains(t, err, "the recovery has not yet heard the nodes", "ExplainChunk")
	_, err = publisher.GetChunkURL(t.Context(), &pb.GetChunkURLRequest{Version: 1})
	assert.ErrorContains(t, err, "the recovery has not yet heard the nodes", "GetChunkURL")
}
