package client

import (
	"context"
	"io"

	"github.com/fathom-archive/chunksched/internal/chunk/format"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// checkSchema sets the schema hash of a Parquet or ZIP chunk, and refuses a schema that would fail its change.
func (c *Client) checkSchema(ctx context.Context, dataset string, chunk *pb.ChunkSpec, content File, allowsChange bool) error {
	schema, err := format.ReadSchema(io.NewSectionReader(content, 0, content.Size()), chunk.Format)
	if err != nil {
		return err
	}
	chunk.SchemaHash = schema.ComputeHash()
	if !allowsChange {
		request := &pb.CheckSchemaRequest{Dataset: dataset, Keys: &pb.KeyRange{Start: chunk.Start, End: chunk.End}, Columns: schema}
		_, err = callScheduler(ctx, c, schedulerService.CheckSchema, request)
	}
	return err
}
