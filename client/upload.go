package client

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"sync/atomic"
	"time"

	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

const (
	// An origin may take long to make a large part durable, so a stall is measured
	// in multiples of Config.AttemptTimeout.
	uploadStallFactor  = 20
	maxOriginErrorSize = 512
)

func (c *Client) uploadObject(ctx context.Context, dataset string, chunk *pb.ChunkSpec, upload *pb.CreateUploadResponse,
	content io.ReaderAt, onProgress func(int64),
) error {
	etags := make([]string, len(upload.Parts))
	for index, part := range upload.Parts {
		partURL, err := url.Parse(part.PutUrl)
		if err != nil {
			return errors.New("the scheduler returned an invalid upload URL")
		}
		// Listing the host twice gives a second attempt to a part that failed after
		// more than Config.RetryTimeout.
		err = c.retry(ctx, []string{partURL.Host, partURL.Host}, new(atomic.Int64), func(_ int, timeout time.Duration) (err error) {
			etags[index], err = c.uploadPart(ctx, part, content, uploadStallFactor*timeout, onProgress)
			return err
		})
		if err != nil {
			return err
		}
	}
	if upload.UploadId == "" {
		return nil
	}
	_, err := callScheduler(ctx, c, schedulerService.CompleteUpload,
		&pb.CompleteUploadRequest{Dataset: dataset, Sha256: chunk.Sha256, UploadId: upload.UploadId, Etags: etags})
	return err
}

// uploadPart makes one attempt, and returns the ETag of the response.
func (c *Client) uploadPart(ctx context.Context, part *pb.UploadPart, content io.ReaderAt, stallTimeout time.Duration, onProgress func(int64)) (string, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	stallTimer := time.AfterFunc(stallTimeout, func() { cancel(fmt.Errorf("no progress for %s", stallTimeout)) })
	defer stallTimer.Stop()

	var body io.Reader = http.NoBody // Another empty body would be sent chunked, which S3 refuses.
	if part.Size > 0 {
		body = &observedReader{ctx: ctx, source: io.NewSectionReader(content, part.Offset, part.Size), onRead: func(readBytes int64) {
			stallTimer.Reset(stallTimeout)
			if onProgress != nil {
				onProgress(part.Offset + readBytes)
			}
		}}
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPut, part.PutUrl, body)
	if err != nil {
		return "", err
	}
	request.ContentLength = part.Size
	for name, value := range part.Headers {
		request.Header.Set(name, value)
	}
	response, err := c.originHTTP.Do(request)
	if err != nil {
		// The *url.Error around the cause would print the URL's signature.
		return "", transientError{error: errors.Unwrap(err)}
	}
	defer response.Body.Close()
	if response.StatusCode/100 == 2 {
		return response.Header.Get("ETag"), nil
	}
	detail, _ := io.ReadAll(io.LimitReader(response.Body, maxOriginErrorSize))
	err = fmt.Errorf("the origin answered %s: %q", response.Status, bytes.TrimSpace(detail))
	if isTransientStatus(response.StatusCode) {
		err = transientError{error: err}
	}
	return "", err
}
