package scheduler

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/fathom-archive/chunksched/internal/chunk/format"
	"github.com/fathom-archive/chunksched/internal/origin"
	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/schedulercore"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

var errOtherSchema = errors.New("the schema differs")

// schemaCache holds the schemas of recent references, because all chunks of an import can have the same one.
type schemaCache = lru.Cache[objectIdentity, format.Schema]

type objectIdentity struct{ url, sha256 string }

func newSchemaCache() *schemaCache {
	const maxSchemaCount = 256
	cache, _ := lru.New[objectIdentity, format.Schema](maxSchemaCount) // The size is positive.
	return cache
}

// CheckSchema lets a publisher refuse a file before its upload.
func (s apiService) CheckSchema(ctx context.Context, request *pb.CheckSchemaRequest) (*pb.CheckSchemaResponse, error) {
	schema := format.Schema(request.GetColumns())
	references, err := readAsLeader(s.server, func(time.Duration) ([]*pb.ChunkSpec, error) {
		dataset := s.machine.State().Dataset(request.GetDataset())
		if dataset.IsZero() || !getCaller(ctx).CanPublish(dataset.Name()) {
			return nil, catalog.Errorf(catalog.NotFound, "dataset %.80q does not exist, or these credentials do not cover it", request.GetDataset())
		}
		references := dataset.ListSchemaReferences(request.GetKeys().GetStart(), request.GetKeys().GetEnd())
		if catalog.IsKnownSchema(schema.ComputeHash(), references) {
			return nil, nil
		}
		return schedulercore.DescribeVersions(references), nil
	})
	if err != nil {
		return nil, err
	}
	// After any other error, the check that follows the submission decides.
	if err := s.compareSchemas(ctx, schema, references); errors.Is(err, errOtherSchema) {
		return nil, catalog.Errorf(catalog.Invalid, "%v", err)
	}
	return &pb.CheckSchemaResponse{}, nil
}

// checkSchema sets report.AcceptedSchema, unless it fails.
func (s *server) checkSchema(ctx context.Context, check schedulercore.ObjectCheck, report *pb.ObjectReport) error {
	accepted := &pb.AcceptSchema{Version: check.Version, HadReferences: len(check.SchemaReferences) > 0}
	if check.ComparesSchema {
		schema, err := s.readSchema(ctx, check.Spec)
		if err != nil {
			return err
		}
		if err := s.compareSchemas(ctx, schema, check.SchemaReferences); err != nil {
			return err
		}
		accepted.SchemaHash = schema.ComputeHash()
	}
	if err := s.compareTableSizes(ctx, check); err != nil {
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

// compareSchemas requires that schema is that of one of references.
func (s *server) compareSchemas(ctx context.Context, schema format.Schema, references []*pb.ChunkSpec) error {
	var readErr, differenceErr error
	for _, reference := range references {
		identity := objectIdentity{reference.GetUrl(), reference.GetSha256()}
		expected, isCached := s.schemas.Get(identity)
		if !isCached {
			var err error
			if expected, err = s.readSchema(ctx, reference); err != nil {
				if !isUnusableReference(err) {
					// A wrapped error would be taken for a fault of the added object.
					readErr = fmt.Errorf("read the schema of chunk %d:%d: %s", reference.GetStart(), reference.GetEnd(), err.Error())
				}
				continue
			}
			s.schemas.Add(identity, expected)
		}
		difference := schema.DescribeDifference(expected)
		if difference == "" {
			return nil
		}
		differenceErr = cmp.Or(differenceErr, fmt.Errorf("%w from that of chunk %d:%d: %s; to publish it, set AllowSchemaChange (--allow-schema-change)",
			errOtherSchema, reference.GetStart(), reference.GetEnd(), difference))
	}
	return cmp.Or(readErr, differenceErr)
}

func (s *server) readSchema(ctx context.Context, spec *pb.ChunkSpec) (format.Schema, error) {
	object, err := s.openObject(ctx, spec)
	if err != nil {
		return nil, err
	}
	return format.ReadSchema(io.NewSectionReader(object, 0, object.Size), spec.GetFormat())
}
