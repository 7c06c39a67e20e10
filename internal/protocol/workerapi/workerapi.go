// Package workerapi defines the HTTP interface of a worker's query server, which
// gateways, schedulers and other workers call over mutual TLS.
//
//	GET  /v1/versions/{id}/proof?start=&end=     proof.Encode of the bytes [start, end)
//	GET  /v1/versions/{id}/rows-proof?from=&to=  the input of a rows.Verifier; start is its ResumeOffset
//	GET  /v1/versions/{id}                       the version's bytes, for a peer that checks their SHA-256; supports HEAD and one Range
//	GET  /v1/versions/{id}/checksum?start=&end=  the big-endian CRC-32 of the bytes [start, end), which continues that in seed
//	GET  /v1/versions/{id}/row-counts            an encoded pb.CountRowsResponse
//	POST /v1/versions/{id}/query?from=&to=       the answer of the worker's engine to the request body
//	POST /v1/scans?targets=                      a pb.ScanAnswer for each target, to the pb.ScanRequest in the body
//	GET  /v1/inventory                           the IDs of the held versions, 8 big-endian bytes each
//	GET  /healthz                                200; the reachability probe
//
// Each GET of a version has a Content-Length, and gives identical bytes on every replica, so a
// broken read resumes elsewhere. A failure after the
// first byte aborts the response. An error has one of the statuses below and a
// plain-text body.
package workerapi

import (
	"net/http"
	"strconv"
	"time"
)

// Paths and query parameters.
const (
	VersionPrefix   = "/v1/versions/"
	ProofSuffix     = "/proof"
	RowsProofSuffix = "/rows-proof"
	ChecksumSuffix  = "/checksum"
	QuerySuffix     = "/query"
	InventoryPath   = "/v1/inventory"
	ProbePath       = "/healthz"
	// A probe with PaddingField gets a body of PaddingSize bytes, which a link that drops large packets does not deliver.
	PaddingField = "Chunksched-Padding"
	PaddingSize  = 2 << 10

	StartParameter = "start"
	EndParameter   = "end"
	SeedParameter  = "seed"
	FromParameter  = "from"
	ToParameter    = "to"
	// RedirectParameter is Request.MayRedirect.
	RedirectParameter = "redirect"
	// KeyFieldParameter is the dataset's key field, in an engine query. The worker passes it to the engine.
	KeyFieldParameter = "key_field"
)

// The media types of bytes and rows.
const (
	BytesContentType = "application/octet-stream"
	RowsContentType  = "application/x-ndjson"
)

// LastingIdleTimeout is how long a gateway keeps its last idle connection of each kind. A worker allows more.
const LastingIdleTimeout = 30 * time.Minute

// MinPreemptedStall is how long a gateway must have left a response unread before a worker
// that is short of memory may abort it.
const MinPreemptedStall = 2 * time.Second

// ExpiredLeaseField marks the reads of a gateway of v0.3.0 whose snapshot is older than grace_window. That release has
// no lease, and would serve replaced rows after the schedulers have refused it. It reports 410 as stale_snapshot.
const ExpiredLeaseField = "Chunksched-Refuse-Replaced"

// CopyReadField marks a scheduler's read that is no audit. The worker limits it like an upload to another worker.
const CopyReadField = "Chunksched-Copy-Read"

// Error statuses. The caller tries another replica after each.
const (
	StatusNotHeld    = http.StatusNotFound
	StatusNotRows    = http.StatusUnprocessableEntity
	StatusOverloaded = http.StatusTooManyRequests
	StatusCorrupt    = http.StatusInternalServerError
	StatusNoEngine   = http.StatusNotImplemented
)

// StatusRedirected means that another gateway has just requested the same proof, so the caller should ask its owner.
const StatusRedirected = http.StatusMisdirectedRequest

// GetVersionPath returns the path of a version's bytes.
func GetVersionPath(version uint64) string {
	return VersionPrefix + strconv.FormatUint(version, 10)
}

// GetKeyRangePath returns the path and query of an endpoint that takes the keys [from, to).
func GetKeyRangePath(version uint64, suffix string, from, to int64) string {
	return GetVersionPath(version) + suffix + "?" + FromParameter + "=" + strconv.FormatInt(from, 10) + "&" + ToParameter + "=" + strconv.FormatInt(to, 10)
}
