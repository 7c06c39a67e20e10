package objectcheck

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/fathom-archive/chunksched/internal/chunk/format"
	"github.com/fathom-archive/chunksched/internal/origin"
	"github.com/fathom-archive/chunksched/internal/scheduler/schedulercore"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// ErrOtherSchema is the refusal of CompareSchemas.
var ErrOtherSchema = errors.New("the schema differs")

// schemaCache holds the schemas of recent references, because all chunks of an import can have the same one.
type schemaCache = lru.Cache[objectIdentity, format.Schema]

type objectIdentity struct{ url, sha256 string }

func newSchemaCache() *schemaCache {
	const maxSchemaCount = 256
	cache, _ := lru.New[objectIdentity, format.Schema](maxSchemaCount) // The size is positive.
	return cache
}

// checkSchema sets report.AcceptedSchema, unless it fails.
func (c *Checker) checkSchema(ctx context.Context, check schedulercore.ObjectCheck, report *pb.ObjectReport) error {
	accepted := &pb.AcceptSchema{Version: check.Version, HadReferences: len(check.SchemaReferences) > 0}
	if check.ComparesSchema {
		schema, err := c.readSchema(ctx, check.Spec)
		if err != nil {
			return err
		}
		if err := c.CompareSchemas(ctx, schema, check.SchemaReferences); err != nil {
			return err
		}
		accepted.SchemaHash = schema.ComputeHash()
	}
	if err := c.compareTableSizes(ctx, check); err != nil {
		return err
	}
	report.AcceptedSchema = accepted
	return nil
}

// isUnusableReference reports whether err is that of a missing or invalid object, which a correction must be able to replace.
func isUnusableReference(err error) bool {
	kind := origin.GetKind(err)
	return format.IsInvalid(err) || kind == origin.KindObject || kind == origin.KindAccess
}

// CompareSchemas requires that schema is that of one of references.
func (c *Checker) CompareSchemas(ctx context.Context, schema format.Schema, references []*pb.ChunkSpec) error {
	var readErr, differenceErr error
	for _, reference := range references {
		identity := objectIdentity{reference.GetUrl(), reference.GetSha256()}
		expected, isCached := c.schemas.Get(identity)
		if !isCached {
			var err error
			if expected, err = c.readSchema(ctx, reference); err != nil {
				if !isUnusableReference(err) {
					// A wrapped error would be taken for a fault of the added object.
					readErr = fmt.Errorf("read the schema of chunk %d:%d: %s", reference.GetStart(), reference.GetEnd(), err.Error())
				}
				continue
			}
			if expected.EstimateSize() <= format.MaxCachedSchemaSize {
				c.schemas.Add(identity, expected)
			}
		}
		difference := schema.DescribeDifference(expected)
		if difference == "" {
			return nil
		}
		differenceErr = cmp.Or(differenceErr, fmt.Errorf("%w from that of chunk %d:%d: %s; to publish it, set AllowSchemaChange (--allow-schema-change)",
			ErrOtherSchema, reference.GetStart(), reference.GetEnd(), difference))
	}
	return cmp.Or(readErr, differenceErr)
}

func (c *Checker) readSchema(ctx context.Context, spec *pb.ChunkSpec) (format.Schema, error) {
	object, err := c.openObject(ctx, spec)
	if err != nil {
		return nil, err
	}
	return format.ReadSchema(io.NewSectionReader(object, 0, object.Size), spec.GetFormat())
}
