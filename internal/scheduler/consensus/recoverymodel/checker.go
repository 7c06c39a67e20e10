package recoverymodel

import (
	"fmt"
	"hash/maphash"
	"math"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
)

// result is the outcome of a search. trace is a shortest path to the violation, if there is one.
type result struct {
	stateCount, depth int
	violation         violation
	trace             string
}

// checker searches breadth first. Like TLC it stores 64-bit fingerprints: with
// n states, the chance that a collision hides any of them is about n²/2⁶².
type checker struct {
	model       *model
	seed        maphash.Seed
	storesEdges bool
	shards      [256]struct {
		sync.Mutex
		// faultCounts has a bit for each number of remaining restarts and disk faults that a known state covers.
		faultCounts map[uint64]uint16
		edges       []edge
	}
}

type edge struct{ parent, child uint64 }

// maxFaultCount limits the restarts and the disk faults of a budget.
const maxFaultCount = 3

// check explores every state that is reachable from three empty nodes.
func (m *model) check() result {
	if max(m.budget.restarts, m.budget.diskFaults) > maxFaultCount {
		panic(fmt.Sprintf("the budget has %d restarts and %d diskFaults, expected at most %d of each", m.budget.restarts, m.budget.diskFaults, maxFaultCount))
	}
	outcome := m.searchStates(false)
	if outcome.violation != noViolation {
		return m.searchStates(true)
	}
	return outcome
}

// searchStates gives a trace only if it stores the edges, which doubles its memory.
func (m *model) searchStates(storesEdges bool) result {
	c := &checker{model: m, seed: maphash.MakeSeed(), storesEdges: storesEdges}
	for index := range c.shards {
		c.shards[index].faultCounts = map[uint64]uint16{}
	}
	initial := m.buildInitialState()
	c.insert(&initial, c.computeFingerprint(&initial))
	var outcome result
	for frontier := [][]state{{initial}}; len(frontier) > 0; frontier = c.expandLevel(frontier) {
		outcome.depth++
		for _, batch := range frontier {
			outcome.stateCount += len(batch)
			index := slices.IndexFunc(batch, func(s state) bool { return s.violation != noViolation })
			if index < 0 {
				continue
			}
			if outcome.violation = batch[index].violation; storesEdges {
				outcome.trace = c.buildTrace(initial, batch[index])
			}
			return outcome
		}
	}
	return outcome
}

// computeFingerprint is the same for states that differ only in the names of the nodes.
func (c *checker) computeFingerprint(s *state) uint64 {
	var keys [nodeCount]uint64
	for index := range s.nodes {
		n := &s.nodes[index]
		keys[index] = uint64(n.log)<<16 | uint64(n.term)<<8 | uint64(n.role)
	}
	fingerprint := uint64(math.MaxUint64)
	for _, permutation := range permutations {
		var permutedKeys [nodeCount]uint64
		for index, target := range permutation {
			permutedKeys[target] = keys[index]
		}
		if slices.IsSorted(permutedKeys[:]) {
			permuted := s.permute(permutation)
			permuted.budget.restarts, permuted.budget.diskFaults = 0, 0
			fingerprint = min(fingerprint, maphash.Comparable(c.seed, permuted))
		}
	}
	return fingerprint ^ encodeFaultCounts(s.budget.restarts, s.budget.diskFaults)
}

// encodeFaultCounts leaves the lowest byte, which selects the shard, at zero.
func encodeFaultCounts(restarts, diskFaults uint8) uint64 {
	return uint64(restarts)<<8 | uint64(diskFaults)<<16
}

// insert reports whether s is new. It is not if the same state is known with more remaining faults.
func (c *checker) insert(s *state, parent uint64) bool {
	fingerprint := c.computeFingerprint(s)
	shard := &c.shards[uint8(fingerprint)]
	shard.Lock()
	defer shard.Unlock()
	base := fingerprint ^ encodeFaultCounts(s.budget.restarts, s.budget.diskFaults)
	covered := shard.faultCounts[base]
	if covered>>(s.budget.restarts*(maxFaultCount+1)+s.budget.diskFaults)&1 != 0 {
		return false
	}
	for restarts := range s.budget.restarts + 1 {
		covered |= (1<<(s.budget.diskFaults+1) - 1) << (restarts * (maxFaultCount + 1))
	}
	shard.faultCounts[base] = covered
	if c.storesEdges {
		shard.edges = append(shard.edges, edge{parent, fingerprint})
	}
	return true
}

// expandLevel frees each batch of frontier once it is expanded.
func (c *checker) expandLevel(frontier [][]state) [][]state {
	const batchSize = 256
	found := make([][][]state, runtime.GOMAXPROCS(0))
	var takenCount atomic.Int64
	var workers sync.WaitGroup
	for worker := range found {
		workers.Go(func() {
			var parent uint64
			var batches [][]state
			e := &expander{model: c.model, visit: func(_ step, next *state) {
				if !c.insert(next, parent) {
					return
				}
				if next.violation == noViolation && !c.model.canProgress(*next) {
					next.violation = deadlock
				}
				if len(batches) == 0 || len(batches[len(batches)-1]) == batchSize {
					batches = append(batches, make([]state, 0, batchSize))
				}
				batches[len(batches)-1] = append(batches[len(batches)-1], *next)
			}}
			for index := takenCount.Add(1) - 1; index < int64(len(frontier)); index = takenCount.Add(1) - 1 {
				for _, current := range frontier[index] {
					parent = c.computeFingerprint(&current)
					e.expand(current)
				}
				frontier[index] = nil
			}
			found[worker] = batches
		})
	}
	workers.Wait()
	return slices.Concat(found...)
}

// buildTrace follows the parents back, and then replays the steps to name them.
func (c *checker) buildTrace(initial, final state) string {
	if final.violation == deadlock {
		final.violation = noViolation // It was stored before that check.
	}
	var path []uint64
	for fingerprint, root := c.computeFingerprint(&final), c.computeFingerprint(&initial); fingerprint != root; {
		path = append(path, fingerprint)
		edges := c.shards[uint8(fingerprint)].edges
		fingerprint = edges[slices.IndexFunc(edges, func(e edge) bool { return e.child == fingerprint })].parent
	}
	var trace strings.Builder
	current := initial
	for _, fingerprint := range slices.Backward(path) {
		var taken step
		e := &expander{model: c.model, visit: func(transition step, next *state) {
			if c.computeFingerprint(next) == fingerprint {
				taken, current = transition, *next
			}
		}}
		e.expand(current)
		fmt.Fprintf(&trace, "node %d %-32s %v\n", taken.node, taken.action, current)
	}
	return trace.String()
}
