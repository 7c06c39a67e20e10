package gatewaycore

import "sync/atomic"

// A token costs tokenCost and a read earns readCredit, which limits the tokens to 9%
// of the reads, after a burst. Hedges leave half of that to the reads that would fail without.
const (
	tokenCost  = 100
	readCredit = 9
	hedgeBurst = 32
	retryBurst = 2 * hedgeBurst
)

// retryBudget is a token bucket that reads refill. It limits the requests that a read
// can do without: hedges, replacements, and early repetitions at replicas that have already failed it.
// The first failover to each replica needs no token. The zero value is full.
type retryBudget struct {
	debt atomic.Int64
}

func (b *retryBudget) creditRead() {
	if b.debt.Load() > 0 {
		b.debt.Add(-readCredit)
	}
}

func (b *retryBudget) takeToken(burst int64) bool {
	if b.debt.Load() >= burst*tokenCost {
		return false
	}
	b.debt.Add(tokenCost)
	return true
}
