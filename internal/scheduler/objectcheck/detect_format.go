package objectcheck

import (
	"context"

	"github.com/fathom-archive/chunksched/internal/scheduler/objectcore"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// DetectFormat reads only the first bytes of object.
func (c *Checker) DetectFormat(ctx context.Context, object *pb.ChunkSpec) (pb.ChunkFormat, error) {
	report := &pb.ObjectReport{}
	err := c.readObject(ctx, objectcore.Check{StoredChunk: objectcore.StoredChunk{Spec: object}, DetectsFormat: true}, report)
	return report.GetFormat(), err
}
