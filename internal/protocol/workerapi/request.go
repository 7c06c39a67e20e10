package workerapi

import (
	"fmt"
	"math"
	"net/http"
	"net/url"
	"strconv"
	"strings"

	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// RequestKind selects an operation of the query server. Zero is invalid.
type RequestKind uint8

// Package frames carries only the first two, whose values are part of its wire format.
const (
	BytesProof RequestKind = iota + 1
	RowsProof
	// PlainBytes takes its range from the header Range, whose meaning depends on the version's size.
	PlainBytes
	Checksum
	EngineQuery
	Inventory
	Scan
	// RowCounts answers with an encoded pb.CountRowsResponse, which has no proof.
	RowCounts
)

// Request is a call of a worker's query server, independent of its transport. GetPath and
// DecodeRequest are its codec for HTTP, and package frames has the other one.
type Request struct {
	Kind    RequestKind
	Version uint64
	// [From, To) are byte offsets for BytesProof and Checksum, and keys for RowsProof and EngineQuery.
	From, To int64
	// ResumeOffset is that of a rows.Query.
	ResumeOffset int64
	// MayRedirect lets the worker answer a proof that is not resumed with StatusRedirected.
	MayRedirect bool
	// Seed is the CRC-32 that a Checksum continues.
	Seed uint32
	// KeyField is that of an EngineQuery.
	KeyField string
	// Targets are those of a Scan.
	Targets []*pb.ScanTarget
}

// route describes the URL of a RequestKind.
type route struct {
	// path follows that of the version, unless hasNoVersion.
	path         string
	hasNoVersion bool
	method       string
	// fromName and toName are the parameters of From and To, or empty.
	fromName, toName string
}

var routes = [...]route{
	BytesProof:  {ProofSuffix, false, http.MethodGet, StartParameter, EndParameter},
	RowsProof:   {RowsProofSuffix, false, http.MethodGet, FromParameter, ToParameter},
	PlainBytes:  {"", false, http.MethodGet, "", ""},
	Checksum:    {ChecksumSuffix, false, http.MethodGet, StartParameter, EndParameter},
	EngineQuery: {QuerySuffix, false, http.MethodPost, FromParameter, ToParameter},
	Inventory:   {InventoryPath, true, http.MethodGet, "", ""},
	RowCounts:   {"/row-counts", false, http.MethodGet, "", ""},
	Scan:        {ScanPath, true, http.MethodPost, "", ""},
}

// GetPath returns the path and query of the request over HTTP.
func (r Request) GetPath() string {
	route := routes[r.Kind]
	path := route.path
	if !route.hasNoVersion {
		path = GetVersionPath(r.Version) + path
	}
	if route.fromName != "" {
		path += "?" + route.fromName + "=" + strconv.FormatInt(
			r.From,
			10,
		) + "&" + route.toName + "=" + strconv.FormatInt(
			r.To,
			10,
		)
	}
	switch {
	case r.MayRedirect:
		return path + "&" + RedirectParameter + "=true"
	case r.Kind == RowsProof && r.ResumeOffset != 0:
		return path + "&" + StartParameter + "=" + strconv.FormatInt(r.ResumeOffset, 10)
	case r.Kind == Checksum:
		return path + "&" + SeedParameter + "=" + strconv.FormatUint(uint64(r.Seed), 10)
	case r.Kind == EngineQuery && r.KeyField != "":
		return path + "&" + KeyFieldParameter + "=" + url.QueryEscape(r.KeyField)
	case r.Kind == Scan:
		return path + "?" + TargetsParameter + "=" + encodeScanTargets(r.Targets)
	}
	return path
}

// GetProofPath returns the path and query of the proof of a version's bytes [start, end).
func GetProofPath(version uint64, start, end int64) string {
	return Request{Kind: BytesProof, Version: version, From: start, To: end}.GetPath()
}

// GetRowsProofPath returns the path and query of the proof of a version's rows with keys in [from, to).
func GetRowsProofPath(version uint64, from, to int64) string {
	return Request{Kind: RowsProof, Version: version, From: from, To: to}.GetPath()
}

// DecodeRequest is the inverse of GetPath. Its error deserves the status 400.
func DecodeRequest(method string, location *url.URL) (request Request, err error) {
	path, hasVersion := strings.CutPrefix(location.Path, VersionPrefix)
	if hasVersion {
		id, _, _ := strings.Cut(path, "/")
		request.Version, err = strconv.ParseUint(id, 10, 64)
		path = path[len(id):]
	}
	for kind := BytesProof; int(kind) < len(routes); kind++ {
		if routes[kind].path == path && routes[kind].hasNoVersion != hasVersion {
			request.Kind = kind
		}
	}
	route := routes[request.Kind]
	switch {
	case err != nil || request.Kind == 0:
		return Request{}, fmt.Errorf("invalid path %q", location.Path)
	case method != route.method && (method != http.MethodHead || route.method != http.MethodGet):
		return Request{}, fmt.Errorf("method %s is not valid for %q", method, location.Path)
	}
	parameters := parameterReader{rawQuery: location.RawQuery}
	if route.fromName != "" {
		request.From, request.To = parameters.readInteger(
			route.fromName,
			math.MinInt64,
			math.MaxInt64,
		), parameters.readInteger(
			route.toName,
			math.MinInt64,
			math.MaxInt64,
		)
	}
	switch _, isResumed := parameters.findText(StartParameter); {
	case parameters.err != nil:
	case request.From > request.To:
		return request, fmt.Errorf("%s %d is above %s %d", route.fromName, request.From, route.toName, request.To)
	case request.Kind == RowsProof && isResumed:
		request.ResumeOffset = parameters.readInteger(StartParameter, math.MinInt64, math.MaxInt64)
	case request.Kind == BytesProof || request.Kind == RowsProof:
		_, request.MayRedirect = parameters.findText(RedirectParameter)
	case request.Kind == Checksum:
		request.Seed = uint32(parameters.readInteger(SeedParameter, 0, math.MaxUint32))
	case request.Kind == EngineQuery:
		request.KeyField = location.Query().Get(KeyFieldParameter)
	case request.Kind == Scan:
		text, _ := parameters.findText(TargetsParameter)
		request.Targets, parameters.err = decodeScanTargets(text)
	}
	return request, parameters.err
}

// parameterReader avoids the map of url.ParseQuery, for values that have no escapes. It keeps its first error.
type parameterReader struct {
	rawQuery string
	err      error
}

func (p *parameterReader) findText(name string) (value string, isFound bool) {
	for pair := range strings.SplitSeq(p.rawQuery, "&") {
		if key, value, _ := strings.Cut(pair, "="); key == name {
			return value, true
		}
	}
	return "", false
}

func (p *parameterReader) readInteger(name string, lowest, highest int64) int64 {
	text, _ := p.findText(name)
	value, err := strconv.ParseInt(text, 10, 64)
	if p.err == nil && (err != nil || value < lowest || value > highest) {
		p.err = fmt.Errorf("invalid %s %q: expected an integer from %d to %d", name, text, lowest, highest)
	}
	return value
}
