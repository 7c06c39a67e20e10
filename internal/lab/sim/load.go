package sim

import (
	"math"
	"math/rand/v2"
	"time"

	"github.com/fathom-archive/chunksched/internal/lab/scenario"
	"github.com/fathom-archive/chunksched/internal/protocol/snapshot"
)

const (
	// hotChunkCount is the number of ranks whose reads are placed on their own
	// replicas. The reads of all others are spread in proportion to stored replicas.
	hotChunkCount = 512
	// retryRounds is about how often a gateway tries each overloaded replica.
	retryRounds = 10
	// The iteration of loadModel.solveAcceptance ends at either limit.
	maxIterations, tolerance = 200, 1e-3
	// baseServiceTime is the time of a read on a worker without a query_capacity.
	baseServiceTime = 200 * time.Microsecond
	// maxQueueFactor limits the response time, in service times: the queue is bounded.
	maxQueueFactor = 100
)

// loadModel treats the query load as rates. It computes each worker's load, and
// which reads no replica has the capacity for. Sampled queries experience both.
type loadModel struct {
	s      *simulation
	random *rand.Rand
	// rate is in queries per second. rankedShare of them select their chunk by popularity, and make readRate chunk
	// reads per second.
	rate, rankedShare, readRate float64
	// coldSize is the mean size of an answer from a chunk that is not hot.
	coldSize float64
	// hotChunks has the first ranks, and newestChunks those of the classes that ask for the newest chunks.
	hotChunks, newestChunks []hotVersion
	// hotVersions has each of those, or its parts.
	hotVersions []hotVersion
	// holders has the serving workers of all hotVersions, as indexes into workers.
	holders []int32
	workers []workerLoad
	// generation ends the query arrivals of an earlier rate.
	generation int
	// siteShares holds each site's share of the gateways, and so of the reads.
	siteShares []float64
	// siteAcceptances is the working memory of offerReads.
	siteAcceptances []float64

	countSamplers [headRankCount]poissonSampler
	// versionsByRank is zero for a chunk that is not visible. It is empty with one site.
	versionsByRank []uint64
	// countsByRank and drawnRanks are the working memory of countTailReads.
	countsByRank []uint32
	drawnRanks   []int
	// refreshedRank is the last that refreshVersions has looked up.
	refreshedRank int
}

type hotVersion struct {
	version  uint64
	readRate float64
	// answerSize is the mean of its reads.
	answerSize float64
	holdersEnd int
}

type workerLoad struct {
	site int
	// capacity is in reads per second, and coldShare its share of the reads of other chunks.
	capacity, coldShare float64
	// offered counts attempts per second, retries included, of which the worker
	// serves the share acceptance.
	offered, acceptance float64
	// uplink and offeredBytes are in bytes per second. The latter has the answers of all those attempts.
	uplink, offeredBytes float64
}

func newLoadModel(s *simulation) *loadModel {
	siteCount := len(s.scenario.Sites)
	m := &loadModel{s: s, random: s.scenario.NewRandom("queries"), siteShares: make([]float64, siteCount), siteAcceptances: make([]float64, siteCount)}
	m.rankedShare = getRankedShare(s.scenario.Queries.Mix)
	m.coldSize = m.computeColdSize()
	for _, site := range s.scenario.ListGatewaySites() {
		m.siteShares[site] += 1 / float64(s.scenario.Gateways)
	}
	return m
}

// findVisibleChunk returns the chunk of the newest snapshot that contains chunk.Start, or nil.
func (s *simulation) findVisibleChunk(chunk scenario.Chunk) *snapshot.Chunk {
	return s.checker.newest.Lookup(s.scenario.Datasets[chunk.Dataset].Name, chunk.Start)
}

func (m *loadModel) shiftPopularity(event scenario.Event) {
	m.s.catalog.ShiftPopularity(event)
	m.refreshVersions(math.MaxInt)
	m.updateRates()
}

func (m *loadModel) start() {
	m.refreshVersions(math.MaxInt)
	m.setRate(m.s.scenario.Queries.Rate)
	m.s.runPeriodically(2*m.s.settings.HeartbeatInterval, m.updateRates)
}

func (m *loadModel) setRate(rate float64) {
	queries := m.s.scenario.Queries
	m.rate, m.readRate = rate, rate*(m.rankedShare+queries.LongFraction*float64(queries.LongChunks-1))
	m.updateRates()
	m.startArrivals()
}

// updateRates follows the popularity, the newest snapshot and the workers' faults.
func (m *loadModel) updateRates() {
	s := m.s
	m.hotChunks, m.newestChunks, m.hotVersions, m.holders = m.hotChunks[:0], m.newestChunks[:0], m.hotVersions[:0], m.holders[:0]
	m.refreshVersions(1 + len(m.versionsByRank)/tailRefreshSteps)
	coldRate := m.readRate
	for rank := 0; rank < hotChunkCount && m.rate > 0; rank++ {
		chunk, share, exists := s.catalog.GetChunkByRank(rank)
		if !exists {
			break
		}
		readRate := share * m.rankedShare * m.rate
		coldRate -= readRate
		if visible := s.findVisibleChunk(chunk); visible != nil {
			m.hotChunks = append(m.hotChunks, m.addHotVersions(visible, readRate, m.getRankedSize(chunk.Size)))
		}
	}
	for _, class := range s.scenario.Queries.Mix {
		if class.Newest > 0 && m.rate > 0 {
			m.addNewestChunks(&class)
		}
	}
	for len(m.workers) < len(s.workers) {
		m.workers = append(m.workers, workerLoad{site: s.workers[len(m.workers)].Site, acceptance: 1})
	}
	var totalCount float64
	for index, host := range s.workers {
		worker := &m.workers[index]
		worker.capacity, worker.coldShare, worker.uplink = math.Inf(1), 0, host.Class.GetUplink()*host.getSpeed()
		if host.Class.QueryCapacity > 0 {
			worker.capacity = host.Class.QueryCapacity * host.getSpeed()
		}
		if host.isServing() {
			worker.coldShare = float64(host.audit.records.length)
			totalCount += worker.coldShare
		}
	}
	for index := range m.workers {
		m.workers[index].coldShare /= max(1, totalCount)
	}
	m.solveAcceptance(max(0, coldRate))
	for _, worker := range m.workers {
		s.recorder.ObserveUplinkUse(worker.offeredBytes * worker.acceptance / worker.uplink)
	}
}

// addHotVersions spreads the reads of a chunk over its parts, and returns them for the whole chunk.
func (m *loadModel) addHotVersions(chunk *snapshot.Chunk, readRate, answerSize float64) hotVersion {
	versions := m.s.listServedVersions(chunk)
	for _, version := range versions {
		for _, id := range version.Replicas {
			if host := m.s.checker.workersByID[id]; host.isServing() {
				m.holders = append(m.holders, int32(host.Index))
			}
		}
		m.hotVersions = append(
			m.hotVersions,
			hotVersion{version.Version, readRate / float64(len(versions)), answerSize, len(m.holders)},
		)
	}
	return hotVersion{version: chunk.Version, readRate: readRate, answerSize: answerSize}
}

// listServedVersions returns the parts of a chunk of the newest snapshot, or the chunk itself.
func (s *simulation) listServedVersions(chunk *snapshot.Chunk) []*snapshot.Chunk {
	if parts := s.checker.newest.Parts(chunk); len(parts) > 0 {
		return parts
	}
	return []*snapshot.Chunk{chunk}
}

// solveAcceptance finds the fixed point of overload and retries. A gateway spreads
// a chunk's attempts evenly over its replicas and repeats the refused ones, so
// retries displace other reads, which then move to replicas with spare capacity.
func (m *loadModel) solveAcceptance(coldRate float64) {
	floor := float64(m.s.scenario.Datasets[0].Replicas)
	for range maxIterations {
		var coldAcceptance float64
		for _, worker := range m.workers {
			coldAcceptance += worker.coldShare * worker.acceptance
		}
		coldAttempts := coldRate * floor * countRounds(floor*coldAcceptance)
		for index := range m.workers {
			worker := &m.workers[index]
			worker.offered = coldAttempts * worker.coldShare
			worker.offeredBytes = worker.offered * m.coldSize
		}
		holdersStart := 0
		for _, chunk := range m.hotVersions {
			m.offerReads(chunk, m.holders[holdersStart:chunk.holdersEnd])
			holdersStart = chunk.holdersEnd
		}
		hasConverged := true
		for index := range m.workers {
			worker := &m.workers[index]
			acceptance := 1 / max(1, worker.offered/worker.capacity, worker.offeredBytes/worker.uplink)
			hasConverged = hasConverged && math.Abs(acceptance-worker.acceptance) <= tolerance*acceptance
			worker.acceptance = acceptance
		}
		if hasConverged {
			return
		}
	}
}

// offerReads adds the attempts of one chunk's reads to its holders. A gateway tries
// those at its own site once, and then all of them.
func (m *loadModel) offerReads(chunk hotVersion, holders []int32) {
	clear(m.siteAcceptances)
	var acceptanceSum, unservedShare float64
	for _, index := range holders {
		worker := &m.workers[index]
		m.siteAcceptances[worker.site] += worker.acceptance
		acceptanceSum += worker.acceptance
	}
	for site, share := range m.siteShares {
		unservedShare += share * max(0, 1-m.siteAcceptances[site])
	}
	for _, index := range holders {
		worker := &m.workers[index]
		localAttempts := m.siteShares[worker.site] / max(1, m.siteAcceptances[worker.site])
		attempts := chunk.readRate * min(retryRounds, localAttempts+unservedShare/acceptanceSum)
		worker.offered, worker.offeredBytes = worker.offered+attempts, worker.offeredBytes+attempts*chunk.answerSize
	}
}

// countRounds returns the mean attempts per replica of one read, given the sum of
// the replicas' acceptances.
func countRounds(acceptanceSum float64) float64 { return min(retryRounds, 1/acceptanceSum) }

func (m *loadModel) getLoad(host *workerHost) workerLoad {
	if host.Index >= len(m.workers) {
		return workerLoad{capacity: math.Inf(1), acceptance: 1}
	}
	return m.workers[host.Index]
}

// drawOverload reports whether a read of chunk is among those that its serving
// replicas have no capacity for.
func (m *loadModel) drawOverload(chunk *snapshot.Chunk) bool {
	var acceptanceSum float64
	for _, id := range chunk.Replicas {
		if host := m.s.checker.workersByID[id]; host.isServing() {
			acceptanceSum += m.getLoad(host).acceptance
		}
	}
	return acceptanceSum > 0 && m.random.Float64() > retryRounds*acceptanceSum
}

// drawResponseTime returns the time of one read in an M/M/1 queue.
func (m *loadModel) drawResponseTime(host *workerHost) time.Duration {
	load := m.getLoad(host)
	seconds := baseServiceTime.Seconds() / host.getSpeed()
	if !math.IsInf(load.capacity, 1) {
		seconds = 1 / max(load.capacity-load.offered, load.capacity/maxQueueFactor)
	}
	return convertSeconds(seconds * m.random.ExpFloat64())
}
