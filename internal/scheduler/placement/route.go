package placement

import (
	"google.golang.org/protobuf/proto"

	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// OpSetRoute is the short name of its pb.OperationKind.
const OpSetRoute = pb.OperationKind_OPERATION_KIND_SET_ROUTE

// Route is nil unless the worker is to keep tunnels. It must not be modified.
func (w Worker) Route() *pb.WorkerRoute { return w.route }

// IsRelayed reports whether other nodes reach the worker only through the relays of its route.
func (w Worker) IsRelayed() bool { return len(w.route.GetRelays()) > 0 && !w.route.GetKeepsAddress() }

// GetRoutingAddress returns the address that other nodes are given.
func (w Worker) GetRoutingAddress() string {
	if w.IsRelayed() {
		return nodeprotocol.GetRelayedAddress(w.name)
	}
	return w.spec.GetAddress()
}

func (s *State) setRoute(worker Worker, route *pb.WorkerRoute) bool {
	if len(route.GetRelays()) > nodeprotocol.TunnelCount || proto.Equal(route, worker.route) {
		return false
	}
	s.touchStatus(worker)
	worker.route = route
	return true
}
