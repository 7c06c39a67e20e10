package workercheck

import (
	"bytes"
	"fmt"
	"math"
	"net/http"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/chunk/format"
	"github.com/fathom-archive/chunksched/internal/chunk/proof"
	"github.com/fathom-archive/chunksched/internal/protocol/workerapi"
	"github.com/fathom-archive/chunksched/internal/scheduler/objectcore"
	"github.com/fathom-archive/chunksched/internal/scheduler/quarantine"
	"github.com/fathom-archive/chunksched/internal/transport/pki"
	"github.com/fathom-archive/chunksched/internal/transport/pki/pkitest"
	"github.com/fathom-archive/chunksched/internal/transport/workerdial"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func TestAuditClassifiesAWorkersAnswers(t *testing.T) {
	const row = "{\"key\":0}\n"
	object := []byte(strings.Repeat(row, 5000))
	size := int64(len(object))
	var builder proof.Builder
	_, _ = builder.Write(object)
	root, tree := builder.Finish()
	chunk := objectcore.StoredChunk{Version: 7, Spec: &pb.ChunkSpec{End: 1, Size: size, Root: root.String(), Format: format.JSONLines}}
	s, authority := newInspector(t)

	for name, worker := range map[string]struct {
		status   int
		object   []byte
		rowsEnd  int64
		expected quarantine.AuditOutcome
	}{
		"honest":         {http.StatusOK, object, size, quarantine.AuditPassed},
		"alters bytes":   {http.StatusOK, bytes.ToUpper(object), size, quarantine.AuditFailed},
		"omits last row": {http.StatusOK, object, size - int64(len(row)), quarantine.AuditFailed},
		"lacks the copy": {workerapi.StatusNotHeld, object, size, quarantine.AuditInconclusive},
		"overloaded":     {workerapi.StatusOverloaded, object, size, quarantine.AuditInconclusive},
	} {
		address := pkitest.Serve(t, authority.Issue(pki.RoleWorker, "worker").ServerTLS(), http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			writer.WriteHeader(worker.status)
			// A write fails once the scheduler has seen enough.
			if strings.HasSuffix(request.URL.Path, workerapi.RowsProofSuffix) {
				_ = proof.EncodeWithRange(writer, bytes.NewReader(worker.object), bytes.NewReader(tree), size, 0, worker.rowsEnd)
				return
			}
			start, _ := strconv.ParseInt(request.FormValue(workerapi.StartParameter), 10, 64)
			end, _ := strconv.ParseInt(request.FormValue(workerapi.EndParameter), 10, 64)
			_ = proof.Encode(writer, bytes.NewReader(worker.object), bytes.NewReader(tree), size, start, end)
		}))
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			result := s.auditWorker(quarantine.Audit{Name: "worker", Address: address, Copies: []objectcore.StoredChunk{chunk}})
			assert.Equal(t, worker.expected, result.Outcome, "%v", result.Err)
		})
	}
}

func TestUnansweredReadMakesAnAuditInconclusive(t *testing.T) {
	chunk := objectcore.StoredChunk{Version: 7, Spec: &pb.ChunkSpec{End: 1, Size: 1, Root: proof.Root{1}.String()}}
	s, authority := newInspector(t)
	address := pkitest.Serve(t, authority.Issue(pki.RoleWorker, "worker").ServerTLS(), http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		<-request.Context().Done()
	}))
	client := s.newWorkerClient(workerdial.Target{Name: "worker", Address: address})
	client.responseTimeout = 100 * time.Millisecond
	defer client.transport.CloseIdleConnections()
	result := client.auditCopies(t.Context(), quarantine.Audit{Copies: []objectcore.StoredChunk{chunk}})
	assert.Equal(t, quarantine.AuditInconclusive, result.Outcome)
	assert.ErrorIs(t, result.Err, errUnansweredRead)
}

func TestSampledPartIsInsideAnyRange(t *testing.T) {
	for _, keys := range [][2]int64{{0, 1}, {-3, 4}, {math.MinInt64, math.MaxInt64}} {
		for partCount := range uint64(20) {
			start, end := samplePart(keys[0], keys[1], partCount+1)
			require.True(t, keys[0] <= start && start < end && end <= keys[1], fmt.Sprint(keys, start, end))
		}
	}
}
