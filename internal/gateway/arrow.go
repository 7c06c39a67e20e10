package gateway

import (
	"errors"
	"slices"

	"github.com/fathom-archive/chunksched/internal/chunk/arrowstream"
	"github.com/fathom-archive/chunksched/internal/chunk/scan"
)

// This file answers a rows query with format=arrow.

var arrowContentType = []string{arrowstream.ContentType}

func (q *rowsQuery) parseFormat() (isArrow bool, _ error) {
	name := q.parameters.Get(formatParameter)
	if q.parameters.Has(formatParameter) && name != "arrow" && name != "jsonl" {
		return false, newProblem(codeInvalidParameter, "invalid format %.80q: expected jsonl or arrow", name)
	}
	return name == "arrow", nil
}

// runArrowScan replaces setOutput and scan.Run.
func (q *rowsQuery) runArrowScan(request scan.Request) error {
	writer := &arrowstream.Writer{Account: q.exchange}
	defer writer.ReleaseMemory()
	writer.Send = func(data []byte) (err error) {
		if q.keepAlive.marker == nil && q.keepAlive.interval > 0 {
			if q.keepAlive.marker, err = writer.EncodeEmptyBatch(); err != nil {
				return err
			}
		}
		return q.sendBody(nil, data)
	}
	request.Typed, request.ProgressInterval = writer, q.keepAlive.interval
	if request.From < request.To {
		request.NextKey = new(int64)
	}
	if q.explanation != nil {
		writer.Send, request.ProgressInterval = q.explanation.countBytes, 0
	}
	err := scan.Run(q.request.Context(), request)
	q.explanation.update(func() { q.explanation.RowCount = writer.RowCount })
	if err == nil {
		q.stopKeepAlive()
		return writer.Finish(request.NextKey)
	}
	failure, nextKey := convertError(err), (*int64)(nil)
	if change, hasChanged := errors.AsType[*scan.SchemaChangeError](err); hasChanged {
		nextKey = &change.NextKey
		failure = newProblem(codeSchemaChanged, "%v: continue with from=%d", err, change.NextKey)
	} else if !q.headerSent || !slices.Contains(repeatableCodes, failure.Code) {
		return err
	}
	q.stopKeepAlive()
	_ = writer.Abort(nextKey, failure.Status, string(failure.Code), failure.Detail) // The abort follows in any case.
	return failure
}
