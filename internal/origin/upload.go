package origin

import (
	"cmp"
	"context"
	"crypto"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/proto"

	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// MaxObjectSize limits an upload, in bytes.
const MaxObjectSize int64 = 1 << 40

// errReadOnly is the result of an upload to a plain HTTP origin, or to a bucket that denies writes or lacks
// conditional ones.
var errReadOnly = errors.New("the origin is read-only")

// errWrongSize means that the object of an upload exists with another size.
var errWrongSize = errors.New("the object exists with another size")

// errUploadEnded means that a multipart upload can no longer be completed, so that the
// client must create another.
var errUploadEnded = errors.New("the upload must be repeated")

// uploadTarget is what an origin has at the destination of an upload.
type uploadTarget struct {
	exists bool
	size   int64
	// acceptsTokens is false for a file origin of interface version 1.
	acceptsTokens bool
}

// RegisterFunc returns the URL at which the cluster keeps its own copy of the content
// that contentURL names. isNew means that no upload to that URL can have begun.
type RegisterFunc func(contentURL string) (objectURL string, isNew bool, err error)

// CreateUpload implements the RPC. The caller checks that the dataset exists and
// that the client may change it.
func (s *Set) CreateUpload(ctx context.Context, request *pb.CreateUploadRequest, register RegisterFunc) (*pb.CreateUploadResponse, error) {
	if request.Size < 0 || request.Size > MaxObjectSize {
		return nil, connect.Errorf(connect.CodeInvalidArgument, "invalid size %d: expected 0 to %d bytes", request.Size, MaxObjectSize)
	}
	if slices.ContainsFunc(request.PartMd5, func(digest []byte) bool { return len(digest) != crypto.MD5.Size() }) {
		return nil, connect.Errorf(connect.CodeInvalidArgument, "invalid part_md5: expected %d bytes in each element", crypto.MD5.Size())
	}
	for generation := request.Generation; ; generation++ {
		key, err := getUploadKey(request.Dataset, request.Sha256, generation)
		if err != nil {
			return nil, connect.NewError(connect.CodeInvalidArgument, err.Error())
		}
		response, err := s.createAtFirstWritable(ctx, key, request, register)
		if err == nil {
			response.Generation = generation
		}
		if !errors.Is(err, errWrongSize) {
			return response, err
		}
	}
}

func (s *Set) createAtFirstWritable(ctx context.Context, key string, request *pb.CreateUploadRequest, register RegisterFunc) (*pb.CreateUploadResponse, error) {
	var refusals []string
	for index, origin := range s.origins {
		if objectURL := origin.prefix.join(key).String(); s.isRelocated(objectURL) {
			refusals = append(refusals, objectURL+" lies inside the prefix OLD of an origin OLD=NEW, so it would be read from another URL")
			continue
		}
		object, target, err := origin.selectTarget(ctx, origin.prefix.join(key), register)
		if errors.Is(err, errReadOnly) {
			refusals = append(refusals, err.Error())
			continue
		} else if err != nil {
			return nil, err
		}
		response := &pb.CreateUploadResponse{}
		switch {
		case !target.exists:
			forOrigin := proto.CloneOf(request)
			forOrigin.UploadId = strings.TrimPrefix(request.UploadId, s.getUploadIDPrefix(index))
			response, err = origin.backend.createUpload(ctx, object, forOrigin)
		case target.size != request.Size:
			return nil, errWrongSize
		default:
			response.ExistingUrl, err = origin.backend.resolve(ctx, object)
		}
		if err != nil {
			return nil, convertError(object, err)
		}
		response.Url = object.String()
		if response.UploadId != "" {
			response.UploadId = s.getUploadIDPrefix(index) + response.UploadId
		}
		return response, nil
	}
	return nil, s.newReadOnlyError(refusals)
}

// getUploadIDPrefix identifies the origin of a multipart upload. It is empty for the first S3 origin.
func (s *Set) getUploadIDPrefix(originIndex int) string {
	for _, earlier := range s.origins[:originIndex] {
		if _, isS3 := earlier.backend.(*s3Backend); isS3 {
			return fmt.Sprintf("origin-%d:", originIndex)
		}
	}
	return ""
}

// selectTarget prefers an object at the content's own key. An earlier release uploaded
// it, so no cluster ever deletes it, and a rerun of that upload must keep its URL.
func (o configuredOrigin) selectTarget(ctx context.Context, content location, register RegisterFunc) (location, uploadTarget, error) {
	target, err := o.inspectWritableTarget(ctx, content)
	if err != nil || target.exists || !target.acceptsTokens {
		return content, target, err
	}
	objectURL, isNew, err := register(content.String())
	if err != nil {
		return content, target, err
	}
	object, err := parseLocation(objectURL)
	if err == nil && !isNew {
		target, err = o.inspectTarget(ctx, object)
	}
	return object, target, err
}

// inspectWritableTarget is inspectTarget beside a check of the permission to write.
func (o configuredOrigin) inspectWritableTarget(ctx context.Context, object location) (uploadTarget, error) {
	inspect := sync.OnceValues(func() (uploadTarget, error) { return o.inspectTarget(ctx, object) })
	if s3, isS3 := o.backend.(*s3Backend); isS3 {
		go inspect() //nolint:errcheck // The call below returns the same result.
		err := s3.probeWrites(ctx, object)
		if err == nil {
			err = s3.probeConditionalWrites(ctx, o.prefix)
		}
		if errors.Is(err, errReadOnly) {
			return uploadTarget{}, err
		} else if err != nil {
			return uploadTarget{}, convertError(object, err)
		}
	}
	return inspect()
}

func (o configuredOrigin) inspectTarget(ctx context.Context, object location) (uploadTarget, error) {
	target, err := o.backend.inspectTarget(ctx, object)
	if err != nil && !errors.Is(err, errReadOnly) {
		err = convertError(object, err)
	}
	return target, err
}

// CompleteUpload implements the RPC, and is idempotent. The caller checks that the
// client may change the dataset. findUpload returns the URL that the RegisterFunc
// returned, or "" if it registered none.
func (s *Set) CompleteUpload(ctx context.Context, request *pb.CompleteUploadRequest, findUpload func(contentURL string) string) (*pb.CompleteUploadResponse, error) {
	key, err := getUploadKey(request.Dataset, request.Sha256, request.Generation)
	if err != nil {
		return nil, connect.NewError(connect.CodeInvalidArgument, err.Error())
	}
	if request.UploadId == "" || len(request.Etags) == 0 && !request.Abort || len(request.Etags) > maxPartCount {
		return nil, connect.Errorf(connect.CodeInvalidArgument, "expected an upload_id and 1 to %d etags, got %d etags", maxPartCount, len(request.Etags))
	}
	for index, origin := range slices.Backward(s.origins) {
		uploadID, hasPrefix := strings.CutPrefix(request.UploadId, s.getUploadIDPrefix(index))
		if s3, isS3 := origin.backend.(*s3Backend); isS3 && hasPrefix {
			contentURL := origin.prefix.join(key).String()
			object, err := parseLocation(cmp.Or(findUpload(contentURL), contentURL))
			if err == nil && request.Abort {
				err = s3.classifyError(s3.core.AbortMultipartUpload(ctx, object.host, object.key, uploadID))
			} else if err == nil {
				err = s3.completeUpload(ctx, object, uploadID, request.Etags)
			}
			if err != nil {
				return nil, convertError(object, err)
			}
			return &pb.CompleteUploadResponse{}, nil
		}
	}
	return nil, connect.Errorf(connect.CodeNotFound, "unknown upload_id %.80q: no origin has multipart uploads", request.UploadId)
}

// DeleteObject deletes an upload whose collection is committed. It is idempotent.
func (s *Set) DeleteObject(ctx context.Context, objectURL string) error {
	backend, object, err := s.findOrigin(objectURL)
	if err != nil {
		return connect.NewError(connect.CodeFailedPrecondition, err.Error())
	}
	ctx, cancel := context.WithTimeout(ctx, controlTimeout)
	defer cancel()
	if err := backend.deleteObject(ctx, object); err != nil {
		return convertError(object, err)
	}
	return nil
}

// IsVersioned reports whether an object lies in a bucket with versioning, where DeleteObject frees no space.
func (s *Set) IsVersioned(ctx context.Context, objectURL string) bool {
	backend, object, _ := s.findOrigin(objectURL) // The backend is nil after an error.
	if moved, isMoved := backend.(movedBackend); isMoved {
		backend, object = moved.current.backend, moved.relocate(object)
	}
	s3, isS3 := backend.(*s3Backend)
	return isS3 && s3.hasVersionID(ctx, object)
}

// ProbeUploads makes the first requests of an upload, and stores no chunk.
func (s *Set) ProbeUploads(ctx context.Context) (err error) {
	for _, origin := range s.origins {
		if _, err = origin.inspectWritableTarget(ctx, origin.prefix.join("probe")); !errors.Is(err, errReadOnly) {
			break
		}
	}
	return err
}
