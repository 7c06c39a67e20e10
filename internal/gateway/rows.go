package gateway

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"strconv"

	"github.com/fathom-archive/chunksched/internal/chunk/format"
	"github.com/fathom-archive/chunksched/internal/gateway/admission"
	"github.com/fathom-archive/chunksched/router"
)

var rowsContentType = []string{"application/x-ndjson"}

// endMarker shows that an answer is complete, even through a proxy that ends an aborted one normally.
var endMarker = []byte(problemSeparator + `{"status":200}`)

// progressHeader requests an end marker in any case, and next_key in the markers. Clients of earlier
// releases accept no further member.
const progressHeader = "Chunksched-Progress"

// rowsQuery is a request for rows.
type rowsQuery struct {
	*exchange
	body rowsBody
	// limit is zero if there is none.
	limit           int64
	reportsProgress bool
	isArrow         bool
	// nextKey is that of the end marker, or nil.
	nextKey *int64
	// explanation is nil unless it replaces the rows.
	explanation *explanation
}

func serveRows(e *exchange) error {
	q := &rowsQuery{exchange: e}
	if err := cmp.Or(e.requireChunkedEncoding(), e.parseKeepAliveHeader(), q.parseOptions()); err != nil {
		return err
	}
	switch isFollowed, err := e.parseBoolean(followParameter, false); {
	case err != nil:
		return err
	case isFollowed:
		return q.serveFollowedRows()
	case e.parameters.Has(cursorParameter):
		return newProblem(codeInvalidParameter, "parameter cursor needs follow=true")
	}
	defer e.stopKeepAlive()
	if err := e.serveKeyRange(q.streamRows); err != nil || !e.needsEndMarker || !e.headerSent && !q.reportsProgress {
		return err
	}
	e.stopKeepAlive()
	if q.nextKey != nil {
		return e.sendBody(nil, formatMarker(http.StatusOK, *q.nextKey))
	}
	return e.sendBody(nil, endMarker)
}

func formatMarker(status int, nextKey int64) []byte {
	return fmt.Appendf(nil, `%s{"status":%d,"next_key":%d}`, problemSeparator, status, nextKey)
}

func (q *rowsQuery) parseOptions() (err error) {
	if q.body, err = q.readRowsBody(); err != nil {
		return err
	}
	if text := q.parameters.Get(limitParameter); q.parameters.Has(limitParameter) {
		if q.limit, err = strconv.ParseInt(text, 10, 64); err != nil || q.limit < 1 {
			return newProblem(codeInvalidParameter, "invalid limit %q: expected a positive integer", text)
		}
	}
	if q.isArrow, err = q.parseFormat(); err != nil {
		return err
	}
	explains, err := q.parseBoolean(explainParameter, false)
	if explains {
		q.explanation = &explanation{}
	} else if q.request.Method != http.MethodHead && !q.isArrow {
		q.reportsProgress = q.request.Header.Get(progressHeader) == "true"
		q.needsEndMarker = q.reportsProgress || q.request.Header.Get(endMarkerHeader) == "true"
	}
	return err
}

// announceEndMarker precedes the header of an answer with a body. A Content-Length shows the end as well.
func (e *exchange) announceEndMarker() {
	header := e.writer.Header()
	if e.needsEndMarker = e.needsEndMarker && header["Content-Length"] == nil; e.needsEndMarker {
		header[endMarkerHeader] = trueValue
	}
}

func (q *rowsQuery) streamRows(dataset *router.Dataset, keys keyRange) error {
	e := q.exchange
	// A restart can follow a report of progress.
	if e.headerSent {
		return newProblem(
			codeChunkUnavailable,
			"no replica serves a replaced chunk of the snapshot that the answer has named",
		)
	}
	if q.needsScan() {
		return q.scanRows(dataset, keys)
	}
	var estimatedSize int64
	for chunk := range e.listChunks(dataset, keys) {
		if format.HasSchema(chunk.Format) {
			return q.scanRows(dataset, keys)
		}
		if err := cmp.Or(router.CheckRowFormat(chunk), router.CheckRoot(chunk)); err != nil {
			return err
		}
		estimatedSize += estimateRowsSize(chunk, keys)
	}
	e.describeRows()
	if e.request.Method == http.MethodHead {
		return nil
	}
	if err := e.admitRead(admission.ClassifySize(estimatedSize), e.findFirstVersion(dataset, keys)); err != nil {
		return err
	}
	return e.streamAnswers(dataset, keys, func(ctx context.Context, chunk *router.Chunk) (*router.Reader, error) {
		return e.query.OpenRows(ctx, chunk, max(keys.Start, chunk.Start), min(keys.End, chunk.End))
	})
}

func (e *exchange) describeRows() {
	e.writer.Header()["Content-Type"] = rowsContentType
	e.writer.Header()[provenHeader] = trueValue
}

// estimateRowsSize assumes that the chunk's bytes are spread evenly over its keys.
func estimateRowsSize(chunk *router.Chunk, keys keyRange) int64 {
	// The unsigned differences cannot overflow.
	selectedKeys := uint64(min(keys.End, chunk.End) - max(keys.Start, chunk.Start))
	return int64(float64(selectedKeys) / float64(uint64(chunk.End-chunk.Start)) * float64(chunk.Size))
}
