// Package memorybudget bounds the memory that callers can make a process hold, in total and for each of them.
package memorybudget

import (
	"fmt"
	"sync"
)

// Scope is a set of callers that share a limit.
type Scope struct {
	Description string
	// Limit is in bytes.
	Limit int
	// MaxHeldPerFree, if not zero, also limits the scope to that multiple of the bytes that remain
	// free in the last scope of a reservation, so that a few callers cannot exhaust that one.
	MaxHeldPerFree int
}

// LimitError names the scope that has refused a reservation.
type LimitError struct{ Scope Scope }

func (e *LimitError) Error() string {
	return fmt.Sprintf("the calls in progress of %s exceed the memory limit of %d MiB", e.Scope.Description, e.Scope.Limit>>20)
}

// Budget holds the reserved bytes of each scope. The zero value is empty. It is safe for concurrent use.
type Budget struct {
	mutex         sync.Mutex
	reservedBytes map[Scope]int
	queues        map[Scope]*Queue
}

// AddBytes changes all scopes, or none with a *LimitError. It never waits.
func (b *Budget) AddBytes(scopes []Scope, byteCount int) error {
	if byteCount == 0 {
		return nil
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for _, scope := range scopes {
		total, heldCount := scopes[len(scopes)-1], b.reservedBytes[scope]+byteCount
		exceedsShare := byteCount > 0 && scope.MaxHeldPerFree > 0 && heldCount > scope.MaxHeldPerFree*(total.Limit-b.reservedBytes[total]-byteCount)
		if heldCount > scope.Limit || exceedsShare {
			return &LimitError{scope}
		}
	}
	if b.reservedBytes == nil {
		b.reservedBytes = map[Scope]int{}
	}
	for _, scope := range scopes {
		if b.reservedBytes[scope] += byteCount; b.reservedBytes[scope] == 0 {
			delete(b.reservedBytes, scope)
		}
	}
	return nil
}

// RemoveBytes undoes AddBytes.
func (b *Budget) RemoveBytes(scopes []Scope, byteCount int) {
	_ = b.AddBytes(scopes, -byteCount) // A negative count is never refused.
}

// IsEmpty reports whether no byte is reserved.
func (b *Budget) IsEmpty() bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return len(b.reservedBytes) == 0
}
