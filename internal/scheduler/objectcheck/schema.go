package objectcheck

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/fathom-archive/chunksched/internal/chunk/format"
	"github.com/fathom-archive/chunksched/internal/scheduler/objectcore"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

const (
	schemaRemedy = "set AllowSchemaChange (--allow-schema-change)"
	// maxLargeSchemaChecks limits the checks that hold a schema above format.MaxCachedSchemaSize.
	maxLargeSchemaChecks = 4
	// hashRefreshTimeout leaves time for a worker's copy if the origin hangs.
	hashRefreshTimeout = 2 * minCopyHedgeDelay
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

// checkSchema returns the hash of the schema that readSchema returns.
func (c *Checker) checkSchema(ctx context.Context, check *objectcore.TableCheck, readSchema func() (format.Schema, error)) (uint64, error) {
	schema, err := readSchema()
	if err == nil && schema.EstimateSize() > format.MaxCachedSchemaSize {
		if !c.largeSchemaChecks.TryAcquire(1) {
			// The wait must not hold the schema, so it is read again.
			if err := c.largeSchemaChecks.Acquire(ctx, 1); err != nil {
				return 0, err
			}
			schema, err = readSchema()
		}
		defer c.largeSchemaChecks.Release(1)
	}
	if err != nil {
		return 0, err
	}
	hash := schema.ComputeHash()
	if check.StatedSchemaHash != 0 && check.StatedSchemaHash != hash && check.StatedSchemaHash != schema.ComputeHashWithoutDurations() {
		return 0, fmt.Errorf("%w: its schema_hash is that of another schema; omit it, or run `chunk manifest` again", errOtherContents)
	}
	if check.ComparesSchema {
		err = c.compareSchemas(ctx, schema, hash, check)
	}
	return hash, err
}

func newSchemaError(reference objectcore.Reference, difference string) error {
	return fmt.Errorf("%w from that of chunk %d:%d: %s; to publish it, %s", errOtherSchema, reference.Spec.GetStart(), reference.Spec.GetEnd(), difference, schemaRemedy)
}

// compareSchemas applies the rule of catalog.SchemaReferences. A reference whose stored hash is hash need not be readable.
func (c *Checker) compareSchemas(ctx context.Context, schema format.Schema, hash uint64, check *objectcore.TableCheck) error {
	hasHash := func(reference objectcore.Reference) bool {
		// Without its object, only the hash of v0.4.0 may describe a reference.
		return reference.SchemaHash == hash || reference.HasWrongObject && schema.HasInt128() && reference.SchemaHash == schema.ComputeHashWithoutDurations()
	}
	references := slices.Concat(check.RemovedSchemas, check.NeighborSchemas)
	for index := range references {
		// A reference with tables has a hash of this release.
		if references[index].SchemaHash == hash && !references[index].IsPending && len(references[index].Spec.GetTables()) == 0 {
			references[index].SchemaHash = c.refreshSchemaHash(ctx, references[index])
		}
	}
	isMatched := slices.ContainsFunc(references, hasHash)
	var readErr, differenceErr error
	for index, reference := range references {
		isRemoved := index < len(check.RemovedSchemas)
		if hasHash(reference) || isMatched && !isRemoved {
			continue
		}
		expected, err := c.readReferenceSchema(ctx, reference)
		if err != nil && isRemoved {
			return err
		}
		if readErr = cmp.Or(readErr, err); expected == nil || isUntypedEmptyBatch(reference.Spec, expected) {
			continue
		}
		if loss := schema.DescribeLoss(expected); loss != "" && isRemoved {
			return newSchemaError(reference, loss)
		}
		if difference := schema.DescribeDifference(expected); difference != "" {
			differenceErr = cmp.Or(differenceErr, newSchemaError(reference, difference))
		} else {
			isMatched = true
		}
	}
	if isMatched {
		return nil
	}
	return cmp.Or(readErr, differenceErr)
}

// isUntypedEmptyBatch reports whether a chunk has neither a row nor a column with a type, as a
// writer without a schema produces for an empty batch. It then says nothing about the dataset's columns.
func isUntypedEmptyBatch(chunk *pb.ChunkSpec, schema format.Schema) bool {
	for _, columnType := range schema {
		if columnType != "NULL" {
			return false
		}
	}
	return len(chunk.GetTables()) > 0 && !format.HasRows(chunk.GetTables())
}

// refreshSchemaHash returns the present hash of a reference, or else the stored one. v0.4.0 hashed
// a duration as INT64 and an integer of 128 bits as plain bytes, and the catalog does not record the release.
func (c *Checker) refreshSchemaHash(ctx context.Context, reference objectcore.Reference) uint64 {
	ctx, cancel := context.WithTimeout(ctx, hashRefreshTimeout)
	defer cancel()
	if schema, _ := c.readReferenceSchema(ctx, reference); schema != nil && schema.ComputeHashWithoutDurations() == reference.SchemaHash {
		return schema.ComputeHash()
	}
	return reference.SchemaHash
}

// readReferenceSchema returns nil for a chunk that never had a schema. Any error is a *referenceError.
func (c *Checker) readReferenceSchema(ctx context.Context, reference objectcore.Reference) (format.Schema, error) {
	identity := objectIdentity{reference.Spec.GetUrl(), reference.Spec.GetSha256()}
	if schema, isCached := c.schemas.Get(identity); isCached {
		return schema, nil
	}
	first := originFirst
	if reference.SchemaHash == 0 && !reference.IsPending {
		// Without a stored hash, only a read of the whole object verifies the origin's footer.
		first = copiesFirst
	}
	schema, err := readReference(ctx, c, reference, first, schemaRemedy, format.ReadSchema, func(schema format.Schema) error {
		return verifyOriginSchema(reference, schema)
	})
	if schema != nil && schema.EstimateSize() <= format.MaxCachedSchemaSize {
		c.schemas.Add(identity, schema)
	}
	return schema, err
}

// verifyOriginSchema fails if schema, which the origin has for reference, is that of an overwritten object.
func verifyOriginSchema(reference objectcore.Reference, schema format.Schema) error {
	// A pending chunk's own check verifies its object, and its hash may be only the publisher's statement.
	if stored := reference.SchemaHash; !reference.IsPending && stored != schema.ComputeHash() && stored != schema.ComputeHashWithoutDurations() {
		return fmt.Errorf("%w: its schema differs from the published one", errOtherContents)
	}
	return nil
}

// CheckDescription applies the guards of check to a chunk that is not yet in the origin.
func (c *Checker) CheckDescription(ctx context.Context, check objectcore.Check, description *pb.TableDescription) error {
	schema := format.Schema(description.GetColumns())
	if schema.EstimateSize() > format.MaxSchemaSize || max(len(description.GetTableSizes()), len(description.GetJsonRowCounts())) > format.MaxTableCount {
		return fmt.Errorf("%w: its description exceeds %d MiB of columns, or %d tables", errOtherContents, format.MaxSchemaSize>>20, format.MaxTableCount)
	}
	if format.HasSchema(check.Spec.GetFormat()) {
		if _, err := c.checkSchema(ctx, check.Tables, func() (format.Schema, error) { return schema, nil }); err != nil {
			return err
		}
	}
	if len(check.Spec.GetTables()) == 0 {
		check.Spec.Tables = convertDescription(description)
	}
	if len(check.Spec.GetTables()) == 0 {
		return nil
	}
	return c.compareTables(ctx, check, nil)
}

// convertDescription returns the tables that a client of v0.5.0 has described.
func convertDescription(description *pb.TableDescription) (tables []*pb.TableSummary) {
	sizes, jsonRowCounts := description.GetTableSizes(), description.GetJsonRowCounts()
	if len(sizes) == 0 {
		sizes = jsonRowCounts
	}
	for fileName, size := range sizes {
		table := format.Table{Name: strings.TrimSuffix(fileName, path.Ext(fileName)), Format: format.GetByExtension(fileName), Size: size}
		if table.Format == format.JSONLines {
			size = jsonRowCounts[fileName]
		}
		tables = append(tables, table.Summarize(size))
	}
	return tables
}
