package scheduler_test

import (
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/protocol/clusterid"
	"github.com/fathom-archive/chunksched/internal/transport/addresslist"
	"github.com/fathom-archive/chunksched/internal/transport/pki"
	"github.com/fathom-archive/chunksched/internal/transport/pki/pkitest"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
	api "github.com/fathom-archive/chunksched/proto/chunksched/v1/chunkschedv1connect"
)

func TestEmptyClusterTellsTheCallerOfAnotherClusterNothing(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	leader, _ := c.findLeader()
	_, err := leader.admin.RevokeNode(t.Context(), &pb.RevokeNodeRequest{Name: "revoked"})
	require.NoError(t, err)
	for name, test := range map[string]struct {
		caller, procedure, header, value string
		expectedStatus                   int
		expectsAddresses                 bool
	}{
		"a new client":                  {"admin-2", api.SchedulerServiceListDatasetsProcedure, "Accept", "*/*", http.StatusOK, true},
		"a client of another cluster":   {"admin-2", api.SchedulerServiceListDatasetsProcedure, addresslist.ClusterIDHeader, clusterid.New(), http.StatusServiceUnavailable, false},
		"a client of a copy":            {"admin-2", api.SchedulerServiceListDatasetsProcedure, addresslist.CopyIDHeader, clusterid.NewForCopy(), http.StatusServiceUnavailable, false},
		"the status before a restore":   {"admin-2", api.SchedulerServiceGetStatusProcedure, addresslist.ClusterIDHeader, clusterid.New(), http.StatusOK, false},
		"a name that is revoked":        {"revoked", api.SchedulerServiceListDatasetsProcedure, "Accept", "*/*", http.StatusForbidden, false},
		"one that only here is revoked": {"revoked", api.SchedulerServiceListDatasetsProcedure, addresslist.ClusterIDHeader, clusterid.New(), http.StatusServiceUnavailable, false},
	} {
		request, err := http.NewRequestWithContext(
			t.Context(),
			http.MethodPost,
			"https://"+leader.address+test.procedure,
			strings.NewReader("{}"),
		)
		require.NoError(t, err)
		request.Header.Set("Content-Type", "application/json")
		request.Header.Set(test.header, test.value)
		response, err := pkitest.NewHTTPClient(t, c.pki.Issue(pki.RoleAdmin, test.caller), pki.RoleScheduler, leader.name).
			Do(request)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		assert.Equal(t, test.expectedStatus, response.StatusCode, name)
		assert.Equal(t, test.expectsAddresses, response.Header.Get(addresslist.Header) != "", name)
		assert.Empty(t, response.Header.Get(addresslist.ClusterIDHeader), name)
	}
}
