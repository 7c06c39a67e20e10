package client

import (
	"context"
	"errors"
	"fmt"

	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// findDamagedVersion returns the visible version that has the range and bytes of chunk, and
// another object, which is missing, wrong or archived. Otherwise it returns nil.
func (c *Client) findDamagedVersion(ctx context.Context, dataset string, chunk *pb.ChunkSpec) (*pb.ChunkInfo, error) {
	visible, err := c.newReplacedChunks(ctx, dataset, &pb.KeyRange{Start: chunk.Start, End: chunk.End}).listChunks()
	if err != nil || len(visible) != 1 {
		return nil, err
	}
	current := visible[0].Chunk
	if current.Start != chunk.Start || current.End != chunk.End || current.Sha256 != chunk.Sha256 || current.Url == chunk.Url {
		return nil, nil
	}
	objectURL, err := c.openOriginFile(ctx, visible[0]).getURL()
	isIntact := false
	if err == nil {
		isIntact, err = c.verifyObject(ctx, objectURL, chunk.Sha256)
	}
	if err != nil {
		return nil, fmt.Errorf("chunk %d:%d has these bytes, but its object %s cannot be verified; to replace that object, pass --based-on: %w", chunk.Start, chunk.End, current.Url, err)
	} else if isIntact {
		return nil, nil
	}
	return visible[0], nil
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
