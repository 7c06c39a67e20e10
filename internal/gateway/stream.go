package gateway

import (
	"context"
	"errors"
	"io"
	"iter"
	"net/http"
	"time"

	"github.com/fathom-archive/chunksched/router"
)

// bodyReadTimeout limits the upload of a POST query's body.
const bodyReadTimeout = 30 * time.Second

var rowsContentType = []string{"application/x-ndjson"}

// requireChunkedEncoding refuses HTTP/1.0, where a body of unknown length ends
// with the connection, so that an aborted answer would look complete.
func (e *exchange) requireChunkedEncoding() error {
	if e.request.ProtoAtLeast(1, 1) {
		return nil
	}
	return newProblem(codeHTTPVersion, "%s cannot signal an incomplete answer: use HTTP/1.1 or later, also between a proxy and the gateway", e.request.Proto)
}

func serveRows(e *exchange) error {
	if err := e.requireChunkedEncoding(); err != nil {
		return err
	}
	return e.serveKeyRange(e.streamRows)
}

func (e *exchange) streamRows(dataset *router.Dataset, keys keyRange) error {
	e.writer.Header()["Content-Type"] = rowsContentType
	if e.request.Method == http.MethodHead {
		return nil
	}
	chunks := e.query.Snapshot().Chunks(dataset.Name, keys.Start, keys.End)
	if err := e.server.gate.CheckAnswerSize(e.client, func() int64 { return estimateRowsSize(chunks, keys) }); err != nil {
		return err
	}
	first := dataset.Lookup(keys.Start)
	isSingleChunk := first != nil && keys.End <= first.End
	readers := router.OpenInOrder(e.request.Context(), chunks,
		func(ctx context.Context, chunk *router.Chunk) (*router.Reader, error) {
			return e.query.OpenRows(ctx, chunk, max(keys.Start, chunk.Start), min(keys.End, chunk.End))
		})
	for reader, err := range readers {
		if err != nil {
			return err
		}
		if isSingleChunk {
			e.setContentLength(reader.Size())
		}
		if err := copyAnswer(e, reader); err != nil {
			return err
		}
	}
	return nil
}

// estimateRowsSize assumes that each chunk's bytes are spread evenly over its keys.
func estimateRowsSize(chunks iter.Seq[*router.Chunk], keys keyRange) (size int64) {
	for chunk := range chunks {
		// The unsigned differences cannot overflow.
		share := float64(uint64(min(keys.End, chunk.End)-max(keys.Start, chunk.Start))) / float64(uint64(chunk.End-chunk.Start))
		size += int64(share * float64(chunk.Size))
	}
	return size
}

// serveEngineQuery concatenates the engines' answers in key order.
func serveEngineQuery(e *exchange) error {
	if err := e.requireChunkedEncoding(); err != nil {
		return err
	}
	body, err := e.readBody()
	if err != nil {
		return err
	}
	request := router.EngineRequest{Body: body, ContentType: e.request.Header.Get("Content-Type"), Accept: e.request.Header.Get("Accept")}
	return e.serveKeyRange(func(dataset *router.Dataset, keys keyRange) error {
		return e.streamEngineAnswers(dataset, keys, request)
	})
}

func (e *exchange) streamEngineAnswers(dataset *router.Dataset, keys keyRange, request router.EngineRequest) error {
	readers := router.OpenInOrder(e.request.Context(), e.query.Snapshot().Chunks(dataset.Name, keys.Start, keys.End),
		func(ctx context.Context, chunk *router.Chunk) (*router.Reader, error) {
			return e.query.OpenEngine(ctx, chunk, max(keys.Start, chunk.Start), min(keys.End, chunk.End), request)
		})
	e.writer.Header().Set("X-Content-Type-Options", "nosniff")
	for reader, err := range readers {
		if err != nil {
			return err
		}
		if contentType := reader.ContentType(); !e.headerSent && contentType != "" {
			e.writer.Header().Set("Content-Type", contentType)
		}
		if err := copyAnswer(e, reader); err != nil {
			return err
		}
	}
	return nil
}

func (e *exchange) readBody() ([]byte, error) {
	limit := e.server.config.MaxQueryBodySize
	if e.request.ContentLength > limit {
		return nil, newProblem(codeBodyTooLarge, "the body has %d bytes, above the limit of %d", e.request.ContentLength, limit)
	}
	controller := http.NewResponseController(e.writer)
	_ = controller.SetReadDeadline(time.Now().Add(bodyReadTimeout))
	body, err := io.ReadAll(http.MaxBytesReader(e.writer, e.request.Body, limit))
	if _, isTooLarge := errors.AsType[*http.MaxBytesError](err); isTooLarge {
		return nil, newProblem(codeBodyTooLarge, "the body exceeds the limit of %d bytes", limit)
	}
	if err != nil {
		return nil, newProblem(codeInvalidBody, "read the body: %v", err)
	}
	// An expired read deadline would cancel the request's context during the answer.
	_ = controller.SetReadDeadline(time.Time{})
	return body, nil
}
