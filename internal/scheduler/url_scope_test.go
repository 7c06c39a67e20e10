package scheduler_test

import (
	"testing"

	"connectrpc.com/connect/v2"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/transport/pki"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
	api "github.com/fathom-archive/chunksched/proto/chunksched/v1/chunkschedv1connect"
)

func TestURLsOfAStagedRevertAreChecked(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	leader, _ := c.findLeader()
	c.createDatasets(leader, "blocks")
	change := c.buildChange("blocks", 0, 6000)
	change.RevertChange, change.Add[0].Url = 1, "https://origin.invalid/object"
	_, err := leader.admin.SubmitChange(t.Context(), &pb.SubmitChangeRequest{Change: change})
	assertCode(t, connect.CodeInvalidArgument, err, "outside the configured origins")
}

func TestPublisherNamesOnlyObjectsOfItsDatasets(t *testing.T) {
	t.Parallel()
	c := newCluster(t, "20s")
	for _, m := range c.members {
		m.config.Origins = append(m.config.Origins, c.originURL+"/own/nested")
	}
	c.startMembers(c.members...)
	_, follower := c.findLeader()
	c.createDatasets(follower, "own")
	submitAs := func(scope, path, patchPath string) error {
		credentials := c.pki.IssueIdentity(pki.Identity{Role: pki.RolePublisher, Name: "pipeline", Datasets: []string{scope}})
		change := c.buildChange("own", 0, 1)
		change.Add[0].Url = c.originURL + path
		change.Add[0].Patch = &pb.Patch{BaseSha256: []string{change.Add[0].Sha256}, Url: c.originURL + patchPath, Size: 1}
		_, err := api.NewSchedulerServiceClient(c.connect(credentials, follower)).SubmitChange(t.Context(), &pb.SubmitChangeRequest{Change: change, DryRun: true})
		return err
	}
	for _, path := range []string{"/other/a", "/own", "/owner/a", "/other/own/a", "/own/nested/other/a"} {
		assertCode(t, connect.CodePermissionDenied, submitAs("own", path, "/own/patch"), path)
		assertCode(t, connect.CodePermissionDenied, submitAs("own", "/own/a", path), path)
		require.NoError(t, submitAs(pki.AllDatasets, path, "/patch"))
	}
	require.NoError(t, submitAs("own", "/own/year=2021/a", "/own/nested/own/patch"))
}
