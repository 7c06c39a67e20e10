package submission

import (
	"context"
	"errors"
	"net/http/httptest"
	"testing"

	"connectrpc.com/connect/v2"
	"connectrpc.com/connect/v2/connecthttp"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/base/memorybudget"
	"github.com/fathom-archive/chunksched/internal/scheduler/calllimit"
	"github.com/fathom-archive/chunksched/internal/scheduler/driver"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement/placementtest"
	"github.com/fathom-archive/chunksched/internal/scheduler/process/processtest"
	"github.com/fathom-archive/chunksched/internal/scheduler/schedulercore"
	"github.com/fathom-archive/chunksched/internal/transport/pki"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
	api "github.com/fathom-archive/chunksched/proto/chunksched/v1/chunkschedv1connect"
)

type submissionService struct {
	api.UnimplementedSchedulerServiceHandler
	submitter *Submitter
}

func (s submissionService) SubmitChanges(ctx context.Context, request *pb.SubmitChangesRequest) (*pb.SubmitChangesResponse, error) {
	_, err := s.submitter.SubmitChanges(ctx, request, request.GetChanges())
	return &pb.SubmitChangesResponse{}, err
}

func TestBatchReservesTheMemoryOfItsOutcomes(t *testing.T) {
	started := make(chan struct{}, 2)
	submitter := &Submitter{
		driver: driver.New(processtest.New(t), schedulercore.Config{}, schedulercore.NewMachine(placementtest.New(t, nil).State), nil),
		checkRequest: func(ctx context.Context, _ *pb.ChangeRequest) error {
			started <- struct{}{}
			<-ctx.Done()
			return connect.NewError(connect.CodeUnavailable, "the test has ended")
		},
	}
	getIdentity := func(context.Context) pki.Identity { return pki.Identity{Role: pki.RolePublisher, Name: "pipeline"} }
	service := connect.NewServer(calllimit.LimitMemory(new(memorybudget.Budget), getIdentity))
	api.RegisterSchedulerServiceHandler(service, submissionService{submitter: submitter})
	server := httptest.NewServer(calllimit.AttachMessageReader(calllimit.NewHandler(service)))
	t.Cleanup(server.Close)
	client := api.NewSchedulerServiceClient(connect.NewClient(connecthttp.NewTransport(server.Client(), server.URL)))
	request, results := &pb.SubmitChangesRequest{Changes: make([]*pb.ChangeRequest, maxBatchChanges)}, make(chan error, 2)
	submitBatch := func() error {
		go func() {
			_, err := client.SubmitChanges(t.Context(), request)
			results <- err
		}()
		select {
		case <-started:
			return errors.New("started")
		case err := <-results:
			return err
		}
	}
	require.EqualError(t, submitBatch(), "started")
	require.ErrorContains(t, submitBatch(), "exceed the memory limit of 400 MiB")
}
