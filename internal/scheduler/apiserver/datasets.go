package apiserver

import (
	"context"
	"slices"

	"github.com/fathom-archive/chunksched/internal/scheduler/apicall"
	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/driver"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func (s *apiService) CreateDataset(ctx context.Context, request *pb.CreateDatasetRequest) (*pb.CreateDatasetResponse, error) {
	resolve := func(view driver.View) (*pb.CatalogEffect, error) {
		return view.Catalog().ResolveCreateDataset(request.GetDataset())
	}
	if _, err := s.commitResolvedCall(ctx, request, resolve); err != nil {
		return nil, err
	}
	dataset, err := s.getDataset(request.GetDataset().GetName())
	return &pb.CreateDatasetResponse{Dataset: dataset}, err
}

func (s *apiService) UpdateDataset(ctx context.Context, request *pb.UpdateDatasetRequest) (*pb.UpdateDatasetResponse, error) {
	resolve := func(view driver.View) (*pb.CatalogEffect, error) {
		return view.Catalog().ResolveUpdateDataset(request.GetDataset())
	}
	if _, err := s.commitResolvedCall(ctx, request, resolve); err != nil {
		return nil, err
	}
	dataset, err := s.getDataset(request.GetDataset().GetName())
	return &pb.UpdateDatasetResponse{Dataset: dataset}, err
}

// getDataset also finds a dataset that has been deleted since the call's first attempt.
func (s *apiService) getDataset(name string) (*pb.Dataset, error) {
	return driver.ReadLocal(s.driver, func(view driver.View) (*pb.Dataset, error) {
		dataset, err := view.Catalog().RequireDatasetRecord(name)
		if err != nil {
			return nil, err
		}
		return dataset.ToProto(), nil
	})
}

func (s *apiService) ListDatasets(ctx context.Context, _ *pb.ListDatasetsRequest) (*pb.ListDatasetsResponse, error) {
	caller := apicall.GetCaller(ctx)
	return driver.ReadProven(ctx, s.driver, func(view driver.View) (*pb.ListDatasetsResponse, error) {
		response := view.Core.ListDatasets()
		response.Datasets = slices.DeleteFunc(response.Datasets, func(info *pb.DatasetInfo) bool { return !caller.CanPublish(info.GetDataset().GetName()) })
		return response, nil
	})
}

func (s *apiService) DeleteDataset(ctx context.Context, request *pb.DeleteDatasetRequest) (*pb.DeleteDatasetResponse, error) {
	outcome, err := s.commitResolvedCall(ctx, request, func(view driver.View) (*pb.CatalogEffect, error) {
		return view.Catalog().ResolveDeleteDataset(request, apicall.GetCaller(ctx).Name, view.State.Number())
	})
	if err != nil {
		return nil, err
	}
	isPending := func(change *pb.Change) bool { return change.GetState() == pb.ChangeState_CHANGE_STATE_PENDING }
	change, err := s.watchChange(ctx, &pb.GetChangeRequest{Id: outcome.Change.GetId()}, maxChangeWait, isPending)
	if err == nil && isPending(change) {
		err = catalog.Errorf(catalog.Unavailable, "the deletion is committed as change %d, which is not visible yet", change.GetId())
	}
	return &pb.DeleteDatasetResponse{Change: change}, err
}

func (s *apiService) ListChunks(ctx context.Context, request *pb.ListChunksRequest) (*pb.ListChunksResponse, error) {
	if err := authorizeDataset(ctx, request.GetDataset()); err != nil {
		return nil, err
	}
	return driver.ReadProven(ctx, s.driver, func(view driver.View) (*pb.ListChunksResponse, error) { return view.Core.ListChunks(request, view.Now) })
}

func (s *apiService) ExplainChunk(ctx context.Context, request *pb.ExplainChunkRequest) (*pb.ExplainChunkResponse, error) {
	if err := authorizeDataset(ctx, request.GetDataset()); err != nil {
		return nil, err
	}
	return driver.ReadSnapshot(ctx, s.driver, func(view driver.View) (*pb.ExplainChunkResponse, error) {
		if err := view.Core.CheckArchiveIsCurrent(); err != nil {
			return nil, err
		}
		return view.Core.ExplainChunk(request, view.Now)
	})
}
