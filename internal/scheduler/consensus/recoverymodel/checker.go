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
		parents map[uint64]uint64
	}
}

// check explores every state that is reachable from three empty nodes.
func (m *model) check() result {
	c := &checker{model: m, seed: maphash.MakeSeed()}
	for index := range c.shards {
		c.shards[index].parents = map[uint64]uint64{}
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
	fingerprint := uint64(math.MaxUint64)
	for _, permutation := range permutations {
		fingerprint = min(fingerprint, maphash.Comparable(c.seed, s.permute(permutation)))
	}
	return fingerprint
}

// insert reports whether s is new.
func (c *checker) insert(s *state, parent uint64) bool {
	fingerprint := c.computeFingerprint(s)
	shard := &c.shards[uint8(fingerprint)]
	shard.Lock()
	defer shard.Unlock()
	_, isKnown := shard.parents[fingerprint]
	if !isKnown {
		shard.parents[fingerprint] = parent
	}
	return !isKnown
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
		fingerprint = c.shards[uint8(fingerprint)].parents[fingerprint]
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
