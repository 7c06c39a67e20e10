package scheduler

import (
	"cmp"
	"context"
	"crypto/rand"
	"math"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect/v2"

	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	"github.com/fathom-archive/chunksched/internal/transport/httpserver"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// defaultCollectionAge keeps the objects that reverts and backups of the last 30 days need.
const defaultCollectionAge = 30 * 24 * time.Hour

func (s apiService) CreateUpload(ctx context.Context, request *pb.CreateUploadRequest) (*pb.CreateUploadResponse, error) {
	if err := s.checkUpload(ctx, request.GetDataset()); err != nil {
		return nil, err
	}
	// A part has at least 5 MiB, and a presigned URL of about 2 kB.
	const objectBytesPerResponseByte = 2500
	if err := reserveResponse(ctx, int(min(max(request.GetSize(), 0)/objectBytesPerResponseByte, httpserver.MaxMessageBytes/2))); err != nil {
		return nil, err
	}
	response, err := s.origins.CreateUpload(ctx, request, func(contentURL string) (string, bool, error) {
		return s.registerUpload(ctx, contentURL, request)
	})
	if err != nil {
		return nil, s.handleUploadFailure(err)
	}
	s.mutex.Lock()
	isArchiveWorking := s.core.GetArchiveFailure() == nil
	s.mutex.Unlock()
	if request.GetSkipArchiveWait() && isArchiveWorking {
		response.NeedsConfirmation = catalog.HasUploadName(response.GetUrl())
		return response, nil
	}
	// After a recovery without the registration, the URL would count as another cluster's.
	return response, s.waitForArchive(ctx)
}

// registerUpload implements origin.RegisterFunc.
func (s apiService) registerUpload(ctx context.Context, contentURL string, request *pb.CreateUploadRequest) (objectURL string, isNew bool, err error) {
	registration := &pb.AddUpload{ContentUrl: contentURL, Token: strings.ToLower(rand.Text()), Size: request.GetSize()}
	outcome, err := s.proposeEffect(ctx, &pb.CatalogEffect{Effect: &pb.CatalogEffect_AddUpload{AddUpload: registration}})
	if err != nil {
		return "", false, err
	}
	objectURL = outcome.Objects[0].GetUrl()
	return objectURL, strings.HasSuffix(objectURL, registration.GetToken()), nil
}

func (s apiService) ConfirmUpload(ctx context.Context, request *pb.ConfirmUploadRequest) (*pb.ConfirmUploadResponse, error) {
	if err := authorizeDataset(ctx, request.GetDataset()); err != nil {
		return nil, err
	}
	checkArchived := func(time.Duration) (bool, error) {
		if !s.getCatalog().IsKnownUpload(request.GetUrl()) {
			return false, connect.Errorf(connect.CodeDataLoss, "%.200q is no registered upload: create it again", request.GetUrl())
		}
		return s.core.GetArchivedSequence() == s.getCatalog().Sequence(), nil
	}
	isArchived, err := readAsLeader(s.server, checkArchived)
	if err != nil {
		// A deposed leader may lack the registration.
		isArchived, err = readLinearizable(ctx, s.server, checkArchived)
	}
	if err == nil && !isArchived {
		err = s.waitForArchive(ctx)
	}
	return &pb.ConfirmUploadResponse{}, err
}

func (s apiService) CompleteUpload(ctx context.Context, request *pb.CompleteUploadRequest) (*pb.CompleteUploadResponse, error) {
	if err := s.checkUpload(ctx, request.GetDataset()); err != nil {
		return nil, err
	}
	return s.origins.CompleteUpload(ctx, request, func(contentURL string) string {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		return s.getCatalog().FindUpload(contentURL)
	})
}

// checkUpload waits for a barrier only before it denies that the dataset exists. A
// stale approval is harmless, because the submission is checked again.
func (s apiService) checkUpload(ctx context.Context, dataset string) error {
	if err := authorizeDataset(ctx, dataset); err != nil {
		return err
	}
	findDataset := func(time.Duration) (placement.Dataset, error) { return s.getCatalog().RequireDataset(dataset) }
	_, err := readAsLeader(s.server, findDataset)
	if err != nil {
		_, err = readLinearizable(ctx, s.server, findDataset)
	}
	return err
}

func (s apiService) GetChunkURL(ctx context.Context, request *pb.GetChunkURLRequest) (*pb.GetChunkURLResponse, error) {
	objectURL, err := readAsLeader(s.server, func(time.Duration) (string, error) {
		// A version that was never visible may name another publisher's object, whose hash its submitter does not know.
		version := s.machine.State().Version(request.GetVersion())
		if version.IsZero() || version.VisibleFrom() == 0 || !getCaller(ctx).CanPublish(version.Dataset().Name()) {
			return "", catalog.Errorf(catalog.NotFound, "version %d is not a published version of the caller's datasets", request.GetVersion())
		}
		if version.Object() == catalog.ObjectVerified {
			return version.URL(), nil
		}
		// So may one that a patch or an adoption has made visible, if an earlier release admitted it.
		err := s.authorizeURL(getCaller(ctx), version.URL())
		isUncheckedImport := version.Phase() == catalog.Visible && version.Object() == catalog.ObjectPresent && version.Patch() == nil
		if isUncheckedImport && connect.CodeOf(err) == connect.CodePermissionDenied {
			s.core.PrioritizeObjectCheck(version)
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

// CollectOrigin commits the collection, then deletes, and then forgets the objects. So
// a call that is interrupted anywhere leaves only work that the next one finds again.
func (s apiService) CollectOrigin(ctx context.Context, request *pb.CollectOriginRequest) (*pb.CollectOriginResponse, error) {
	minAge, err := getCollectionAge(request)
	if err != nil {
		return nil, err
	}
	// The cursor also carries the origin's first refusal, which fails the run after its last page.
	cursor, refusal, _ := strings.Cut(request.GetCursor(), "\n")
	if cursor == "" && refusal != "" {
		return nil, catalog.Errorf(catalog.Conflict, "not every object was deleted: %.1000s", refusal)
	}
	var unsubmitted []*pb.OriginObject
	response, err := readLinearizable(ctx, s.server, func(time.Duration) (*pb.CollectOriginResponse, error) {
		objects, nextCursor := s.getCatalog().ListCollectableUploads(s.machine.State().Elapsed(), minAge, cursor)
		objects = s.machine.State().ExcludeRebuildSources(objects)
		page := &pb.CollectOriginResponse{Objects: objects, NextCursor: nextCursor}
		if !request.GetForce() {
			page.Objects = slices.DeleteFunc(objects, s.getCatalog().IsInheritedUpload)
			page.InheritedCount = uint32(len(objects) - len(page.Objects))
		}
		unsubmitted = slices.DeleteFunc(slices.Clone(page.Objects), s.getCatalog().WasUploadSubmitted)
		return page, nil
	})
	if err != nil {
		return nil, err
	}
	isUnstored := s.findUnstoredObjects(unsubmitted)
	if request.GetDryRun() {
		response.Objects = slices.DeleteFunc(response.Objects, isUnstored)
		return response, nil
	}
	collection := &pb.CollectUploads{Urls: listObjectURLs(response.GetObjects()), OlderThanNanoseconds: int64(minAge)}
	result, err := s.commitCollection(ctx, request, collection)
	if err != nil {
		return nil, err
	}
	deleted, failure := s.deleteObjects(ctx, result.Objects)
	if len(deleted) > 0 {
		_, err = s.commitEffect(ctx, &pb.CatalogEffect{Effect: &pb.CatalogEffect_ForgetUploads{ForgetUploads: &pb.NameList{Names: listObjectURLs(deleted)}}})
	}
	if connect.CodeOf(failure) == connect.CodeFailedPrecondition {
		refusal, failure = cmp.Or(refusal, convertError(failure).Message()), nil
	}
	if refusal != "" {
		response.NextCursor += "\n" + refusal
	}
	response.Objects = slices.DeleteFunc(deleted, isUnstored)
	return response, cmp.Or(failure, err)
}

func getCollectionAge(request *pb.CollectOriginRequest) (time.Duration, error) {
	const maxMilliseconds = math.MaxInt64 / int64(time.Millisecond)
	milliseconds := request.GetOlderThanMilliseconds()
	switch {
	case request.OlderThanMilliseconds == nil:
		return defaultCollectionAge, nil
	case milliseconds < 0 || milliseconds > maxMilliseconds:
		return 0, catalog.Errorf(catalog.Invalid, "older_than_milliseconds is %d, expected 0 to %d", milliseconds, maxMilliseconds)
	}
	return time.Duration(milliseconds) * time.Millisecond, nil
}

func listObjectURLs(objects []*pb.OriginObject) []string {
	urls := make([]string, len(objects))
	for index, object := range objects {
		urls[index] = object.GetUrl()
	}
	return urls
}
