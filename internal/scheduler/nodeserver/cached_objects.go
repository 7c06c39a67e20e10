package nodeserver

import (
	"context"

	"github.com/fathom-archive/chunksched/internal/scheduler/calllimit"
	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/driver"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	"github.com/fathom-archive/chunksched/internal/transport/pki"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// ReadCachedObject implements NodeService.
func (s *Service) ReadCachedObject(ctx context.Context, request *pb.ReadCachedObjectRequest) (*pb.ReadCachedObjectResponse, error) {
	identity, _ := pki.GetIdentity(ctx)
	objectURL, err := driver.ReadLocal(s.driver, func(view driver.View) (string, error) {
		version := view.State.Version(request.GetVersion())
		isOwnDownload := func(replica placement.Replica) bool {
			return replica.State() == placement.Assigned && replica.Worker().Name() == identity.Name
		}
		if version.IsZero() || !version.HasReplica(isOwnDownload) {
			return "", catalog.Errorf(catalog.NotFound, "worker %q has no download of version %d", identity.Name, request.GetVersion())
		}
		return version.URL(), nil
	})
	if err != nil {
		return nil, err
	}
	content, offset, length := s.objectCache.WaitForObject(ctx, objectURL), request.GetOffset(), request.GetLength()
	switch size := int64(len(content)); {
	case content == nil:
		return nil, catalog.Errorf(catalog.NotFound, "the object of version %d is not cached", request.GetVersion())
	case offset < 0 || length < 0 || length > size-offset:
		return nil, catalog.Errorf(catalog.Invalid, "invalid range of %d bytes at offset %d: the object has %d bytes", length, offset, size)
	}
	return &pb.ReadCachedObjectResponse{Data: content[offset : offset+length]}, calllimit.ReserveResponse(ctx, int(length))
}
