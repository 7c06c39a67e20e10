package sim

import (
	"math"
	"math/rand/v2"
	"time"

	"github.com/fathom-archive/chunksched/internal/base/parallel"
	"github.com/fathom-archive/chunksched/internal/routing/gatewaycore"
)

// This file tells the gateway cores of the modelled reads, which they report.

const (
	// headRankCount is the number of ranks whose reads are drawn as counts. They are
	// all that hot replicas depend on. Only the placement by site depends on the
	// other ranks, so their reads are drawn, one by one, only with several sites.
	headRankCount = 24
	// maxSingleReads is the length of a gateway's report. The gateway fills it with a
	// random sample of the versions that were read once, so more of those change nothing.
	maxSingleReads = 64
	// tailRefreshSteps is the number of updates of the rates in which every rank's
	// version is looked up once.
	tailRefreshSteps = 128
	// minLookupsPerCore is about 10 ms of them.
	minLookupsPerCore = 5000
)

// countHeadReads tells a gateway core of its share of the first ranks' reads during elapsed.
func (m *loadModel) countHeadReads(gateway *gatewaycore.Core, elapsed time.Duration) {
	seconds := elapsed.Seconds() / float64(len(m.s.gateways))
	for index, chunk := range m.hotChunks[:min(len(m.hotChunks), headRankCount)] {
		if count := m.countSamplers[index].drawCount(m.random, chunk.readRate*seconds); count > 0 {
			gateway.CountReads(chunk.version, count)
		}
	}
}

// countTailReads is countHeadReads for the other ranks and the newest chunks. elapsed is a whole counting window.
func (m *loadModel) countTailReads(gateway *gatewaycore.Core, elapsed time.Duration) {
	for _, chunk := range m.newestChunks {
		if count := new(
			poissonSampler,
		).drawCount(m.random, chunk.readRate*elapsed.Seconds()/float64(len(m.s.gateways))); count > 0 {
			gateway.CountReads(chunk.version, count)
		}
	}
	if len(m.versionsByRank) <= headRankCount {
		return
	}
	tailRate := m.rankedShare * m.rate
	for _, chunk := range m.hotChunks[:min(len(m.hotChunks), headRankCount)] {
		tailRate -= chunk.readRate
	}
	tail, ranks := newZipfTail(m.s.scenario.Queries.Zipf, headRankCount, len(m.versionsByRank)), m.drawnRanks[:0]
	for range new(poissonSampler).drawCount(m.random, tailRate*elapsed.Seconds()/float64(len(m.s.gateways))) {
		rank := tail.drawRank(m.random)
		if m.countsByRank[rank] == 0 {
			ranks = append(ranks, rank)
		}
		m.countsByRank[rank]++
	}
	singleCount := 0
	for _, rank := range ranks {
		count := m.countsByRank[rank]
		m.countsByRank[rank] = 0
		if count == 1 {
			singleCount++
		}
		canBeReported := count > 1 || singleCount <= maxSingleReads
		if canBeReported && m.versionsByRank[rank] != 0 {
			gateway.CountReads(m.versionsByRank[rank], count)
		}
	}
	m.drawnRanks = ranks
}

// refreshVersions looks up the visible versions of the next rankCount ranks.
func (m *loadModel) refreshVersions(rankCount int) {
	if len(m.s.scenario.Sites) == 1 {
		return
	}
	chunkCount := m.s.catalog.CountChunks()
	m.versionsByRank = extendSlice(m.versionsByRank, chunkCount)[:chunkCount]
	m.countsByRank = extendSlice(m.countsByRank, chunkCount)
	rankCount, first := min(rankCount, chunkCount), m.refreshedRank+1
	parallel.RunRanges(rankCount, minLookupsPerCore, func(start, end int) {
		for offset := start; offset < end; offset++ {
			rank := (first + offset) % chunkCount
			chunk, _, _ := m.s.catalog.GetChunkByRank(rank)
			m.versionsByRank[rank] = 0
			if visible := m.s.findVisibleChunk(chunk); visible != nil {
				m.versionsByRank[rank] = visible.Version
			}
		}
	})
	m.refreshedRank = (m.refreshedRank + rankCount) % max(1, chunkCount)
}

// zipfTail draws ranks in [first, end) from the continuous density x^-exponent,
// which needs no table, and is within 0.1% of Zipf's law from about rank 20 on.
type zipfTail struct {
	first, end int
	// low and high are the density's integral at the two ends: x^power, or log(x) if power is zero.
	power, low, high float64
}

func newZipfTail(exponent float64, first, end int) zipfTail {
	z, low, high := zipfTail{first: first, end: end, power: 1 - exponent}, float64(first)+0.5, float64(end)+0.5
	if z.power == 0 {
		z.low, z.high = math.Log(low), math.Log(high)
	} else {
		z.low, z.high = math.Pow(low, z.power), math.Pow(high, z.power)
	}
	return z
}

func (z *zipfTail) drawRank(random *rand.Rand) int {
	logarithm := z.low + (z.high-z.low)*random.Float64()
	if z.power != 0 {
		logarithm = math.Log(logarithm) / z.power
	}
	return min(max(int(math.Exp(logarithm)-0.5), z.first), z.end-1)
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
	probability := p.zeroProbability
	for remainder > probability && probability > 0 {
		remainder -= probability
		count++
		probability *= mean / float64(count)
	}
	return count
}
