package apiserver

import (
	"cmp"
	"context"
	"math"
	"slices"
	"strings"
	"sync"
	"time"

	"connectrpc.com/connect/v2"
	"golang.org/x/sync/errgroup"

	"github.com/fathom-archive/chunksched/internal/origin"
	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
	"github.com/fathom-archive/chunksched/internal/scheduler/apierror"
	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/driver"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// This file implements CollectOrigin, and keeps out objects that another cluster's may delete.

const maxConcurrentDeletes = 32

// defaultCollectionAge keeps the objects that reverts and backups of the last 30 days need.
const defaultCollectionAge = 30 * 24 * time.Hour

// requestEach returns the result of request for each object.
func requestEach(objects []*pb.OriginObject, request func(*pb.OriginObject) error) []error {
	errs := make([]error, len(objects))
	var requests errgroup.Group
	requests.SetLimit(maxConcurrentDeletes)
	for index, object := range objects {
		requests.Go(func() error {
			errs[index] = request(object)
			return nil
		})
	}
	_ = requests.Wait()
	return errs
}

// findUnstoredObjects returns a predicate for the uploads that were registered and never made, as by a dry run.
func (s *apiService) findUnstoredObjects(objects []*pb.OriginObject) func(*pb.OriginObject) bool {
	isUnstored := map[string]bool{}
	for index, err := range requestEach(objects, func(object *pb.OriginObject) error {
		return s.objects.CheckObjectSize(&pb.ChunkSpec{Url: object.GetUrl(), Size: object.GetSize()})
	}) {
		isUnstored[objects[index].GetUrl()] = origin.GetKind(err) == origin.KindObject
	}
	return func(object *pb.OriginObject) bool { return isUnstored[object.GetUrl()] }
}

// deleteObjects tries every object. failure is a refusal only if no other kind has occurred.
func (s *apiService) deleteObjects(ctx context.Context, objects []*pb.OriginObject) (deleted []*pb.OriginObject, failure error) {
	for index, err := range requestEach(objects, func(object *pb.OriginObject) error { return s.origins.DeleteObject(ctx, object.GetUrl()) }) {
		if err == nil {
			deleted = append(deleted, objects[index])
		} else if failure == nil || connect.CodeOf(err) != connect.CodeFailedPrecondition {
			failure = err
		}
	}
	return deleted, failure
}

// findVersionedObjects returns a function that sums the sizes of those among its arguments.
func (s *apiService) findVersionedObjects(ctx context.Context, objects []*pb.OriginObject) func([]*pb.OriginObject) int64 {
	var isVersioned sync.Map
	requestEach(objects, func(object *pb.OriginObject) error {
		isVersioned.Store(object.GetUrl(), s.origins.IsVersioned(ctx, object.GetUrl()))
		return nil
	})
	return func(deleted []*pb.OriginObject) (byteCount int64) {
		for _, object := range deleted {
			if value, _ := isVersioned.Load(object.GetUrl()); value == true {
				byteCount += object.GetSize()
			}
		}
		return byteCount
	}
}

// checkForeignUploads refuses another cluster's upload as the durable copy of a new chunk. That
// cluster cannot learn of the reference.
func (s *apiService) checkForeignUploads(ctx context.Context, request *pb.ChangeRequest) error {
	for _, chunk := range request.GetAdd() {
		if request.GetForce() || !catalog.HasUploadName(chunk.GetUrl()) {
			continue
		}
		checkOwner := func(view driver.View) (any, error) {
			var visible catalog.Version
			if dataset := view.Catalog().Dataset(request.GetDataset()); !dataset.IsZero() {
				visible = dataset.FindVisible(chunk.GetStart())
			}
			if view.Catalog().IsKnownUpload(chunk.GetUrl()) || !visible.IsZero() && visible.URL() == chunk.GetUrl() {
				return nil, nil
			}
			return nil, catalog.Errorf(catalog.Conflict, "chunk %d:%d: %s is an upload of another cluster, whose `origin gc` may delete it, or one that a restore has discarded: "+
				nodeprotocol.ForeignUploadRemedy, chunk.GetStart(), chunk.GetEnd(), chunk.GetUrl())
		}
		// This scheduler may not have applied the registration yet.
		if _, err := driver.ReadLocal(s.driver, checkOwner); err != nil {
			if _, err := driver.ReadLinearizable(ctx, s.driver, checkOwner); err != nil {
				return err
			}
		}
	}
	return nil
}

// CollectOrigin commits the collection, then deletes, and then forgets the objects. So
// a call that is interrupted anywhere leaves only work that the next one finds again.
func (s *apiService) CollectOrigin(ctx context.Context, request *pb.CollectOriginRequest) (*pb.CollectOriginResponse, error) {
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
	response, err := driver.ReadLinearizable(ctx, s.driver, func(view driver.View) (*pb.CollectOriginResponse, error) {
		if err := view.Core.CheckArchiveIsCurrent(); err != nil {
			return nil, err
		}
		objects, nextCursor := view.Catalog().ListCollectableUploads(view.State.Elapsed(), minAge, cursor)
		objects = view.State.ExcludeRebuildSources(objects)
		page := &pb.CollectOriginResponse{Objects: objects, NextCursor: nextCursor}
		if !request.GetForce() {
			page.Objects = slices.DeleteFunc(objects, view.Catalog().IsInheritedUpload)
			page.InheritedCount = uint32(len(objects) - len(page.Objects))
		}
		unsubmitted = slices.DeleteFunc(slices.Clone(page.Objects), view.Catalog().WasUploadSubmitted)
		return page, nil
	})
	if err != nil {
		return nil, err
	}
	isUnstored := s.findUnstoredObjects(unsubmitted)
	sumVersionedBytes := s.findVersionedObjects(ctx, response.Objects)
	if request.GetDryRun() {
		response.Objects = slices.DeleteFunc(response.Objects, isUnstored)
		response.NoncurrentBytes = sumVersionedBytes(response.Objects)
		return response, nil
	}
	collection := &pb.CollectUploads{Urls: listObjectURLs(response.GetObjects()), OlderThanNanoseconds: int64(minAge)}
	result, err := s.commitCollection(ctx, request, collection)
	if err != nil {
		return nil, err
	}
	deleted, failure := s.deleteObjects(ctx, result.Objects)
	if len(deleted) > 0 {
		_, err = s.driver.CommitEffect(ctx, &pb.CatalogEffect{Effect: &pb.CatalogEffect_ForgetUploads{ForgetUploads: &pb.NameList{Names: listObjectURLs(deleted)}}})
	}
	if connect.CodeOf(failure) == connect.CodeFailedPrecondition {
		refusal, failure = cmp.Or(refusal, apierror.Convert(failure).Message()), nil
	}
	if refusal != "" {
		response.NextCursor += "\n" + refusal
	}
	response.Objects = slices.DeleteFunc(deleted, isUnstored)
	response.NoncurrentBytes = sumVersionedBytes(response.Objects)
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

// commitCollection lets a further attempt of the call only finish the deletions that were committed.
func (s *apiService) commitCollection(ctx context.Context, request *pb.CollectOriginRequest, collection *pb.CollectUploads) (catalog.Outcome, error) {
	if len(collection.GetUrls()) == 0 {
		_, err := s.claimCall(ctx, request, "")
		return catalog.Outcome{}, err
	}
	effect := &pb.CatalogEffect_CollectUploads{CollectUploads: collection}
	result, err := s.commitCall(ctx, request, &pb.CatalogEffect{Effect: effect})
	if err != nil || !result.IsRepeated {
		return result, err
	}
	collection.OlderThanNanoseconds = math.MaxInt64
	return s.driver.CommitEffect(ctx, &pb.CatalogEffect{Effect: effect})
}
