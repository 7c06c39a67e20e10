package sim

import (
	"errors"
	"slices"
	"time"

	"github.com/fathom-archive/chunksched/internal/base/timeline"
	"github.com/fathom-archive/chunksched/internal/lab/report"
	"github.com/fathom-archive/chunksched/internal/protocol/snapshot"
	"github.com/fathom-archive/chunksched/internal/routing/gatewaycore"
)

// query is one sampled query. It reads its chunks in order, each through a Read of
// the gateway core, of which it is the output.
type query struct {
	s                   *simulation
	gateway             *gatewayProcess
	snapshot            *snapshot.Snapshot
	startedAt, deadline time.Duration
	// isStale is the gateway's belief, and isCovered is the truth, at startedAt.
	isLong, isStale, isCovered bool
	hasEnded, isWrong          bool
	// hasBytes is true once the client has received any.
	hasBytes     bool
	restartCount int
	// outageTime is how long the query has waited while no replica could answer. Only observeQuery
	// measures it. priorOutageTime is its value when the current read started or last resumed.
	outageTime, priorOutageTime time.Duration

	// responseSize and sendingTime are those of a short query's answer.
	responseSize int64
	sendingTime  time.Duration
	dataset      string
	from, to     int64
	chunks       []*snapshot.Chunk
	// The remaining fields describe the read of chunks[chunkIndex].
	chunkIndex    int
	read          *gatewaycore.Read
	readStartedAt time.Duration
	// resumedAt is the last resumption of any read after a broken answer.
	resumedAt time.Duration
	// isOverloaded means that the replicas have no capacity for this read.
	isOverloaded bool
	attempts     []*attempt
	timerAt      time.Duration
	// isWaitingForSnapshot means that the query is in its gateway's waitingQueries.
	isWaitingForSnapshot bool
}

// startArrivals samples short and long queries as two Poisson processes. The
// sampling rates follow the query rate, up to what Options.MaxQueries allows.
func (m *loadModel) startArrivals() {
	spec := m.s.scenario
	m.generation++
	maxRate := float64(m.s.options.MaxQueries) / (spec.Warmup + spec.Duration + spec.Settle).Seconds()
	m.scheduleArrival(min(m.rate*(1-spec.Queries.LongFraction), maxRate), false)
	m.scheduleArrival(min(m.rate*spec.Queries.LongFraction, maxRate/2/float64(spec.Queries.LongChunks)), true)
}

func (m *loadModel) scheduleArrival(rate float64, isLong bool) {
	if rate == 0 {
		return
	}
	generation := m.generation
	var arrive func()
	scheduleNext := func() { m.s.runAfter(convertSeconds(m.random.ExpFloat64()/rate), arrive) }
	arrive = func() {
		if generation == m.generation {
			m.startQuery(isLong)
			scheduleNext()
		}
	}
	scheduleNext()
}

func (m *loadModel) startQuery(isLong bool) {
	s := m.s
	drawn, exists := s.catalog.DrawQuery(
		m.random,
		func(dataset int) int64 { return s.getServedEnd(s.checker.newest, dataset) },
	)
	if !exists {
		return
	}
	first := drawn.Chunk
	gateway := s.gateways[m.random.IntN(len(s.gateways))].process
	if gateway == nil || gateway.served == nil {
		s.recorder.AddQuery(report.QueryFailedUnavoidable, isLong, 0)
		return
	}
	maxDuration := gateway.served.Settings().MaxQueryDuration
	q := &query{
		s:            s,
		gateway:      gateway,
		startedAt:    s.now,
		timerAt:      timeline.Never,
		isLong:       isLong,
		responseSize: drawn.ResponseSize,
		deadline:     s.now + min(s.scenario.Queries.Timeout, maxDuration),
		dataset:      s.scenario.Datasets[first.Dataset].Name,
		from:         first.Start,
		to:           first.Start + 1,
	}
	if isLong {
		q.from, q.to = s.catalog.GetScanRange(first)
		q.deadline = s.now + maxDuration
	}
	q.pinSnapshot()
	if q.read != nil && s.observeQuery != nil {
		s.observeQuery(q)
	}
}

// pinSnapshot starts or restarts the query on the gateway's snapshot.
func (q *query) pinSnapshot() {
	s, view := q.s, q.gateway.gateway.View()
	q.snapshot, q.isStale, q.isCovered = view.Snapshot, view.IsStale(q.gateway.readClock()), s.checker.isCovered(view.Snapshot.Number())
	// Every sampled query has allow_stale=true. One without it would start unless isStale is set.
	if !q.isStale && !q.isCovered {
		s.checker.addViolation("P13", "%s holds a lease on snapshot %d, which was not the newest within the grace window", q.gateway.host.name, q.snapshot.Number())
	}
	from := q.from
	q.chunks = nil
	// A client asks only for keys that the gateway has, so a query ends at an
	// append that is not visible yet. checkVisibility excludes any other gap.
	for chunk := range q.snapshot.Chunks(q.dataset, from, q.to) {
		if chunk.Start > from {
			break
		}
		q.chunks, from = append(q.chunks, q.selectParts(chunk)...), chunk.End
	}
	if len(q.chunks) > 0 {
		q.startRead()
	}
}

// selectParts returns the versions that the query reads for chunk.
func (q *query) selectParts(chunk *snapshot.Chunk) []*snapshot.Chunk {
	switch parts := q.snapshot.Parts(chunk); {
	case len(parts) == 0:
		return []*snapshot.Chunk{chunk}
	case q.isLong:
		return parts
	default:
		return parts[q.s.load.random.IntN(len(parts)):][:1]
	}
}

func (q *query) startRead() {
	chunk := q.chunks[q.chunkIndex]
	q.priorOutageTime = q.outageTime
	q.readStartedAt, q.isOverloaded, q.attempts = q.s.now, q.s.load.drawOverload(chunk), q.attempts[:0]
	q.read = q.gateway.gateway.Selector().StartRead(gatewaycore.ReadRequest{
		Snapshot: q.snapshot, Chunk: chunk, Deadline: q.deadline + q.gateway.clockOffset, Seed: q.s.load.random.Uint64(), Stale: q.isStale,
	}, q, q.gateway.readClock())
	q.armTimer()
}

// isRunning also ends the query if its gateway has crashed.
func (q *query) isRunning() bool {
	if !q.hasEnded && q.gateway.hasCrashed {
		q.finish(report.QueryFailedUnavoidable)
	}
	return !q.hasEnded
}

// observeSnapshot handles a new snapshot of the gateway.
func (q *query) observeSnapshot() {
	q.isWaitingForSnapshot = false
	if q.isRunning() {
		q.read.ObserveSnapshot(q.gateway.readClock())
		q.armTimer()
	}
}

func (q *query) armTimer() {
	if q.read.IsExhausted() && !q.isWaitingForSnapshot {
		q.isWaitingForSnapshot, q.gateway.waitingQueries = true, append(q.gateway.waitingQueries, q)
	}
	if deadline := q.read.NextDeadline(); deadline != timeline.Never && deadline-q.gateway.clockOffset < q.timerAt {
		q.timerAt = max(q.s.now, deadline-q.gateway.clockOffset)
		q.s.schedule(q.timerAt, nil, q, nil)
	}
}

// receive handles a timer event.
func (q *query) receive(any) {
	if q.s.now >= q.timerAt && q.isRunning() {
		q.timerAt = timeline.Never
		q.read.Tick(q.gateway.readClock())
		q.armTimer()
	}
}

func (q *query) handleAnswer(a *attempt) {
	a.hasArrived = true
	if a.isCancelled || !q.isRunning() {
		return
	}
	if !q.read.AttemptFinished(a.number, a.outcome, q.gateway.readClock()) {
		q.armTimer()
		return
	}
	q.read.Complete(q.gateway.readClock())
	if a.isForged {
		q.s.checker.addViolation("P10", "%s accepted a forged answer of %s for version %d", q.gateway.name, a.host.Name, a.version)
	}
	if expected := q.s.checker.getVersion(a.version).content; a.object != expected {
		q.isWrong = true
		q.s.checker.addViolation("P6", "%s answered a read of version %d with object %d, expected object %d", a.host.Name, a.version, a.object, expected)
	}
	q.hasBytes = true
	if !q.isLong {
		var remoteCount int64
		if a.host.Site != q.gateway.site {
			remoteCount = 1
		}
		q.s.recorder.AddReads(1, remoteCount)
		q.finishAfter(q.s.load.getSendingTime(a.host, q.responseSize))
		return
	}
	// The client's pace determines when the chunk has been read.
	pace := q.s.scenario.Queries.LongDuration / time.Duration(len(q.chunks))
	q.s.runAfter(max(0, q.startedAt+time.Duration(q.chunkIndex+1)*pace-q.s.now), func() { q.finishChunk(a) })
}

// finishChunk resumes on another replica if the winner failed while it streamed.
func (q *query) finishChunk(winner *attempt) {
	winner.releaseFile()
	switch {
	case !q.isRunning():
	case winner.process.hasCrashed || winner.path.isBroken() || !winner.host.isServingSite(q.gateway.site):
		q.resumedAt, q.priorOutageTime = q.s.now, q.outageTime
		q.read.FailTransfer(gatewaycore.Broken, true, q.gateway.readClock())
		q.armTimer()
	case q.chunkIndex+1 == len(q.chunks):
		q.finish(report.QuerySucceeded)
	default:
		q.chunkIndex++
		q.startRead()
	}
}

func (q *query) StartAttempt(number int, worker *snapshot.Worker, kind gatewaycore.AttemptKind) {
	a := &attempt{query: q, number: number, version: q.chunks[q.chunkIndex].Version, host: q.s.workersByName[worker.Name]}
	q.attempts = append(q.attempts, a)
	a.send(worker, kind)
}

func (q *query) CancelAttempt(number int) { q.attempts[number].cancel() }

func (q *query) TryRestart() bool { return !q.hasBytes && q.restartCount < gatewaycore.MaxRestarts }

// FailRead classifies the failure by the state of the listed workers.
func (q *query) FailRead(cause error) {
	s, chunk := q.s, q.chunks[q.chunkIndex]
	if errors.Is(cause, gatewaycore.ErrRestart) {
		q.restartCount++
		s.runAfter(0, func() {
			if q.isRunning() {
				q.pinSnapshot()
			}
		})
		return
	}
	outcome := report.QueryFailedUnavoidable
	for _, id := range chunk.Replicas {
		host := s.workersByName[q.snapshot.Worker(id).Name]
		if !q.isCovered || q.hasInjectedFault(host) {
			continue
		}
		// A paced query notices its deadline only at its next read.
		if !host.disk.files.get(chunk.Version).isIntact() && s.now <= q.deadline {
			s.checker.addViolation("P6", "a query on snapshot %d did not find version %d on %s after %s", q.snapshot.Number(), chunk.Version, host.Name, s.now-q.startedAt)
		}
		if !q.isOverloaded && s.load.getLoad(host).acceptance == 1 {
			outcome = report.QueryFailedAvoidable
			if q.isFailedByForgery(host) {
				s.checker.addViolation("P10", "a read of version %d failed after a forged answer, and %s could serve it: %v", chunk.Version, host.Name, cause)
			}
			if s.checkAvoidableFailure != nil {
				s.abort(s.checkAvoidableFailure(q, host, cause))
			}
		} else if outcome != report.QueryFailedAvoidable {
			outcome = report.QueryFailedOverload
		}
	}
	q.finish(outcome)
}

// hasInjectedFault reports whether a fault has affected the worker's copy, or the
// path to it, during the current read.
func (q *query) hasInjectedFault(host *workerHost) bool {
	_, isLost := host.audit.lostCopies[q.chunks[q.chunkIndex].Version]
	// The worker may have downloaded the copy again since it answered.
	wasLost := slices.ContainsFunc(q.attempts, func(made *attempt) bool { return made.host == host && made.foundInjectedLoss })
	faultEnd := max(host.unreachableUntil, host.getReadFaultEnd(), q.s.getPartitionEnd(q.gateway.site, host.Site))
	return isLost || wasLost || host.process == nil || faultEnd > q.readStartedAt
}

// isFailedByForgery reports whether the read had a forged answer, and has ended before
// its deadline without a refusal from the healthy worker.
func (q *query) isFailedByForgery(healthy *workerHost) bool {
	hasForgery := slices.ContainsFunc(q.attempts, func(made *attempt) bool { return made.isForged })
	hasRefused := slices.ContainsFunc(q.attempts, func(made *attempt) bool { return made.host == healthy && made.outcome != gatewaycore.Succeeded })
	return hasForgery && !hasRefused && q.s.now < q.deadline
}

// finishAfter ends a short query whose answer takes sendingTime from its first byte to its last.
func (q *query) finishAfter(sendingTime time.Duration) {
	outcome := report.QuerySucceeded
	if timeLeft := max(0, q.deadline-q.s.now); sendingTime > timeLeft {
		outcome, sendingTime = report.QueryFailedOverload, timeLeft
	}
	q.sendingTime = sendingTime
	q.finish(outcome)
}

func (q *query) finish(outcome report.QueryOutcome) {
	q.hasEnded = true
	for _, a := range q.attempts {
		a.cancel()
	}
	if q.isWrong {
		outcome = report.QueryWrong
	}
	q.s.recorder.AddQuery(outcome, q.isLong, q.s.now+q.sendingTime-q.startedAt)
}
