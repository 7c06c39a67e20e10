package scheduler

import (
	"fmt"

	"connectrpc.com/connect/v2"

	"github.com/fathom-archive/chunksched/internal/base/memorybudget"
	"github.com/fathom-archive/chunksched/internal/transport/pki"
)

// Limits on the estimated memory of the messages in progress on one scheduler. Each
// role has its own total, so no role can exclude another.
const (
	// maxClientMemory admits a submission of maxSubmitBytes.
	maxClientMemory     = 400 << 20
	maxClientRoleMemory = 640 << 20
	maxNodeMemory       = 32 << 20
	maxOperatorMemory   = 128 << 20
	maxNodeRoleMemory   = 256 << 20
	// unaccountedMemory is about what a call's connection takes anyway. A reservation up
	// to this size is never refused, so ordinary reports and commands always pass.
	unaccountedMemory = 64 << 10
)

// listMemoryScopes returns the narrowest scope first.
func listMemoryScopes(identity pki.Identity) []memorybudget.Scope {
	caller := memorybudget.Scope{Description: identity.String(), Limit: maxNodeMemory}
	role := memorybudget.Scope{Description: fmt.Sprintf("all %ss", identity.Role), Limit: maxNodeRoleMemory}
	if identity.Role == pki.RoleWorker {
		return []memorybudget.Scope{caller, {Description: fmt.Sprintf("operator %q", identity.Operator), Limit: maxOperatorMemory}, role}
	}
	if identity.Role != pki.RoleGateway {
		caller.Limit, role.Limit = maxClientMemory, maxClientRoleMemory
	}
	return []memorybudget.Scope{caller, role}
}

// memoryReservation is the memory of one message and its response. It is not safe for concurrent use.
type memoryReservation struct {
	budget    *memorybudget.Budget
	scopes    []memorybudget.Scope
	byteCount int
}

// reserveBytes precedes the allocation. It never waits.
func (r *memoryReservation) reserveBytes(byteCount int) error {
	total := r.byteCount + byteCount
	if limit := r.scopes[0].Limit; total > limit {
		return connect.Errorf(connect.CodeResourceExhausted,
			"the message has too many elements: it needs at least %d MiB, above the memory limit of %d MiB", total>>20, limit>>20)
	}
	err := r.budget.AddBytes(r.scopes, max(total, unaccountedMemory)-max(r.byteCount, unaccountedMemory))
	if err != nil {
		return connect.Errorf(connect.CodeUnavailable, "%v", err)
	}
	r.byteCount = total
	return nil
}

func (r *memoryReservation) releaseBytes() {
	_ = r.reserveBytes(-r.byteCount) // A negative count is never refused.
}
