package gatewaycore

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/fathom-archive/chunksched/internal/protocol/snapshot"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

const (
	// maxWitnessCount leaves 10% of lying operators a majority in 0.3% of the samples.
	maxWitnessCount = 7
	// minWitnessAnswers keeps one worker from deciding a round.
	minWitnessAnswers = 2
	// isolationRounds consecutive rounds must find the witnesses in contact. After an outage
	// of the schedulers, that leaves at least twice the longest backoff of the gateway's stream.
	isolationRounds = 3
)

// isolation tells a gateway that it alone is cut off from the schedulers.
//
// Once a heartbeat is overdue, the gateway probes a sample of workers, the witnesses, in
// rounds of one heartbeat interval. Each answers with the age of its own last heartbeat.
// Probes are used and not reads, because an unready gateway gets no queries, and
// those of a ready one may all go to one worker.
type isolation struct {
	random    *rand.Rand
	witnesses []*snapshot.Worker
	// updatedAt is the last heartbeat or delta. A scheduler without a quorum accepts streams, but sends neither.
	updatedAt time.Duration
	// roundEndsAt also starts the first round.
	roundEndsAt time.Duration
	// isInContact holds the answers of this round, by worker ID.
	isInContact map[uint32]bool
	// contactRoundCount counts the consecutive rounds in which most answers were positive, or search had a proof.
	contactRoundCount int
	// dependsOnProof is true if search had a proof in the last of those rounds.
	dependsOnProof bool
	// denialCount counts the rounds since the last positive answer that had only negative ones.
	denialCount int
	// isOutdated lasts from the detection of isolation until the snapshot is current again.
	isOutdated bool
	search     missedChangeSearch
}

func (i *isolation) isIsolated() bool { return i.contactRoundCount >= isolationRounds }

// recordContact handles a heartbeat or a delta. Once isolation has been detected,
// only a heartbeat whose number is applied, isCurrent, ends it.
func (c *Core) recordContact(isCurrent bool, now time.Duration) {
	state := &c.isolation
	c.contactAt, state.updatedAt = now, now
	if isCurrent || !state.isOutdated {
		state.witnesses, state.contactRoundCount, state.isOutdated = nil, 0, false
		state.roundEndsAt = now + c.settings.OverdueTimeout()
		clear(state.isInContact)
	}
}

// ObserveWorkerContact records a probed worker's time since its last heartbeat from a scheduler.
func (c *Core) ObserveWorkerContact(id uint32, contactAge time.Duration) {
	isWitness := slices.ContainsFunc(c.isolation.witnesses, func(worker *snapshot.Worker) bool { return worker.ID == id })
	if isWitness {
		c.isolation.isInContact[id] = contactAge <= c.settings.OverdueTimeout()
	}
}

// advanceIsolationRound evaluates a round, and starts the next.
func (c *Core) advanceIsolationRound(now time.Duration) {
	state := &c.isolation
	answerCount, contactCount := len(state.isInContact), 0
	for _, isInContact := range state.isInContact {
		if isInContact {
			contactCount++
		}
	}
	hasMajorityContact := answerCount >= minWitnessAnswers && 2*contactCount > answerCount
	hasMissedChange := !hasMajorityContact && c.advanceSearch(now)
	if contactCount > 0 || hasMissedChange {
		state.denialCount = 0
	} else if answerCount > 0 {
		state.denialCount++
	}
	switch {
	case hasMajorityContact || hasMissedChange:
		state.contactRoundCount++
		state.dependsOnProof = hasMissedChange
	case answerCount == 0:
	// In an outage of the schedulers, one reachable holder must suffice for reads.
	case answerCount >= minWitnessAnswers || state.dependsOnProof || state.denialCount >= isolationRounds:
		state.contactRoundCount = 0
	}
	state.isOutdated = state.isOutdated || state.isIsolated()

	if 2*answerCount <= len(state.witnesses) {
		state.witnesses = chooseWitnesses(c.current, state.random)
	}
	clear(state.isInContact)
	state.roundEndsAt = now + c.settings.HeartbeatInterval
	for _, worker := range state.witnesses {
		c.output.Probe(worker)
	}
}

// chooseWitnesses draws live workers of distinct operators. In a fleet of one operator
// it draws any, so that one worker still cannot decide.
func chooseWitnesses(current *snapshot.Snapshot, random *rand.Rand) []*snapshot.Worker {
	var workers, witnesses []*snapshot.Worker
	for worker := range current.Workers() {
		if worker.Liveness == pb.Liveness_LIVENESS_ALIVE && !worker.Quarantined && !current.IsRevoked(worker.Name) {
			workers = append(workers, worker)
		}
	}
	random.Shuffle(len(workers), func(i, j int) { workers[i], workers[j] = workers[j], workers[i] })
	for _, worker := range workers {
		hasOperator := slices.ContainsFunc(witnesses, func(other *snapshot.Worker) bool { return other.Operator == worker.Operator })
		if !hasOperator {
			witnesses = append(witnesses, worker)
		}
		if len(witnesses) == maxWitnessCount {
			break
		}
	}
	if len(witnesses) < minWitnessAnswers {
		return workers[:min(len(workers), maxWitnessCount)]
	}
	return witnesses
}
