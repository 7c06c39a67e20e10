// Package workerapi defines the HTTP interface of a worker's query server, which
// gateways, schedulers and other workers call over mutual TLS.
//
//	GET  /v1/versions/{id}/proof?start=&end=     proof.Encode of the bytes [start, end)
//	GET  /v1/versions/{id}/rows-proof?from=&to=  the input of a rows.Verifier; start is its ResumeOffset
//	GET  /v1/versions/{id}                       the version's bytes; supports HEAD and one Range
//	GET  /v1/versions/{id}/rows?from=&to=        its rows with keys in [from, to), without the first skip bytes
//	POST /v1/versions/{id}/query?from=&to=       the answer of the worker's engine to the request body
//	GET  /healthz                                200, with ContactAgeHeader; the reachability probe
//	GET  /v1/missed-change?snapshot=&nonce=      200, with SignatureHeader if a scheduler proves a later change
//
// The unproven reads serve versions without a root, and callers of feature level 0.
// Each GET has a Content-Length, and gives identical bytes on every replica, so a
// broken read resumes elsewhere. Every row ends with a line feed. A failure after the
// first byte aborts the response. An error has one of the statuses below and a
// plain-text body.
package workerapi

import (
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/fathom-archive/chunksched/internal/protocol/settings"
)

// Paths and query parameters.
const (
	VersionPrefix = "/v1/versions/"
	RowsSuffix    = "/rows"
	QuerySuffix   = "/query"
	ProbePath     = "/healthz"

	MissedChangePath  = "/v1/missed-change"
	SnapshotParameter = "snapshot"
	NonceParameter    = "nonce"

	FromParameter = "from"
	ToParameter   = "to"
	SkipParameter = "skip"
	// KeyFieldParameter is the dataset's key field, in an engine query. The worker passes it to the engine.
	KeyFieldParameter = "key_field"
)

// The media types of bytes and rows.
const (
	BytesContentType = "application/octet-stream"
	RowsContentType  = "application/x-ndjson"
)

// MinPreemptedStall is how long a gateway must have left a response unread before a worker
// that is short of memory may abort it.
const MinPreemptedStall = 2 * time.Second

// MinQueryCapacity is in reads per second, and MinUploadLimit in bytes per second. A worker with
// a lower limit serves practically no read, so it answers audits with StatusLimitTooLow.
const (
	MinQueryCapacity = 0.1
	MinUploadLimit   = 1000.0
)

// ContactAgeHeader is the time since the worker's last heartbeat from a scheduler, in
// the syntax of time.ParseDuration.
const ContactAgeHeader = "Chunksched-Contact-Age"

// SignatureHeader is ProveMissedChangeResponse.signature, in hexadecimal.
const SignatureHeader = "Chunksched-Signature"

// RefuseReplacedHeader carries the StaleQuery of a stale gateway's read.
const RefuseReplacedHeader = "Chunksched-Refuse-Replaced"

// StaleQuery makes a worker answer StatusReplaced for a version that it knows to
// be replaced, if it also knows that the query's snapshot was outside the grace
// window: it had applied a number above Snapshot at least Horizon ago.
type StaleQuery struct {
	Snapshot uint64
	Horizon  time.Duration
	// IsIsolated means that the gateway has been cut off for a grace window, from schedulers that most workers
	// reach, or that have proven a later change. A worker then also refuses if it cannot tell, having
	// had no assignment within Horizon.
	IsIsolated bool
}

// NewStaleQuery describes a query that started queryAge ago. The worker counts
// back from the request's arrival, so the horizon includes the longest transit
// after which the gateway still takes the answer.
func NewStaleQuery(snapshot uint64, current settings.Settings, queryAge time.Duration) StaleQuery {
	return StaleQuery{Snapshot: snapshot, Horizon: queryAge + current.GraceWindow + current.AttemptTimeout()}
}

const (
	staleQueryFormat = "snapshot=%d horizon-ns=%d"
	// Earlier releases ignore isolatedSuffix.
	isolatedSuffix = " isolated"
)

// String returns the value of RefuseReplacedHeader.
func (q StaleQuery) String() string {
	value := fmt.Sprintf(staleQueryFormat, q.Snapshot, q.Horizon)
	if q.IsIsolated {
		value += isolatedSuffix
	}
	return value
}

// ParseStaleQuery is the inverse of String.
func ParseStaleQuery(value string) (StaleQuery, error) {
	query := StaleQuery{IsIsolated: strings.HasSuffix(value, isolatedSuffix)}
	if _, err := fmt.Sscanf(value, staleQueryFormat, &query.Snapshot, &query.Horizon); err != nil {
		return StaleQuery{}, fmt.Errorf("invalid %s header %.100q: %w", RefuseReplacedHeader, value, err)
	}
	return query, nil
}

// Error statuses. The caller tries another replica after each.
const (
	StatusNotHeld    = http.StatusNotFound
	StatusReplaced   = http.StatusGone
	StatusNotRows    = http.StatusUnprocessableEntity
	StatusOverloaded = http.StatusTooManyRequests
	StatusCorrupt    = http.StatusInternalServerError
	StatusNoEngine   = http.StatusNotImplemented
	// StatusLimitTooLow is sent only to schedulers.
	StatusLimitTooLow = http.StatusPreconditionFailed
)

// GetVersionPath returns the path of a version's bytes.
func GetVersionPath(version uint64) string {
	return VersionPrefix + strconv.FormatUint(version, 10)
}

// GetKeyRangePath returns the path and query of an endpoint that takes the keys [from, to).
func GetKeyRangePath(version uint64, suffix string, from, to int64) string {
	return GetVersionPath(version) + suffix + "?" + FromParameter + "=" + strconv.FormatInt(from, 10) + "&" + ToParameter + "=" + strconv.FormatInt(to, 10)
}

// GetMissedChangePath returns the path and query of a gateway's challenge.
func GetMissedChangePath(snapshot, nonce uint64) string {
	return fmt.Sprintf("%s?%s=%d&%s=%d", MissedChangePath, SnapshotParameter, snapshot, NonceParameter, nonce)
}
