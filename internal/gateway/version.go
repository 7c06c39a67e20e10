package gateway

import (
	"encoding/hex"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"path"
	"strconv"
	"strings"
	"time"

	"github.com/fathom-archive/chunksched/internal/chunk/format"
	"github.com/fathom-archive/chunksched/internal/gateway/admission"
	"github.com/fathom-archive/chunksched/router"
)

// immutableValue omits "public", which would let a cache share what an authenticating proxy has let through.
var immutableValue = []string{"max-age=31536000, immutable"}

func (e *exchange) getDatasetURL(dataset string) string {
	path := "/v1/datasets/" + url.PathEscape(dataset)
	switch {
	case e.server.config.PublicURL != "":
		return e.server.config.PublicURL + path
	case e.request.Host == "":
		// An HTTP/1.0 request may have no Host. It gets relative URLs.
		return path
	case e.request.TLS != nil:
		return "https://" + e.request.Host + path
	}
	return "http://" + e.request.Host + path
}

// formatVersionURL names VisibleFrom, by which a gateway that is behind tells a version that it has
// yet to see from an expired one. It names the SHA-256 because a rebuilt cluster repeats both numbers.
// It repeats allow_stale, because readers such as DuckDB take the URLs of a listing as they are.
func (e *exchange) formatVersionURL(datasetURL string, chunk *router.Chunk, fileName string) string {
	location := fmt.Sprintf("%s/snapshots/%d/versions/%d", datasetURL, chunk.VisibleFrom, chunk.Version)
	if chunk.HasSHA256() {
		location += "/" + hex.EncodeToString(chunk.SHA256[:])
	}
	if fileName != "" {
		location += "/" + fileName
	}
	if e.allowStale && e.parameters.Has(allowStaleParameter) {
		location += "?" + allowStaleParameter + "=true"
	}
	return location
}

// serveVersion serves the bytes of one exact version, visible or retained, or of one of its tables.
func serveVersion(e *exchange) error {
	chunk, err := e.pinVersion()
	if err != nil {
		return err
	}
	file := format.Table{Size: chunk.Size}
	if fileName := e.request.PathValue("file"); fileName != "" {
		if file, err = e.findTableFile(chunk, fileName); err != nil {
			return err
		}
	}
	e.describeVersion(chunk, file.Name)
	offset, length, err := e.evaluateRange(file.Size)
	if err != nil || length == 0 || e.request.Method == http.MethodHead {
		return err
	}
	releaseChunk := e.query.RetainChunk(chunk)
	defer releaseChunk()
	if err := e.admitRead(admission.ClassifySize(length), chunk.Version); err != nil {
		return err
	}
	if err := e.verifyTable(e.request.Context(), chunk, file); err != nil {
		return err
	}
	reader, err := e.query.OpenBytes(e.request.Context(), chunk, file.Offset+offset, length)
	if err != nil {
		return err
	}
	defer reader.Close()
	buffer := copyBuffers.Get().(*copyBuffer)
	defer copyBuffers.Put(buffer)
	_, err = io.CopyBuffer(versionWriter{e, reader}, reader, buffer[:])
	return err
}

// findTableFile admits the query only if it has to read the directory, so that the size of the answer selects its class.
func (e *exchange) findTableFile(chunk *router.Chunk, fileName string) (format.Table, error) {
	if e.server.directories.GetValue(getDirectoryKey(chunk)) == nil {
		if err := e.admitRead(admission.ClassSmall, chunk.Version); err != nil {
			return format.Table{}, err
		}
	}
	table, err := e.findTable(e.request.Context(), chunk, strings.TrimSuffix(fileName, path.Ext(fileName)))
	if err == nil && table.GetFileName() != fileName {
		err = newProblem(codeUnknownTable, "version %d has no file %.80q: expected %s", chunk.Version, fileName, table.GetFileName())
	}
	return table, err
}

// versionWriter receives the bytes of source.
type versionWriter struct {
	exchange *exchange
	source   *router.Reader
}

func (w versionWriter) Write(data []byte) (int, error) {
	w.exchange.describeSource(w.source)
	return w.exchange.Write(data)
}

// pinVersion also finds the retained versions of a deleted dataset.
func (e *exchange) pinVersion() (*router.Chunk, error) {
	visibleFrom, err := parseNumber("snapshot", e.request.PathValue("snapshot"))
	if err != nil {
		return nil, err
	}
	version, err := parseNumber("version", e.request.PathValue("version"))
	if err != nil {
		return nil, err
	}
	if err := e.pinSnapshot(visibleFrom); err != nil {
		return nil, err
	}
	pinned := e.query.Snapshot()
	chunk := pinned.Version(version)
	if chunk != nil && !chunk.IsPart() && chunk.Dataset() == e.request.PathValue("dataset") {
		// Clients use the number as a base or as since, so it must not include the replacement.
		if chunk.ReplacedAt != 0 {
			e.writer.Header().Set(newestSnapshotHeader, strconv.FormatUint(pinned.Number(), 10))
			e.setSnapshotHeader(chunk.ReplacedAt - 1)
		}
		return chunk, e.checkSHA256(chunk)
	}
	if pinned.IsExpired(version) {
		return nil, newProblem(codeVersionExpired, "version %d is no longer retained; list the chunks again for the current version", version)
	}
	dataset, err := e.findDataset()
	if err != nil {
		return nil, err
	}
	return nil, newProblem(codeUnknownVersion, "dataset %q has no version %d", dataset.Name, version)
}

// checkSHA256 refuses the URL that an earlier cluster gave to other bytes.
func (e *exchange) checkSHA256(chunk *router.Chunk) error {
	expected := e.request.PathValue("sha256")
	isMatch := chunk.HasSHA256() && expected == hex.EncodeToString(chunk.SHA256[:])
	if expected == "" || isMatch {
		return nil
	}
	return newProblem(codeUnknownVersion, "dataset %q has no version %d with the SHA-256 %q; list the chunks again", chunk.Dataset(), chunk.Version, expected)
}

// describeVersion takes the name of a table, or "".
func (e *exchange) describeVersion(chunk *router.Chunk, table string) {
	header := e.writer.Header()
	header.Set("Content-Type", "application/octet-stream")
	if table != "" {
		table = "-" + table
	}
	if chunk.HasSHA256() {
		header.Set("Etag", `"`+hex.EncodeToString(chunk.SHA256[:])+table+`"`)
	}
	header[provenHeader] = trueValue
	// A cache would keep the stale mark for as long as the rest.
	if e.request.PathValue("sha256") != "" && !e.query.IsStale() {
		header["Cache-Control"] = immutableValue
	}
}

// statusRecorder keeps the headers and status of a response, and discards its body.
type statusRecorder struct {
	header http.Header
	status int
}

func (r *statusRecorder) Header() http.Header            { return r.header }
func (r *statusRecorder) WriteHeader(status int)         { r.status = status }
func (r *statusRecorder) Write(data []byte) (int, error) { return len(data), nil }

// evaluateRange applies the Range and conditional headers, sets the status and
// headers of the answer, and returns the bytes to send.
//
// http.ServeContent decides, on a HEAD copy of the request. It cannot serve the
// body too, because it sends the status before it reads and ignores read errors.
func (e *exchange) evaluateRange(size int64) (offset, length int64, err error) {
	request := *e.request
	request.Method = http.MethodHead
	ranges := request.Header.Get("Range")
	isSingleByteRange := strings.HasPrefix(ranges, "bytes=") && !strings.Contains(ranges, ",")
	if ranges != "" && (e.request.Method == http.MethodHead || !isSingleByteRange) {
		// RFC 9110 lets a server ignore a list of ranges, and requires it for HEAD and for an unknown unit.
		request.Header = request.Header.Clone()
		request.Header.Del("Range")
	}
	recorder, content := statusRecorder{header: e.writer.Header()}, io.NewSectionReader(nil, 0, size)
	http.ServeContent(&recorder, &request, "", time.Time{}, content)
	e.status = recorder.status
	offset, _ = content.Seek(0, io.SeekCurrent)
	length, _ = strconv.ParseInt(recorder.header.Get("Content-Length"), 10, 64) // A 304 has none.
	switch {
	case e.status == http.StatusPreconditionFailed:
		return 0, 0, newProblem(codePreconditionFailed, "If-Match %s does not match the ETag %s", request.Header.Get("If-Match"), recorder.header.Get("Etag"))
	case e.status == http.StatusRequestedRangeNotSatisfiable || e.status == http.StatusPartialContent && length == 0:
		recorder.header.Set("Content-Range", "bytes */"+strconv.FormatInt(size, 10))
		return 0, 0, newProblem(codeRangeNotSatisfiable, "Range %q selects none of the %d bytes", ranges, size)
	}
	return offset, length, nil
}
