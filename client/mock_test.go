package client

import (
	"context"
	"net/http"
	"slices"
	"testing"
	"time"

	"connectrpc.com/connect/v2"
	"connectrpc.com/connect/v2/connecthttp"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/transport/httpserver"
	"github.com/fathom-archive/chunksched/internal/transport/pki"
	"github.com/fathom-archive/chunksched/internal/transport/pki/pkitest"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
	"github.com/fathom-archive/chunksched/proto/chunksched/v1/chunkschedv1connect"
)

var errNoLeader = connect.NewError(connect.CodeUnavailable, "no leader")

// mockScheduler answers each call with the function of the same name.
type mockScheduler struct {
	chunkschedv1connect.UnimplementedSchedulerServiceHandler
	// chunks is the catalog.
	chunks        []*pb.ChunkInfo
	partSize      int64
	datasetFormat pb.ChunkFormat
	// Without acceptsContent, Put must upload even a small object itself.
	acceptsContent bool
	// completionErrors holds the errors of CompleteUpload, by upload ID.
	completionErrors map[string]error

	submitChange   func(context.Context, *pb.SubmitChangeRequest) (*pb.Change, error)
	submitChanges  func(*pb.SubmitChangesRequest) []*pb.SubmitResult
	getChange      func(id uint64) (*pb.Change, error)
	createUpload   func(*pb.CreateUploadRequest) *pb.CreateUploadResponse
	confirmUpload  func(*pb.ConfirmUploadRequest) error
	completeUpload func(*pb.CompleteUploadRequest)
	abortUpload    func()
	backup         func(send func(data string)) error
	getSnapshot    func() uint64
	getLastCall    func() uint64
	checkOrder     func(previousCall uint64) error
	checkDeletion  func(*pb.DeleteDatasetRequest) error
	drainNode      func(*pb.DrainNodeRequest) error
}

func (m mockScheduler) GetSettings(context.Context, *pb.GetSettingsRequest) (*pb.GetSettingsResponse, error) {
	return &pb.GetSettingsResponse{LastCall: m.getLastCall()}, nil
}

func (m mockScheduler) DrainNode(_ context.Context, request *pb.DrainNodeRequest) (*pb.DrainNodeResponse, error) {
	return &pb.DrainNodeResponse{}, m.drainNode(request)
}

func (m mockScheduler) SubmitChange(ctx context.Context, request *pb.SubmitChangeRequest) (*pb.SubmitChangeResponse, error) {
	if len(request.GetContent()) > 0 && !m.acceptsContent {
		return nil, connect.NewError(connect.CodeFailedPrecondition, "the origin refuses this scheduler's writes")
	}
	change, err := m.submitChange(ctx, request)
	return &pb.SubmitChangeResponse{Change: change}, err
}

func (m mockScheduler) SubmitChanges(_ context.Context, request *pb.SubmitChangesRequest) (*pb.SubmitChangesResponse, error) {
	return &pb.SubmitChangesResponse{Results: m.submitChanges(request)}, nil
}

func (m mockScheduler) GetChange(_ context.Context, request *pb.GetChangeRequest) (*pb.GetChangeResponse, error) {
	change, err := m.getChange(request.Id)
	return &pb.GetChangeResponse{Change: change}, err
}

func (m mockScheduler) ListDatasets(context.Context, *pb.ListDatasetsRequest) (*pb.ListDatasetsResponse, error) {
	return &pb.ListDatasetsResponse{Datasets: []*pb.DatasetInfo{{Dataset: &pb.Dataset{Name: "blocks", KeyField: "height", PartSize: m.partSize, Format: m.datasetFormat}}}}, nil
}

func (m mockScheduler) ListChunks(context.Context, *pb.ListChunksRequest) (*pb.ListChunksResponse, error) {
	return &pb.ListChunksResponse{Chunks: m.chunks}, nil
}

func (m mockScheduler) GetSnapshot(context.Context, *pb.GetSnapshotRequest) (*pb.GetSnapshotResponse, error) {
	return &pb.GetSnapshotResponse{Snapshot: m.getSnapshot()}, nil
}

func (m mockScheduler) GetChunkURL(_ context.Context, request *pb.GetChunkURLRequest) (*pb.GetChunkURLResponse, error) {
	index := slices.IndexFunc(m.chunks, func(chunk *pb.ChunkInfo) bool { return chunk.Version == request.Version })
	return &pb.GetChunkURLResponse{Url: m.chunks[index].Chunk.Url}, nil
}

func (m mockScheduler) CreateUpload(_ context.Context, request *pb.CreateUploadRequest) (*pb.CreateUploadResponse, error) {
	return m.createUpload(request), nil
}

func (m mockScheduler) ConfirmUpload(_ context.Context, request *pb.ConfirmUploadRequest) (*pb.ConfirmUploadResponse, error) {
	return &pb.ConfirmUploadResponse{}, m.confirmUpload(request)
}

func (m mockScheduler) CompleteUpload(_ context.Context, request *pb.CompleteUploadRequest) (*pb.CompleteUploadResponse, error) {
	if request.Abort {
		if m.abortUpload != nil {
			m.abortUpload()
		}
		return &pb.CompleteUploadResponse{}, nil
	}
	m.completeUpload(request)
	return &pb.CompleteUploadResponse{}, m.completionErrors[request.UploadId]
}

func (m mockScheduler) Backup(_ context.Context, _ *pb.BackupRequest, stream chunkschedv1connect.SchedulerServiceBackupServerStream) error {
	return m.backup(func(data string) { _ = stream.Send(&pb.BackupResponse{Data: []byte(data)}) })
}

// serveSchedulers serves the mocks over mutual TLS, and returns their configuration.
func serveSchedulers(t *testing.T, mocks ...mockScheduler) Config {
	cluster := pkitest.New(t)
	config := Config{SchedulerTLS: cluster.Issue(pki.RoleAdmin, "admin").ClientTLS(pki.RoleScheduler, ""), RetryTimeout: time.Minute}
	for _, mock := range mocks {
		server, mux := connect.NewServer(), http.NewServeMux()
		chunkschedv1connect.RegisterSchedulerServiceHandler(server, mock)
		connecthttp.Mount(mux, server, httpserver.ConnectOptions()...)
		config.Schedulers = append(config.Schedulers, pkitest.Serve(t, cluster.Issue(pki.RoleScheduler, "scheduler").ServerTLS(), mux))
	}
	return config
}

func newTestClient(t *testing.T, config Config) *Client {
	client, err := New(config)
	require.NoError(t, err)
	client.gatewayIndex.Store(0)
	t.Cleanup(client.Close)
	return client
}

// drainChannel returns the values that a buffered channel holds.
func drainChannel[T any](channel chan T) []T {
	values := make([]T, len(channel))
	for index := range values {
		values[index] = <-channel
	}
	return values
}
