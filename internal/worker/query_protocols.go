package worker

import (
	"crypto/tls"
	"net/http"

	"github.com/fathom-archive/chunksched/internal/protocol/workerapi"
	"github.com/fathom-archive/chunksched/internal/transport/frames"
	"github.com/fathom-archive/chunksched/internal/transport/pki"
)

// configureProtocols limits HTTP/2, and lets gateways use package frames.
func (w *worker) configureProtocols(server *http.Server) {
	// No node uses HTTP/2 here. Its streams would evade the limit on connections.
	server.HTTP2.MaxConcurrentStreams = 1
	frames.Register(server, func(state *tls.ConnectionState) frames.InlineFunc {
		gateway, err := w.credentials.Authorize(state, pki.RoleGateway)
		if err != nil {
			return nil
		}
		return func(output []byte, request workerapi.Request) ([]byte, bool) {
			if w.credentials.CheckRevocation(gateway) != nil {
				return nil, false
			}
			return w.queryServer.AnswerInline(output, request)
		}
	})
}
