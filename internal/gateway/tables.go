package gateway

import (
	"cmp"
	"context"
	"errors"
	"io"
	"strings"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/fathom-archive/chunksched/internal/chunk/format"
	"github.com/fathom-archive/chunksched/internal/routing/blockcache"
	"github.com/fathom-archive/chunksched/router"
)

// maxCachedChecksums take about 7 MiB.
const maxCachedChecksums = 1 << 15

// directoryCacheSize holds about 25,000 directories of three tables. They are apart from the blocks, because each read
// of a table needs its directory, also without that cache.
const directoryCacheSize = 32 << 20

func getDirectoryKey(chunk *router.Chunk) blockcache.ValueKey {
	return blockcache.ValueKey{Version: chunk.Version, Root: chunk.Root}
}

// maxDownloadedTableSize is the largest table that a gateway reads whole at once, which takes about
// as long as one range. For a larger one, it first asks the workers for the CRC-32.
const maxDownloadedTableSize = 1 << 20

// tableIdentity has the SHA-256 for the reason that schemaKey has it.
type tableIdentity struct {
	root, sha256 [32]byte
	offset, size int64
}

// verifiedTableSet lets all requests for a table share one check of its checksum.
type verifiedTableSet struct {
	// checksums also has those of prefixes, so that the next request continues an interrupted read.
	checksums *lru.Cache[tableIdentity, format.RunningChecksum]
	reads     readLocks[tableIdentity]
}

func newVerifiedTableSet() *verifiedTableSet {
	checksums, _ := lru.New[tableIdentity, format.RunningChecksum](maxCachedChecksums) // The size is positive.
	return &verifiedTableSet{checksums: checksums}
}

// verifyTable repeats a check that v0.4.0 did not make at the publication. It is safe for concurrent use.
func (e *exchange) verifyTable(ctx context.Context, chunk *router.Chunk, table format.Table) error {
	tables, identity := e.server.verifiedTables, tableIdentity{chunk.Root, chunk.SHA256, table.Offset, table.Size}
	if table.Checksum == 0 || table.Size == 0 {
		return nil
	}
	if checksum, _ := tables.checksums.Get(identity); checksum.Size == table.Size {
		return table.CompareChecksum(checksum.Value)
	}
	lockContext, cancel := context.WithDeadline(ctx, e.query.Deadline())
	defer cancel()
	unlock, err := tables.reads.lockKey(lockContext, identity)
	if err != nil {
		return cmp.Or[error](ctx.Err(), newProblem(codeQueryTimeout, "earlier reads of table %q of version %d took all of max_query_duration", table.Name, chunk.Version))
	}
	defer unlock()
	checksum, _ := tables.checksums.Get(identity)
	if checksum.Size == 0 && table.Size > maxDownloadedTableSize {
		// A worker's statement has no proof, so only the gateway's own read can refuse a table.
		stated, err := e.query.FetchChecksum(lockContext, chunk, table.Offset, table.Size)
		for errors.Is(err, router.ErrOverloaded) {
			// A download would add to the load of the same workers. Each call has lasted until its timeout.
			if lockContext.Err() != nil {
				return err
			}
			stated, err = e.query.FetchChecksum(lockContext, chunk, table.Offset, table.Size)
		}
		if err == nil && stated == table.Checksum {
			checksum = format.RunningChecksum{Value: stated, Size: table.Size}
		}
	}
	defer func() { tables.checksums.Add(identity, checksum) }()
	if checksum.Size < table.Size {
		content, err := e.query.OpenBytes(ctx, chunk, table.Offset+checksum.Size, table.Size-checksum.Size)
		if err != nil {
			return err
		}
		defer content.Close()
		if _, err := io.Copy(&checksum, content); err != nil {
			return err
		}
	}
	return table.CompareChecksum(checksum.Value)
}

// listTables reads the directory of a ZIP chunk from a worker, unless it is cached. It is safe for concurrent use.
func (e *exchange) listTables(ctx context.Context, chunk *router.Chunk) ([]format.Table, error) {
	if tables, isCached := e.server.directories.GetValue(getDirectoryKey(chunk)).([]format.Table); isCached {
		return tables, nil
	}
	file, err := e.query.NewSectionReader(ctx, chunk)
	if err != nil {
		return nil, err
	}
	tables, err := format.ListPublishedTables(file)
	if err == nil {
		const maxTableEntrySize = 256
		e.server.directories.AddValue(getDirectoryKey(chunk), tables, int64(cap(tables))*maxTableEntrySize)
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
