package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"sync"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/proto"

	"github.com/fathom-archive/chunksched/internal/chunk/format"
	"github.com/fathom-archive/chunksched/internal/chunk/parts"
	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// PutOptions are the optional parts of Put.
type PutOptions struct {
	ChangeOptions
	// Bases are local copies of the chunks that the object replaces, in any order. Put
	// reads a chunk from the origin if none of them has its SHA-256.
	Bases []File
	// NoPatch makes every worker download the whole object. It saves reading the
	// replaced chunk, for an origin that charges for it; see journal/patch-encoder.md.
	NoPatch bool
	// OnPatch, if not nil, is called before the submission if a patch was attempted.
	OnPatch func(PatchResult)
	// OnWarning, if not nil, is called before the submission for each sign of a mistake that
	// is no reason to refuse the object.
	OnWarning func(message string)
	// OnProgress, if not nil, receives the number of bytes uploaded so far. The
	// number decreases when a part is sent again.
	OnProgress func(uploadedBytes int64)
}

// Put validates an object, uploads it to the origin and submits it: as an append,
// or as a correction if a chunk has its range. A correction needs a base; see ChangeOptions.
// No object is stored for an invalid file, for a change that the scheduler would refuse, or in a dry run.
// The transfer of a large one overlaps those checks, and is aborted if one fails.
//
// A Parquet column of the type NULL is published with the type that a nearby chunk has for it.
//
// An object of up to 1 MiB is sent with its submission, and the leader validates and stores it.
//
// If the object resembles the chunks that it replaces, Put also uploads a patch, from
// which their holders build it. A failure to make the patch does not fail Put.
//
// Repeating a Put verifies the visible chunk's object, and repairs a missing or wrong one. That
// may take a new change, even with the same idempotency key.
func (c *Client) Put(ctx context.Context, dataset string, object Object, options PutOptions) (*pb.Change, error) {
	if object.Start >= object.End {
		return nil, fmt.Errorf("invalid range %d:%d: start must be less than end", object.Start, object.End)
	}
	if !options.AllowSchemaChange {
		if typed := c.typeNullColumns(ctx, dataset, object); typed.File != nil {
			defer typed.close()
			object.Content, object.Size = typed, typed.Size()
		}
	}
	// A fork shares no bytes with the chunks that it replaces.
	options.NoPatch = options.NoPatch || options.Writer != "" && len(options.Bases) == 0
	if canSendInline(object, options) {
		if options.Force {
			if err := c.prepareBase(ctx, &options.ChangeOptions); err != nil {
				return nil, err
			}
		}
		if change, err := c.putInline(ctx, dataset, object, options); change != nil || err != nil {
			return change, err
		}
	}
	earlyHash := startEarlyHash(ctx, object, options)
	defer earlyHash.stop()
	var baseError error
	var group sync.WaitGroup
	group.Go(func() { baseError = c.prepareBase(ctx, &options.ChangeOptions) })
	definition, err := c.GetDataset(ctx, dataset)
	group.Wait()
	if err := cmp.Or(baseError, err); err != nil {
		return nil, err
	}
	for uploadCount := 1; ; uploadCount++ {
		change, err := c.putOnce(ctx, definition, object, earlyHash, options)
		// A recovery from the archive can lose the registration of an upload that no change has named yet.
		isUploadLost := hasRefusalCode(err, connect.CodeFailedPrecondition) && strings.HasSuffix(err.Error(), nodeprotocol.ForeignUploadRemedy)
		if !isUploadLost || uploadCount == maxUploadCount {
			return change, err
		}
	}
}

func (c *Client) putOnce(ctx context.Context, definition *pb.Dataset, object Object, earlyHash *task[string], options PutOptions) (*pb.Change, error) {
	dataset := definition.Name
	content, contentFormat, err := object.openContent(ctx, definition)
	if err != nil {
		return nil, object.annotateError(err)
	}
	defer content.close()

	ctx, cancel := context.WithCancel(ctx)
	replaced := c.newReplacedChunks(ctx, dataset, &pb.KeyRange{Start: object.Start, End: object.End})
	job := c.startPatchJob(ctx, definition, replaced, content, options)
	defer job.stop()
	defer cancel() // The job may be waiting for the listing.
	upload, err := c.startObjectUpload(ctx, dataset, content, earlyHash, options)
	if err != nil {
		return nil, object.annotateError(err)
	}
	defer upload.stop()
	chunk := &pb.ChunkSpec{Start: object.Start, End: object.End, Size: content.Size(), Format: contentFormat}
	chunk, inspection, err := describeContent(ctx, content, chunk, definition)
	if inspection.IsEmpty && !options.AllowEmpty {
		err = ErrEmpty
	}
	if err != nil {
		return nil, object.annotateError(err)
	}
	if contentFormat == format.Opaque {
		// The digest covers the format that the leader resolves.
		chunk.Format = cmp.Or(object.Format, definition.Format)
		parts.UpdateDigest(chunk)
		// Only the caller may exempt a chunk from the format that its dataset has by then.
		chunk.Format = object.Format
	}

	if chunk.Url, err = upload.waitForURL(chunk.Sha256); errors.Is(err, errModified) {
		return nil, object.annotateError(err)
	} else if err != nil {
		return nil, err
	}
	options.newObjects = true
	// The dataset's format may change during the upload.
	options.detectedFormats = object.Format == format.Unspecified
	// AllowEmpty has permitted a file without rows, which the scheduler cannot tell from a truncated one.
	options.AllowShrink = options.AllowShrink || inspection.IsEmpty
	validation := options.ChangeOptions
	validation.DryRun, validation.AllowShrink = true, true
	preview, err := c.submitChange(ctx, dataset, []*pb.ChunkSpec{chunk}, validation)
	if errors.Is(err, ErrConflict) && !options.AllowShrink {
		// With AllowShrink, the request does not equal its own pending change.
		validation.AllowShrink = false
		preview, err = c.submitChange(ctx, dataset, []*pb.ChunkSpec{chunk}, validation)
	}
	isRepair := false
	if errors.Is(err, ErrConflict) {
		// Only a request with damaged_version equals a pending repair.
		if repair, repairErr := c.previewRepair(ctx, dataset, chunk, validation); repair != nil || repairErr != nil {
			preview, err, isRepair = repair, repairErr, true
		}
	}
	if err != nil {
		return nil, err
	}
	// A preview has an ID if it repeats a pending change or an idempotency key.
	addsVersion := preview.AddedCount > 0 && preview.Id == 0 && !isRepair
	if addsVersion && content.temporary != nil && preview.RemovedCount == 0 && options.BasedOn == 0 {
		if err := c.refuseCompressedRerun(ctx, dataset, object, chunk, validation); err != nil {
			return nil, err
		}
	}
	// Only the leader knows whether the guard against shrinking applies to a writer's change.
	checks := options.ChangeOptions
	checks.AllowShrink = options.AllowShrink || options.Writer != "" || options.compaction
	if addsVersion && preview.RemovedCount > 0 && !checks.AllowShrink {
		if err := refuseSmallerObject(replaced, chunk); err != nil {
			return nil, err
		}
	}
	comparesRows := contentFormat == format.JSONLines && preview.RemovedCount > 0 && !checks.AllowShrink
	if addsVersion && (format.HasSchema(contentFormat) || comparesRows) {
		if err := c.checkContent(ctx, dataset, chunk, content, checks); err != nil {
			return nil, object.annotateError(err)
		}
	}
	if !options.DryRun {
		if addsVersion {
			job.permitUpload()
		}
		if chunk.Url, err = upload.complete(); err != nil {
			return nil, fmt.Errorf("upload to the origin: %w", err)
		}
	}
	if addsVersion && options.OnWarning != nil {
		warnOfUncheckedContent(object, definition, inspection, options.OnWarning)
	}
	if options.DryRun {
		return preview, nil
	}
	if addsVersion {
		chunk.Patch = job.waitForPatch()
	} else if damaged, err := c.findDamagedVersion(ctx, dataset, chunk, options.OnWarning); err != nil {
		return nil, err
	} else if damaged != nil {
		if preview.Id != 0 && !isRepair {
			// The idempotency key would return the first change, and leave its wrong object in use.
			options.ChangeOptions = ChangeOptions{Priority: options.Priority, AllowEmpty: options.AllowEmpty, newObjects: true}
			// A later change may have given the same bytes another format.
			chunk.Format = damaged.Chunk.Format
		}
		options.damagedVersion, options.AllowSchemaChange = damaged.Version, true
	}
	if err := checkSize(object.Content, object.Size); err != nil {
		return nil, object.annotateError(fmt.Errorf("%w: %w", errModified, err))
	}
	return c.submitChange(ctx, dataset, []*pb.ChunkSpec{chunk}, options.ChangeOptions)
}

// refuseCompressedRerun repeats the dry run of chunk with the hash of the compressed object.
// v0.1.0 published such an object unchanged, and its deletion left only that hash.
func (c *Client) refuseCompressedRerun(ctx context.Context, dataset string, object Object, chunk *pb.ChunkSpec, validation ChangeOptions) (err error) {
	compressed := proto.CloneOf(chunk)
	if compressed.Sha256, err = computeSHA256(ctx, io.NewSectionReader(object.Content, 0, object.Size)); err != nil {
		return object.annotateError(err)
	}
	validation.IdempotencyKey = ""
	_, err = c.submitChange(ctx, dataset, []*pb.ChunkSpec{compressed}, validation)
	return err
}
