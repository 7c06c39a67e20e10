package schedulercore

import (
	"time"

	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// This file archives how to reach each worker. A recovery cannot list the copies of a worker that
// does not reach the schedulers, so it gives gateways the means to ask that worker themselves.

// findContactChanges keeps the contact of an absent worker for as long as its copies are retained.
func (l *leader) findContactChanges(now time.Duration) (changed []*pb.WorkerContact, removed []string) {
	for worker := range l.state.Workers() {
		contact, spec := l.state.Catalog().FindContact(worker.Name()), worker.Spec()
		if contact.GetAddress() != spec.GetAddress() || contact.GetOperator() != worker.Operator() {
			changed = append(changed, &pb.WorkerContact{Name: worker.Name(), Address: spec.GetAddress(), Operator: worker.Operator()})
		}
	}
	if l.state.IsFormerHistoryRetained(l.core.getExpiredNumber(now)) {
		return changed, nil
	}
	for _, contact := range l.state.Catalog().Roster().GetContacts() {
		if l.state.WorkerByName(contact.GetName()).IsZero() {
			removed = append(removed, contact.GetName())
		}
	}
	return changed, removed
}

// listAbsentWorkers returns the workers whose inventories this epoch lacks.
func (c *Core) listAbsentWorkers() (absent []*pb.WorkerContact) {
	if !c.state.IsFormerHistoryRetained(c.state.GetExpiredNumber()) {
		return nil
	}
	for _, contact := range c.state.Catalog().Roster().GetContacts() {
		if worker := c.state.WorkerByName(contact.GetName()); worker.IsZero() || !worker.IsReconciled() {
			absent = append(absent, contact)
		}
	}
	return absent
}
