package calllimit

import (
	"fmt"

	"connectrpc.com/connect/v2"

	"github.com/fathom-archive/chunksched/internal/base/memorybudget"
	"github.com/fathom-archive/chunksched/internal/transport/pki"
)

// Limits on the estimated memory of the messages in progress on one scheduler. Each
// role has its own total, so no role can exclude another.
const (
	// maxClientMemory allows a submission of maxSubmitBytes.
	maxClientMemory     = 400 << 20
	maxClientRoleMemory = 640 << 20
	maxNodeMemory       = 32 << 20
	maxOperatorMemory   = 128 << 20
	maxNodeRoleMemory   = 256 << 20
	// Once a role's total is exhausted, each operator or other name has maxFallbackMemory of
	// a second total. It holds a worker's largest ordinary messages, so a few cannot exclude the others.
	maxFallbackMemory     = 8 << 20
	maxRoleFallbackMemory = 256 << 20
	// unaccountedMemory is about what a call's connection takes anyway. A reservation up
	// to this size is never refused.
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

// listFallbackScopes replaces the role's scope in the result of listMemoryScopes.
func listFallbackScopes(scopes []memorybudget.Scope) []memorybudget.Scope {
	roleIndex := len(scopes) - 1
	return append(scopes[:roleIndex:roleIndex],
		memorybudget.Scope{Description: "the fallback of " + scopes[roleIndex-1].Description, Limit: maxFallbackMemory},
		memorybudget.Scope{Description: "the fallback of " + scopes[roleIndex].Description, Limit: maxRoleFallbackMemory})
}

// memoryReservation is the memory of one message and its response. It is not safe for concurrent use.
type memoryReservation struct {
	budget    *memorybudget.Budget
	scopes    []memorybudget.Scope
	byteCount int
	// fallbackBytes is the part of byteCount that is reserved in the fallback scopes.
	fallbackBytes int
}

// reserveBytes precedes the allocation. It never waits. byteCount must not be negative.
func (r *memoryReservation) reserveBytes(byteCount int) error {
	total := r.byteCount + byteCount
	if limit := r.scopes[0].Limit; total > limit {
		return connect.Errorf(connect.CodeResourceExhausted,
			"the message has too many elements: it needs at least %d MiB, above the memory limit of %d MiB", total>>20, limit>>20)
	}
	addedBytes := max(total, unaccountedMemory) - max(r.byteCount, unaccountedMemory)
	if err := r.budget.AddBytes(r.scopes, addedBytes); err != nil {
		if r.budget.AddBytes(listFallbackScopes(r.scopes), addedBytes) != nil {
			return connect.Errorf(connect.CodeUnavailable, "%v", err)
		}
		r.fallbackBytes += addedBytes
	}
	r.byteCount = total
	return nil
}

func (r *memoryReservation) releaseBytes() {
	if r.fallbackBytes > 0 {
		r.budget.RemoveBytes(listFallbackScopes(r.scopes), r.fallbackBytes)
	}
	r.budget.RemoveBytes(r.scopes, max(r.byteCount-unaccountedMemory, 0)-r.fallbackBytes)
	r.byteCount, r.fallbackBytes = 0, 0
}
