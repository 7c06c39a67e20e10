package client

import (
	"context"
	"errors"
	"sync"

	"google.golang.org/protobuf/proto"

	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// expiredURLError means that the origin no longer accepts a signature. A presigned URL ends with the
// temporary credentials of its signer, which can be long before its stated lifetime.
type expiredURLError struct{ error }

// renewableParts replaces the expired URLs of a multipart upload, which keeps its stored parts.
type renewableParts struct {
	client  *Client
	request *pb.CreateUploadRequest
	upload  *pb.CreateUploadResponse

	mutex sync.Mutex
	parts []*pb.UploadPart
	// isRenewalUnproven means that no part has been stored since the last renewal, so another would not help.
	isRenewalUnproven bool
}

// sendPart calls send with the current URL of the part at index, and again after each renewal.
func (r *renewableParts) sendPart(ctx context.Context, index int, send func(*pb.UploadPart) error) error {
	for {
		r.mutex.Lock()
		part := r.parts[index]
		r.mutex.Unlock()
		err := send(part)
		if err == nil {
			r.mutex.Lock()
			r.isRenewalUnproven = r.isRenewalUnproven && part != r.parts[index]
			r.mutex.Unlock()
		}
		if _, isExpired := errors.AsType[expiredURLError](err); !isExpired {
			return err
		}
		if !r.renewURLs(ctx, index, part) {
			return obsoleteUploadError{err}
		}
	}
}

// renewURLs reports whether the part at index has a newer URL than expired.
func (r *renewableParts) renewURLs(ctx context.Context, index int, expired *pb.UploadPart) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.parts[index] != expired {
		return true
	}
	if r.upload.UploadId == "" || r.isRenewalUnproven {
		return false
	}
	r.isRenewalUnproven = true
	request := proto.CloneOf(r.request)
	request.UploadId, request.Generation = r.upload.UploadId, r.upload.Generation
	renewed, err := callScheduler(ctx, r.client, schedulerService.CreateUpload, request)
	// Another scheduler may have another part size, and a recovery may have lost the URL's registration.
	if err != nil || renewed.UploadId != r.upload.UploadId || renewed.Url != r.upload.Url ||
		len(renewed.Parts) != len(r.parts) || renewed.Parts[0].Size != r.parts[0].Size {
		return false
	}
	r.parts = renewed.Parts
	return true
}
