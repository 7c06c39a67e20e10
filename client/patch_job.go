package client

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/fathom-archive/chunksched/internal/base/tempfile"
	"github.com/fathom-archive/chunksched/internal/chunk/patch"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// journal/patch-encoder.md has the measurements behind these limits.
const (
	// minPatchedSize takes a worker 5 ms to download, which is less than a patch's round trips.
	minPatchedSize = 64 << 10
	// minCommonPercent of an object must be in its bases, or it is a rewrite.
	minCommonPercent = 20
	// maxPatchPercent is the largest patch, in percent of its object.
	maxPatchPercent = 70
	// After the object's upload, Put waits for the patch for minPatchTimeout and half of
	// the time in which a worker with a budget of 50 GB/h downloads the object.
	minPatchTimeout     = 2 * time.Second
	patchTimeoutPerByte = time.Hour / 50e9 / 2
)

var (
	errNothingReplaced = errors.New("the chunk replaces no visible chunk")
	errRewrite         = fmt.Errorf("less than %d%% of the file is in the replaced chunk", minCommonPercent)
	errPatchTooLarge   = fmt.Errorf("it would exceed %d%% of the file", maxPatchPercent)
	errPatchTimeout    = errors.New("making it would take longer than it can save")
)

// PatchResult is the outcome of an attempt to make a patch.
type PatchResult struct {
	// PatchSize is zero if Err is set.
	PatchSize, ObjectSize int64
	// DownloadedBaseCount counts the replaced chunks that PutOptions.Bases lacked.
	DownloadedBaseCount int
	// Err is why there is no patch. Workers then download the whole object.
	Err error
}

// patchJob makes and uploads a patch, while Put validates and uploads the object.
type patchJob struct {
	client   *Client
	dataset  *pb.Dataset
	replaced replacedChunks
	target   File
	options  PutOptions

	cancel                context.CancelCauseFunc
	uploadPermitted, done chan struct{}
	// patch and result are valid once done is closed.
	patch  *pb.Patch
	result PatchResult
}

func (c *Client) startPatchJob(ctx context.Context, dataset *pb.Dataset, replaced replacedChunks, target File, options PutOptions) *patchJob {
	ctx, cancel := context.WithCancelCause(ctx)
	job := &patchJob{
		client: c, dataset: dataset, replaced: replaced, target: target, options: options,
		cancel: cancel, uploadPermitted: make(chan struct{}), done: make(chan struct{}),
	}
	isTooSmall := target.Size() < minPatchedSize && len(options.Bases) == 0
	if options.NoPatch || options.DryRun || isTooSmall {
		close(job.done)
		return job
	}
	go func() {
		defer close(job.done)
		job.result.ObjectSize = target.Size()
		job.patch, job.result.Err = job.makePatch(ctx)
		if job.result.Err != nil && ctx.Err() != nil {
			job.result.Err = context.Cause(ctx)
		}
	}()
	return job
}

// stop returns once the job no longer reads the caller's files.
func (j *patchJob) stop() {
	j.cancel(nil)
	<-j.done
}

// permitUpload says that the scheduler would accept the change.
func (j *patchJob) permitUpload() { close(j.uploadPermitted) }

// waitForPatch reports the result, and returns the uploaded patch or nil.
func (j *patchJob) waitForPatch() *pb.Patch {
	timeout := minPatchTimeout + time.Duration(j.target.Size())*patchTimeoutPerByte
	timer := time.AfterFunc(timeout, func() { j.cancel(errPatchTimeout) })
	defer timer.Stop()
	<-j.done
	isAppend := errors.Is(j.result.Err, errNothingReplaced) && len(j.options.Bases) == 0
	wasAttempted := j.result != PatchResult{} && !isAppend
	if wasAttempted && j.options.OnPatch != nil {
		j.options.OnPatch(j.result)
	}
	return j.patch
}

func (j *patchJob) makePatch(ctx context.Context) (*pb.Patch, error) {
	bases, err := j.findBases(ctx)
	if err != nil {
		return nil, err
	}
	err = j.checkSimilarity(ctx, bases, j.options.Bases)
	if errors.Is(err, errRewrite) && slices.ContainsFunc(bases, j.hasWrongSampleSource) {
		err = j.checkSimilarity(ctx, bases, nil)
	}
	if err != nil {
		return nil, err
	}
	files := make([]patch.File, len(bases))
	description := &pb.Patch{}
	for index, base := range bases {
		file, err := j.openBase(ctx, base)
		if err != nil {
			return nil, err
		}
		defer file.close()
		files[index] = file
		description.BaseSha256 = append(description.BaseSha256, base.chunk.Sha256)
	}
	encoded, err := encodePatch(ctx, j.target, files)
	if err != nil {
		return nil, err
	}
	defer encoded.close()
	description.Url, err = j.uploadPatch(ctx, encoded)
	if err != nil {
		return nil, fmt.Errorf("upload to the origin: %w", err)
	}
	description.Size, j.result.PatchSize = encoded.Size(), encoded.Size()
	return description, nil
}

// checkSimilarity returns errRewrite if samples of bases, from candidates or else from the
// origin, have too little in common with the target.
func (j *patchJob) checkSimilarity(ctx context.Context, bases []*originFile, candidates []File) error {
	files := make([]patch.File, len(bases))
	for index, base := range bases {
		files[index] = base.getSampleSource(candidates)
	}
	commonBytes, err := patch.EstimateCommonBytes(ctx, j.target, files)
	if err == nil && commonBytes*100 < j.target.Size()*minCommonPercent {
		return errRewrite
	}
	return err
}

// limitedWriter refuses a write that exceeds maxSize bytes in total.
type limitedWriter struct {
	destination   io.Writer
	size, maxSize int64
}

func (w *limitedWriter) Write(data []byte) (int, error) {
	w.size += int64(len(data))
	if w.size > w.maxSize {
		return 0, errPatchTooLarge
	}
	return w.destination.Write(data)
}

func encodePatch(ctx context.Context, target File, bases []patch.File) (localFile, error) {
	file, err := tempfile.Create()
	if err != nil {
		return localFile{}, err
	}
	output := &limitedWriter{destination: file, maxSize: target.Size() * maxPatchPercent / 100}
	if err := patch.Encode(ctx, output, target, bases); err != nil {
		return localFile{}, errors.Join(err, file.Close())
	}
	return wrapTemporaryFile(file, output.size), nil
}

func (j *patchJob) uploadPatch(ctx context.Context, encoded File) (url string, err error) {
	request := &pb.CreateUploadRequest{Dataset: j.dataset.Name, Size: encoded.Size()}
	request.Sha256, err = computeSHA256(ctx, encoded)
	if err != nil {
		return "", err
	}
	if err := waitForClose(ctx, j.uploadPermitted); err != nil {
		return "", err
	}
	upload, err := j.client.createUpload(ctx, request)
	if err != nil {
		return "", err
	}
	return j.client.storeObject(ctx, request, upload, uploadSource{content: encoded})
}
