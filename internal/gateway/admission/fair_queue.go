package admission

import (
	"time"

	"github.com/fathom-archive/chunksched/internal/transport/httpserver"
)

// maxDebt bounds how long a client's downloads delay its own new queries.
const maxDebt = queriesPerProcessor * longAnswerBytes / QuantumBytes

// waiter is a queued query.
type waiter struct {
	queuedAt     time.Time
	queryTimeout time.Duration
	// cancelled is closed once nobody needs the result.
	cancelled <-chan struct{}
	// result has room for its one value.
	result chan<- error
}

func (w waiter) isCancelled() bool {
	select {
	case <-w.cancelled:
		return true
	default:
		return false
	}
}

type clientQueue struct {
	client httpserver.Client
	// waiters is in FIFO order, and not empty after rotateClients.
	waiters []waiter
	// debt is the number of rounds that the client skips.
	debt          int
	cancellations cancellationMeter
}

// fairQueue serves clients in round-robin order. A quantum of an answer counts as much as a query.
type fairQueue struct {
	byClient map[httpserver.Client]*clientQueue
	// order starts with the next to be served.
	order       []*clientQueue
	waiterCount int
}

func (f *fairQueue) isEmpty() bool { return len(f.order) == 0 }

func (f *fairQueue) pushWaiter(client httpserver.Client, added waiter) {
	if f.byClient == nil {
		f.byClient = map[httpserver.Client]*clientQueue{}
	}
	entry := f.byClient[client]
	if entry == nil {
		entry = &clientQueue{client: client}
		f.byClient[client], f.order = entry, append(f.order, entry)
	}
	entry.waiters = append(entry.waiters, added)
	f.waiterCount++
}

func (f *fairQueue) chargeClient(client httpserver.Client) {
	if entry := f.byClient[client]; entry != nil {
		entry.debt = min(entry.debt+1, maxDebt)
	}
}

func (f *fairQueue) getMeanLength() int { return f.waiterCount / max(len(f.order), 1) }

func (f *fairQueue) popWaiter(owner *clientQueue) waiter {
	next := owner.waiters[0]
	owner.waiters = owner.waiters[1:]
	f.waiterCount--
	return next
}

// rotateClients moves the first client to the end, or removes it if it has no waiter left.
func (f *fairQueue) rotateClients() {
	entry := f.order[0]
	if f.order = f.order[1:]; len(entry.waiters) == 0 {
		delete(f.byClient, entry.client)
	} else {
		f.order = append(f.order, entry)
	}
}
