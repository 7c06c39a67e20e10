package queryserver

import (
	"encoding/binary"
	"net/http"
	"strconv"
	"strings"

	"github.com/fathom-archive/chunksched/internal/protocol/workerapi"
	"github.com/fathom-archive/chunksched/internal/worker/chunkstore"
)

// bytesContentType is shared by all responses.
var bytesContentType = []string{workerapi.BytesContentType}

// serveBytes does not use http.ServeContent, which sends the status before it
// reads and discards read errors.
func serveBytes(response *response, pin *chunkstore.Pin) error {
	start, end := int64(0), pin.Size()
	if text := response.request.Header.Get("Range"); text != "" {
		var ok bool
		start, end, ok = parseByteRange(text, pin.Size())
		if !ok {
			return newStatusError(http.StatusBadRequest, "invalid Range %q: expected one byte range", text)
		}
		header, size := response.writer.Header(), strconv.FormatInt(pin.Size(), 10)
		if start >= end {
			header.Set("Content-Range", "bytes */"+size)
			return newStatusError(http.StatusRequestedRangeNotSatisfiable, "Range %q is outside the size %s", text, size)
		}
		header["Content-Range"] = []string{"bytes " + strconv.FormatInt(start, 10) + "-" + strconv.FormatInt(end-1, 10) + "/" + size}
		response.status = http.StatusPartialContent
	}
	if !response.describeBody(bytesContentType, end-start) {
		return nil
	}
	return pin.WriteRange(response, start, end)
}

func (s *Server) serveInventory(response *response) error {
	var body []byte
	for _, held := range s.config.Store.ListCopies() {
		body = binary.BigEndian.AppendUint64(body, held.Version)
	}
	if !response.describeBody(bytesContentType, int64(len(body))) {
		return nil
	}
	_, err := response.Write(body)
	return err
}

// parseByteRange returns the half-open range of an RFC 9110 Range header, limited to size.
func parseByteRange(text string, size int64) (start, end int64, ok bool) {
	text, hasUnit := strings.CutPrefix(text, "bytes=")
	firstText, lastText, hasDash := strings.Cut(text, "-")
	first, firstErr := strconv.ParseUint(firstText, 10, 63)
	last, lastErr := strconv.ParseUint(lastText, 10, 63)
	switch {
	case !hasUnit || !hasDash:
		return 0, 0, false
	case firstText == "":
		return max(0, size-int64(last)), size, lastErr == nil
	case lastText == "":
		return int64(first), size, firstErr == nil
	default:
		return int64(first), min(int64(last), size-1) + 1, firstErr == nil && lastErr == nil && first <= last
	}
}
