package scheduler_test

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"strings"
	"testing"

	"connectrpc.com/connect/v2"
	"connectrpc.com/connect/v2/connecthttp"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/fathom-archive/chunksched/internal/transport/pki"
	"github.com/fathom-archive/chunksched/internal/transport/pki/pkitest"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
	api "github.com/fathom-archive/chunksched/proto/chunksched/v1/chunkschedv1connect"
)

// addEmptyElements appends to a list without allocating its elements in this process.
func addEmptyElements[Message proto.Message](message Message, field protowire.Number, count int) Message {
	message.ProtoReflect().SetUnknown(bytes.Repeat(protowire.AppendBytes(protowire.AppendTag(nil, field, protowire.BytesType), nil), count))
	return message
}

func TestElementsAreCountedBeforeDecoding(t *testing.T) {
	t.Parallel()
	c, ctx := startCluster(t), t.Context()
	_, m := c.findLeader()
	worker := pkitest.NewHTTPClient(t, c.pki.Issue(pki.RoleWorker, "worker"), pki.RoleScheduler, m.name)
	publisher := pkitest.NewHTTPClient(t, c.pki.Issue(pki.RolePublisher, "pipeline"), pki.RoleScheduler, m.name)
	for _, options := range [][]connecthttp.Option{nil, {connecthttp.WithSendGzip()}, {connecthttp.WithGRPC(), connecthttp.WithSendGzip()}, {connecthttp.WithGRPCWeb()}} {
		node := api.NewNodeServiceClient(connect.NewClient(connecthttp.NewTransport(worker, "https://"+m.address, options...)))
		stream, err := node.StreamWorker(c.newStreamContext())
		require.NoError(t, err)
		// Receive returns the reason for a failure.
		_ = stream.Send(&pb.WorkerMessage{Message: &pb.WorkerMessage_Report{Report: addEmptyElements(&pb.WorkerReport{}, 13, 200_000)}})
		assertCode(t, connect.CodeResourceExhausted, drainStream(stream.Receive), "memory limit of 32 MiB")
		_, err = node.FindVersions(ctx, addEmptyElements(&pb.FindVersionsRequest{}, 1, 2_000_000))
		assertCode(t, connect.CodeResourceExhausted, err, "memory limit of 32 MiB")
		_, err = node.FindVersions(ctx, &pb.FindVersionsRequest{Ids: make([]uint64, 2048)})
		require.NoError(t, err)

		service := api.NewSchedulerServiceClient(connect.NewClient(connecthttp.NewTransport(publisher, "https://"+m.address, options...)))
		_, err = service.SubmitChange(ctx, &pb.SubmitChangeRequest{Change: addEmptyElements(&pb.ChangeRequest{}, 2, 2_200_000)})
		assertCode(t, connect.CodeResourceExhausted, err, "memory limit of 400 MiB")
	}
	_, body := c.sendHTTP(publisher, m, api.SchedulerServiceSubmitChangeProcedure, `{"change": {"add": [`+strings.Repeat("{},", 2_200_000)+`{}]}}`)
	assert.Contains(t, body, "memory limit of 400 MiB")
	_, err := m.admin.SubmitChanges(ctx, addEmptyElements(&pb.SubmitChangesRequest{}, 1, 250_001))
	assertCode(t, connect.CodeResourceExhausted, err, "250001 changes")
}

func TestStalledRequestsHoldBoundedMemory(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	m := c.members[0]
	credentials := c.pki.Issue(pki.RoleWorker, "stalling")
	client := pkitest.NewHTTPClient(t, credentials, pki.RoleScheduler, m.name)
	ctx, cancel := context.WithCancel(c.newStreamContext())
	defer cancel()
	const requestCount = 3
	responses := make(chan string, requestCount)
	for range requestCount {
		stalled, writer := io.Pipe()
		context.AfterFunc(ctx, func() { writer.Close() })
		body := io.MultiReader(bytes.NewReader(make([]byte, 4_000_000)), stalled)
		request, err := http.NewRequestWithContext(ctx, http.MethodPost, "https://"+m.address+api.NodeServiceFindVersionsProcedure, body)
		require.NoError(t, err)
		request.Header.Set("Content-Type", "application/proto")
		go func() {
			var text []byte
			if response, err := client.Do(request); err == nil {
				defer response.Body.Close()
				text, _ = io.ReadAll(response.Body)
			}
			responses <- string(text)
		}()
	}
	require.Contains(t, <-responses, "exceed the memory limit of 32 MiB")

	// Its reservation does not fit beside two stalled requests.
	large := addEmptyElements(&pb.FindVersionsRequest{}, 15, 2_097_000)
	_, err := api.NewNodeServiceClient(c.connect(c.pki.Issue(pki.RoleWorker, "other"), m)).FindVersions(ctx, large)
	require.NoError(t, err)
	cancel()
	node := api.NewNodeServiceClient(c.connect(credentials, m))
	c.retryUnavailable("the memory is released", func() error { _, err := node.FindVersions(t.Context(), large); return err })
}

func TestReportsOfOneStreamReleaseTheirMemory(t *testing.T) {
	t.Parallel()
	c := newCluster(t, "4s")
	c.startMembers(c.members...)
	stream := c.openGatewayStream(c.members[0], "gateway", newHello())
	for sequence := range uint64(60) {
		require.NoError(t, sendGatewayReport(stream, &pb.GatewayReport{Sequence: sequence, ProbeRequests: make([]uint32, 50_000)}))
	}
	require.NoError(t, stream.CloseSend())
	require.ErrorIs(t, drainStream(stream.Receive), io.EOF)
}
