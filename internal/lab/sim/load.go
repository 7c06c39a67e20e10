package sim

import (
	"math"
	"math/rand/v2"
	"time"

	gatewaycore "github.com/fathom-archive/chunksched/internal/gateway/core"
	"github.com/fathom-archive/chunksched/internal/protocol/snapshot"
)

const (
	// hotChunkCount is the number of ranks whose reads are placed on their own
	// replicas. The reads of all others are spread in proportion to stored replicas.
	hotChunkCount = 512
	// countedChunkCount is the number of ranks whose reads the gateway cores count.
	countedChunkCount = 24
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
	// rate is in queries per second, and readRate in chunk reads per second.
	rate, readRate float64
	hotChunks      []hotChunk
	// holders has the serving workers of all hotChunks, as indexes into workers.
	holders []int32
	workers []workerLoad
	// generation ends the query arrivals of an earlier rate.
	generation int
	// countSamplers has one element for each counted rank.
	countSamplers [countedChunkCount]poissonSampler
}

type hotChunk struct {
	version    uint64
	readRate   float64
	holdersEnd int
}

type workerLoad struct {
	// capacity is in reads per second, and coldShare its share of the reads of other chunks.
	capacity, coldShare float64
	// offered counts attempts per second, retries included, of which the worker
	// serves the share acceptance.
	offered, acceptance float64
}

func newLoadModel(s *simulation) *loadModel {
	return &loadModel{s: s, random: s.scenario.NewRandom("queries")}
}

func (m *loadModel) start() {
	m.setRate(m.s.scenario.Queries.Rate)
	m.s.runPeriodically(2*m.s.settings.HeartbeatInterval, m.updateRates)
}

func (m *loadModel) setRate(rate float64) {
	queries := m.s.scenario.Queries
	m.rate, m.readRate = rate, rate*(1+queries.LongFraction*float64(queries.LongChunks-1))
	m.updateRates()
	m.startArrivals()
}

// updateRates follows the popularity, the newest snapshot and the workers' faults.
func (m *loadModel) updateRates() {
	s := m.s
	m.hotChunks, m.holders = m.hotChunks[:0], m.holders[:0]
	coldRate := m.readRate
	for rank := 0; rank < hotChunkCount && m.rate > 0; rank++ {
		chunk, share, exists := s.catalog.GetChunkByRank(rank)
		if !exists {
			break
		}
		coldRate -= share * m.rate
		if visible := s.checker.newest.Lookup(s.scenario.Datasets[chunk.Dataset].Name, chunk.Start); visible != nil {
			for _, id := range visible.Replicas {
				if host := s.checker.workersByID[id]; host.isServing() {
					m.holders = append(m.holders, int32(host.Index))
				}
			}
			m.hotChunks = append(m.hotChunks, hotChunk{visible.Version, share * m.rate, len(m.holders)})
		}
	}
	for len(m.workers) < len(s.workers) {
		m.workers = append(m.workers, workerLoad{acceptance: 1})
	}
	var totalCount float64
	for index, host := range s.workers {
		worker := &m.workers[index]
		worker.capacity, worker.coldShare = math.Inf(1), 0
		if host.Class.QueryCapacity > 0 {
			worker.capacity = host.Class.QueryCapacity * host.getSpeed()
		}
		if host.isServing() {
			worker.coldShare = float64(len(host.audit.records))
			totalCount += worker.coldShare
		}
	}
	for index := range m.workers {
		m.workers[index].coldShare /= max(1, totalCount)
	}
	m.solveAcceptance(max(0, coldRate))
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
			m.workers[index].offered = coldAttempts * m.workers[index].coldShare
		}
		holdersStart := 0
		for _, chunk := range m.hotChunks {
			holders := m.holders[holdersStart:chunk.holdersEnd]
			var acceptanceSum float64
			for _, index := range holders {
				acceptanceSum += m.workers[index].acceptance
			}
			for _, index := range holders {
				m.workers[index].offered += chunk.readRate * countRounds(acceptanceSum)
			}
			holdersStart = chunk.holdersEnd
		}
		hasConverged := true
		for index := range m.workers {
			worker := &m.workers[index]
			acceptance := 1.0
			if worker.offered > worker.capacity {
				acceptance = worker.capacity / worker.offered
			}
			hasConverged = hasConverged && math.Abs(acceptance-worker.acceptance) <= tolerance*acceptance
			worker.acceptance = acceptance
		}
		if hasConverged {
			return
		}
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

// countReads tells a gateway core of its share of the hottest reads during elapsed.
func (m *loadModel) countReads(gateway *gatewaycore.Core, elapsed time.Duration) {
	seconds := elapsed.Seconds() / float64(len(m.s.gateways))
	for index, chunk := range m.hotChunks[:min(len(m.hotChunks), countedChunkCount)] {
		if count := m.countSamplers[index].drawCount(m.random, chunk.readRate*seconds); count > 0 {
			gateway.CountReads(chunk.version, count)
		}
	}
}

// poissonSampler keeps exp(-mean) of its last mean, because gateways report together.
type poissonSampler struct{ mean, zeroProbability float64 }

func (p *poissonSampler) drawCount(random *rand.Rand, mean float64) (count uint32) {
	const minNormalMean = 20
	if mean >= minNormalMean {
		return uint32(max(0, min(mean+math.Sqrt(mean)*random.NormFloat64()+0.5, math.MaxUint32)))
	}
	remainder := random.Float64()
	// 1-mean is a lower bound of the probability of zero, and is cheaper.
	if remainder < 1-mean {
		return 0
	}
	if mean != p.mean {
		p.mean, p.zeroProbability = mean, math.Exp(-mean)
	}
	for probability := p.zeroProbability; remainder > probability && probability > 0; probability *= mean / float64(count) {
		remainder -= probability
		count++
	}
	return count
}
