package scheduler

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/protocol/settings"
	"github.com/fathom-archive/chunksched/internal/transport/pki"
	"github.com/fathom-archive/chunksched/internal/transport/pki/pkitest"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func TestProbeCachesNoTLSSession(t *testing.T) {
	cluster := pkitest.New(t, "scheduler")
	s := &server{ctx: t.Context(), credentials: cluster.Issue(pki.RoleScheduler, "scheduler")}
	s.settings.Store(new(settings.Default()))
	resumptions := make(chan bool, 1)
	address := pkitest.Serve(t, cluster.Issue(pki.RoleWorker, "worker").ServerTLS(), http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		resumptions <- request.TLS.DidResume
	}))
	for range 2 {
		require.NoError(t, s.probeWorker(&pb.InspectWorkerRequest{Name: "worker", Address: address}))
		assert.False(t, <-resumptions)
	}
}
