package workercheck

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/fathom-archive/chunksched/internal/chunk/proof"
	"github.com/fathom-archive/chunksched/internal/lab/testenv"
	"github.com/fathom-archive/chunksched/internal/scheduler/objectcore"
	"github.com/fathom-archive/chunksched/internal/scheduler/quarantine"
	"github.com/fathom-archive/chunksched/internal/transport/pki"
	"github.com/fathom-archive/chunksched/internal/transport/pki/pkitest"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func TestRefusedReadFailsAnAudit(t *testing.T) {
	testenv.ExpectFailure(t, "a worker that always answers 403 has not failed its audit")
	chunk := objectcore.StoredChunk{Version: 7, Spec: &pb.ChunkSpec{End: 1, Size: 1, Root: proof.Root{1}.String()}}
	inspector, authority := newInspector(t)
	for _, status := range []int{http.StatusForbidden, http.StatusServiceUnavailable} {
		address := pkitest.Serve(t, authority.Issue(pki.RoleWorker, "worker").ServerTLS(), http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
			writer.WriteHeader(status)
		}))
		result := inspector.auditWorker(quarantine.Audit{Name: "worker", Address: address, Copies: []objectcore.StoredChunk{chunk}})
		assert.Equal(t, quarantine.AuditFailed, result.Outcome, "a worker that always answers %d has not failed its audit", status)
	}
}
