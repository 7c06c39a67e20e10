package gateway

import (
	"cmp"
	"context"
	"net/http"

	"github.com/fathom-archive/chunksched/internal/chunk/format"
	"github.com/fathom-archive/chunksched/internal/gateway/admission"
	"github.com/fathom-archive/chunksched/router"
)

var rowsContentType = []string{"application/x-ndjson"}

// endMarker shows that an answer is complete, even through a proxy that ends an aborted one normally.
var endMarker = []byte(problemSeparator + `{"status":200}`)

func serveRows(e *exchange) error {
	if err := cmp.Or(e.requireChunkedEncoding(), e.parseKeepAliveHeader()); err != nil {
		return err
	}
	defer e.stopKeepAlive()
	e.needsEndMarker = e.request.Header.Get(endMarkerHeader) == "true"
	if err := e.serveKeyRange(e.streamRows); err != nil || !e.headerSent || !e.needsEndMarker {
		return err
	}
	e.stopKeepAlive()
	return e.sendBody(nil, endMarker)
}

// announceEndMarker precedes the header of an answer with a body. A Content-Length shows the end as well.
func (e *exchange) announceEndMarker() {
	header := e.writer.Header()
	if e.needsEndMarker = e.needsEndMarker && header["Content-Length"] == nil; e.needsEndMarker {
		header[endMarkerHeader] = trueValue
	}
}

func (e *exchange) streamRows(dataset *router.Dataset, keys keyRange) error {
	if e.needsScan() {
		return e.scanRows(dataset, keys)
	}
	var estimatedSize int64
	for chunk := range e.listChunks(dataset, keys) {
		if format.HasSchema(chunk.Format) {
			return e.scanRows(dataset, keys)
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
