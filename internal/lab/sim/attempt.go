package sim

import (
	"slices"
	"time"

	"github.com/fathom-archive/chunksched/internal/protocol/snapshot"
	"github.com/fathom-archive/chunksched/internal/routing/gatewaycore"
)

// attempt is one request of a query to one worker.
type attempt struct {
	query   *query
	number  int
	version uint64
	host    *workerHost
	process *workerProcess
	path    path
	// outcome and object are the worker's answer.
	outcome gatewaycore.Outcome
	object  uint32
	// foundInjectedLoss means that a fault had destroyed the copy when the request arrived.
	foundInjectedLoss bool
	// holdsFile is true while a long read delays the deletion of its file.
	holdsFile, isCancelled bool
	isForged               bool
	// hasArrived is true once the gateway has the answer.
	hasArrived bool
}

// attemptAnswer is the receiver of an attempt's answer at the gateway.
type attemptAnswer attempt

func (a *attemptAnswer) receive(any) { a.query.handleAnswer((*attempt)(a)) }

// attemptArrival is the receiver of an attempt's request at the worker's host.
type attemptArrival attempt

// receive resets the connection of a process that has crashed meanwhile, as TCP does.
func (arrival *attemptArrival) receive(any) {
	a, s := (*attempt)(arrival), arrival.query.s
	if a.process.hasCrashed {
		a.answer(gatewaycore.Broken, 0)
		return
	}
	a.process.receivedAttempts = append(a.process.receivedAttempts, a)
	s.schedule(s.now, &a.process.process, a, nil)
}

func (a *attempt) drawLatency() time.Duration {
	return a.query.s.drawLatency(a.query.gateway.site, a.host.Site) + a.path.extraDelay
}

func (a *attempt) send(worker *snapshot.Worker, kind gatewaycore.AttemptKind) {
	s := a.query.s
	var hasPath bool
	a.process = a.host.process
	a.path, hasPath = a.host.findPath(a.query.gateway.site, worker.ListRelays)
	isCut := a.host.needsDetour()
	if isCut && kind == gatewaycore.DetourAttempt {
		a.path, hasPath = a.query.gateway.findDetour(a.host)
		isCut = !hasPath
	}
	switch {
	case isCut || s.now < a.host.gatewaysCutUntil || s.areSitesPartitioned(a.query.gateway.site, a.host.Site):
		a.answer(gatewaycore.Unreachable, s.settings.HeartbeatInterval)
	case a.process == nil || !hasPath:
		a.answer(gatewaycore.Unreachable, a.drawLatency())
	default:
		s.schedule(s.now+a.drawLatency(), nil, (*attemptArrival)(a), nil)
	}
}

func (a *attempt) answer(outcome gatewaycore.Outcome, delay time.Duration) {
	s := a.query.s
	a.outcome = outcome
	a.leaveProcess()
	s.schedule(s.now+delay+a.drawLatency(), nil, (*attemptAnswer)(a), nil)
}

// receive handles the request on the worker.
func (a *attempt) receive(any) {
	q, load := a.query, a.query.s.load
	if a.isCancelled {
		a.leaveProcess()
		return
	}
	if a.host.isForging() {
		a.forgeAnswer()
		return
	}
	if a.host.isDiskHanging() {
		a.process.waitForDisk(func() { a.receive(nil) })
		return
	}
	// A read that the replicas have capacity for is refused only in its first round.
	isFirstRound := a.number < len(q.chunks[q.chunkIndex].Replicas)
	acceptance := load.getLoad(a.host).acceptance
	if a.host.refusesGateways || acceptance < 1 && (q.isOverloaded || isFirstRound && load.random.Float64() > acceptance) {
		a.answer(gatewaycore.Overloaded, 0)
		return
	}
	content, isIntact := a.process.readFile(a.version)
	if !isIntact {
		_, a.foundInjectedLoss = a.host.audit.lostCopies[a.version]
		a.answer(gatewaycore.Missing, 0)
		return
	}
	a.object, a.holdsFile = content.object, q.isLong
	if a.holdsFile {
		a.process.readCounts[a.version]++
	}
	a.answer(gatewaycore.Succeeded, load.drawResponseTime(a.host))
}

// forgeAnswer refuses the read, or answers with altered or shortened bytes. Only the
// true root in the gateway's snapshot exposes those.
func (a *attempt) forgeAnswer() {
	q, load := a.query, a.query.s.load
	outcomes := []gatewaycore.Outcome{gatewaycore.InvalidProof, gatewaycore.InvalidProof, gatewaycore.Missing, gatewaycore.Rejected}
	outcome := outcomes[load.random.IntN(len(outcomes))]
	hasTrueRoot := q.chunks[q.chunkIndex].Root == computeRoot(q.s.checker.getVersion(a.version).content)
	if outcome == gatewaycore.InvalidProof && !hasTrueRoot {
		outcome = gatewaycore.Succeeded
	}
	a.object, a.isForged = forgedObject, true
	a.answer(outcome, load.drawResponseTime(a.host))
}

func (a *attempt) cancel() {
	a.isCancelled = true
	a.leaveProcess()
	a.releaseFile()
}

func (a *attempt) releaseFile() {
	if a.holdsFile && !a.process.hasCrashed {
		a.process.endRead(a.version)
	}
	a.holdsFile = false
}

func (a *attempt) leaveProcess() {
	if a.process != nil {
		a.process.receivedAttempts = slices.DeleteFunc(a.process.receivedAttempts, func(other *attempt) bool { return other == a })
	}
}

// resetConnections ends the requests that waited for a pause or a hanging disk at the crash, as the kernel does.
func (p *workerProcess) resetConnections() {
	for _, a := range slices.Clone(p.receivedAttempts) {
		a.answer(gatewaycore.Broken, 0)
	}
}
