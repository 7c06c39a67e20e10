package gateway

import (
	"bufio"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"iter"
	"math"
	"net/http"
	"slices"
	"strconv"

	"golang.org/x/sync/errgroup"

	"github.com/fathom-archive/chunksched/internal/chunk/format"
	"github.com/fathom-archive/chunksched/internal/gateway/admission"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
	"github.com/fathom-archive/chunksched/router"
)

const (
	maxPageChunks = 10000
	// listingBufferSize is all the memory that a listing takes, whatever its length.
	listingBufferSize = 32 << 10
	// tableBatchSize is the number of directories that a listing of a table reads at once.
	tableBatchSize = 64
)

type chunkEntry struct {
	Start   int64  `json:"start"`
	End     int64  `json:"end"`
	Version uint64 `json:"version"`
	Size    int64  `json:"size"`
	// Format is unknown while the version has no root.
	Format string `json:"format,omitempty"`
	SHA256 string `json:"sha256,omitempty"`
	URL    string `json:"url"`
	// Replicas includes the holders of Parts.
	Replicas []string    `json:"replicas"`
	Parts    []partEntry `json:"parts,omitempty"`
}

type partEntry struct {
	Start    int64    `json:"start"`
	End      int64    `json:"end"`
	Replicas []string `json:"replicas"`
}

func serveChunks(e *exchange) error {
	limit, err := e.parseLimit()
	if err != nil {
		return err
	}
	position, err := e.pinCursor()
	if err != nil {
		return err
	}
	chunks, isRetained := e.query.Snapshot().ChunksAsOf(position.Snapshot, position.Dataset, position.From, position.To)
	if !isRetained {
		return newProblem(codeCursorExpired, "snapshot %d of the cursor is no longer retained; list again without a cursor", position.Snapshot)
	}
	if err := e.admitQuery(admission.ClassSmall); err != nil {
		return err
	}
	e.setSnapshotHeader(position.Snapshot)
	e.writer.Header().Set("Content-Type", "application/json")
	if e.request.Method == http.MethodHead {
		return nil
	}
	e.isMetadata = true
	datasetURL := e.getDatasetURL(position.Dataset)
	entries := e.listChunkEntries(chunks, datasetURL)
	if e.parameters.Has(tableParameter) {
		entries = e.listTableEntries(chunks, datasetURL, position.Table, limit)
	}
	return e.writeListing(position, entries, limit)
}

func (e *exchange) listChunkEntries(chunks iter.Seq[*router.Chunk], datasetURL string) iter.Seq2[chunkEntry, error] {
	return func(yield func(chunkEntry, error) bool) {
		for chunk := range chunks {
			if !yield(e.newChunkEntry(chunk, datasetURL, ""), nil) {
				return
			}
		}
	}
}

// listTableEntries describes one table of each chunk as a plain file. An entry beyond limit has only its Start.
func (e *exchange) listTableEntries(chunks iter.Seq[*router.Chunk], datasetURL, name string, limit int) iter.Seq2[chunkEntry, error] {
	return func(yield func(chunkEntry, error) bool) {
		var batch []*router.Chunk
		yieldBatch := func() bool {
			entries, err := e.describeTables(batch, datasetURL, name)
			if err != nil {
				yield(chunkEntry{}, err)
				return false
			}
			batch = batch[:0]
			return !slices.ContainsFunc(entries, func(entry chunkEntry) bool { return !yield(entry, nil) })
		}
		chunkCount := 0
		for chunk := range chunks {
			if chunkCount++; chunkCount > limit {
				_ = yieldBatch() && yield(chunkEntry{Start: chunk.Start}, nil)
				return
			}
			if batch = append(batch, chunk); len(batch) == tableBatchSize && !yieldBatch() {
				return
			}
		}
		yieldBatch()
	}
}

// describeTables reads the directories of chunks concurrently.
func (e *exchange) describeTables(chunks []*router.Chunk, datasetURL, name string) ([]chunkEntry, error) {
	entries := make([]chunkEntry, len(chunks))
	group, ctx := errgroup.WithContext(e.request.Context())
	for index, chunk := range chunks {
		group.Go(func() error {
			table, err := e.findTable(ctx, chunk, name)
			entry := e.newChunkEntry(chunk, datasetURL, table.GetFileName())
			entry.Size, entry.Format, entry.SHA256 = table.Size, format.GetName(table.Format), ""
			entries[index] = entry
			return err
		})
	}
	return entries, group.Wait()
}

func (e *exchange) parseLimit() (int, error) {
	if !e.parameters.Has(limitParameter) {
		return math.MaxInt, nil
	}
	text := e.parameters.Get(limitParameter)
	limit, err := strconv.Atoi(text)
	if err != nil || limit < 1 || limit > maxPageChunks {
		return 0, newProblem(codeInvalidParameter, "invalid limit %q: expected 1 to %d", text, maxPageChunks)
	}
	return limit, nil
}

// pinCursor pins a snapshot that is at least as new as the listing, and returns the listing's position.
func (e *exchange) pinCursor() (cursor, error) {
	text, table := e.parameters.Get(cursorParameter), e.parameters.Get(tableParameter)
	if !e.parameters.Has(cursorParameter) {
		request, err := e.pinRangeRequest()
		if err != nil {
			return cursor{}, err
		}
		dataset, keys, err := e.resolveKeyRange(request)
		if err != nil {
			return cursor{}, err
		}
		return cursor{Snapshot: e.getSnapshotNumber(), Dataset: dataset.Name, Table: table, From: keys.Start, To: keys.End, ClusterID: e.server.router.ClusterID()}, nil
	}
	// The cluster ID is known once a snapshot is.
	if err := e.pinSnapshot(0); err != nil {
		return cursor{}, err
	}
	position, err := decodeCursor(text, e.request.PathValue("dataset"), table, e.server.router.ClusterID())
	if err != nil {
		return cursor{}, err
	}
	if exact := e.parameters.Get(snapshotParameter); e.parameters.Has(snapshotParameter) && exact != strconv.FormatUint(position.Snapshot, 10) {
		return cursor{}, newProblem(codeInvalidCursor, "the cursor continues snapshot %d, and the parameter snapshot is %.80q", position.Snapshot, exact)
	}
	if position.Snapshot < e.minSnapshot {
		return cursor{}, newProblem(codeCursorExpired, "snapshot %d of the cursor is below min_snapshot %d; list again without a cursor, or omit min_snapshot", position.Snapshot, e.minSnapshot)
	}
	if err := e.pinSnapshot(position.Snapshot); err != nil {
		return cursor{}, err
	}
	// The dataset existed in the cursor's snapshot, so a later deletion does not end the listing.
	if e.query.Snapshot().Dataset(position.Dataset) == nil {
		_, err = e.findDataset()
	}
	return position, err
}

// writeListing streams one JSON object, so a truncated listing is never valid JSON.
func (e *exchange) writeListing(position cursor, entries iter.Seq2[chunkEntry, error], limit int) error {
	// A bufio.Writer returns its first error from every later call.
	output := bufio.NewWriterSize(e, listingBufferSize)
	staleField := ""
	if e.query.IsStale() { // A reader such as DuckDB sees no response header.
		staleField = `"stale":true,`
	}
	fmt.Fprintf(output, `{"snapshot":%d,%s"chunks":[`, position.Snapshot, staleField)
	chunkCount, cursorField := 0, ""
	for chunk, err := range entries {
		if err != nil {
			return err
		}
		if chunkCount == limit {
			position.From = chunk.Start
			cursorField = fmt.Sprintf(`,"next_cursor":%q`, position.encode())
			break
		}
		entry, err := json.Marshal(chunk)
		if err != nil {
			return err
		}
		if chunkCount > 0 {
			_ = output.WriteByte(',')
		}
		if _, err := output.Write(entry); err != nil {
			return err
		}
		chunkCount++
	}
	fmt.Fprintf(output, "]%s}\n", cursorField)
	if !e.headerSent {
		e.setContentLength(int64(output.Buffered()))
	}
	return output.Flush()
}

// newChunkEntry takes the file name of a table, or "".
func (e *exchange) newChunkEntry(chunk *router.Chunk, datasetURL, fileName string) chunkEntry {
	entry := chunkEntry{
		Start: chunk.Start, End: chunk.End, Version: chunk.Version, Size: chunk.Size,
		URL: e.formatVersionURL(datasetURL, chunk, fileName), Replicas: e.listWorkerNames(chunk.Replicas),
	}
	if chunk.Format != pb.ChunkFormat_CHUNK_FORMAT_UNSPECIFIED {
		entry.Format = format.GetName(chunk.Format)
	}
	if chunk.HasSHA256() {
		entry.SHA256 = hex.EncodeToString(chunk.SHA256[:])
	}
	for _, part := range e.query.Snapshot().Parts(chunk) {
		holders := e.listWorkerNames(part.Replicas)
		entry.Parts, entry.Replicas = append(entry.Parts, partEntry{part.Start, part.End, holders}), append(entry.Replicas, holders...)
	}
	if entry.Parts != nil {
		slices.Sort(entry.Replicas)
		entry.Replicas = slices.Compact(entry.Replicas)
	}
	return entry
}

func (e *exchange) listWorkerNames(ids []uint32) []string {
	names := make([]string, len(ids))
	for index, id := range ids {
		names[index] = e.query.Snapshot().Worker(id).Name
	}
	return names
}
