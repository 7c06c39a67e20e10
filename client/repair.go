package client

import (
	"context"
	"errors"
	"fmt"

	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// findVisibleTwin returns the visible version that has the range and bytes of chunk, or nil.
func (c *Client) findVisibleTwin(ctx context.Context, dataset string, chunk *pb.ChunkSpec) (*pb.ChunkInfo, error) {
	visible, err := c.newReplacedChunks(ctx, dataset, &pb.KeyRange{Start: chunk.Start, End: chunk.End}).listChunks()
	if err != nil || len(visible) != 1 {
		return nil, err
	}
	if current := visible[0].Chunk; current.Start != chunk.Start || current.End != chunk.End || current.Sha256 != chunk.Sha256 {
		return nil, nil
	}
	return visible[0], nil
}

// previewRepair returns the dry run of chunk as a repair, or nil if its bytes are not visible or that is in conflict too.
func (c *Client) previewRepair(ctx context.Context, dataset string, chunk *pb.ChunkSpec, validation ChangeOptions) (*pb.Change, error) {
	twin, err := c.findVisibleTwin(ctx, dataset, chunk)
	if twin == nil {
		return nil, err
	}
	validation.damagedVersion, validation.AllowSchemaChange = twin.Version, true
	preview, err := c.submitChange(ctx, dataset, []*pb.ChunkSpec{chunk}, validation)
	if errors.Is(err, ErrConflict) {
		return nil, nil
	}
	return preview, err
}

// findDamagedVersion returns the visible twin of chunk if that has another object, which is missing, wrong or
// archived. Otherwise it returns nil. A failed read is no evidence of damage, and goes to onWarning, which may be nil.
func (c *Client) findDamagedVersion(ctx context.Context, dataset string, chunk *pb.ChunkSpec, onWarning func(message string)) (*pb.ChunkInfo, error) {
	twin, err := c.findVisibleTwin(ctx, dataset, chunk)
	if twin == nil || twin.Chunk.Url == chunk.Url {
		return nil, err
	}
	objectURL, err := c.openOriginFile(ctx, twin).getURL()
	isIntact := false
	if err == nil {
		isIntact, err = c.verifyObject(ctx, objectURL, chunk.Sha256)
	}
	if err == nil && !isIntact {
		return twin, nil
	}
	if err != nil && ctx.Err() == nil && onWarning != nil {
		onWarning(fmt.Sprintf("chunk %d:%d has these bytes, but its object %s cannot be verified (%v); to replace that object, pass --based-on and no used idempotency key",
			chunk.Start, chunk.End, twin.Chunk.Url, err))
	}
	return nil, ctx.Err()
}

// verifyObject reports whether an object is readable and has expectedSHA256.
func (c *Client) verifyObject(ctx context.Context, objectURL, expectedSHA256 string) (bool, error) {
	var digest string
	err := c.retryOrigin(ctx, objectURL, func(ctx context.Context, recordProgress func()) (err error) {
		digest, err = c.hashObject(ctx, objectURL, recordProgress)
		return err
	})
	_, isArchived := errors.AsType[archivedObjectError](err)
	if _, isMissing := errors.AsType[missingObjectError](err); isArchived || isMissing {
		return false, nil
	}
	return digest == expectedSHA256, err
}
