package gateway

import (
	"net/http"
	"strconv"
	"strings"

	"github.com/fathom-archive/chunksched/internal/gateway/admission"
)

// This file is the short path of the most frequent request: a plain range of rows that one cached block holds. It
// has the same checks and the same answer as serveRows, to which it leaves every other case (journal/block-cache.md).

// parsePlainRange accepts only the query string "from=A&to=B", with A below B.
func parsePlainRange(rawQuery string) (keys keyRange, isPlain bool) {
	rest, hasFrom := strings.CutPrefix(rawQuery, fromParameter+"=")
	fromText, toText, hasTo := strings.Cut(rest, "&"+toParameter+"=")
	// A plus sign stands for a space.
	if !hasFrom || !hasTo || strings.Contains(rest, "+") {
		return keyRange{}, false
	}
	from, fromErr := strconv.ParseInt(fromText, 10, 64)
	to, toErr := strconv.ParseInt(toText, 10, 64)
	return keyRange{Start: from, End: to}, fromErr == nil && toErr == nil && from < to
}

// serveRoute tries the short path before it parses the parameters.
func (e *exchange) serveRoute(route endpoint) error {
	if route.name == "rows" {
		if isServed, err := e.tryServeHit(); isServed {
			return err
		}
	}
	if err := e.parseParameters(route.parameters); err != nil {
		return err
	}
	return route.serve(e)
}

// tryServeHit takes a request for rows. Unless isServed, it has had no effect.
func (e *exchange) tryServeHit() (isServed bool, err error) {
	request := e.request
	keys, isPlain := parsePlainRange(request.URL.RawQuery)
	if !isPlain || request.Method != http.MethodGet || !request.ProtoAtLeast(1, 1) || request.ContentLength != 0 {
		return false, nil
	}
	for name := range request.Header {
		if name == "Cache-Control" || strings.HasPrefix(name, "Chunksched-") {
			return false, nil
		}
	}
	query, err := e.server.router.Pin(request.Context(), 0)
	if err != nil {
		return false, nil //nolint:nilerr // serveRows reports it.
	}
	dataset := query.Snapshot().Dataset(request.PathValue("dataset"))
	if dataset == nil || dataset.Deleted {
		return false, nil
	}
	chunk := dataset.Lookup(keys.Start)
	if chunk == nil || keys.End > chunk.End {
		return false, nil
	}
	hit, isFound := query.FindCachedRows(chunk, keys.Start, keys.End)
	if !isFound {
		return false, nil
	}
	defer hit.Release()
	e.query = query
	e.setSnapshotHeader(query.Snapshot().Number())
	e.describeRows()
	if err := e.admitQuery(admission.ClassSmall); err != nil {
		return true, err
	}
	if err := query.CheckDeadline(); err != nil {
		return true, err
	}
	e.writer.Header()[workerHeader] = []string{hit.WorkerName}
	e.setContentLength(int64(len(hit.Data)))
	if len(hit.Data) == 0 {
		return true, nil
	}
	return true, e.sendBody(nil, hit.Data)
}
