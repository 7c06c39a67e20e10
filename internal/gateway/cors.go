package gateway

import (
	"net/http"
	"strings"
)

// exposedHeaders are the response headers that a script needs and that CORS hides by default.
var exposedHeaders = []string{strings.Join([]string{
	snapshotHeader, newestSnapshotHeader, staleHeader, provenHeader, workerHeader, endMarkerHeader, "Accept-Ranges", "Content-Range", "ETag", "Retry-After",
}, ", ")}

// allowCrossOrigin lets the web pages of allowedOrigin read every answer, and answers their
// preflight requests. The headers do not depend on the request, so a cache needs no Vary.
func allowCrossOrigin(allowedOrigin string, methods []string, next http.Handler) http.Handler {
	if allowedOrigin == "" {
		return next
	}
	allowedOrigins := []string{allowedOrigin}
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		header := writer.Header()
		header["Access-Control-Allow-Origin"] = allowedOrigins
		if request.Method != http.MethodOptions {
			header["Access-Control-Expose-Headers"] = exposedHeaders
			next.ServeHTTP(writer, request)
			return
		}
		header.Set("Access-Control-Allow-Methods", listAllowedMethods(methods))
		header.Set(
			"Access-Control-Allow-Headers",
			"Accept, Authorization, Cache-Control, Content-Type, If-Match, If-None-Match, If-Range, Range, "+
				strings.Join([]string{endMarkerHeader, keepAliveHeader, progressHeader}, ", "),
		)
		header.Set("Access-Control-Max-Age", "86400")
		writer.WriteHeader(http.StatusNoContent)
	})
}
