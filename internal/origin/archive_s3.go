package origin

import (
	"bytes"
	"context"
	"crypto/md5"
	"crypto/sha256"
	"encoding/base64"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"slices"
	"strings"

	"github.com/minio/minio-go/v7"
)

// s3Store is an ArchiveStore below a prefix of a bucket.
type s3Store struct {
	backend *s3Backend
	prefix  location
}

func (b *s3Backend) openArchiveStore(prefix location) ArchiveStore { return s3Store{b, prefix} }

func (s s3Store) URL() string { return s.prefix.String() }

func (s s3Store) Create(ctx context.Context, key string, content []byte) error {
	// The option turns off minio-go's chunk signatures, which s3Signer cannot replace.
	options := minio.PutObjectOptions{DisableContentSha256: true}
	options.SetMatchETagExcept("*")
	// SeaweedFS verifies only the MD5, and Object Lock requires it.
	md5Digest, sha256Digest := md5.Sum(content), sha256.Sum256(content)
	return retryContended(ctx, func() error {
		_, err := s.backend.core.PutObject(ctx, s.prefix.host, s.prefix.join(key).key, bytes.NewReader(content), int64(len(content)),
			base64.StdEncoding.EncodeToString(md5Digest[:]), hex.EncodeToString(sha256Digest[:]), options)
		return s.classifyError(err)
	})
}

// Read and List repeat a throttled request, because a failure makes the writer repeat all its requests for the head.
func (s s3Store) Read(ctx context.Context, key string) (content []byte, err error) {
	err = retryContended(ctx, func() error {
		content, err = s.readOnce(ctx, key)
		return err
	})
	return content, err
}

func (s s3Store) List(ctx context.Context, directory, after string) (names []string, err error) {
	err = retryContended(ctx, func() error {
		names, err = s.listOnce(ctx, directory, after)
		return err
	})
	return names, err
}

func (s s3Store) readOnce(ctx context.Context, key string) ([]byte, error) {
	body, _, _, err := s.backend.core.GetObject(ctx, s.prefix.host, s.prefix.join(key).key, minio.GetObjectOptions{})
	if err != nil {
		return nil, s.classifyError(err)
	}
	defer body.Close()
	return readArchiveObject(body, maxArchiveReadBytes)
}

func (s s3Store) listOnce(ctx context.Context, directory, after string) ([]string, error) {
	options := minio.ListObjectsOptions{Prefix: s.prefix.join(directory).key + "/", Recursive: true}
	if after != "" {
		options.StartAfter = options.Prefix + after
	}
	var names []string
	for object := range s.backend.core.ListObjectsIter(ctx, s.prefix.host, options) {
		if object.Err != nil {
			return nil, s.classifyError(object.Err)
		}
		// A versioned bucket of SeaweedFS or Ceph can include StartAfter.
		if name := strings.TrimPrefix(object.Key, options.Prefix); name > after {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	// The iterator ends without an error when ctx does.
	return names, ctx.Err()
}

func (s s3Store) Delete(ctx context.Context, key string) error {
	return s.backend.deleteObject(ctx, s.prefix.join(key))
}

func (s s3Store) classifyError(err error) error {
	switch response := minio.ToErrorResponse(err); {
	case response.Code == minio.NoSuchKey:
		return fs.ErrNotExist
	case response.StatusCode == http.StatusPreconditionFailed:
		return fs.ErrExist
	case response.StatusCode == http.StatusConflict, response.StatusCode == http.StatusTooManyRequests, response.Code == "SlowDown":
		return fmt.Errorf("%w: %w", errContended, err)
	case response.Code == minio.AccessDenied && !IsSignatureError(response.Code, response.Message), response.StatusCode == http.StatusNotImplemented:
		return fmt.Errorf("%w: %w", ErrStoreDenied, s.backend.classifyError(err))
	}
	return s.backend.classifyError(err)
}

// probeConditionalWrites runs ProbeStore below prefix until it has succeeded once. Without the condition, the
// URL of an upload could replace a published object, so such a store counts as read-only.
func (b *s3Backend) probeConditionalWrites(ctx context.Context, prefix location) error {
	if b.hasConditionalWrites.Load() {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, controlTimeout)
	defer cancel()
	err := ProbeStore(ctx, b.openArchiveStore(prefix.join(ArchiveDirectory)))
	if errors.Is(err, ErrUnusableStore) {
		return fmt.Errorf("%w: %s: %w", errReadOnly, prefix, err)
	}
	b.hasConditionalWrites.CompareAndSwap(false, err == nil)
	return err
}
