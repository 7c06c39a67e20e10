package gateway

import (
	"fmt"
	"net/url"
	"strconv"

	"github.com/fathom-archive/chunksched/router"
)

const (
	defaultPageChunks = 1000
	maxPageChunks     = 10000
	// maxListedRanges bounds the ranges of one dataset in the list of datasets.
	maxListedRanges = 1000
)

type datasetList struct {
	Snapshot uint64         `json:"snapshot"`
	Datasets []datasetEntry `json:"datasets"`
}

type datasetEntry struct {
	Name       string `json:"name"`
	KeyField   string `json:"key_field"`
	Replicas   uint32 `json:"replicas"`
	ChunkCount int    `json:"chunk_count"`
	Size       int64  `json:"size"`
	// Start and End are null if the dataset has no visible chunk.
	Start           *int64     `json:"start"`
	End             *int64     `json:"end"`
	Ranges          []keyRange `json:"ranges"`
	RangesTruncated bool       `json:"ranges_truncated,omitempty"`
}

func serveDatasets(e *exchange) error {
	if err := e.pinSnapshot(0); err != nil {
		return err
	}
	list := datasetList{Snapshot: e.query.Snapshot().Number(), Datasets: []datasetEntry{}}
	for dataset := range e.query.Snapshot().Datasets() {
		entry := datasetEntry{
			Name: dataset.Name, KeyField: dataset.KeyField, Replicas: dataset.Replicas,
			ChunkCount: dataset.ChunkCount(), Size: dataset.Size(), Ranges: []keyRange{},
		}
		if start, end, ok := dataset.Bounds(); ok {
			entry.Start, entry.End = &start, &end
		}
		for start, end := range dataset.Ranges() {
			if entry.RangesTruncated = len(entry.Ranges) == maxListedRanges; entry.RangesTruncated {
				break
			}
			entry.Ranges = append(entry.Ranges, keyRange{start, end})
		}
		list.Datasets = append(list.Datasets, entry)
	}
	return e.writeJSON(list)
}

type chunkPage struct {
	Snapshot   uint64       `json:"snapshot"`
	Chunks     []chunkEntry `json:"chunks"`
	NextCursor string       `json:"next_cursor,omitempty"`
}

type chunkEntry struct {
	Start    int64    `json:"start"`
	End      int64    `json:"end"`
	Version  uint64   `json:"version"`
	Size     int64    `json:"size"`
	URL      string   `json:"url"`
	Replicas []string `json:"replicas"`
}

func serveChunks(e *exchange) error {
	limit := defaultPageChunks
	if text := e.parameters.Get(limitParameter); e.parameters.Has(limitParameter) {
		var err error
		if limit, err = strconv.Atoi(text); err != nil || limit < 1 || limit > maxPageChunks {
			return newProblem(codeInvalidParameter, "invalid limit %q: expected 1 to %d", text, maxPageChunks)
		}
	}
	position, err := e.pinCursor()
	if err != nil {
		return err
	}
	pinned := e.query.Snapshot()
	chunks, ok := pinned.ChunksAsOf(position.Snapshot, position.Dataset, position.From, position.To)
	if !ok {
		return newProblem(codeCursorExpired, "snapshot %d of the cursor is no longer retained; list again without a cursor", position.Snapshot)
	}
	e.setSnapshotHeader(position.Snapshot)
	page := chunkPage{Snapshot: position.Snapshot, Chunks: []chunkEntry{}}
	datasetURL := e.getBaseURL() + "/v1/datasets/" + url.PathEscape(position.Dataset)
	for chunk := range chunks {
		if len(page.Chunks) == limit {
			position.From = chunk.Start
			page.NextCursor = position.encode()
			break
		}
		page.Chunks = append(page.Chunks, newChunkEntry(pinned, chunk, datasetURL))
	}
	return e.writeJSON(page)
}

// pinCursor pins a snapshot that is at least as new as the listing, and returns the listing's position.
func (e *exchange) pinCursor() (cursor, error) {
	text := e.parameters.Get(cursorParameter)
	if text == "" {
		var position cursor
		err := e.serveKeyRange(func(dataset *router.Dataset, keys keyRange) error {
			position = cursor{Snapshot: e.query.Snapshot().Number(), Dataset: dataset.Name, From: keys.Start, To: keys.End}
			return nil
		})
		return position, err
	}
	position, err := decodeCursor(text, e.request.PathValue("dataset"))
	if err != nil {
		return cursor{}, err
	}
	if err := e.pinSnapshot(position.Snapshot); err != nil {
		return cursor{}, err
	}
	_, err = e.findDataset()
	return position, err
}

func (e *exchange) getBaseURL() string {
	switch {
	case e.server.config.PublicURL != "":
		return e.server.config.PublicURL
	case e.request.Host == "":
		// An HTTP/1.0 request may have no Host. It gets relative URLs.
		return ""
	case e.request.TLS != nil:
		return "https://" + e.request.Host
	}
	return "http://" + e.request.Host
}

func newChunkEntry(pinned *router.Snapshot, chunk *router.Chunk, datasetURL string) chunkEntry {
	entry := chunkEntry{
		Start: chunk.Start, End: chunk.End, Version: chunk.Version, Size: chunk.Size, Replicas: make([]string, len(chunk.Replicas)),
		// VisibleFrom lets a gateway that is behind tell a version that it has yet to see from an expired one.
		URL: fmt.Sprintf("%s/snapshots/%d/versions/%d", datasetURL, chunk.VisibleFrom, chunk.Version),
	}
	for index, id := range chunk.Replicas {
		entry.Replicas[index] = pinned.Worker(id).Name
	}
	return entry
}
