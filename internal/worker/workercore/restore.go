package workercore

import (
	"slices"

	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// revocationState keeps the revocations that a restored backup lacks until the restore
// ends, so that the leader can commit them again.
type revocationState struct {
	// committed holds the names of the last assignment, and former those that it lacks.
	committed, former []string
	// isComplete means that the worker has had a list from outside a restore.
	isComplete bool
	// areUnknown is the last revocations_unknown from outside a restore.
	areUnknown bool
}

func (c *Core) setRestoring(isRestoring, areRevocationsUnknown bool) {
	hasEnded := c.isRestoring && !isRestoring
	c.isRestoring = isRestoring
	if hasEnded {
		for version, held := range c.replicas {
			c.updateFormerState(&held)
			c.replicas[version] = held
		}
	}
	if !isRestoring {
		c.revocations.former, c.revocations.areUnknown = nil, areRevocationsUnknown
	}
}

func (c *Core) updateFormerState(held *replica) {
	if held.state != stateNone && !c.isRestoring {
		held.formerState = held.state
	}
}

// setCommitted takes a sorted list.
func (r *revocationState) setCommitted(names []string, isRestoring bool) {
	r.former = slices.DeleteFunc(slices.Concat(r.committed, r.former), func(name string) bool {
		_, found := slices.BinarySearch(names, name)
		return found
	})
	r.committed, r.isComplete = names, r.isComplete || !isRestoring
}

func (r *revocationState) listNames() []string {
	if len(r.former) == 0 {
		return r.committed
	}
	return slices.Concat(r.committed, r.former)
}

// HasCompleteRevocations reports whether GetRevokedNodes includes a list from outside a restore.
func (c *Core) HasCompleteRevocations() bool { return c.revocations.isComplete }

// AreRevocationsUnknown reports whether the last completed restore may have lost a revocation that has not been repeated.
func (c *Core) AreRevocationsUnknown() bool { return c.revocations.areUnknown }

// listFormerRevocations returns nil if an empty list would be no evidence.
func (c *Core) listFormerRevocations() *pb.RevokedNames {
	if !c.isRestoring || !c.revocations.isComplete && !c.revocations.areUnknown && len(c.revocations.former) == 0 {
		return nil
	}
	names := c.revocations.former
	return &pb.RevokedNames{Names: names[:min(len(names), nodeprotocol.MaxReportEntries)], Incomplete: c.revocations.areUnknown}
}
