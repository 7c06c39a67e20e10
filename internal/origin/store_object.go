package origin

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/base64"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"strings"

	"connectrpc.com/connect/v2"
	"github.com/minio/minio-go/v7"
)

// This file stores an object that a scheduler has in memory.

// SmallObject is the input of StoreObject.
type SmallObject struct {
	Dataset string
	Content []byte
	SHA256  [sha256.Size]byte
	// Token ends the object's name; see pb.AddUpload.
	Token string
}

// objectWriter is a backend that may accept writes.
type objectWriter interface {
	// storeObject returns errReadOnly, or nil once the origin is known to have exactly these bytes. It replaces no object.
	storeObject(ctx context.Context, prefix, target location, object *SmallObject) error
}

// StoreObject stores object in the first origin that accepts it, and may be repeated. It passes each URL
// to approve before it writes there, and returns that function's error unchanged. Any other is a *connect.Error.
func (s *Set) StoreObject(ctx context.Context, object *SmallObject, approve func(objectURL string) error) error {
	key, err := getUploadKey(object.Dataset, hex.EncodeToString(object.SHA256[:]), 0)
	if err != nil {
		return connect.NewError(connect.CodeInvalidArgument, err.Error())
	}
	ctx, cancel := context.WithTimeout(ctx, controlTimeout)
	defer cancel()
	var refusals []string
	for _, origin := range s.origins {
		target := origin.prefix.join(key + "." + object.Token)
		writer, isWriter := origin.backend.(objectWriter)
		if !isWriter || s.isRelocated(target.String()) {
			refusals = append(refusals, origin.prefix.String()+" has moved")
			continue
		}
		if err := approve(target.String()); err != nil {
			return err
		}
		switch err := writer.storeObject(ctx, origin.prefix, target, object); {
		case err == nil:
			return nil
		case !errors.Is(err, errReadOnly):
			return convertError(target, err)
		default:
			refusals = append(refusals, err.Error())
		}
	}
	return s.newReadOnlyError(refusals)
}

// checkContent reads body, which the origin has sent for the object.
func (o *SmallObject) checkContent(body io.ReadCloser) error {
	defer body.Close()
	stored, err := io.ReadAll(io.LimitReader(body, int64(len(o.Content))+1))
	if err == nil && !bytes.Equal(stored, o.Content) {
		return newObjectError("the origin has other bytes than it was sent")
	}
	return err
}

func (b *s3Backend) storeObject(ctx context.Context, prefix, target location, object *SmallObject) error {
	if err := b.probeConditionalWrites(ctx, prefix); err != nil {
		return err
	}
	options := minio.PutObjectOptions{
		DisableContentSha256: true, UserMetadata: map[string]string{checksumHeader: base64.StdEncoding.EncodeToString(object.SHA256[:])},
	}
	options.SetMatchETagExcept("*")
	err := retryContended(ctx, func() error {
		_, err := b.core.PutObject(ctx, target.host, target.key, bytes.NewReader(object.Content), int64(len(object.Content)),
			"", hex.EncodeToString(object.SHA256[:]), options)
		return s3Store{backend: b}.classifyError(err)
	})
	switch {
	case err == nil && b.refusesWrongChecksum(ctx, prefix, minio.ChecksumSHA256):
		return nil
	case errors.Is(err, ErrStoreDenied):
		return fmt.Errorf("%w: %w", errReadOnly, err)
	case err != nil && !errors.Is(err, fs.ErrExist):
		return err
	}
	body, _, _, err := b.core.GetObject(ctx, target.host, target.key, minio.GetObjectOptions{})
	if err != nil {
		return b.classifyError(err)
	}
	return object.checkContent(body)
}

// storeObject relies on the file origin, which hashes each upload.
func (b httpBackend) storeObject(ctx context.Context, _, target location, object *SmallObject) error {
	found, err := b.inspectTarget(ctx, target)
	switch {
	case err != nil:
		return err
	case !found.acceptsTokens:
		return errReadOnly
	case found.exists:
		body, err := b.client.OpenBody(ctx, target.String(), int64(len(object.Content)))
		if err != nil {
			return err
		}
		return object.checkContent(body)
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPut, target.String(), bytes.NewReader(object.Content))
	if err != nil {
		return err
	}
	response, err := b.client.HTTP.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusCreated && response.StatusCode != http.StatusOK {
		return classifyResponse(response)
	}
	return nil
}

func (s *Set) newReadOnlyError(refusals []string) error {
	return connect.Errorf(connect.CodeFailedPrecondition,
		"none of the origins %q accepts uploads (%s): store the object there yourself, and register it with `chunksched chunk import`",
		s.getPrefixes(), strings.Join(refusals, "; "))
}
