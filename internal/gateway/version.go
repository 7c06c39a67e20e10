package gateway

import (
	"io"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/fathom-archive/chunksched/router"
)

// serveVersion serves the bytes of one exact version, visible or retained.
func serveVersion(e *exchange) error {
	chunk, err := e.pinVersion()
	if err != nil {
		return err
	}
	header := e.writer.Header()
	header.Set("Content-Type", "application/octet-stream")
	header.Set("Etag", `"`+strconv.FormatUint(chunk.Version, 10)+`"`)
	offset, length, err := e.evaluateRange(chunk.Size)
	if err != nil || length == 0 || e.request.Method == http.MethodHead {
		return err
	}
	if err := e.server.gate.CheckAnswerSize(e.client, func() int64 { return length }); err != nil {
		return err
	}
	reader, err := e.query.OpenBytes(e.request.Context(), chunk, offset, length)
	if err != nil {
		return err
	}
	defer reader.Close()
	return copyAnswer(e, reader)
}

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
	dataset, err := e.findDataset()
	if err != nil {
		return nil, err
	}
	pinned := e.query.Snapshot()
	chunk := pinned.Version(version)
	switch {
	case chunk != nil && chunk.Dataset() == dataset.Name:
		return chunk, nil
	case pinned.IsExpired(version):
		return nil, newProblem(codeVersionExpired, "version %d is no longer retained; list the chunks again for the current version", version)
	}
	return nil, newProblem(codeUnknownVersion, "dataset %q has no version %d", dataset.Name, version)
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
	if ranges != "" && (e.request.Method == http.MethodHead || !strings.HasPrefix(ranges, "bytes=") || strings.Contains(ranges, ",")) {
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
