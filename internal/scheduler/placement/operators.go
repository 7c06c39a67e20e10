package placement

import (
	"slices"

	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// applyRevocation also revokes the names of a revoked operator's workers. Liveness, recoveries
// and the nodes of earlier releases know only names.
func (s *State) applyRevocation(effect *pb.CatalogEffect) catalog.Outcome {
	outcome := s.applyEffect(effect)
	if operator, isOperator := nodeprotocol.ParseRevokedOperator(effect.GetRevokeNode().GetName()); isOperator && outcome.Err == nil {
		for _, name := range s.ListOperatorWorkers(operator) {
			if !s.IsRevoked(name) {
				s.applyEffect(catalog.NewRevokeEffect(name))
			}
		}
	}
	return outcome
}

// ListOperatorWorkers returns sorted names, including those that a recovery still expects.
func (s *State) ListOperatorWorkers(operator string) (names []string) {
	for worker := range s.Workers() {
		if worker.Operator() == operator {
			names = append(names, worker.name)
		}
	}
	for _, contact := range s.catalog.Roster().GetContacts() {
		if contact.GetOperator() == operator && s.workersByName[contact.GetName()].IsZero() {
			names = append(names, contact.GetName())
		}
	}
	slices.Sort(names)
	return names
}

// WorkerCount includes the dead workers.
func (s *State) WorkerCount() int { return s.workers.Len() }
