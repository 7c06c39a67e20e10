package client

import (
	"context"
	"crypto/md5"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect/v2"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/fathom-archive/chunksched/internal/origin"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// The timeouts of an upload are multiples of Config.AttemptTimeout.
const (
	// An origin may take long to make a large part durable.
	uploadStallFactor = 20
	// S3 documents that completing a multipart upload can take several minutes.
	completionTimeoutFactor = 100
)

// abortTimeout limits how long an abort delays the error of its upload.
const abortTimeout = 2 * time.Second

// maxUploadCount limits the uploads that one Put creates.
const maxUploadCount = 3

// maxConcurrentTransfers is the number of connections for the parts of one object. S3
// gives each under 1 Gbit/s.
const maxConcurrentTransfers = 8

// obsoleteUploadError means that an upload must be created again: its bytes arrived damaged, the
// object has been stored meanwhile, or the credentials that signed its URLs have expired.
type obsoleteUploadError struct{ error }

// missingChecksumError means that the bucket requires a checksum on each part, as with Object Lock.
type missingChecksumError struct{ error }

// archivedObjectError means that the object's storage class does not permit reads.
type archivedObjectError struct{ error }

// missingObjectError means that the origin has no such object.
type missingObjectError struct{ error }

// uploadSource is the input of storeObject.
type uploadSource struct {
	content io.ReaderAt
	// onProgress may be nil.
	onProgress func(int64)
	// permitted, unless nil, is closed once the origin may store the object. Its bytes are sent meanwhile.
	permitted <-chan struct{}
}

// storeObject sends the parts of upload, and returns the object's URL. It replaces an
// obsolete upload by a new one, which verifies the object if that now exists.
func (c *Client) storeObject(ctx context.Context, request *pb.CreateUploadRequest, upload *pb.CreateUploadResponse,
	source uploadSource,
) (string, error) {
	for uploadCount := 1; ; uploadCount++ {
		err := c.uploadObject(ctx, request, upload, source)
		_, isObsolete := errors.AsType[obsoleteUploadError](err)
		_, needsChecksums := errors.AsType[missingChecksumError](err)
		if !isObsolete && !needsChecksums || uploadCount == maxUploadCount {
			return upload.Url, err
		}
		if needsChecksums {
			request = proto.CloneOf(request)
			if request.PartMd5, err = hashParts(ctx, upload.Parts, source.content); err != nil {
				return "", err
			}
		}
		upload, err = c.createUpload(ctx, request)
		if err != nil {
			return "", err
		}
	}
}

// hashParts returns the MD5 of each part.
func hashParts(ctx context.Context, parts []*pb.UploadPart, content io.ReaderAt) ([][]byte, error) {
	digests := make([][]byte, len(parts))
	for index, part := range parts {
		hash := md5.New()
		source := io.NewSectionReader(content, part.Offset, part.Size)
		if _, err := io.Copy(hash, &observedReader{ctx: ctx, source: source, onRead: func(int64) {}}); err != nil {
			return nil, err
		}
		digests[index] = hash.Sum(nil)
	}
	return digests, nil
}

// createUpload returns the first generation whose object is missing, or readable and correct.
// An origin may have stored other bytes than it was sent, and a version may name
// that object, so it is neither reused nor replaced.
func (c *Client) createUpload(ctx context.Context, request *pb.CreateUploadRequest) (*pb.CreateUploadResponse, error) {
	request = proto.CloneOf(request)
	// An empty object has no last byte to delay.
	request.SkipArchiveWait = request.Size > 0
	for {
		upload, err := callScheduler(ctx, c, schedulerService.CreateUpload, request)
		if err != nil || upload.ExistingUrl == "" {
			return upload, err
		}
		if isIntact, err := c.verifyObject(ctx, upload.ExistingUrl, request.Sha256); err != nil {
			return nil, fmt.Errorf("verify the existing object %s: %w", upload.Url, err)
		} else if isIntact {
			return upload, nil
		}
		request.Generation = max(request.Generation, upload.Generation) + 1
	}
}

func newDownloadRequest(ctx context.Context, objectURL string) (*http.Request, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, objectURL, nil)
	if err == nil {
		request.Header.Set("Accept-Encoding", "identity")
	}
	return request, err
}

func (c *Client) hashObject(ctx context.Context, objectURL string, recordProgress func()) (string, error) {
	request, err := newDownloadRequest(ctx, objectURL)
	if err != nil {
		return "", err
	}
	response, err := c.sendToOrigin(request)
	if err != nil {
		return "", err
	}
	defer response.Body.Close()
	hash := sha256.New()
	if _, err := io.Copy(hash, &observedReader{ctx: ctx, source: response.Body, onRead: func(int64) { recordProgress() }}); err != nil {
		return "", transientError{error: err}
	}
	return hex.EncodeToString(hash.Sum(nil)), nil
}

// retryOrigin retries a transfer, and cancels an attempt that stops calling recordProgress.
func (c *Client) retryOrigin(ctx context.Context, target string, attempt func(ctx context.Context, recordProgress func()) error) error {
	parsed, err := url.Parse(target)
	if err != nil {
		return errors.New("the scheduler returned an invalid origin URL")
	}
	defer c.startOriginRenewal(ctx, parsed)()
	// Listing the host twice gives a second attempt to a transfer that failed after
	// more than Config.RetryTimeout.
	return c.retry(ctx, []string{parsed.Host, parsed.Host}, new(atomic.Int64), func(_ int, timeout time.Duration) error {
		ctx, cancel := context.WithCancelCause(ctx)
		defer cancel(nil)
		stallTimeout := uploadStallFactor * timeout
		stallTimer := time.AfterFunc(stallTimeout, func() { cancel(fmt.Errorf("no progress for %s", stallTimeout)) })
		defer stallTimer.Stop()
		return attempt(ctx, func() { stallTimer.Reset(stallTimeout) })
	})
}

// uploadProgress sums the progress of concurrent parts, and serializes the calls of onProgress.
type uploadProgress struct {
	onProgress func(int64)
	mutex      sync.Mutex
	partBytes  []int64
	totalBytes int64
}

func (p *uploadProgress) setPartBytes(index int, sentBytes int64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.totalBytes += sentBytes - p.partBytes[index]
	p.partBytes[index] = sentBytes
	if p.onProgress != nil {
		p.onProgress(p.totalBytes)
	}
}

func (c *Client) uploadObject(ctx context.Context, request *pb.CreateUploadRequest, upload *pb.CreateUploadResponse,
	source uploadSource,
) error {
	content, etags := source.content, make([]string, len(upload.Parts))
	progress := uploadProgress{onProgress: source.onProgress, partBytes: make([]int64, len(upload.Parts))}
	group, groupContext := errgroup.WithContext(ctx)
	// The confirmation takes the slot of a transfer for about one write to the archive.
	group.SetLimit(maxConcurrentTransfers)
	if source.permitted != nil && upload.UploadId == "" {
		content = gatedContent{groupContext, content, request.Size, source.permitted}
	}
	if upload.NeedsConfirmation && len(upload.Parts) > 0 {
		confirmed := make(chan struct{})
		group.Go(func() error {
			_, err := callScheduler(groupContext, c, schedulerService.ConfirmUpload, &pb.ConfirmUploadRequest{Dataset: request.Dataset, Url: upload.Url})
			if err == nil {
				close(confirmed)
			}
			return markObsolete(err)
		})
		if upload.UploadId == "" {
			content = gatedContent{groupContext, content, request.Size, confirmed}
		}
	}
	parts := renewableParts{client: c, request: request, upload: upload, parts: upload.Parts}
	for index := range upload.Parts {
		group.Go(func() error {
			return parts.sendPart(groupContext, index, func(part *pb.UploadPart) error {
				return c.retryOrigin(groupContext, part.PutUrl, func(ctx context.Context, recordProgress func()) (err error) {
					etags[index], err = c.uploadPart(ctx, part, content, func(sentBytes int64) {
						recordProgress()
						progress.setPartBytes(index, sentBytes)
					})
					return err
				})
			})
		})
	}
	err := group.Wait()
	if upload.UploadId == "" {
		return err
	}
	if err == nil && source.permitted != nil {
		err = waitForClose(ctx, source.permitted)
	}
	completion := &pb.CompleteUploadRequest{
		Dataset: request.Dataset, Sha256: request.Sha256, UploadId: upload.UploadId, Generation: upload.Generation,
	}
	if err != nil {
		c.abortUpload(ctx, completion)
		return err
	}
	completion.Etags = etags
	_, err = callSchedulerWithTimeoutFactor(ctx, c, completionTimeoutFactor, schedulerService.CompleteUpload, completion)
	return markObsolete(err)
}

// abortUpload frees the stored parts, also after ctx has ended. If it fails, they remain for the bucket's lifecycle rule.
func (c *Client) abortUpload(ctx context.Context, completion *pb.CompleteUploadRequest) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), abortTimeout)
	defer cancel()
	completion.Abort = true
	_, _ = callScheduler(ctx, c, schedulerService.CompleteUpload, completion)
}

func waitForClose(ctx context.Context, channel <-chan struct{}) error {
	select {
	case <-channel:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func markObsolete(err error) error {
	if hasRefusalCode(err, connect.CodeDataLoss) {
		return obsoleteUploadError{err}
	}
	return err
}

// gatedContent delays the read of its last byte until confirmed is closed, so that the origin cannot store it earlier.
type gatedContent struct {
	ctx       context.Context
	source    io.ReaderAt
	size      int64
	confirmed <-chan struct{}
}

func (g gatedContent) ReadAt(buffer []byte, offset int64) (int, error) {
	if offset+int64(len(buffer)) >= g.size {
		if err := waitForClose(g.ctx, g.confirmed); err != nil {
			return 0, err
		}
	}
	return g.source.ReadAt(buffer, offset)
}

// uploadPart makes one attempt, and returns the ETag of the response.
func (c *Client) uploadPart(ctx context.Context, part *pb.UploadPart, content io.ReaderAt, onProgress func(int64)) (string, error) {
	var body io.Reader = http.NoBody // Another empty body would be sent chunked, which S3 refuses.
	if part.Size > 0 {
		body = &observedReader{ctx: ctx, source: io.NewSectionReader(content, part.Offset, part.Size), onRead: onProgress}
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPut, part.PutUrl, body)
	if err != nil {
		return "", err
	}
	request.ContentLength = part.Size
	for name, value := range part.Headers {
		request.Header.Set(name, value)
	}
	response, err := c.sendToOrigin(request)
	if err != nil {
		return "", err
	}
	defer response.Body.Close()
	return response.Header.Get("ETag"), nil
}

// observedReader reports its position after each read, and stops when ctx ends.
type observedReader struct {
	ctx       context.Context
	source    io.Reader
	readBytes int64
	onRead    func(readBytes int64)
}

func (r *observedReader) Read(buffer []byte) (int, error) {
	if err := r.ctx.Err(); err != nil {
		return 0, err
	}
	length, err := r.source.Read(buffer)
	r.readBytes += int64(length)
	r.onRead(r.readBytes)
	return length, err
}

// sendToOrigin returns only a successful response.
func (c *Client) sendToOrigin(request *http.Request) (*http.Response, error) {
	response, err := c.originHTTP.Do(request)
	if err != nil {
		// The *url.Error around the cause would print the URL's signature.
		return nil, transientError{error: errors.Unwrap(err)}
	}
	if response.StatusCode/100 == 2 {
		return response, nil
	}
	defer response.Body.Close()
	code, detail := origin.ReadErrorBody(response)
	err = fmt.Errorf("the origin answered %s: %.512q", response.Status, detail)
	switch {
	case isTransientStatus(response.StatusCode) || code == origin.CodeRequestTimeout:
		err = transientError{error: err}
	case origin.IsSignatureError(code, detail):
		err = expiredURLError{err}
	case origin.IsWriteConflict(response.StatusCode) || origin.IsChecksumMismatch(code) || code == "NoSuchUpload":
		err = obsoleteUploadError{err}
	case response.StatusCode == http.StatusNotFound || response.StatusCode == http.StatusGone:
		err = missingObjectError{err}
	case code == "InvalidObjectState":
		err = archivedObjectError{err}
	case code == "MissingContentMD5" || code == "InvalidRequest" && strings.Contains(detail, origin.PartChecksumHeader):
		err = missingChecksumError{err}
	}
	return nil, err
}
