package gateway

import (
	"context"
	"io"
	"net/http"
	"net/netip"
	"slices"
	"time"

	"github.com/fathom-archive/chunksched/internal/base/runtimetuner"
	"github.com/fathom-archive/chunksched/internal/chunk/format"
	"github.com/fathom-archive/chunksched/internal/chunk/scan"
	"github.com/fathom-archive/chunksched/internal/gateway/admission"
	"github.com/fathom-archive/chunksched/router"
)

// This file answers the rows queries that the gateway computes: with a filter, of a table, or from Parquet.

// problemSeparator precedes the problem document at the end of an aborted scan. JSON text cannot contain it.
const problemSeparator = "\x1e"

// repeatableCodes are the failures that a resumed scan would meet again.
var repeatableCodes = []code{codeUnknownField, codeWrongType, codeUnknownTable, codeUnsupportedData, codeScanLimit}

func (q *rowsQuery) needsScan() bool {
	return slices.ContainsFunc([]string{whereParameter, fieldsParameter, tableParameter, limitParameter}, q.parameters.Has) ||
		q.body.where != nil || q.body.fields != nil || q.reportsProgress || q.explanation != nil || q.isArrow
}

func (q *rowsQuery) estimateFilterMemory() int {
	texts := slices.Concat(q.parameters[whereParameter], q.parameters[fieldsParameter])
	return scan.EstimateFilterMemory(texts...) + q.body.estimateMemory()
}

func (q *rowsQuery) parseFilter() (filter scan.Filter, err error) {
	filter.Conditions, err = scan.ParseConditions(q.parameters[whereParameter])
	if err == nil && q.parameters.Has(fieldsParameter) {
		filter.Fields, err = scan.ParseFields(q.parameters.Get(fieldsParameter))
	}
	if err == nil {
		err = q.body.parseFilter(&filter)
	}
	if err == nil {
		filter.AllowsUnknownFields, err = q.parseBoolean(allowUnknownFieldsParameter, false)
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

func (q *rowsQuery) scanRows(dataset *router.Dataset, keys keyRange) error {
	e := q.exchange
	filterSize, queuedAt := q.estimateFilterMemory(), time.Now()
	if err := e.reserveQueuedBuffer(filterSize); err != nil {
		return err
	}
	defer e.TryResizeBuffer(filterSize, 0)
	filter, err := q.parseFilter()
	if err != nil {
		return err
	}
	var estimatedSize int64
	chunkCount := 0
	for chunk := range e.listChunks(dataset, keys) {
		if err := e.checkScanFormat(chunk); err != nil {
			return err
		}
		estimatedSize, chunkCount = estimatedSize+estimateRowsSize(chunk, keys), chunkCount+1
	}
	if e.describeRows(); q.isArrow {
		e.writer.Header()["Content-Type"] = arrowContentType
	}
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
	if q.explanation != nil {
		q.explanation = &explanation{Snapshot: e.getSnapshotNumber(), Reasons: []string{}}
	}
	request, scanner := q.newScanRequest(dataset, keys, filter, chunkCount)
	request.QueuedTime = time.Since(queuedAt)
	if q.isArrow {
		err = q.runArrowScan(request)
	} else {
		q.setOutput(&request)
		err = scan.Run(e.request.Context(), request)
	}
	if err == nil && q.explanation != nil {
		if scanner != nil {
			q.explanation.Index.RequestCount, q.explanation.Index.Size = scanner.GetTraffic()
		}
		return e.writeJSON(q.explanation)
	}
	if err != nil && e.headerSent && !q.isArrow {
		if failure := convertError(err); slices.Contains(repeatableCodes, failure.Code) {
			// Without a line feed, the answer still ends inside a row.
			document := failure.encode()
			e.stopKeepAlive()
			_ = e.sendBody([]byte(problemSeparator), document[:len(document)-1]) // The abort follows in any case.
		}
	}
	return err
}

// newScanRequest leaves the output unset. It uses no index, and scanner is nil, if chunkCount is zero.
func (q *rowsQuery) newScanRequest(
	dataset *router.Dataset, keys keyRange, filter scan.Filter, chunkCount int,
) (request scan.Request, scanner *router.IndexScanner) {
	e := q.exchange
	keyField, _ := dataset.FindKeyField(e.getSnapshotNumber()) // findDataset has checked it.
	keyField = format.Table{Name: e.parameters.Get(tableParameter)}.GetKeyField(keyField)
	if chunkCount > 0 || q.explanation != nil {
		var err error
		if scanner, err = q.newIndexScanner(dataset, filter, keyField, chunkCount); err != nil {
			q.explanation.recordReason(err)
		}
	}
	request = scan.Request{
		Resources: scan.Resources{
			Processors: e.server.scanProcessors, Budget: &e.server.memory, MaxCPUTime: e.server.config.MaxScanTime, Client: netip.Addr(e.client).String(),
			RequiredScopes: listScopes(e.server.shares.scans, e.client), ReadAheadScopes: listScopes(e.server.shares.scanReadAhead, e.client),
		},
		Filter: filter, From: keys.Start, To: keys.End, KeyField: keyField, Limit: q.limit,
		Chunks: func(yield func(scan.Chunk) bool) {
			for chunk := range e.listChunks(dataset, keys) {
				input := scan.Chunk{
					Start: chunk.Start,
					End:   chunk.End,
					Open: func(ctx context.Context) (scan.Source, error) {
						source, err := e.openScanSource(ctx, chunk)
						if err == nil {
							source = q.explanation.countReads(chunk, source)
						}
						return source, err
					},
				}
				if scanner != nil {
					input.ScanIndex = q.bindIndexScan(scanner, chunk)
				}
				if !yield(input) {
					return
				}
			}
		},
	}
	if scanner != nil {
		request.IndexedChunkCount = chunkCount
	}
	return request, scanner
}

// setOutput sets the members of request that receive the answer.
func (q *rowsQuery) setOutput(request *scan.Request) {
	stream := &rowStream{exchange: q.exchange}
	switch {
	case q.explanation != nil:
		request.Write = q.explanation.countRows
	case !q.reportsProgress:
		request.Write = stream.sendRows
	default:
		// The end marker shows an abort, so no byte is withheld, and a marker with next_key follows a whole row.
		request.Write = func(rows []byte, _ bool) error { return stream.sendBytes(rows) }
		if q.nextKey = nil; request.From < request.To {
			q.nextKey = new(int64)
		}
		if request.NextKey, request.ProgressInterval = q.nextKey, q.keepAlive.interval; request.ProgressInterval > 0 {
			request.ReportProgress = func(nextKey int64) error { return q.sendBody(nil, formatMarker(http.StatusProcessing, nextKey)) }
		}
	}
}

// openScanSource is safe for concurrent use. Every byte of the source is proven.
func (e *exchange) openScanSource(ctx context.Context, chunk *router.Chunk) (scan.Source, error) {
	file, err := e.query.NewSectionReader(ctx, chunk)
	switch {
	case err != nil:
		return scan.Source{}, err
	case chunk.Format == format.Parquet:
		return scan.Source{File: file, IsParquet: true, Footers: footerCache{e.query, chunk, ""}}, nil
	case chunk.Format == format.Zip:
		table, err := e.findTable(ctx, chunk, e.parameters.Get(tableParameter))
		if err == nil {
			err = e.verifyTable(ctx, chunk, table)
		}
		footers := footerCache{e.query, chunk, table.Name}
		return scan.Source{File: table.Open(file), IsParquet: table.Format == format.Parquet, Footers: footers}, err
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
