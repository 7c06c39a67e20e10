package client

import (
	"cmp"
	"context"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/fathom-archive/chunksched/internal/chunk/format"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// omitUnvalidatedRoots makes the leader read each object that may have JSON rows, unless its publisher has
// validated those for its range and the dataset's key field. Only their holders would check them otherwise.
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
		// A leader of an earlier release refuses the field.
		submitted[index] = proto.CloneOf(chunk)
		submitted[index].ValidatedKeys = ""
		chunkFormat := cmp.Or(chunk.Format, definition.Format)
		if chunkFormat != format.Opaque && chunkFormat != format.Parquet && chunk.ValidatedKeys != format.DescribeKeys(chunk, definition.KeyField) {
			submitted[index].Root, submitted[index].Parts, submitted[index].PartsDigest = "", nil, ""
		}
	}
	return submitted, nil
}
