package gateway

import (
	"context"
	"io"
	"net/http"
	"net/netip"
	"slices"
	"time"

	"github.com/fathom-archive/chunksched/internal/base/memorybudget"
	"github.com/fathom-archive/chunksched/internal/base/runtimetuner"
	"github.com/fathom-archive/chunksched/internal/chunk/format"
	"github.com/fathom-archive/chunksched/internal/chunk/scan"
	"github.com/fathom-archive/chunksched/internal/gateway/admission"
	"github.com/fathom-archive/chunksched/router"
)

// This file answers the rows queries that the gateway computes: with a filter, of a table, or from Parquet.

// problemSeparator precedes the problem document at the end of an aborted scan. JSON text cannot contain it.
const problemSeparator = "\x1e"

var (
	scanScope          = memorybudget.Scope{Description: "scans", Limit: 768 << 20}
	scanReadAheadScope = memorybudget.Scope{Description: "the read-ahead of scans", Limit: 256 << 20}
)

// repeatableCodes are the failures that a resumed scan would meet again.
var repeatableCodes = []code{codeUnknownField, codeWrongType, codeUnknownTable, codeUnsupportedData, codeScanLimit}

func (e *exchange) needsScan() bool {
	return e.parameters.Has(whereParameter) || e.parameters.Has(fieldsParameter) || e.parameters.Has(tableParameter)
}

func (e *exchange) parseFilter() (filter scan.Filter, err error) {
	filter.Conditions, err = scan.ParseConditions(e.parameters[whereParameter])
	if err == nil && e.parameters.Has(fieldsParameter) {
		filter.Fields, err = scan.ParseFields(e.parameters.Get(fieldsParameter))
	}
	if err == nil {
		filter.AllowsUnknownFields, err = e.parseBoolean(allowUnknownFieldsParameter, false)
	}
	return filter, err
}

func (e *exchange) checkScanFormat(chunk *router.Chunk) error {
	switch {
	case e.parameters.Has(tableParameter):
		return checkHasTables(chunk, e.parameters.Get(tableParameter))
	case chunk.Format == format.Zip:
		return newProblem(codeNotRows, "chunk [%d, %d) has several tables: select one with the parameter table", chunk.Start, chunk.End)
	case chunk.Format != format.Parquet:
		if err := router.CheckRowFormat(chunk); err != nil {
			return err
		}
	}
	return router.CheckRoot(chunk)
}

func (e *exchange) scanRows(dataset *router.Dataset, keys keyRange) error {
	filterSize := scan.EstimateFilterMemory(slices.Concat(e.parameters[whereParameter], e.parameters[fieldsParameter])...)
	queuedAt := time.Now()
	if err := e.reserveQueuedBuffer(filterSize); err != nil {
		return err
	}
	defer e.TryResizeBuffer(filterSize, 0)
	filter, err := e.parseFilter()
	if err != nil {
		return err
	}
	var estimatedSize int64
	for chunk := range e.listChunks(dataset, keys) {
		if err := e.checkScanFormat(chunk); err != nil {
			return err
		}
		estimatedSize += estimateRowsSize(chunk, keys)
	}
	e.describeRows()
	if e.request.Method == http.MethodHead {
		return nil
	}
	class := admission.ClassifySize(estimatedSize)
	if err := e.admitRead(class, e.findFirstVersion(dataset, keys)); err != nil {
		return err
	}
	// A selective filter may compute for long before its first byte.
	e.slot.RecordProgress()
	if class == admission.ClassLarge {
		runtimetuner.RequestParallelism()
	}
	keyField, _ := dataset.FindKeyField(e.getSnapshotNumber()) // findDataset has checked it.
	stream := rowStream{exchange: e}
	err = scan.Run(e.request.Context(), scan.Request{
		Resources: scan.Resources{
			Processors: e.server.scanProcessors, Budget: &e.server.memory, MaxCPUTime: e.server.config.MaxScanTime, Client: netip.Addr(e.client).String(),
			RequiredScopes: listScopes(scanScope, e.client), ReadAheadScopes: listScopes(scanReadAheadScope, e.client),
		},
		Filter: filter, From: keys.Start, To: keys.End, KeyField: keyField, QueuedTime: time.Since(queuedAt), Write: stream.sendRows,
		Chunks: func(yield func(scan.Chunk) bool) {
			for chunk := range e.listChunks(dataset, keys) {
				open := func(ctx context.Context) (scan.Source, error) { return e.openScanSource(ctx, chunk) }
				if !yield(scan.Chunk{Start: chunk.Start, End: chunk.End, Open: open}) {
					return
				}
			}
		},
	})
	if err != nil && e.headerSent {
		if failure := convertError(err); slices.Contains(repeatableCodes, failure.Code) {
			// Without a line feed, the answer still ends inside a row.
			document := failure.encode()
			e.stopKeepAlive()
			_ = e.sendBody([]byte(problemSeparator), document[:len(document)-1]) // The abort follows in any case.
		}
	}
	return err
}

// openScanSource is safe for concurrent use. Every byte of the source is proven.
func (e *exchange) openScanSource(ctx context.Context, chunk *router.Chunk) (scan.Source, error) {
	file, err := e.query.NewSectionReader(ctx, chunk)
	switch {
	case err != nil:
		return scan.Source{}, err
	case chunk.Format == format.Parquet:
		return scan.Source{File: file, IsParquet: true}, nil
	case chunk.Format == format.Zip:
		table, err := e.findTable(ctx, chunk, e.parameters.Get(tableParameter))
		if err == nil {
			err = e.verifyTable(ctx, chunk, table)
		}
		return scan.Source{File: table.Open(file), IsParquet: table.Format == format.Parquet}, err
	}
	return scan.Source{File: file, OpenRows: func(ctx context.Context, from, to int64) (io.ReadCloser, error) {
		reader, err := e.query.OpenRows(ctx, chunk, from, to)
		if err != nil {
			return nil, err
		}
		return reader, nil
	}}, nil
}

// sendRows implements scan.Request.Write.
func (s *rowStream) sendRows(rows []byte, isLast bool) error {
	if !isLast {
		return s.sendUntilMidRow(rows)
	}
	if !s.headerSent {
		s.setContentLength(int64(len(s.withheld) + len(rows)))
	}
	return s.sendBytes(rows)
}
