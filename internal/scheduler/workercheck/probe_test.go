package workercheck

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/scheduler/process/processtest"
	"github.com/fathom-archive/chunksched/internal/transport/pki"
	"github.com/fathom-archive/chunksched/internal/transport/pki/pkitest"
	"github.com/fathom-archive/chunksched/internal/transport/workerdial"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func newInspector(t *testing.T) (*Inspector, *pkitest.Cluster) {
	owner := processtest.New(t)
	cluster := pkitest.New(t, "scheduler")
	owner.Credentials = cluster.Issue(pki.RoleScheduler, "scheduler")
	return NewInspector(owner, nil, nil, nil, &workerdial.Dialer{}), cluster
}

func TestProbeCachesNoTLSSession(t *testing.T) {
	s, cluster := newInspector(t)
	resumptions := make(chan bool, 1)
	address := pkitest.Serve(t, cluster.Issue(pki.RoleWorker, "worker").ServerTLS(), http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		resumptions <- request.TLS.DidResume
	}))
	for range 2 {
		require.NoError(t, s.probeWorker(t.Context(), &pb.InspectWorkerRequest{Name: "worker", Address: address}))
		assert.False(t, <-resumptions)
	}
}
