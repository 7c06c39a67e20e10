package client

import (
	"cmp"
	"context"
	"errors"
	"io"

	"github.com/fathom-archive/chunksched/internal/chunk/format"
	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// canSendInline is false for an object that may get a patch. Only a change with a base replaces anything.
func canSendInline(object Object, options PutOptions) bool {
	hasBase := options.BasedOn != 0 || options.Force || len(options.After)+len(options.ExpectedVersions) > 0
	mayGetPatch := !options.NoPatch && (len(options.Bases) > 0 || hasBase && object.Size >= minPatchedSize)
	return object.Content != nil && object.Size > 0 && object.Size <= nodeprotocol.MaxInlineObjectBytes && !options.DryRun && !mayGetPatch
}

// putInline sends a small object with its submission, in one call. It returns neither a change nor an error
// if nothing was changed. The separate upload then repairs a rerun's object, or explains the refusal.
func (c *Client) putInline(ctx context.Context, dataset string, object Object, options PutOptions) (*pb.Change, error) {
	content := make([]byte, object.Size)
	if _, err := io.ReadFull(io.NewSectionReader(object.Content, 0, object.Size), content); err != nil || checkSize(object.Content, object.Size) != nil {
		return nil, nil //nolint:nilerr // The separate upload reads it again.
	}
	prefix := content[:min(len(content), format.DetectionSize)]
	if format.IsCompressed(prefix) {
		return nil, nil
	}
	chunk := &pb.ChunkSpec{Start: object.Start, End: object.End, Format: cmp.Or(object.Format, format.GetByExtension(object.Name), format.Detect(prefix))}
	options.detectedFormats = object.Format == format.Unspecified
	response, err := callScheduler(ctx, c, schedulerService.SubmitChange, &pb.SubmitChangeRequest{
		Change: options.buildRequest(dataset, []*pb.ChunkSpec{chunk}), Content: content,
		RequiresNewVersion: options.Writer == "",
	})
	if options.Writer != "" && errors.Is(err, ErrConflict) {
		// The leader has already waited for the call's turn.
		return nil, err
	}
	if _, isRefusal := errors.AsType[*RefusalError](err); isRefusal && !errors.Is(err, ErrUnavailable) && ctx.Err() == nil {
		return nil, nil
	}
	if err == nil && options.OnProgress != nil {
		options.OnProgress(object.Size)
	}
	return response.GetChange(), err
}
