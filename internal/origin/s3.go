package origin

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/base64"
	"encoding/hex"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"path"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/minio/minio-go/v7/pkg/s3utils"

	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

const (
	defaultURLLifetime = time.Hour
	// uploadURLLifetime covers the last part of a large upload on a slow link.
	uploadURLLifetime = 24 * time.Hour
	defaultPartSize   = 64 << 20
	// maxPartCount keeps the presigned URLs of one upload within an RPC message.
	maxPartCount = 1000
	// Amazon S3 documents that it verifies checksumHeader. SeaweedFS 4.18 does not.
	checksumHeader = "X-Amz-Checksum-Sha256"
	// conditionHeader, with the value *, makes a write fail if the object exists.
	conditionHeader = "If-None-Match"
	// Limits of S3.
	maxURLLifetime = 7 * 24 * time.Hour
	minPartSize    = 5 << 20
	maxPartSize    = 5 << 30
)

// PartChecksumHeader is required on each part of an upload by a bucket with Object Lock.
const PartChecksumHeader = "Content-MD5"

// S3Config describes an S3-compatible service. An empty field takes the value of
// the environment variable named. Without keys, the credentials come from the role
// that the environment names, or else from the shared AWS files.
type S3Config struct {
	// Endpoint is a URL: AWS_ENDPOINT_URL_S3, AWS_ENDPOINT_URL, or else Amazon S3.
	// Workers and publishers must be able to reach it.
	Endpoint string
	// Region is AWS_REGION, AWS_DEFAULT_REGION, or else us-east-1.
	Region string
	// These three are AWS_ACCESS_KEY_ID, AWS_SECRET_ACCESS_KEY and AWS_SESSION_TOKEN.
	AccessKeyID, SecretAccessKey, SessionToken string
	// UseInstanceRole takes the credentials from the instance metadata service, which
	// is never contacted otherwise.
	UseInstanceRole bool
	// URLLifetime is the validity of a download URL. Zero selects one hour.
	URLLifetime time.Duration
	// PartSize is the size above which an upload is multipart. Zero selects 64 MiB.
	PartSize int64
}

func (c S3Config) applyDefaults() S3Config {
	c.Endpoint = cmp.Or(c.Endpoint, os.Getenv("AWS_ENDPOINT_URL_S3"), os.Getenv("AWS_ENDPOINT_URL"), "https://s3.amazonaws.com")
	// With a region, the client needs no request to presign a URL.
	c.Region = cmp.Or(c.Region, os.Getenv("AWS_REGION"), os.Getenv("AWS_DEFAULT_REGION"), "us-east-1")
	if c.AccessKeyID == "" {
		c.AccessKeyID, c.SessionToken = os.Getenv("AWS_ACCESS_KEY_ID"), os.Getenv("AWS_SESSION_TOKEN")
	}
	c.SecretAccessKey = cmp.Or(c.SecretAccessKey, os.Getenv("AWS_SECRET_ACCESS_KEY"))
	c.URLLifetime = cmp.Or(c.URLLifetime, defaultURLLifetime)
	c.PartSize = cmp.Or(c.PartSize, defaultPartSize)
	return c
}

type s3Backend struct {
	core        *minio.Core
	signer      *s3Signer
	urlLifetime time.Duration
	partSize    int64
	// hasConditionalWrites caches the success of probeConditionalWrites.
	hasConditionalWrites atomic.Bool
	// verifiedChecksums caches the result of refusesWrongChecksum for each minio.ChecksumType.
	verifiedChecksums sync.Map
}

func newS3Backend(config S3Config, bucket string) (*s3Backend, error) {
	config = config.applyDefaults()
	endpoint, err := parseLocation(strings.TrimSuffix(config.Endpoint, "/"))
	switch {
	case err != nil || endpoint.scheme == schemeS3 || endpoint.key != "":
		return nil, fmt.Errorf("invalid S3 endpoint %q: expected https://HOST[:PORT] or http://HOST[:PORT]", redactURL(config.Endpoint))
	case config.URLLifetime < time.Second || config.URLLifetime > maxURLLifetime:
		return nil, fmt.Errorf("invalid S3 URL lifetime %s: expected 1s to %s", config.URLLifetime, maxURLLifetime)
	case config.PartSize < minPartSize || config.PartSize > maxPartSize:
		return nil, fmt.Errorf("invalid S3 part size %d: expected 5 MiB to 5 GiB", config.PartSize)
	}
	if err := s3utils.CheckValidBucketName(bucket); err != nil {
		return nil, err
	}
	keys, err := newS3Credentials(config)
	if err != nil {
		return nil, err
	}
	transport, err := minio.DefaultTransport(endpoint.scheme == "https")
	if err != nil {
		return nil, err
	}
	// Each small object that is being stored needs a connection.
	transport.MaxIdleConnsPerHost = transport.MaxIdleConns
	signer := newS3Signer(keys, config.Region, transport)
	core, err := minio.NewCore(endpoint.host, &minio.Options{
		// The signer replaces every signature.
		Creds:      credentials.NewStaticV4("unused", "unused", ""),
		Transport:  signer,
		Secure:     endpoint.scheme == "https",
		Region:     config.Region,
		MaxRetries: 3,
	})
	return &s3Backend{core: core, signer: signer, urlLifetime: config.URLLifetime, partSize: config.PartSize}, err
}

func (b *s3Backend) resolve(ctx context.Context, object location) (string, error) {
	return b.presign(ctx, http.MethodGet, object, b.urlLifetime, nil, nil)
}

func (b *s3Backend) presign(ctx context.Context, method string, object location, lifetime time.Duration, parameters url.Values, header http.Header) (string, error) {
	presigned, err := b.core.PresignHeader(ctx, method, object.host, object.key, lifetime, parameters, header)
	if err != nil {
		return "", b.classifyError(err)
	}
	return b.signer.presignAgain(ctx, method, presigned, lifetime, header)
}

func (b *s3Backend) getSize(ctx context.Context, object location) (size int64, exists bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, controlTimeout)
	defer cancel()
	info, err := b.core.StatObject(ctx, object.host, object.key, minio.StatObjectOptions{})
	if err != nil && minio.ToErrorResponse(err).Code != minio.NoSuchKey && isS3Refusal(err) {
		// The refusal of a HEAD has no body that names its cause, and the refusal of a GET
		// has. If the cause was this clock, the refusal's Date has corrected it.
		var body io.ReadCloser
		if body, info, _, err = b.core.GetObject(ctx, object.host, object.key, minio.GetObjectOptions{}); err == nil {
			body.Close()
		}
	}
	if minio.ToErrorResponse(err).Code == minio.NoSuchKey {
		return 0, false, nil
	}
	return info.Size, err == nil, b.classifyError(err)
}

func (b *s3Backend) inspectTarget(ctx context.Context, object location) (uploadTarget, error) {
	size, exists, err := b.getSize(ctx, object)
	return uploadTarget{exists: exists, size: size, acceptsTokens: true}, err
}

func (b *s3Backend) deleteObject(ctx context.Context, object location) error {
	err := b.core.RemoveObject(ctx, object.host, object.key, minio.RemoveObjectOptions{})
	if response := minio.ToErrorResponse(err); IsSignatureError(response.Code, response.Message) {
		// If the cause was this clock, the refusal's Date has corrected it.
		err = b.core.RemoveObject(ctx, object.host, object.key, minio.RemoveObjectOptions{})
	}
	return b.classifyError(err)
}

// hasVersionID needs no permission beyond s3:GetObject, unlike a query of the bucket's versioning.
func (b *s3Backend) hasVersionID(ctx context.Context, object location) bool {
	ctx, cancel := context.WithTimeout(ctx, controlTimeout)
	defer cancel()
	info, _ := b.core.StatObject(ctx, object.host, object.key, minio.StatObjectOptions{}) // A failure gives no ID.
	return info.VersionID != ""
}

// probeWrites returns errReadOnly if S3 denies this scheduler s3:PutObject, which the
// presigning of an upload would not show. It stores no object.
func (b *s3Backend) probeWrites(ctx context.Context, object location) error {
	ctx, cancel := context.WithTimeout(ctx, controlTimeout)
	defer cancel()
	uploadID, err := b.core.NewMultipartUpload(ctx, object.host, object.key, minio.PutObjectOptions{})
	if isS3Refusal(err) {
		// If the cause was this clock, the refusal's Date has corrected it.
		uploadID, err = b.core.NewMultipartUpload(ctx, object.host, object.key, minio.PutObjectOptions{})
	}
	if err == nil {
		go func() {
			ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), controlTimeout)
			defer cancel()
			// An upload without parts occupies no space.
			_ = b.core.AbortMultipartUpload(ctx, object.host, object.key, uploadID)
		}()
	}
	switch {
	case minio.ToErrorResponse(err).Code == minio.AccessDenied:
		return fmt.Errorf("%w: %w", errReadOnly, b.classifyError(err))
	case isS3Refusal(err):
		// If the cause concerns the upload too, its own requests report it.
		return nil
	}
	return err
}

func (b *s3Backend) createUpload(ctx context.Context, object location, request *pb.CreateUploadRequest) (*pb.CreateUploadResponse, error) {
	size := request.Size
	if size > b.partSize {
		return b.createMultipartUpload(ctx, object, request)
	}
	// The signature covers the condition, so the URL cannot replace the object, and the
	// checksum, so a service that verifies it stores no other bytes.
	// The last segment of the key starts with the SHA-256.
	digest, err := hex.DecodeString(path.Base(object.key)[:2*sha256.Size])
	if err != nil {
		return nil, err
	}
	checksum := base64.StdEncoding.EncodeToString(digest)
	putURL, err := b.presign(ctx, http.MethodPut, object, uploadURLLifetime, nil, http.Header{checksumHeader: {checksum}, conditionHeader: {"*"}})
	part := &pb.UploadPart{PutUrl: putURL, Size: size, Headers: map[string]string{checksumHeader: checksum, conditionHeader: "*"}}
	return &pb.CreateUploadResponse{Parts: []*pb.UploadPart{part}}, err
}

// createMultipartUpload only presigns the parts if the request has an UploadId.
func (b *s3Backend) createMultipartUpload(ctx context.Context, object location, request *pb.CreateUploadRequest) (_ *pb.CreateUploadResponse, err error) {
	size, partDigests, uploadID := request.Size, request.PartMd5, request.UploadId
	partSize := max(b.partSize, (size+maxPartCount-1)/maxPartCount)
	if partCount := (size + partSize - 1) / partSize; len(partDigests) > 0 && int64(len(partDigests)) != partCount {
		return nil, newObjectError("part_md5 has %d elements, expected none or %d", len(partDigests), partCount)
	}
	ctx, cancel := context.WithTimeout(ctx, controlTimeout)
	defer cancel()
	if uploadID == "" {
		if uploadID, err = b.core.NewMultipartUpload(ctx, object.host, object.key, minio.PutObjectOptions{}); err != nil {
			return nil, b.classifyError(err)
		}
	}
	response := &pb.CreateUploadResponse{UploadId: uploadID}
	for offset := int64(0); offset < size; offset += partSize {
		parameters := url.Values{"uploadId": {uploadID}, "partNumber": {strconv.Itoa(len(response.Parts) + 1)}}
		part, header := &pb.UploadPart{Offset: offset, Size: min(partSize, size-offset)}, http.Header{}
		if len(partDigests) > 0 {
			digest := base64.StdEncoding.EncodeToString(partDigests[len(response.Parts)])
			part.Headers = map[string]string{PartChecksumHeader: digest}
			header.Set(PartChecksumHeader, digest)
		}
		part.PutUrl, err = b.presign(ctx, http.MethodPut, object, uploadURLLifetime, parameters, header)
		if err != nil {
			return nil, err
		}
		response.Parts = append(response.Parts, part)
	}
	return response, nil
}

func (b *s3Backend) completeUpload(ctx context.Context, object location, uploadID string, etags []string) error {
	_, exists, err := b.getSize(ctx, object)
	if err != nil {
		return err
	}
	if exists {
		// This is a retry, or another upload finished first. Its bytes must not change.
		// The abort only frees the parts, and fails for a completed upload.
		_ = b.core.AbortMultipartUpload(ctx, object.host, object.key, uploadID)
		return nil
	}
	parts := make([]minio.CompletePart, len(etags))
	for index, etag := range etags {
		parts[index] = minio.CompletePart{PartNumber: index + 1, ETag: etag}
	}
	var options minio.PutObjectOptions
	options.SetMatchETagExcept("*")
	_, err = b.core.CompleteMultipartUpload(ctx, object.host, object.key, uploadID, parts, options)
	if response := minio.ToErrorResponse(err); response.Code == minio.NoSuchUpload || IsWriteConflict(response.StatusCode) {
		// Another upload, or an attempt whose answer was lost, may have finished since the first check.
		if _, exists, sizeErr := b.getSize(ctx, object); exists || sizeErr != nil {
			return sizeErr
		}
	}
	if response := minio.ToErrorResponse(err); IsWriteConflict(response.StatusCode) || IsChecksumMismatch(response.Code) {
		_ = b.core.AbortMultipartUpload(ctx, object.host, object.key, uploadID) // It only frees the parts.
		return fmt.Errorf("%w: %w", errUploadEnded, b.classifyError(err))
	}
	return b.classifyError(err)
}

// IsWriteConflict reports whether S3 refused a conditional write because the object
// exists, or because another write of it was in progress.
func IsWriteConflict(status int) bool {
	return status == http.StatusPreconditionFailed || status == http.StatusConflict
}

// IsChecksumMismatch reports whether an S3 error code means that other bytes arrived than the request stated.
func IsChecksumMismatch(code string) bool {
	return code == "BadDigest" || code == "XAmzContentChecksumMismatch"
}

func isS3Refusal(err error) bool {
	response := minio.ToErrorResponse(err)
	isClientError := response.StatusCode/100 == 4 || response.StatusCode == http.StatusMovedPermanently
	return isClientError && !isTransientStatus(response.StatusCode) && response.Code != CodeRequestTimeout
}

// wrongRegionCodes are S3's answers to a request that is signed for, or sent to, another region than the bucket's.
var wrongRegionCodes = []string{
	"PermanentRedirect", "AuthorizationHeaderMalformed", "AuthorizationQueryParametersError", "IllegalLocationConstraintException", "InvalidRegion",
}

func (b *s3Backend) classifyError(err error) error {
	if !isS3Refusal(err) {
		return err
	}
	response := minio.ToErrorResponse(err)
	isElsewhere := response.Region != "" && response.Region != b.signer.region
	if isElsewhere || response.StatusCode == http.StatusMovedPermanently || slices.Contains(wrongRegionCodes, response.Code) {
		return newObjectError("S3 error %s: the bucket is not in region %q: set the schedulers' --s3-region to %s",
			response.Code, b.signer.region, cmp.Or(response.Region, "the bucket's region"))
	}
	return newObjectError("S3 error %s: %s", response.Code, response.Error())
}
