package origin

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"time"

	"connectrpc.com/connect/v2"

	"github.com/fathom-archive/chunksched/internal/base/ctxtime"
	"github.com/fathom-archive/chunksched/internal/transport/pki"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// backend is one kind of origin. Every location is inside its prefix.
type backend interface {
	resolve(ctx context.Context, object location) (string, error)
	// inspectTarget describes the destination of an upload, or returns errReadOnly.
	inspectTarget(ctx context.Context, object location) (uploadTarget, error)
	// deleteObject succeeds if the object does not exist.
	deleteObject(ctx context.Context, object location) error
	// createUpload leaves the response's URL to the caller.
	createUpload(ctx context.Context, object location, request *pb.CreateUploadRequest) (*pb.CreateUploadResponse, error)
	openArchiveStore(prefix location) ArchiveStore
	// attestObject implements Set.AttestObject.
	attestObject(ctx context.Context, prefix, object location, expected *pb.ChunkSpec) bool
}

type configuredOrigin struct {
	prefix  location
	backend backend
}

// Set is the origins of a cluster. Every scheduler must have the same ones, in the
// same order. It is safe for concurrent use. ResolveURL, CreateUpload and
// CompleteUpload return a *connect.Error, for a handler to pass on.
type Set struct {
	origins []configuredOrigin
	config  SetConfig
	// outage is the result of DescribeOutage, or nil.
	outage atomic.Pointer[string]
}

// SetConfig describes a Set.
type SetConfig struct {
	// URLs are prefixes: s3://BUCKET/PREFIX, the address of a file origin, or any
	// other http:// or https:// prefix, which is read-only. Uploads go to the first
	// that accepts them. FORMER=CURRENT names a prefix whose objects have moved.
	URLs []string
	// S3 applies to every s3:// prefix.
	S3 S3Config
	// Credentials are the scheduler's, for a file origin with mutual TLS.
	Credentials *pki.Credentials
}

// NewSet validates the configuration. It contacts no origin.
func NewSet(config SetConfig) (*Set, error) {
	set := &Set{config: config}
	for _, text := range config.URLs {
		origin, err := newOrigin(text, config)
		if err != nil {
			return nil, fmt.Errorf("invalid origin %q: %w", redactURL(text), err)
		}
		set.origins = append(set.origins, origin)
	}
	return set, set.followChainedMoves()
}

func newOrigin(text string, config SetConfig) (origin configuredOrigin, err error) {
	if match := movedPattern.FindStringSubmatch(text); match != nil {
		return newMovedOrigin(match[1], match[2], config)
	}
	if origin.prefix, err = parseLocation(strings.TrimSuffix(text, "/")); err != nil {
		return origin, err
	}
	if err := validateKey(origin.prefix.key); err != nil && origin.prefix.key != "" {
		return origin, err
	}
	origin.backend, err = newBackend(origin.prefix, config)
	return origin, err
}

func newBackend(prefix location, config SetConfig) (backend, error) {
	if prefix.scheme == schemeS3 {
		return newS3Backend(config.S3, prefix.host)
	}
	return httpBackend{NewClient(config.Credentials, "chunksched-scheduler"), new(atomic.Bool)}, nil
}

// CheckURL returns an error unless a chunk's URL lies inside a configured origin.
// It makes no network call.
func (s *Set) CheckURL(chunkURL string) error {
	_, _, err := s.findOrigin(chunkURL)
	return err
}

func (s *Set) findOrigin(chunkURL string) (backend, location, error) {
	object, err := parseLocation(chunkURL)
	if err == nil {
		err = validateKey(object.key)
	}
	if err != nil {
		return nil, object, fmt.Errorf("invalid url %.300q: %w", redactURL(chunkURL), err)
	}
	if isArchiveKey(object.key) {
		return nil, object, fmt.Errorf("invalid url %.300q: the directory %s is reserved for the archive of the catalog", chunkURL, ArchiveDirectory)
	}
	if found := s.findLongestPrefix(object); found.backend != nil {
		return found.backend, object, nil
	}
	return nil, object, fmt.Errorf("url %q is outside the configured origins %q", chunkURL, s.getPrefixes())
}

// findLongestPrefix returns the origin of object, or the zero value. A former prefix may lie inside the current one.
func (s *Set) findLongestPrefix(object location) (found configuredOrigin) {
	for _, origin := range s.origins {
		if origin.prefix.contains(object) && (found.backend == nil || len(origin.prefix.key) > len(found.prefix.key)) {
			found = origin
		}
	}
	return found
}

func (s *Set) getPrefixes() []string {
	prefixes := make([]string, len(s.origins))
	for index, origin := range s.origins {
		prefixes[index] = origin.prefix.String()
	}
	return prefixes
}

// ResolveURL returns the HTTP or HTTPS URL from which a worker downloads a chunk,
// presigned for S3. It contacts no origin, but may refresh the S3 credentials.
func (s *Set) ResolveURL(ctx context.Context, chunkURL string) (string, error) {
	backend, object, err := s.findOrigin(chunkURL)
	if err != nil {
		return "", connect.NewError(connect.CodeFailedPrecondition, err.Error())
	}
	resolved, err := backend.resolve(ctx, object)
	if err != nil {
		return "", convertError(object, err)
	}
	return resolved, nil
}

// SynchronizeClocks keeps the time in S3 signatures right until ctx ends. A scheduler
// that only presigns downloads would otherwise never see a response's Date.
func (s *Set) SynchronizeClocks(ctx context.Context) {
	// The first bounds the drift of the monotonic clock. The second applies until S3 has answered.
	const refreshInterval, retryInterval = time.Hour, 5 * time.Second
	for interval := time.Duration(0); ctxtime.Sleep(ctx, interval); {
		interval = refreshInterval
		for _, origin := range s.origins {
			if moved, isMoved := origin.backend.(movedBackend); isMoved {
				origin = moved.current
			}
			if s3, isS3 := origin.backend.(*s3Backend); isS3 {
				_, _, _ = s3.getSize(ctx, origin.prefix.join("clock")) // Any answer has a Date.
				if s3.signer.lastDate.Load() == nil {
					interval = retryInterval
				}
			}
		}
	}
}

// convertError gives a failure that a retry can resolve the code Unavailable.
func convertError(object location, err error) error {
	code := connect.CodeUnavailable
	if errors.Is(err, errUploadEnded) {
		code = connect.CodeDataLoss
	} else if GetKind(err) != KindTransient || errors.Is(err, ErrUnusableStore) {
		code = connect.CodeFailedPrecondition
	}
	return connect.Errorf(code, "origin object %s: %v", object, err)
}
