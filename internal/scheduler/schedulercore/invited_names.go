package schedulercore

import (
	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
)

// maxRevocationsPerBarrier bounds the commits that each send the revoked names to every node.
const maxRevocationsPerBarrier = 100

// revokeInvitedNames revokes each name that has used an invitation of a revoked operator, while the fleet has
// a worker of v0.3.0. That release knows only names, and the operator's revocation covers only the registered ones.
func (l *leader) revokeInvitedNames() {
	if !l.hasWorkerWithoutOperatorRevocations() {
		return
	}
	count := 0
	for invitation := range l.state.Catalog().Invitations("") {
		if !l.state.Catalog().IsOperatorRevoked(invitation.GetOperator()) {
			continue
		}
		for _, name := range invitation.GetWorkers() {
			// An administrator's token can give the name to another operator.
			worker := l.state.WorkerByName(name)
			isReassigned := !worker.IsZero() && worker.Operator() != invitation.GetOperator()
			if !isReassigned && !l.state.IsRevoked(name) && count < maxRevocationsPerBarrier {
				l.core.output.Propose(placement.NewEffectCommand(catalog.NewRevokeEffect(name)))
				count++
			}
		}
	}
}

// hasWorkerWithoutOperatorRevocations relies on their introduction in the same release as parts.
func (l *leader) hasWorkerWithoutOperatorRevocations() bool {
	for worker := range l.state.Workers() {
		if !worker.SupportsParts() {
			return true
		}
	}
	return false
}
