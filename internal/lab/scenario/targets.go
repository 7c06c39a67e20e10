package scenario

import (
	"math/rand/v2"
	"slices"
)

// FleetObserver is what a driver sees of the running workers, by worker index.
type FleetObserver interface {
	// IsEligible reports whether the worker is live, and so can be a target.
	IsEligible(worker int) bool
	// IsDownloading is called only for `select: downloading`.
	IsDownloading(worker int) bool
	// ListHolders returns the workers listed for the visible chunk that contains
	// chunk.Start. It is called only for `select: hottest`.
	ListHolders(chunk Chunk) []int
}

// drawItems moves up to count random items to the front and returns them.
func drawItems[T any](random *rand.Rand, items []T, count int) []T {
	count = min(count, len(items))
	for index := range count {
		other := index + random.IntN(len(items)-index)
		items[index], items[other] = items[other], items[index]
	}
	return items[:count]
}

// SelectWorkers returns the indexes of the targets of a worker action. It returns
// fewer than event.Count only if fewer are eligible: when too few workers match
// event.Select, random ones make up the difference.
func (f *Fleet) SelectWorkers(event Event, catalog *Catalog, observer FleetObserver) []int {
	candidates := f.orderCandidates(event, catalog, observer)
	if event.Provider != "" && event.Count+event.Operators == 0 {
		return candidates
	}
	if event.Operators == 0 {
		return candidates[:min(event.Count, len(candidates))]
	}
	operators := map[string]bool{}
	for _, worker := range candidates {
		if len(operators) < event.Operators {
			operators[f.Workers[worker].Operator] = true
		}
	}
	return slices.DeleteFunc(candidates, func(worker int) bool { return !operators[f.Workers[worker].Operator] })
}

// orderCandidates returns the eligible workers in random order, those that match
// event.Select first.
func (f *Fleet) orderCandidates(event Event, catalog *Catalog, observer FleetObserver) []int {
	var candidates, preferred []int
	isRemaining := make([]bool, len(f.Workers))
	for index, worker := range f.Workers {
		if (event.Class == "" || worker.Class.Name == event.Class) &&
			(event.Provider == "" || worker.Provider == event.Provider) &&
			observer.IsEligible(index) {
			candidates, isRemaining[index] = append(candidates, index), true
		}
	}
	shuffle(event.NewRandom(), candidates)
	operators := map[string]bool{}
	preferWorker := func(worker int) {
		if isRemaining[worker] {
			preferred, isRemaining[worker], operators[f.Workers[worker].Operator] = append(preferred, worker), false, true
		}
	}
	switch event.Select {
	case SelectDownloading:
		for _, worker := range candidates {
			if observer.IsDownloading(worker) {
				preferWorker(worker)
			}
		}
	case SelectHottest:
		for rank := 0; len(preferred) < event.Count || len(operators) < event.Operators; rank++ {
			chunk, _, exists := catalog.GetChunkByRank(rank)
			if !exists {
				break
			}
			for _, worker := range observer.ListHolders(chunk) {
				preferWorker(worker)
			}
		}
	}
	return append(preferred, slices.DeleteFunc(candidates, func(worker int) bool { return !isRemaining[worker] })...)
}

// Replica is one version on the worker of an index.
type Replica struct {
	Worker  int
	Version uint64
}

// SelectReplicas returns up to event.Count distinct targets of corrupt_replicas. It
// takes one from each of workers in turn, among the versions that listVersions returns.
func SelectReplicas(event Event, workers []int, listVersions func(worker int) []uint64) (replicas []Replica) {
	random := event.NewRandom()
	var rounds [][]Replica
	for _, worker := range workers {
		for round, version := range drawItems(random, listVersions(worker), event.Count) {
			if round == len(rounds) {
				rounds = append(rounds, nil)
			}
			rounds[round] = append(rounds[round], Replica{worker, version})
		}
	}
	replicas = slices.Concat(rounds...)
	return replicas[:min(event.Count, len(replicas))]
}

// SelectNodes returns up to event.Count random indexes below nodeCount for which
// isEligible holds: the targets of a gateway action or of step_clocks.
func SelectNodes(event Event, nodeCount int, isEligible func(index int) bool) []int {
	var candidates []int
	for index := range nodeCount {
		if isEligible(index) {
			candidates = append(candidates, index)
		}
	}
	return drawItems(event.NewRandom(), candidates, event.Count)
}

// SelectSchedulers returns the indexes of the targets of a scheduler action. If
// there is no leader, which a negative index denotes, a random eligible scheduler
// stands for it.
func SelectSchedulers(event Event, leader int, isEligible func(index int) bool) []int {
	event.Count = 1
	switch {
	case event.Target == TargetAll:
		event.Count = SchedulerCount
	case event.Target == TargetLeader && leader >= 0:
		return []int{leader}
	}
	return SelectNodes(event, SchedulerCount, func(index int) bool {
		return isEligible(index) && (event.Target == TargetAll || index != leader)
	})
}
