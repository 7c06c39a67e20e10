package scheduler

import (
	"fmt"
	"sync"

	"connectrpc.com/connect/v2"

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

// memoryScope is a set of callers that share a limit.
type memoryScope struct {
	description string
	limit       int
}

// listMemoryScopes returns the narrowest scope first.
func listMemoryScopes(identity pki.Identity) []memoryScope {
	role := fmt.Sprintf("all %ss", identity.Role)
	switch identity.Role {
	case pki.RoleWorker:
		return []memoryScope{{identity.String(), maxNodeMemory}, {fmt.Sprintf("operator %q", identity.Operator), maxOperatorMemory}, {role, maxNodeRoleMemory}}
	case pki.RoleGateway:
		return []memoryScope{{identity.String(), maxNodeMemory}, {role, maxNodeRoleMemory}}
	default:
		return []memoryScope{{identity.String(), maxClientMemory}, {role, maxClientRoleMemory}}
	}
}

// memoryBudget holds the reserved bytes of each scope.
type memoryBudget struct {
	mutex         sync.Mutex
	reservedBytes map[memoryScope]int
}

func newMemoryBudget() *memoryBudget { return &memoryBudget{reservedBytes: map[memoryScope]int{}} }

// addBytes changes all scopes or none. It never fails for a negative byteCount.
func (b *memoryBudget) addBytes(scopes []memoryScope, byteCount int) error {
	if byteCount == 0 {
		return nil
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for _, scope := range scopes {
		if b.reservedBytes[scope]+byteCount > scope.limit {
			return connect.Errorf(connect.CodeUnavailable, "the calls in progress of %s exceed the memory limit of %d MiB", scope.description, scope.limit>>20)
		}
	}
	for _, scope := range scopes {
		if b.reservedBytes[scope] += byteCount; b.reservedBytes[scope] == 0 {
			delete(b.reservedBytes, scope)
		}
	}
	return nil
}

// memoryReservation is the memory of one message and its response. It is not safe for concurrent use.
type memoryReservation struct {
	budget    *memoryBudget
	scopes    []memoryScope
	byteCount int
}

// reserveBytes precedes the allocation. It never waits.
func (r *memoryReservation) reserveBytes(byteCount int) error {
	total := r.byteCount + byteCount
	if limit := r.scopes[0].limit; total > limit {
		return connect.Errorf(connect.CodeResourceExhausted,
			"the message has too many elements: it needs at least %d MiB, above the memory limit of %d MiB", total>>20, limit>>20)
	}
	err := r.budget.addBytes(r.scopes, max(total, unaccountedMemory)-max(r.byteCount, unaccountedMemory))
	if err == nil {
		r.byteCount = total
	}
	return err
}

func (r *memoryReservation) releaseBytes() {
	_ = r.reserveBytes(-r.byteCount) // A negative count is never refused.
}
