package httpserver

import "net/http"

// IsCloseDelimited reports whether a response's body ends with its connection,
// so that a truncated one cannot be told from a complete one (RFC 9112, 6.3).
func IsCloseDelimited(response *http.Response) bool {
	hasFraming := response.ContentLength >= 0 || len(response.TransferEncoding) > 0
	// Transparent decompression removes the length; gzip's own trailer marks the end.
	return response.ProtoMajor == 1 && !hasFraming && !response.Uncompressed
}
