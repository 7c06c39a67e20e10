package gatewaycore

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"
)

// This file divides a large read among its replicas (journal/spread-reads.md).

const (
	// minSpreadSize is the size from which a read may be divided.
	minSpreadSize = 2 << 20
	maxShareCount = 4
	// minSpreadGain is the time that a division must save, to be worth its requests and its buffers.
	minSpreadGain = 100 * time.Millisecond
	// Within maxLocalLatency, a worker is unmeasured because its transfers are faster than their readers.
	maxLocalLatency = 5 * time.Millisecond
)

// Share is the part of a read that one replica should send.
type Share struct {
	WorkerID uint32
	Fraction float64
}

// DivideRead returns shares that are expected to finish together, the largest first, or nil if one replica is
// about as fast. Only the healthy replicas of the nearest tier get one.
func (s *Selector) DivideRead(request ReadRequest, now time.Duration) []Share {
	r := s.newRead(request, nil)
	_, bestTier := r.chooseCandidate(now)
	if request.Size < minSpreadSize || bestTier > tierHealthyRemote {
		return nil
	}
	var candidates []prediction
	minGain := minSpreadGain
	for _, entry := range r.candidates {
		if entry.state == candidateReady && entry.tier == bestTier {
			expected := s.predictTransfer(entry.worker.ID, request.Size, now)
			if expected.isUnknown {
				// A share measures it, and keeps it from drawing the whole read.
				minGain = 0
			}
			// Pending attempts will share the worker's uplink.
			expected.throughput /= float64(expected.pendingCount + 1)
			candidates = append(candidates, expected)
		}
	}
	// Equal replicas must not get their shares by ID.
	random := rand.New(&r.random)
	random.Shuffle(len(candidates), func(i, j int) { candidates[i], candidates[j] = candidates[j], candidates[i] })
	return divideSize(candidates, float64(request.Size), minGain)
}

func divideSize(candidates []prediction, size float64, minGain time.Duration) []Share {
	slices.SortStableFunc(candidates, func(a, b prediction) int {
		return cmp.Compare(a.getFinishTime(size), b.getFinishTime(size))
	})
	for count := min(len(candidates), maxShareCount); count > 1; count-- {
		totalSize, totalThroughput := size, 0.0
		for _, entry := range candidates[:count] {
			totalSize, totalThroughput = totalSize+entry.latency*entry.throughput, totalThroughput+entry.throughput
		}
		finishTime, shares := totalSize/totalThroughput, make([]Share, count)
		for index, entry := range candidates[:count] {
			shares[index] = Share{entry.workerID, (finishTime - entry.latency) * entry.throughput / size}
		}
		slices.SortStableFunc(shares, func(a, b Share) int { return cmp.Compare(b.Fraction, a.Fraction) })
		isFaster := finishTime+minGain.Seconds() <= candidates[0].getFinishTime(size)
		// A smaller share would not measure its worker.
		if isFaster && shares[count-1].Fraction*size >= minLargeSize {
			return shares
		}
	}
	return nil
}
