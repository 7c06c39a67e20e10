package gateway

import (
	"context"
	"io"
	"sync"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/fathom-archive/chunksched/internal/chunk/format"
	"github.com/fathom-archive/chunksched/internal/gateway/admission"
	"github.com/fathom-archive/chunksched/router"
)

const (
	// maxCachedSchemas is the number of datasets for whose last chunk the cache has room.
	maxCachedSchemas = 1024
	// schemaMemoryFactor times a schema's size covers its map, and the buffers of its encoding.
	schemaMemoryFactor = 4
)

// datasetDescription has the head of a dataset, and the schema of its last chunk.
type datasetDescription struct {
	Snapshot uint64 `json:"snapshot"`
	datasetEntry
	*chunkSchema
}

type chunkSchema struct {
	Format string `json:"format,omitempty"`
	// Columns belongs to Parquet, and Tables to the format zip.
	Columns format.Schema           `json:"columns,omitempty"`
	Tables  map[string]*chunkSchema `json:"tables,omitempty"`
}

// schemaKey has the SHA-256, because the root of a chunk in parts is unconfirmed and may be that of another chunk.
type schemaKey struct {
	root, sha256 [32]byte
	format       string
}

type schemaCache = lru.Cache[schemaKey, *chunkSchema]

func newSchemaCache() *schemaCache {
	cache, _ := lru.New[schemaKey, *chunkSchema](maxCachedSchemas) // The size is positive.
	return cache
}

// schemaReadLocks keeps one dataset from taking all memory for footers.
type schemaReadLocks = readLocks[schemaKey]

// readLocks admits one read for each key at a time.
type readLocks[Key comparable] struct{ byKey sync.Map }

func (l *readLocks[Key]) lockKey(ctx context.Context, key Key) (unlock func(), err error) {
	unlocked := make(chan struct{})
	for {
		holder, isLocked := l.byKey.LoadOrStore(key, unlocked)
		if !isLocked {
			return func() { l.byKey.Delete(key); close(unlocked) }, nil
		}
		select {
		case <-holder.(chan struct{}):
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

func serveDataset(e *exchange) error {
	dataset, err := e.pinDataset(0)
	if err != nil {
		return err
	}
	if err := e.admitQuery(admission.ClassSmall); err != nil {
		return err
	}
	description := datasetDescription{Snapshot: e.query.Snapshot().Number(), datasetEntry: newDatasetEntry(dataset)}
	if end := description.End; end != nil {
		if description.chunkSchema, err = e.describeSchema(dataset.Lookup(*end - 1)); err != nil {
			return err
		}
	}
	return e.writeJSON(description)
}

// describeSchema returns nil while the chunk's format is unknown.
func (e *exchange) describeSchema(chunk *router.Chunk) (*chunkSchema, error) {
	described := &chunkSchema{Format: format.GetName(chunk.Format)}
	key := schemaKey{chunk.Root, chunk.SHA256, described.Format}
	switch cached, isCached := e.server.schemas.Get(key); {
	case isCached:
		return cached, nil
	case chunk.Format == format.Unspecified:
		return nil, nil
	case !format.HasSchema(chunk.Format):
		return described, nil
	}
	ctx, cancel := context.WithDeadline(e.request.Context(), e.query.Deadline())
	defer cancel()
	unlock, err := e.server.schemaReads.lockKey(ctx, key)
	if err != nil {
		return nil, newProblem(codeQueryTimeout, "earlier reads of the schema of version %d took all of max_query_duration", chunk.Version)
	}
	defer unlock()
	if cached, isCached := e.server.schemas.Get(key); isCached {
		return cached, nil
	}
	file, err := e.query.NewSectionReader(e.request.Context(), chunk)
	if err != nil {
		return nil, err
	}
	if chunk.Format == format.Parquet {
		described.Columns, err = e.readColumns(file)
	} else {
		described.Tables, err = e.describeTableSchemas(chunk, file)
	}
	size := described.Columns.EstimateSize()
	for _, table := range described.Tables {
		size += table.Columns.EstimateSize()
	}
	if err == nil && size <= format.MaxCachedSchemaSize {
		e.server.schemas.Add(key, described)
	}
	return described, err
}

// readColumns does not wait for memory, because a waiting request would hold its schema outside the budget.
func (e *exchange) readColumns(file *io.SectionReader) (format.Schema, error) {
	columns, err := format.ReadSchema(file, format.Parquet)
	if size := columns.EstimateSize(); size > format.MaxCachedSchemaSize && !e.TryResizeBuffer(0, schemaMemoryFactor*size) {
		return nil, newMemoryProblem(e.server.shares.buffers)
	}
	return columns, err
}

func (e *exchange) describeTableSchemas(chunk *router.Chunk, file *io.SectionReader) (map[string]*chunkSchema, error) {
	tables, err := e.listTables(e.request.Context(), chunk)
	schemas := map[string]*chunkSchema{}
	for _, table := range tables {
		schemas[table.Name] = &chunkSchema{Format: format.GetName(table.Format)}
		if table.Format == format.Parquet && err == nil {
			schemas[table.Name].Columns, err = e.readColumns(table.Open(file))
		}
	}
	return schemas, err
}
