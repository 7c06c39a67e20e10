package apiserver

import (
	"context"
	"crypto/rand"
	"strings"

	"connectrpc.com/connect/v2"

	"github.com/fathom-archive/chunksched/internal/scheduler/apicall"
	"github.com/fathom-archive/chunksched/internal/scheduler/calllimit"
	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/driver"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	"github.com/fathom-archive/chunksched/internal/transport/httpserver"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func (s *apiService) CreateUpload(ctx context.Context, request *pb.CreateUploadRequest) (*pb.CreateUploadResponse, error) {
	if err := s.checkUpload(ctx, request.GetDataset()); err != nil {
		return nil, err
	}
	// A part has at least 5 MiB, and a presigned URL of about 2 kB.
	const objectBytesPerResponseByte = 2500
	if err := calllimit.ReserveResponse(ctx, int(min(max(request.GetSize(), 0)/objectBytesPerResponseByte, httpserver.MaxMessageBytes/2))); err != nil {
		return nil, err
	}
	response, err := s.origins.CreateUpload(ctx, request, func(contentURL string) (string, bool, error) {
		return s.registerUpload(ctx, contentURL, request)
	})
	if err != nil {
		return nil, s.objects.HandleUploadFailure(err)
	}
	view := s.driver.Lock()
	isArchiveWorking := view.Core.GetArchiveFailure() == nil
	view.Unlock()
	if request.GetSkipArchiveWait() && isArchiveWorking {
		response.NeedsConfirmation = catalog.HasUploadName(response.GetUrl())
		return response, nil
	}
	// After a recovery without the registration, the URL would count as another cluster's.
	return response, s.driver.WaitForArchive(ctx)
}

// registerUpload implements origin.RegisterFunc.
func (s *apiService) registerUpload(ctx context.Context, contentURL string, request *pb.CreateUploadRequest) (objectURL string, isNew bool, err error) {
	registration := &pb.AddUpload{ContentUrl: contentURL, Token: strings.ToLower(rand.Text()), Size: request.GetSize()}
	outcome, err := s.driver.ProposeEffect(ctx, &pb.CatalogEffect{Effect: &pb.CatalogEffect_AddUpload{AddUpload: registration}})
	if err != nil {
		return "", false, err
	}
	objectURL = outcome.Objects[0].GetUrl()
	return objectURL, strings.HasSuffix(objectURL, registration.GetToken()), nil
}

func (s *apiService) ConfirmUpload(ctx context.Context, request *pb.ConfirmUploadRequest) (*pb.ConfirmUploadResponse, error) {
	if err := authorizeDataset(ctx, request.GetDataset()); err != nil {
		return nil, err
	}
	checkArchived := func(view driver.View) (bool, error) {
		if !view.Catalog().IsKnownUpload(request.GetUrl()) {
			return false, connect.Errorf(connect.CodeDataLoss, "%.200q is no registered upload: create it again", request.GetUrl())
		}
		return view.Core.GetArchivedSequence() == view.Catalog().Sequence(), nil
	}
	isArchived, err := driver.ReadAsLeader(s.driver, checkArchived)
	if err != nil {
		// A deposed leader may lack the registration.
		isArchived, err = driver.ReadLinearizable(ctx, s.driver, checkArchived)
	}
	if err == nil && !isArchived {
		err = s.driver.WaitForArchive(ctx)
	}
	return &pb.ConfirmUploadResponse{}, err
}

func (s *apiService) CompleteUpload(ctx context.Context, request *pb.CompleteUploadRequest) (*pb.CompleteUploadResponse, error) {
	if err := s.checkUpload(ctx, request.GetDataset()); err != nil {
		return nil, err
	}
	return s.origins.CompleteUpload(ctx, request, func(contentURL string) string {
		view := s.driver.Lock()
		defer view.Unlock()
		return view.Catalog().FindUpload(contentURL)
	})
}

// checkUpload waits for a barrier only before it denies that the dataset exists. A
// stale approval is harmless, because the submission is checked again.
func (s *apiService) checkUpload(ctx context.Context, dataset string) error {
	if err := authorizeDataset(ctx, dataset); err != nil {
		return err
	}
	findDataset := func(view driver.View) (placement.Dataset, error) { return view.Catalog().RequireDataset(dataset) }
	_, err := driver.ReadAsLeader(s.driver, findDataset)
	if err != nil {
		_, err = driver.ReadLinearizable(ctx, s.driver, findDataset)
	}
	return err
}

func (s *apiService) GetChunkURL(ctx context.Context, request *pb.GetChunkURLRequest) (*pb.GetChunkURLResponse, error) {
	objectURL, err := driver.ReadAsLeader(s.driver, func(view driver.View) (string, error) {
		if err := view.Core.CheckArchiveIsCurrent(); err != nil {
			return "", err
		}
		// A version that was never visible may name another publisher's object, whose hash its submitter does not know.
		version := view.State.Version(request.GetVersion())
		if version.IsZero() || version.VisibleFrom() == 0 || !apicall.GetCaller(ctx).CanPublish(version.Dataset().Name()) {
			return "", catalog.Errorf(catalog.NotFound, "version %d is not a published version of the caller's datasets", request.GetVersion())
		}
		if version.Object() == catalog.ObjectVerified {
			return version.URL(), nil
		}
		// So may one that a patch or an adoption has made visible, if an earlier release accepted it.
		err := s.authorizeURL(apicall.GetCaller(ctx), version.URL())
		isUncheckedImport := version.Phase() == catalog.Visible && version.Object() == catalog.ObjectPresent && version.Patch() == nil
		if isUncheckedImport && connect.CodeOf(err) == connect.CodePermissionDenied {
			view.Core.PrioritizeObjectCheck(version)
			return "", catalog.Errorf(catalog.Unavailable, "the object of version %d is not yet hashed: retry", version.ID())
		}
		return version.URL(), err
	})
	if err != nil {
		return nil, err
	}
	resolved, err := s.origins.ResolveURL(ctx, objectURL)
	return &pb.GetChunkURLResponse{Url: resolved}, err
}
