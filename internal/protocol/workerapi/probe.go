package workerapi

import (
	"net/http"
	"strconv"
)

// ServeProbe answers a request for ProbePath.
func ServeProbe(writer http.ResponseWriter, request *http.Request) {
	if request.Header.Get(PaddingField) != "" {
		writer.Header().Set("Content-Length", strconv.Itoa(PaddingSize))
		_, _ = writer.Write(make([]byte, PaddingSize)) // The prober reports the failure.
	}
}
