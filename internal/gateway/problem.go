package gateway

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"time"

	"github.com/fathom-archive/chunksched/internal/chunk/format"
	"github.com/fathom-archive/chunksched/internal/chunk/scan"
	"github.com/fathom-archive/chunksched/internal/gateway/admission"
	"github.com/fathom-archive/chunksched/router"
)

// maxDetailLength, in characters, keeps a document from multiplying the text of a request.
const maxDetailLength = 4096

// code identifies a kind of failure. The values are part of the API.
type code string

const (
	codeInvalidParameter    code = "invalid_parameter"
	codeInvalidCursor       code = "invalid_cursor"
	codeInvalidBody         code = "invalid_body"
	codeUnknownField        code = "unknown_field"
	codeWrongType           code = "wrong_type"
	codeQueryRejected       code = "query_rejected"
	codeUnknownRoute        code = "unknown_route"
	codeUnknownDataset      code = "unknown_dataset"
	codeUnknownVersion      code = "unknown_version"
	codeUnknownTable        code = "unknown_table"
	codeRangeGap            code = "range_gap"
	codeMethodNotAllowed    code = "method_not_allowed"
	codeVersionExpired      code = "version_expired"
	codeSnapshotExpired     code = "snapshot_expired"
	codeCursorExpired       code = "cursor_expired"
	codeHistoryExpired      code = "history_expired"
	codePreconditionFailed  code = "precondition_failed"
	codeBodyTooLarge        code = "body_too_large"
	codeRangeNotSatisfiable code = "range_not_satisfiable"
	codeNotRows             code = "not_rows"
	codeUnsupportedData     code = "unsupported_data"
	codeNoSchema            code = "no_schema"
	codeSchemaChanged       code = "schema_changed"
	codeScanLimit           code = "scan_limit"
	codeTooManyQueries      code = "too_many_queries"
	codeInternal            code = "internal"
	codeNoEngine            code = "no_engine"
	codeEngineFailed        code = "engine_failed"
	codeNoAgreement         code = "no_agreement"
	codeNotReady            code = "not_ready"
	codeSnapshotBehind      code = "snapshot_behind"
	codeStaleSnapshot       code = "stale_snapshot"
	codeRootUnknown         code = "root_unknown"
	codeChunkUnavailable    code = "chunk_unavailable"
	codeWorkersOverloaded   code = "workers_overloaded"
	codeGatewayOverloaded   code = "gateway_overloaded"
	codeQueryTimeout        code = "query_timeout"
	codeHTTPVersion         code = "http_version_not_supported"

	// These two appear only in metrics.
	codeOK           code = "ok"
	codeClientClosed code = "client_closed"
)

var statusByCode = map[code]int{
	codeInvalidParameter:    http.StatusBadRequest,
	codeInvalidCursor:       http.StatusBadRequest,
	codeInvalidBody:         http.StatusBadRequest,
	codeUnknownField:        http.StatusBadRequest,
	codeWrongType:           http.StatusBadRequest,
	codeQueryRejected:       http.StatusBadRequest,
	codeUnknownRoute:        http.StatusNotFound,
	codeUnknownDataset:      http.StatusNotFound,
	codeUnknownVersion:      http.StatusNotFound,
	codeUnknownTable:        http.StatusNotFound,
	codeRangeGap:            http.StatusNotFound,
	codeMethodNotAllowed:    http.StatusMethodNotAllowed,
	codeVersionExpired:      http.StatusGone,
	codeSnapshotExpired:     http.StatusGone,
	codeCursorExpired:       http.StatusGone,
	codeHistoryExpired:      http.StatusGone,
	codePreconditionFailed:  http.StatusPreconditionFailed,
	codeBodyTooLarge:        http.StatusRequestEntityTooLarge,
	codeRangeNotSatisfiable: http.StatusRequestedRangeNotSatisfiable,
	codeNotRows:             http.StatusUnprocessableEntity,
	codeUnsupportedData:     http.StatusUnprocessableEntity,
	codeNoSchema:            http.StatusUnprocessableEntity,
	codeSchemaChanged:       http.StatusUnprocessableEntity,
	codeScanLimit:           http.StatusUnprocessableEntity,
	codeTooManyQueries:      http.StatusTooManyRequests,
	codeInternal:            http.StatusInternalServerError,
	codeNoEngine:            http.StatusNotImplemented,
	codeEngineFailed:        http.StatusBadGateway,
	codeNoAgreement:         http.StatusBadGateway,
	codeNotReady:            http.StatusServiceUnavailable,
	codeSnapshotBehind:      http.StatusServiceUnavailable,
	codeStaleSnapshot:       http.StatusServiceUnavailable,
	codeRootUnknown:         http.StatusServiceUnavailable,
	codeChunkUnavailable:    http.StatusServiceUnavailable,
	codeWorkersOverloaded:   http.StatusServiceUnavailable,
	codeGatewayOverloaded:   http.StatusServiceUnavailable,
	codeQueryTimeout:        http.StatusGatewayTimeout,
	codeHTTPVersion:         http.StatusHTTPVersionNotSupported,
}

var codeByError = map[error]code{
	router.ErrNotReady:       codeNotReady,
	router.ErrSnapshotBehind: codeSnapshotBehind,
	router.ErrSnapshotLost:   codeSnapshotExpired,
	router.ErrUnavailable:    codeChunkUnavailable,
	router.ErrOverloaded:     codeWorkersOverloaded,
	router.ErrNoRoot:         codeRootUnknown,
	router.ErrNotRows:        codeNotRows,
	router.ErrNoEngine:       codeNoEngine,
	router.ErrEngineFailed:   codeEngineFailed,
	router.ErrNoAgreement:    codeNoAgreement,
	router.ErrRejected:       codeQueryRejected,
	router.ErrQueryTimeout:   codeQueryTimeout,
	scan.ErrSyntax:           codeInvalidParameter,
	scan.ErrUnknownField:     codeUnknownField,
	scan.ErrWrongType:        codeWrongType,
	scan.ErrUnsupported:      codeUnsupportedData,
	scan.ErrNoSchema:         codeNoSchema,
	scan.ErrLimit:            codeScanLimit,
	scan.ErrNoMemory:         codeTooManyQueries,
	format.ErrInvalidZip:     codeUnsupportedData,
	format.ErrInvalidParquet: codeUnsupportedData,
}

// problem is an RFC 9457 document. Its type is "about:blank", so the title is the status text.
type problem struct {
	Type   string `json:"type"`
	Title  string `json:"title"`
	Status int    `json:"status"`
	Code   code   `json:"code"`
	Detail string `json:"detail"`
	// Gap is the first uncovered range, with codeRangeGap.
	Gap *keyRange `json:"gap,omitempty"`
}

func (p *problem) Error() string { return p.Detail }

func newProblem(kind code, format string, arguments ...any) *problem {
	status := statusByCode[kind]
	return &problem{Type: "about:blank", Title: http.StatusText(status), Status: status, Code: kind, Detail: fmt.Sprintf("%.*s", maxDetailLength, fmt.Sprintf(format, arguments...))}
}

// The refusal of an overloaded gateway is built once, because thousands are sent each second.
var (
	overloadProblem  = newProblem(codeGatewayOverloaded, "%v", admission.ErrOverloaded)
	overloadDocument = overloadProblem.encode()
)

func (p *problem) encode() []byte {
	document, _ := json.Marshal(p) // It has only strings and integers.
	return append(document, '\n')
}

func convertError(err error) *problem {
	if errors.Is(err, admission.ErrOverloaded) {
		return overloadProblem
	}
	if known, ok := errors.AsType[*problem](err); ok {
		return known
	}
	if errors.Is(err, router.ErrStale) {
		return newProblem(codeStaleSnapshot, "%v; try another gateway, or set allow_stale=true to accept data that may have been corrected or deleted since", err)
	}
	for cause, kind := range codeByError {
		if errors.Is(err, cause) {
			return newProblem(kind, "%v", err)
		}
	}
	return newProblem(codeInternal, "%v", err)
}

func (p *problem) write(writer http.ResponseWriter) {
	header := writer.Header()
	// The handler may already have described a successful answer.
	for _, name := range []string{"Content-Length", "Etag", provenHeader, workerHeader} {
		delete(header, name)
	}
	if p.Code != codeRangeNotSatisfiable {
		header.Del("Content-Range")
	}
	header.Set("Content-Type", "application/problem+json")
	header.Set("X-Content-Type-Options", "nosniff")
	header["Cache-Control"] = noStoreValue
	if p.Status == http.StatusServiceUnavailable || p.Status == http.StatusTooManyRequests {
		header.Set("Retry-After", "1")
	}
	setWriteDeadline(writer, time.Now().Add(shortResponseTimeout))
	document := overloadDocument
	if p != overloadProblem {
		document = p.encode()
		header.Set("Content-Length", strconv.Itoa(len(document)))
	}
	writer.WriteHeader(p.Status)
	_, _ = writer.Write(document) // It fails only if the client has gone.
}
