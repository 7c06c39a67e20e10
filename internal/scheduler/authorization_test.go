package scheduler_test

import (
	"context"
	"crypto/tls"
	"net/http"
	"slices"
	"strings"
	"testing"

	"connectrpc.com/connect/v2"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/types/dynamicpb"

	"github.com/fathom-archive/chunksched/internal/scheduler/consensus"
	"github.com/fathom-archive/chunksched/internal/transport/httpserver"
	"github.com/fathom-archive/chunksched/internal/transport/pki"
	"github.com/fathom-archive/chunksched/internal/transport/pki/pkitest"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
	api "github.com/fathom-archive/chunksched/proto/chunksched/v1/chunkschedv1connect"
)

// callWithEmptyRequest calls a method of any stream type.
func callWithEmptyRequest(ctx context.Context, client *connect.Client, method protoreflect.MethodDescriptor) error {
	spec := connect.Spec{Schema: method, Procedure: "/" + string(method.Parent().FullName()) + "/" + string(method.Name())}
	if method.IsStreamingClient() {
		spec.StreamType |= connect.StreamTypeClient
	}
	if method.IsStreamingServer() {
		spec.StreamType |= connect.StreamTypeServer
	}
	stream, err := client.CallClientStream(ctx, spec)
	if err != nil {
		return err
	}
	defer stream.Close()
	// Receive returns the reason for a failure of these two.
	_ = stream.Send(dynamicpb.NewMessage(method.Input()))
	_ = stream.CloseSend()
	return stream.Receive(dynamicpb.NewMessage(method.Output()))
}

func listMethods(files ...protoreflect.FileDescriptor) (methods []protoreflect.MethodDescriptor) {
	for _, file := range files {
		for serviceIndex := range file.Services().Len() {
			service := file.Services().Get(serviceIndex)
			for index := range service.Methods().Len() {
				methods = append(methods, service.Methods().Get(index))
			}
		}
	}
	return methods
}

func (c *cluster) newAnonymousClient(m *member) *http.Client {
	config := c.pki.Issue(pki.RoleAdmin, "unused").ClientTLS(pki.RoleScheduler, m.name)
	config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &tls.Certificate{}, nil }
	transport := &http.Transport{TLSClientConfig: config, ForceAttemptHTTP2: true}
	c.t.Cleanup(transport.CloseIdleConnections)
	return &http.Client{Transport: transport}
}

// TestEveryMethodChecksRole walks the schema, so it also covers methods that are added later.
func TestEveryMethodChecksRole(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	leader, follower := c.findLeader()
	allowedMethods := map[pki.Role][]protoreflect.Name{
		pki.RoleWorker:    {"StreamWorker", "GetChunkSources", "ReadCachedObject", "FindVersions"},
		pki.RoleGateway:   {"StreamGateway"},
		pki.RoleScheduler: {"ForwardReports", "AnnounceStoredSequence", "CacheObjectPiece", "ProbeOrigin", "HashObject", "CountRows", "HashRange", "InspectWorker", "CommitCommand"},
		pki.RoleOrigin:    {},
		pki.RolePublisher: {
			"ListDatasets", "CreateUpload", "ConfirmUpload", "CompleteUpload", "SubmitChange", "SubmitChanges",
			"GetChange", "ListChanges", "CancelChange", "ListChunks", "ExplainChunk", "GetChunkURL", "CheckSchema", "CheckChunks", "GetSnapshot",
		},
	}
	for _, method := range listMethods(pb.File_chunksched_v1_api_proto) {
		allowedMethods[pki.RoleAdmin] = append(allowedMethods[pki.RoleAdmin], method.Name())
	}
	methods := listMethods(pb.File_chunksched_v1_api_proto, pb.File_chunksched_v1_node_proto, pb.File_chunksched_v1_log_proto)
	for _, m := range []*member{leader, follower} {
		for role, allowed := range allowedMethods {
			credentials := c.pki.Issue(role, "caller")
			client := c.connect(credentials, m)
			for _, method := range methods {
				if role == pki.RoleAdmin && method.Name() == "TransferLeader" {
					continue // It would change the leader; TestLeaderTransfer makes this call.
				}
				err := callWithEmptyRequest(t.Context(), client, method)
				if slices.Contains(allowed, method.Name()) {
					assert.NotContains(t, []connect.Code{connect.CodePermissionDenied, connect.CodeUnavailable}, connect.CodeOf(err), "%s calls %s: %v", role, method.Name(), err)
				} else {
					assert.Equal(t, connect.CodePermissionDenied, connect.CodeOf(err), "%s calls %s: %v", role, method.Name(), err)
				}
			}
			httpClient := pkitest.NewHTTPClient(t, credentials, pki.RoleScheduler, m.name)
			status, _ := c.sendHTTP(httpClient, m, consensus.PathPrefix+"status", "")
			assert.Equal(t, http.StatusForbidden, status, "%s is no member", role)
			status, _ = c.sendHTTP(httpClient, m, "/metrics", "")
			assert.Equal(t, role == pki.RoleAdmin, status == http.StatusOK, role)
		}
		anonymous := httpserver.NewConnectClient(c.newAnonymousClient(m), m.address)
		for _, method := range methods {
			assertCode(t, connect.CodeUnauthenticated, callWithEmptyRequest(t.Context(), anonymous, method))
		}
	}
	impostor := pkitest.NewHTTPClient(t, c.pki.Issue(pki.RoleWorker, follower.name), pki.RoleScheduler, leader.name)
	status, _ := c.sendHTTP(impostor, leader, consensus.PathPrefix+"status", "")
	assert.Equal(t, http.StatusForbidden, status, "a worker with a member's name")
}

func TestPublisherIsHeldToItsDatasets(t *testing.T) {
	t.Parallel()
	c, ctx := startCluster(t), t.Context()
	leader, follower := c.findLeader()
	c.createDatasets(leader, "own", "secret")
	foreign := c.submitChange(leader, c.buildChange("secret", 0, 1))
	credentials := c.pki.IssueIdentity(pki.Identity{Role: pki.RolePublisher, Name: "pipeline", Datasets: []string{"own"}})
	for index, m := range []*member{leader, follower} {
		publisher := api.NewSchedulerServiceClient(c.connect(credentials, m))
		assertDenied := func(_ any, err error) { t.Helper(); assertCode(t, connect.CodePermissionDenied, err, `"pipeline"`) }
		change := c.buildChange("secret", 5, 1)
		assertDenied(publisher.SubmitChange(ctx, &pb.SubmitChangeRequest{Change: change}))
		assertDenied(publisher.SubmitChange(ctx, &pb.SubmitChangeRequest{Change: change, DryRun: true}))
		assertDenied(publisher.CreateUpload(ctx, &pb.CreateUploadRequest{Dataset: "secret"}))
		assertDenied(publisher.ConfirmUpload(ctx, &pb.ConfirmUploadRequest{Dataset: "secret"}))
		assertDenied(publisher.CompleteUpload(ctx, &pb.CompleteUploadRequest{Dataset: "secret"}))
		assertDenied(publisher.GetChange(ctx, &pb.GetChangeRequest{Id: foreign.Id}))
		assertDenied(publisher.CancelChange(ctx, &pb.CancelChangeRequest{Id: foreign.Id}))
		assertDenied(publisher.ListChanges(ctx, &pb.ListChangesRequest{Dataset: "secret"}))
		assertDenied(publisher.ListChunks(ctx, &pb.ListChunksRequest{Dataset: "secret"}))
		assertDenied(publisher.ExplainChunk(ctx, &pb.ExplainChunkRequest{Dataset: "secret"}))

		forged, call := connect.NewClientContext(ctx)
		call.RequestHeader().Set("Chunksched-Caller", `{"Role":"admin","Name":"admin"}`)
		assertDenied(publisher.SubmitChange(forged, &pb.SubmitChangeRequest{Change: change}))

		own := c.buildChange("own", int64(index), 1)
		own.Add[0].Url = c.originURL + "/own/object"
		batch, err := publisher.SubmitChanges(ctx, &pb.SubmitChangesRequest{Changes: []*pb.ChangeRequest{change, own}})
		require.NoError(t, err)
		assert.Contains(t, batch.Results[0].Error, `no access to dataset "secret"`)
		cancelled, err := publisher.CancelChange(ctx, &pb.CancelChangeRequest{Id: batch.Results[1].Change.GetId()})
		require.NoError(t, err)
		assert.Equal(t, pb.ChangeState_CHANGE_STATE_CANCELLED, cancelled.Change.State)

		datasets, err := publisher.ListDatasets(ctx, &pb.ListDatasetsRequest{})
		require.NoError(t, err)
		require.Len(t, datasets.Datasets, 1)
		assert.Equal(t, "own", datasets.Datasets[0].Dataset.Name)
		changes, err := publisher.ListChanges(ctx, &pb.ListChangesRequest{})
		require.NoError(t, err)
		assert.Len(t, changes.Changes, index+1)
	}
	pending, err := leader.admin.ListChanges(ctx, &pb.ListChangesRequest{PendingOnly: true})
	require.NoError(t, err)
	require.Len(t, pending.Changes, 1)
	assert.Equal(t, foreign.Id, pending.Changes[0].Id)
}

func TestRevokedNodeIsCutOff(t *testing.T) {
	t.Parallel()
	c, ctx := startCluster(t), t.Context()
	leader, follower := c.findLeader()
	stream := c.openGatewayStream(follower, "gateway", newHello())
	_, err := stream.Receive()
	require.NoError(t, err)
	for _, name := range []string{"gateway", "pipeline"} {
		_, err := leader.admin.RevokeNode(ctx, &pb.RevokeNodeRequest{Name: name})
		require.NoError(t, err)
	}
	assert.NotEqual(t, connect.CodeDeadlineExceeded, connect.CodeOf(drainStream(stream.Receive)))

	assertRevoked := func() {
		for _, m := range c.members {
			publisher := api.NewSchedulerServiceClient(c.connect(c.pki.Issue(pki.RolePublisher, "pipeline"), m))
			_, err = publisher.ListDatasets(ctx, &pb.ListDatasetsRequest{})
			if m != leader && err != nil && strings.Contains(err.Error(), "INTERNAL_ERROR") {
				// A follower that applies the revocation during the call resets its stream. It must refuse the next.
				_, err = publisher.ListDatasets(ctx, &pb.ListDatasetsRequest{})
			}
			assertCode(t, connect.CodePermissionDenied, err, "revoked")
		}
		assertCode(t, connect.CodePermissionDenied, drainStream(c.openGatewayStream(follower, "gateway", nil).Receive), "revoked")
		_, err = api.NewIdentityServiceClient(httpserver.NewConnectClient(c.newAnonymousClient(follower), follower.address)).
			Join(ctx, &pb.JoinRequest{Token: c.pki.CreateToken(pki.RoleGateway, "gateway")})
		assertCode(t, connect.CodePermissionDenied, err, "revoked")
	}
	assertRevoked()
	c.stopMembers()
	c.startMembers(c.members...)
	assertRevoked()

	for _, name := range []string{follower.name, "admin"} {
		_, err := follower.admin.RevokeNode(ctx, &pb.RevokeNodeRequest{Name: name})
		assertCode(t, connect.CodeFailedPrecondition, err, name)
	}
}

// TestRecoveringSchedulerServesNothing matters because such a scheduler knows no revocations.
func TestRecoveringSchedulerServesNothing(t *testing.T) {
	t.Parallel()
	c := newCluster(t, "1s")
	m := c.members[0]
	c.launchMember(m)
	anonymous := c.newAnonymousClient(m)
	_, err := m.admin.GetStatus(t.Context(), &pb.GetStatusRequest{})
	assertCode(t, connect.CodeUnavailable, err, "is not ready")
	_, err = api.NewIdentityServiceClient(httpserver.NewConnectClient(anonymous, m.address)).Join(t.Context(), &pb.JoinRequest{Token: c.pki.CreateToken(pki.RoleWorker, "worker")})
	assertCode(t, connect.CodeUnavailable, err, "is not ready")
	assertCode(t, connect.CodeUnavailable, drainStream(c.openGatewayStream(m, "gateway", nil).Receive), "is not ready")
	for path, expected := range map[string]int{"/healthz": http.StatusOK, "/readyz": http.StatusServiceUnavailable} {
		status, _ := c.sendHTTP(anonymous, m, path, "")
		assert.Equal(t, expected, status, path)
	}
}
