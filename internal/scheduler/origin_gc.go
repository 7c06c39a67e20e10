package scheduler

import (
	"context"
	"time"

	"connectrpc.com/connect/v2"
	"golang.org/x/sync/errgroup"

	"github.com/fathom-archive/chunksched/internal/origin"
	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// This file makes the requests of CollectOrigin, and keeps out objects that another cluster's may delete.

const maxConcurrentDeletes = 32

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
func (s *server) findUnstoredObjects(objects []*pb.OriginObject) func(*pb.OriginObject) bool {
	isUnstored := map[string]bool{}
	for index, err := range requestEach(objects, func(object *pb.OriginObject) error {
		return s.checkObjectSize(&pb.ChunkSpec{Url: object.GetUrl(), Size: object.GetSize()})
	}) {
		isUnstored[objects[index].GetUrl()] = origin.GetKind(err) == origin.KindObject
	}
	return func(object *pb.OriginObject) bool { return isUnstored[object.GetUrl()] }
}

// deleteObjects tries every object. failure is a refusal only if no other kind has occurred.
func (s *server) deleteObjects(ctx context.Context, objects []*pb.OriginObject) (deleted []*pb.OriginObject, failure error) {
	for index, err := range requestEach(objects, func(object *pb.OriginObject) error { return s.origins.DeleteObject(ctx, object.GetUrl()) }) {
		if err == nil {
			deleted = append(deleted, objects[index])
		} else if failure == nil || connect.CodeOf(err) != connect.CodeFailedPrecondition {
			failure = err
		}
	}
	return deleted, failure
}

// checkForeignUploads refuses another cluster's upload as the durable copy of a new chunk. That
// cluster cannot learn of the reference.
func (s *server) checkForeignUploads(ctx context.Context, request *pb.ChangeRequest) error {
	for _, chunk := range request.GetAdd() {
		if request.GetForce() || !catalog.HasUploadName(chunk.GetUrl()) {
			continue
		}
		checkOwner := func(time.Duration) (any, error) {
			var visible catalog.Version
			if dataset := s.getCatalog().Dataset(request.GetDataset()); !dataset.IsZero() {
				visible = dataset.FindVisible(chunk.GetStart())
			}
			if s.getCatalog().IsKnownUpload(chunk.GetUrl()) || !visible.IsZero() && visible.URL() == chunk.GetUrl() {
				return nil, nil
			}
			return nil, catalog.Errorf(catalog.Conflict, "chunk %d:%d: %s is an upload of another cluster, whose `origin gc` may delete it, or one that a restore has discarded: "+
				nodeprotocol.ForeignUploadRemedy, chunk.GetStart(), chunk.GetEnd(), chunk.GetUrl())
		}
		// This scheduler may not have applied the registration yet.
		if _, err := readLocal(s, checkOwner); err != nil {
			if _, err := readLinearizable(ctx, s, checkOwner); err != nil {
				return err
			}
		}
	}
	return nil
}
