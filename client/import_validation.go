package client

import (
	"context"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/fathom-archive/chunksched/internal/chunk/format"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// omitUnvalidatedRoots returns copies of chunks that satisfy pb.SubmitChangeRequest.ValidatedRoots.
func (c *Client) omitUnvalidatedRoots(ctx context.Context, dataset string, chunks []*pb.ChunkSpec) ([]*pb.ChunkSpec, error) {
	if !slices.ContainsFunc(chunks, func(chunk *pb.ChunkSpec) bool { return chunk.Root != "" || chunk.ValidatedKeys != "" }) {
		return chunks, nil
	}
	definition, err := c.GetDataset(ctx, dataset)
	if err != nil {
		return nil, err
	}
	submitted := make([]*pb.ChunkSpec, len(chunks))
	for index, chunk := range chunks {
		submitted[index] = proto.CloneOf(chunk)
		format.OmitUnvalidatedRoot(submitted[index], definition)
		// ValidatedRoots states this for the whole request.
		submitted[index].ValidatedKeys = ""
	}
	return submitted, nil
}
