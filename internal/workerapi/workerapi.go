// Package workerapi defines the HTTP interface of a worker's query server, which
// gateways, schedulers and other workers call over mutual TLS.
//
//	GET  /v1/versions/{id}                  the version's bytes; supports HEAD and one Range
//	GET  /v1/versions/{id}/rows?from=&to=   its rows with keys in [from, to), without the first skip bytes
//	POST /v1/versions/{id}/query?from=&to=  the answer of the worker's engine to the request body
//	GET  /healthz                           200; the reachability probe
//
// The first two have a Content-Length, and give identical bytes on every replica,
// so a broken read resumes elsewhere at the same offset. Every row ends with a
// line feed. A failure after the first byte aborts the response. An error has one
// of the statuses below and a plain-text body.
package workerapi

import (
	"net/http"
	"strconv"
)

// Paths and query parameters.
const (
	VersionPrefix = "/v1/versions/"
	RowsSuffix    = "/rows"
	QuerySuffix   = "/query"
	ProbePath     = "/healthz"

	FromParameter = "from"
	ToParameter   = "to"
	SkipParameter = "skip"
)

// RefuseReplacedHeader with the value "true" makes the worker answer
// StatusReplaced for a version that it knows to be replaced. A stale gateway sends it.
const RefuseReplacedHeader = "Chunksched-Refuse-Replaced"

// Error statuses. The caller tries another replica after any status but
// StatusReplaced, StatusNotRows and 400.
const (
	StatusNotHeld    = http.StatusNotFound
	StatusReplaced   = http.StatusGone
	StatusNotRows    = http.StatusUnprocessableEntity
	StatusOverloaded = http.StatusTooManyRequests
	StatusCorrupt    = http.StatusInternalServerError
	StatusNoEngine   = http.StatusNotImplemented
)

// GetVersionPath returns the path of a version's bytes.
func GetVersionPath(version uint64) string {
	return VersionPrefix + strconv.FormatUint(version, 10)
}
