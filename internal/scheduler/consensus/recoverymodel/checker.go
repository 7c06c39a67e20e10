package recoverymodel

import (
	"fmt"
	"hash/maphash"
	"math"
	"runtime"
	"slices"
	"strings"
	"sync"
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
	model  *model
	seed   maphash.Seed
	shards [256]struct {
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
	c := &checker{model: m, seed: maphash.MakeSeed()}
	for index := range c.shards {
		c.shards[index].faultCounts = map[uint64]uint16{}
	}
	initial := m.buildInitialState()
	c.insert(&initial, c.computeFingerprint(&initial))
	var outcome result
	for frontier := []state{initial}; len(frontier) > 0; frontier = c.expandLevel(frontier) {
		outcome.stateCount += len(frontier)
		outcome.depth++
		if index := slices.IndexFunc(frontier, func(s state) bool { return s.violation != noViolation }); index >= 0 {
			outcome.violation, outcome.trace = frontier[index].violation, c.buildTrace(initial, frontier[index])
			break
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
	shard.faultCounts[base], shard.edges = covered, append(shard.edges, edge{parent, fingerprint})
	return true
}

func (c *checker) expandLevel(frontier []state) []state {
	workerCount := runtime.GOMAXPROCS(0)
	found := make([][]state, workerCount)
	var workers sync.WaitGroup
	for worker := range workerCount {
		workers.Go(func() {
			var parent uint64
			var successors []state
			e := &expander{model: c.model, visit: func(_ step, next *state) {
				if c.insert(next, parent) {
					if next.violation == noViolation && !c.model.canProgress(*next) {
						next.violation = deadlock
					}
					successors = append(successors, *next)
				}
			}}
			for index := worker; index < len(frontier); index += workerCount {
				parent = c.computeFingerprint(&frontier[index])
				e.expand(frontier[index])
			}
			found[worker] = successors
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
