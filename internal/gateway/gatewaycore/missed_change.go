package gatewaycore

import (
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/fathom-archive/chunksched/internal/protocol/snapshot"
)

// maxProvingRelays bounds the relays that are challenged again in each round.
const maxProvingRelays = 3

// missedChangeSearch detects isolation if only a minority of the workers is in contact.
//
// Their contact ages could be false, so the gateway needs a scheduler's signature of a nonce, which any worker
// can relay. The search starts half a grace window after the last contact, and challenges each worker once in
// every half grace window, always in the same order. Relays that have returned a proof are challenged in each round.
type missedChangeSearch struct {
	seed uint64
	// queue holds the workers that this pass has not challenged yet, and batchSize is their number for each round.
	queue     []*snapshot.Worker
	batchSize int
	// provenAt holds the time of each proving relay's last proof, by worker ID.
	provenAt map[uint32]time.Duration
	// dueRelays is the next result of TakeRelays.
	dueRelays []*snapshot.Worker
}

// TakeRelays returns the workers to which the driver must send a challenge for Snapshot, after Tick.
// It reports each valid proof to ObserveMissedChange, within the silence timeout.
func (c *Core) TakeRelays() []*snapshot.Worker {
	relays := c.isolation.search.dueRelays
	c.isolation.search.dueRelays = nil
	return relays
}

// ObserveMissedChange records a proof, relayed by relayID, that the schedulers run and have published a change after number.
func (c *Core) ObserveMissedChange(relayID uint32, number uint64, now time.Duration) {
	provenAt := c.isolation.search.provenAt
	_, isProving := provenAt[relayID]
	if number == c.current.Number() && (isProving || len(provenAt) < maxProvingRelays) {
		provenAt[relayID] = now
	}
}

// advanceSearch starts a round. It reports whether a recent proof shows that the snapshot may be outside the grace window.
func (c *Core) advanceSearch(now time.Duration) bool {
	search, disconnectedTime, passTime := &c.isolation.search, now-c.isolation.updatedAt, c.settings.GraceWindow/2
	maps.DeleteFunc(search.provenAt, func(_ uint32, provenAt time.Duration) bool { return now-provenAt > c.settings.SilenceTimeout() })
	if disconnectedTime < passTime {
		search.queue, search.dueRelays = nil, nil
		return false
	}
	if len(search.queue) == 0 {
		search.queue = slices.Collect(c.current.Workers())
		random := rand.New(rand.NewPCG(search.seed, 1))
		random.Shuffle(len(search.queue), func(i, j int) { search.queue[i], search.queue[j] = search.queue[j], search.queue[i] })
		roundCount := max(int(passTime/c.settings.HeartbeatInterval), 1)
		search.batchSize = max((len(search.queue)+roundCount-1)/roundCount, maxWitnessCount)
	}
	batchSize := min(search.batchSize, len(search.queue))
	relays := slices.Clone(search.queue[:batchSize])
	search.queue = search.queue[batchSize:]
	for _, id := range slices.Sorted(maps.Keys(search.provenAt)) {
		if worker := c.current.Worker(id); worker != nil && !slices.Contains(relays, worker) {
			relays = append(relays, worker)
		}
	}
	search.dueRelays = slices.DeleteFunc(relays, func(worker *snapshot.Worker) bool { return c.current.IsRevoked(worker.Name) })
	return len(search.provenAt) > 0 && disconnectedTime > c.settings.GraceWindow
}
