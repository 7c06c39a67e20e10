package gateway

import (
	"context"
	"strings"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/fathom-archive/chunksched/internal/chunk/format"
	"github.com/fathom-archive/chunksched/router"
)

// maxCachedDirectories take about 10 MiB with three tables each, and at most 250 MiB.
const maxCachedDirectories = 1 << 15

// directoryCache holds the tables of ZIP chunks by root. The root is a hash of the bytes, so an entry is never out of date.
type directoryCache = lru.Cache[[32]byte, []format.Table]

func newDirectoryCache() *directoryCache {
	cache, _ := lru.New[[32]byte, []format.Table](maxCachedDirectories) // The size is positive.
	return cache
}

// listTables reads the directory of a ZIP chunk from a worker, unless it is cached. It is safe for concurrent use.
func (e *exchange) listTables(ctx context.Context, chunk *router.Chunk) ([]format.Table, error) {
	if tables, isCached := e.server.directories.Get(chunk.Root); isCached {
		return tables, nil
	}
	file, err := e.query.NewSectionReader(ctx, chunk)
	if err != nil {
		return nil, err
	}
	tables, err := format.ListTables(file)
	if err == nil {
		err = format.CheckSingleArchive(file)
	}
	if err == nil {
		e.server.directories.Add(chunk.Root, tables)
	}
	return tables, err
}

// checkHasTables refuses a chunk in which findTable would not look.
func checkHasTables(chunk *router.Chunk, name string) error {
	if err := router.CheckRoot(chunk); err != nil {
		return err
	}
	if chunk.Format != format.Zip {
		return newProblem(codeUnknownTable, "chunk [%d, %d) has no table %.80q: its format is %s, and only zip has tables", chunk.Start, chunk.End, name, format.GetName(chunk.Format))
	}
	return nil
}

// findTable is safe for concurrent use.
func (e *exchange) findTable(ctx context.Context, chunk *router.Chunk, name string) (format.Table, error) {
	if err := checkHasTables(chunk, name); err != nil {
		return format.Table{}, err
	}
	tables, err := e.listTables(ctx, chunk)
	if err != nil {
		return format.Table{}, err
	}
	var names []string
	for _, table := range tables {
		if table.Name == name {
			return table, nil
		}
		names = append(names, table.Name)
	}
	return format.Table{}, newProblem(codeUnknownTable, "chunk [%d, %d) has no table %.80q: expected one of %s", chunk.Start, chunk.End, name, strings.Join(names, ", "))
}
