package scheduler

import (
	"net/http"
	"strings"

	"github.com/fathom-archive/chunksched/internal/transport/addresslist"
	"github.com/fathom-archive/chunksched/internal/transport/commitdelay"
)

// announceAddresses adds the schedulers' addresses to each response to a member of the cluster.
func (s *server) announceAddresses(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if _, err := s.process.Credentials.Authorize(request.TLS); err == nil {
			s.setAddressHeader(writer)
		}
		next.ServeHTTP(writer, request)
	})
}

// announceCommitDelay must also cover /healthz, which a client probes before its first call.
func (s *server) announceCommitDelay(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		commitdelay.SetHeader(writer.Header(), s.process.Node.GetDiskLatency())
		next.ServeHTTP(writer, request)
	})
}

// serveAddressProbe also answers a revoked certificate: a copy can have revoked a name
// that is valid in its source, and that caller must see that this is another cluster.
func (s *server) serveAddressProbe(writer http.ResponseWriter, request *http.Request) {
	if request.TLS != nil && len(request.TLS.VerifiedChains) > 0 {
		s.setAddressHeader(writer)
	}
}

func (s *server) setAddressHeader(writer http.ResponseWriter) {
	addresses := s.process.Node.GetAdvertisedAddresses()
	writer.Header().Set(addresslist.Header, strings.Join(addresses[:], ","))
}
