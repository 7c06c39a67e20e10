package worker

import (
	"crypto/tls"
	"net/http"
	"time"

	"github.com/fathom-archive/chunksched/internal/protocol/workerapi"
	"github.com/fathom-archive/chunksched/internal/transport/frames"
	"github.com/fathom-archive/chunksched/internal/transport/pki"
)

// configureProtocols limits HTTP/2, and lets gateways use package frames.
func (w *worker) configureProtocols(server *http.Server) {
	// No node uses HTTP/2 here. Its streams would evade the limit on connections.
	server.HTTP2.MaxConcurrentStreams = 1
	server.IdleTimeout = workerapi.LastingIdleTimeout + time.Minute
	frames.Register(server, func(secured *tls.Conn) frames.InlineFunc {
		gateway, err := w.credentials.Authorize(new(secured.ConnectionState()), pki.RoleGateway)
		if err != nil {
			return nil
		}
		answerInline := w.queryServer.NewInlineFunc(gateway.Name, secured)
		return func(output []byte, request workerapi.Request) ([]byte, bool) {
			if w.credentials.CheckRevocation(gateway) != nil {
				return nil, false
			}
			return answerInline(output, request)
		}
	})
}
