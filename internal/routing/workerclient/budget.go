package workerclient

import (
	"sync/atomic"
	"time"
)

const (
	dialBurst = 64
	// A token is earned by dialInterval of time, or by exchangesPerDial exchanges,
	// so the rate of handshakes follows the CPU time that the process really gets.
	dialInterval     = 40 * time.Millisecond
	exchangesPerDial = 64
)

// dialBudget is a token bucket for the dials to all workers. A dial that no released
// connection can replace takes a token but does not need one. The zero value is full.
type dialBudget struct {
	// fullAt is the time at which the bucket holds dialBurst tokens.
	fullAt time.Time
	// isLow is as of the last update, and may be read without the pool's mutex.
	isLow atomic.Bool
}

func (b *dialBudget) hasToken(now time.Time) bool {
	return b.fullAt.Sub(now) <= (dialBurst-1)*dialInterval
}

func (b *dialBudget) chargeDial(now time.Time) { b.addDebt(dialInterval, now) }

func (b *dialBudget) creditExchange(now time.Time) { b.addDebt(-dialInterval/exchangesPerDial, now) }

func (b *dialBudget) addDebt(change time.Duration, now time.Time) {
	debt := min(max(b.fullAt.Sub(now), 0)+change, dialBurst*dialInterval)
	b.fullAt = now.Add(debt)
	isLow := debt > dialBurst/2*dialInterval
	if isLow != b.isLow.Load() {
		b.isLow.Store(isLow)
	}
}

// IsDialBudgetLow reports whether callers should prefer workers that are connected.
func (p *Pool) IsDialBudgetLow() bool { return p.budget.isLow.Load() }
