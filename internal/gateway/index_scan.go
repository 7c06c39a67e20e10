package gateway

import (
	"context"
	"errors"
	"fmt"

	"github.com/fathom-archive/chunksched/internal/chunk/indexscan"
	"github.com/fathom-archive/chunksched/internal/chunk/scan"
	"github.com/fathom-archive/chunksched/router"
)

// This file lets workers answer a filter from the indexes that the dataset declares.

// newIndexScanner fails with scan.ErrNeedsPages unless the declared indexes cover the filter. A
// chunk may still lack them, or have others, which its holder then proves.
func (q *rowsQuery) newIndexScanner(
	dataset *router.Dataset,
	filter scan.Filter,
	keyField string,
	chunkCount int,
) (*router.IndexScanner, error) {
	table := q.parameters.Get(tableParameter)
	fields, err := indexscan.ParseFields(indexscan.FindIndexes(dataset.Indexes, table))
	if err != nil || !filter.IsCoveredBy(fields) {
		return nil, errNoIndex
	}
	return q.query.NewIndexScanner(indexscan.NewQuery(table, keyField, filter), chunkCount)
}

var errNoIndex = fmt.Errorf("%w: the dataset declares no index of a field with a list of values", scan.ErrNeedsPages)

// bindIndexScan returns the scan.Chunk.ScanIndex of a chunk.
func (q *rowsQuery) bindIndexScan(scanner *router.IndexScanner, chunk *router.Chunk) scan.IndexFunc {
	return func(ctx context.Context, request scan.IndexRequest) (scan.IndexAnswer, error) {
		answer, err := scanner.ScanChunk(ctx, chunk, request)
		switch server := q.server; {
		case answer.Plan != nil:
			server.metrics.indexScans.Inc()
			q.explanation.recordIndexScan(chunk)
		case errors.Is(err, router.ErrIndexDeclined):
			server.metrics.ignoredIndexes.Inc()
			server.ignoredIndexLog.Do(
				func() { server.config.Logger.Warn("an index is ignored, and may be wrong", "error", err) },
			)
			fallthrough
		case errors.Is(err, scan.ErrNeedsPages):
			q.explanation.recordReason(err)
		}
		return answer, err
	}
}
