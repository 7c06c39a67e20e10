package client

import (
	"context"
	"errors"
	"io"
	"time"

	"github.com/fathom-archive/chunksched/internal/chunk/format"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// This file overlaps the upload of a large object with its validation, and with the scheduler's checks of its change.
// An object's name is its SHA-256, so only that precedes the first byte. See journal/put-latency.md.

// minOverlappedSize takes about as long to send as those checks take. A refused object below it is never sent.
const minOverlappedSize = 8 << 20

var errModified = errors.New("it was modified during the upload, and nothing was changed")

// task is a function that runs in the background. The methods of a nil task do nothing.
type task[Result any] struct {
	cancel context.CancelFunc
	// result and err are valid once done is closed.
	done   chan struct{}
	result Result
	err    error
}

func startTask[Result any](ctx context.Context, run func(context.Context) (Result, error)) *task[Result] {
	ctx, cancel := context.WithCancel(ctx)
	t := &task[Result]{cancel: cancel, done: make(chan struct{})}
	go func() {
		defer close(t.done)
		t.result, t.err = run(ctx)
	}()
	return t
}

func (t *task[Result]) wait() (zero Result, _ error) {
	if t == nil {
		return zero, nil
	}
	<-t.done
	return t.result, t.err
}

// stop returns once the task no longer reads the caller's files.
func (t *task[Result]) stop() {
	if t != nil {
		t.cancel()
		<-t.done
	}
}

func isOverlapped(size int64, options PutOptions) bool {
	return size >= minOverlappedSize && !options.DryRun
}

// startEarlyHash computes the SHA-256 of a large object beside the first calls to a scheduler.
// It returns nil if the object is small, or may have to be decompressed.
func startEarlyHash(ctx context.Context, object Object, options PutOptions) *task[string] {
	if object.Content == nil || !isOverlapped(object.Size, options) {
		return nil
	}
	if prefix, err := format.ReadPrefix(object.Content); err != nil || format.IsCompressed(prefix) {
		return nil
	}
	return startTask(ctx, func(ctx context.Context) (string, error) {
		return computeSHA256(ctx, io.NewSectionReader(object.Content, 0, object.Size))
	})
}

// objectUpload is the upload of one Put. The origin stores nothing before the call of complete.
type objectUpload struct {
	ctx       context.Context
	client    *Client
	request   *pb.CreateUploadRequest
	source    uploadSource
	permitted chan struct{}
	// Each is nil until it has started. The result of transfer is the object's URL.
	creation *task[*pb.CreateUploadResponse]
	transfer *task[string]
}

// startObjectUpload waits for the SHA-256 of a large object, which then has every core, and starts its transfer.
func (c *Client) startObjectUpload(ctx context.Context, dataset string, content File, earlyHash *task[string],
	options PutOptions,
) (_ *objectUpload, err error) {
	u := &objectUpload{
		ctx:       ctx,
		client:    c,
		request:   &pb.CreateUploadRequest{Dataset: dataset, Size: content.Size()},
		permitted: make(chan struct{}),
	}
	u.source = uploadSource{content: content, onProgress: options.OnProgress, permitted: u.permitted}
	if !isOverlapped(content.Size(), options) {
		return u, nil
	}
	if earlyHash != nil {
		u.request.Sha256, err = earlyHash.wait()
	} else {
		u.request.Sha256, err = computeSHA256(ctx, content)
	}
	if err == nil {
		u.startCreation()
		u.startTransfer()
	}
	return u, err
}

func (u *objectUpload) startCreation() {
	u.creation = startTask(u.ctx, func(ctx context.Context) (*pb.CreateUploadResponse, error) {
		return u.client.createUpload(ctx, u.request)
	})
}

func (u *objectUpload) startTransfer() {
	u.transfer = startTask(u.ctx, func(ctx context.Context) (string, error) {
		upload, err := u.creation.wait()
		if err != nil {
			return "", err
		}
		return u.client.storeObject(ctx, u.request, upload, u.source)
	})
}

// waitForURL takes the SHA-256 of the validated bytes.
func (u *objectUpload) waitForURL(sha256 string) (string, error) {
	if u.creation == nil {
		u.request.Sha256 = sha256
		u.startCreation()
	} else if sha256 != u.request.Sha256 {
		return "", errModified
	}
	upload, err := u.creation.wait()
	return upload.GetUrl(), err
}

// complete follows waitForURL and every check. It returns the URL, which differs if the upload had to be created again.
func (u *objectUpload) complete() (string, error) {
	close(u.permitted)
	if u.transfer == nil {
		u.startTransfer()
	}
	return u.transfer.wait()
}

// stop aborts an unfinished upload. It lets a running creation end first, because only its answer names the multipart
// upload.
func (u *objectUpload) stop() {
	if u.creation != nil {
		defer time.AfterFunc(abortTimeout, u.creation.cancel).Stop()
	}
	u.transfer.stop()
	u.creation.stop()
}
