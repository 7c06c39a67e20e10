package gateway

import (
	"context"
	"errors"
	"io"
	"net/http"
	"sync"
	"time"

	"github.com/fathom-archive/chunksched/internal/gateway/admission"
	"github.com/fathom-archive/chunksched/router"
)

// bodyReadTimeout limits the upload of a POST query's body.
const bodyReadTimeout = 30 * time.Second

// bodyReadSize is all that a query allocates for a body that has not arrived.
const bodyReadSize = 4 << 10

// serveEngineQuery concatenates the engines' answers in key order.
func serveEngineQuery(e *exchange) error {
	if err := e.requireChunkedEncoding(); err != nil {
		return err
	}
	request := router.EngineRequest{ContentType: e.request.Header.Get("Content-Type"), Accept: e.request.Header.Get("Accept")}
	isAgreementRequired, err := e.parseBoolean(requireAgreementParameter, true)
	if err != nil {
		return err
	}
	request.SkipAgreement = !isAgreementRequired
	// A worker chooses the Content-Type, so a browser must neither guess one nor run the answer as a page.
	e.writer.Header().Set("X-Content-Type-Options", "nosniff")
	e.writer.Header().Set("Content-Security-Policy", "sandbox")
	e.writer.Header()[provenHeader] = falseValue
	readBody := sync.OnceValues(func() ([]byte, error) { return e.readBody(e.server.config.MaxQueryBodySize) })
	return e.serveKeyRange(func(dataset *router.Dataset, keys keyRange) (err error) {
		// Admission comes first, so that it bounds the memory of the bodies.
		if err := e.admitRead(admission.ClassSmall, e.findFirstVersion(dataset, keys)); err != nil {
			return err
		}
		request.Body, err = readBody()
		if err != nil {
			return err
		}
		// An engine may compute for minutes before its first byte.
		e.slot.RecordProgress()
		if err := e.query.AwaitEngines(e.request.Context(), e.listChunks(dataset, keys), request); err != nil {
			return err
		}
		return e.streamAnswers(dataset, keys, func(ctx context.Context, chunk *router.Chunk) (*router.Reader, error) {
			return e.query.OpenEngine(ctx, chunk, max(keys.Start, chunk.Start), min(keys.End, chunk.End), request)
		})
	})
}

func (e *exchange) readBody(limit int64) ([]byte, error) {
	if e.request.ContentLength > limit {
		return nil, newProblem(codeBodyTooLarge, "the body has %d bytes, above the limit of %d", e.request.ContentLength, limit)
	}
	controller := http.NewResponseController(e.writer)
	_ = controller.SetReadDeadline(time.Now().Add(bodyReadTimeout))
	body := bodyBuffer{exchange: e, limit: int(limit)}
	_, err := io.CopyBuffer(&body, http.MaxBytesReader(e.writer, e.request.Body, limit), make([]byte, bodyReadSize))
	if refusal, isRefused := errors.AsType[*problem](err); isRefused {
		return nil, refusal
	}
	if _, isTooLarge := errors.AsType[*http.MaxBytesError](err); isTooLarge {
		return nil, newProblem(codeBodyTooLarge, "the body exceeds the limit of %d bytes", limit)
	}
	if err != nil {
		return nil, newProblem(codeInvalidBody, "read the body: %v", err)
	}
	// An expired read deadline would cancel the request's context during the answer.
	_ = controller.SetReadDeadline(time.Time{})
	return body.data, nil
}

// bodyBuffer reserves memory as the bytes of a body arrive.
type bodyBuffer struct {
	exchange *exchange
	limit    int
	data     []byte
}

func (b *bodyBuffer) Write(data []byte) (int, error) {
	if size := len(b.data) + len(data); size > cap(b.data) {
		size = max(size, min(2*cap(b.data), b.limit))
		if err := b.exchange.ResizeBuffer(cap(b.data), size); err != nil {
			return 0, err
		}
		b.data = append(make([]byte, 0, size), b.data...)
	}
	b.data = append(b.data, data...)
	return len(data), nil
}
