package relay

import (
	"cmp"
	"fmt"

	"github.com/libp2p/go-yamux/v5"

	"github.com/fathom-archive/chunksched/internal/base/memorybudget"
	"github.com/fathom-archive/chunksched/internal/transport/pki"
)

// These limits on the streams that workers open leave most of a relay to gateways and probes.
// They are kept in a memorybudget.Budget, where each stream counts as one byte.
const (
	maxOperatorConnections = 256
	maxWorkerConnections   = 768
	// maxOperatorStreams includes the streams that have no connection yet. Exceeding it ends the session.
	maxOperatorStreams = 2 * maxOperatorConnections
)

func describeOperator(worker pki.Identity) string {
	return fmt.Sprintf("operator %q", cmp.Or(worker.Operator, worker.Name))
}

// reserveConnection counts a connection of caller until release. Only workers have a share.
func (s *Server) reserveConnection(caller pki.Identity) (release func(), err error) {
	if caller.Role != pki.RoleWorker {
		return func() {}, nil
	}
	scopes := []memorybudget.Scope{
		{Description: describeOperator(caller), Limit: maxOperatorConnections, MaxHeldPerFree: 1},
		{Description: "all workers", Limit: maxWorkerConnections},
	}
	if s.workerConnections.AddBytes(scopes, 1) != nil {
		return nil, fmt.Errorf("%s exceeds its share of the relay's %d connections for workers", describeOperator(caller), maxWorkerConnections)
	}
	return func() { s.workerConnections.RemoveBytes(scopes, 1) }, nil
}

// reserveStream returns the window of a stream that caller opens.
func (s *Server) reserveStream(caller pki.Identity) (yamux.MemoryManager, error) {
	reservation := &windowReservation{budget: &s.budget, initialSize: int(requestWindow.initial)}
	if caller.Role == pki.RoleWorker {
		scopes := []memorybudget.Scope{{Description: describeOperator(caller), Limit: maxOperatorStreams}}
		if s.workerStreams.AddBytes(scopes, 1) != nil {
			return nil, fmt.Errorf("%s exceeds the limit of %d streams", describeOperator(caller), maxOperatorStreams)
		}
		reservation.onDone = func() { s.workerStreams.RemoveBytes(scopes, 1) }
	}
	return reservation, nil
}
