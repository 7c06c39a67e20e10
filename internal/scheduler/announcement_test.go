package scheduler_test

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/transport/addresslist"
	"github.com/fathom-archive/chunksched/internal/transport/pki"
	"github.com/fathom-archive/chunksched/internal/transport/pki/pkitest"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func TestProbeRevealsAnotherClusterToARevokedCaller(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	leader, _ := c.findLeader()
	_, err := leader.admin.RevokeNode(t.Context(), &pb.RevokeNodeRequest{Name: "pipeline"})
	require.NoError(t, err)
	checkAddress := func(client *http.Client) error {
		configured := []string{leader.address}
		list := addresslist.New(addresslist.Config{Addresses: configured, Stored: addresslist.Record{Configured: configured, Learned: []string{"source:1"}}})
		return list.CheckAddress(t.Context(), client.Transport, leader.address)
	}
	revokedClient := pkitest.NewHTTPClient(t, c.pki.Issue(pki.RolePublisher, "pipeline"), pki.RoleScheduler, leader.name)
	assert.ErrorContains(t, checkAddress(revokedClient), "belongs to the cluster at")
	assert.NoError(t, checkAddress(c.newAnonymousClient(leader)), "a caller without a certificate gets no addresses")
}
