package core

import "sync/atomic"

// A token costs tokenCost and a read earns readCredit, which limits the tokens to 9%
// of the reads, after a burst of tokenBurst.
const (
	tokenCost  = 100
	readCredit = 9
	tokenBurst = 32
)

// retryBudget is a token bucket that reads refill. It limits the requests that a read
// can do without: hedges, and early repetitions at replicas that have already failed it.
// The first failover to each replica needs no token. The zero value is full.
type retryBudget struct {
	debt atomic.Int64
}

func (b *retryBudget) creditRead() {
	if b.debt.Load() > 0 {
		b.debt.Add(-readCredit)
	}
}

func (b *retryBudget) takeToken() bool {
	if b.debt.Load() >= tokenBurst*tokenCost {
		return false
	}
	b.debt.Add(tokenCost)
	return true
}
