package scheduler

import (
	"net/http"

	"github.com/fathom-archive/chunksched/internal/transport/commitdelay"
)

// announceCommitDelay must also cover /healthz, which a client probes before its first call.
func (s *server) announceCommitDelay(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		commitdelay.SetHeader(writer.Header(), s.process.Node.GetDiskLatency())
		next.ServeHTTP(writer, request)
	})
}
