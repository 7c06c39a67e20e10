package scheduler

import (
	"net/http"

	"connectrpc.com/connect/v2"
	"connectrpc.com/connect/v2/connecthttp"

	"github.com/fathom-archive/chunksched/internal/scheduler/schedulercore"
	"github.com/fathom-archive/chunksched/internal/transport/addresslist"
)

// refuseCallersOfSource keeps a copy at a former address of its source from serving the source's callers. It
// precedes announceAddresses, so that they learn nothing. Its code makes them try their other addresses.
func (s *server) refuseCallersOfSource(next http.Handler) http.Handler {
	errorWriter := connecthttp.NewErrorWriter()
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		announced, initial := s.process.Node.GetAdvertisedAddresses(), s.process.Credentials.SchedulerList().GetConfigured()
		if addresslist.ExpectsInitialCluster(request, announced[:], initial) && schedulercore.HasCopyFlag(s.driver.GetClusterID()) {
			_ = errorWriter.Write(writer, request, connect.Errorf(connect.CodeUnavailable, // The client is gone.
				"the scheduler at %s belongs to a copy of the cluster, and the caller has the addresses of its source; to use the copy, list only its addresses in client.yaml or --schedulers", request.Host))
			return
		}
		next.ServeHTTP(writer, request)
	})
}
