package main

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"time"
)

// The ranges of a random fleet. Sizes are in bytes.
const (
	minWorkers, maxWorkers     = 5, 2000
	minFill, maxFill           = 0.5, 0.88
	minCapacity, maxCapacity   = 60e9, 600e9
	minChunkSize, maxChunkSize = 300e6, 900e6
	// Budgets are in bytes per hour.
	minBudget, maxBudget = 15e9, 250e9
	maxClasses           = 4
	maxChunkSizeSigma    = 0.6
	// maxWorkersPerOperator is the most workers of one class that an operator has.
	maxWorkersPerOperator = 20
	// maxHourlyChurn is the share of the workers that joiners replace in an hour.
	maxHourlyChurn = 0.05
	replicaFloor   = 3
)

// The workload is scaled to the fleet, so that every change has budget and space.
const (
	// workerHours over the number of workers is the duration, up to maxHours.
	workerHours, maxHours = 2000, 12
	// correctionBudgetShare is the most that background corrections use of the budgets.
	correctionBudgetShare = 0.015
	// spaceShare is the most of the free space that one event, or an hour of
	// background corrections, uses.
	spaceShare = 0.1
	// maxBurstHours is the most that an event uses of the fleet's budgets.
	maxBurstHours = 0.05
)

type workerClass struct {
	count, operatorCount int
	capacity, budget     float64
}

// fleet is a random scenario.
type fleet struct {
	seed                         uint64
	classes                      []workerClass
	workerCount                  int
	capacity, budget             float64
	fill, hourlyChurn            float64
	chunkSize, chunkSizeSigma    float64
	burstHours, atomicBurstHours float64
}

func drawLogUniform(random *rand.Rand, low, high float64) float64 {
	return low * math.Pow(high/low, random.Float64())
}

func drawFleet(seed uint64) *fleet {
	random := rand.New(rand.NewPCG(seed, 0))
	f := &fleet{
		seed:             seed,
		workerCount:      int(drawLogUniform(random, minWorkers, maxWorkers+1)),
		fill:             minFill + (maxFill-minFill)*random.Float64(),
		hourlyChurn:      maxHourlyChurn * random.Float64(),
		chunkSize:        drawLogUniform(random, minChunkSize, maxChunkSize),
		chunkSizeSigma:   maxChunkSizeSigma * random.Float64(),
		burstHours:       drawLogUniform(random, maxBurstHours/10, maxBurstHours),
		atomicBurstHours: drawLogUniform(random, maxBurstHours/10, maxBurstHours),
	}
	f.drawClasses(random)
	for !f.hasSpace() {
		f.drawClasses(random)
	}
	return f
}

func (f *fleet) drawClasses(random *rand.Rand) {
	f.classes, f.capacity, f.budget = make([]workerClass, 2+random.IntN(maxClasses-1)), 0, 0
	remainingCount := f.workerCount
	for index := range f.classes {
		count, laterClassCount := remainingCount, len(f.classes)-1-index
		if laterClassCount > 0 {
			count = 1 + random.IntN(remainingCount-laterClassCount)
		}
		remainingCount -= count
		class := workerClass{
			count:    count,
			capacity: drawLogUniform(random, minCapacity, maxCapacity), budget: drawLogUniform(random, minBudget, maxBudget),
		}
		// The workers of the other classes each have their own operator.
		if random.IntN(2) == 0 {
			class.operatorCount = int(math.Ceil(float64(count) / drawLogUniform(random, 1, maxWorkersPerOperator)))
		}
		f.classes[index] = class
		f.capacity += float64(count) * class.capacity
		f.budget += float64(count) * class.budget
	}
}

func (f *fleet) getDataSize() float64 { return f.fill * f.capacity / replicaFloor }

// measureUsableCapacity counts no more of an operator's capacity than one replica
// of each chunk needs at the highest fill.
func (f *fleet) measureUsableCapacity() (usableBytes float64) {
	limit := f.getDataSize() / maxFill
	operatorCapacities := make([]float64, f.workerCount)
	for _, class := range f.classes {
		if class.operatorCount == 0 {
			usableBytes += float64(class.count) * min(class.capacity, limit)
			continue
		}
		for ordinal := range class.count {
			operatorCapacities[ordinal%class.operatorCount] += class.capacity
		}
	}
	for _, capacity := range operatorCapacities {
		usableBytes += min(capacity, limit)
	}
	return usableBytes
}

func (f *fleet) hasSpace() bool {
	return replicaFloor*f.getDataSize() <= maxFill*f.measureUsableCapacity()
}

func (f *fleet) getName() string { return fmt.Sprint("random-fleet-", f.seed) }

func convertHours(hours float64) time.Duration {
	return time.Duration(hours * float64(time.Hour)).Truncate(time.Second)
}

// formatScenario returns the text of the scenario file.
func (f *fleet) formatScenario() string {
	var text strings.Builder
	addLine := func(format string, arguments ...any) { fmt.Fprintf(&text, format+"\n", arguments...) }
	hours := min(maxHours, workerHours/float64(f.workerCount))
	addLine("name: %s\nseed: %d\nwarmup: 5m\nduration: %s\nsettle: 30m", f.getName(), f.seed, convertHours(hours))
	addLine("network_latency: 40ms\ngateways: 3\nworkers:")
	for index, class := range f.classes {
		operators := ""
		if class.operatorCount > 0 {
			operators = fmt.Sprint(", operators: ", class.operatorCount)
		}
		addLine("  - {name: class-%d, count: %d, capacity: %.1fGB, download_budget: %.1fGB/h%s}",
			index, class.count, class.capacity/1e9, class.budget/1e9, operators)
	}
	addLine("datasets:\n  - {name: history, chunks: %d, chunk_size: %.0fMB, chunk_size_sigma: %.2f, replicas: %d}",
		int(f.getDataSize()/f.chunkSize), f.chunkSize/1e6, f.chunkSizeSigma, replicaFloor)
	addLine("queries: {rate: 1/s, zipf: 1.0}")
	addLine("corrections: {rate: %.1f/h}", f.countAffordableChunks(correctionBudgetShare))
	addLine("events:")
	addLine("  - {at: %s, action: correct_chunks, count: %.0f}", convertHours(hours/4), math.Ceil(f.countAffordableChunks(f.burstHours)))
	addLine("  - {at: %s, action: correct_chunks, count: %.0f, atomic: true}", convertHours(hours*2/3), math.Ceil(f.countAffordableChunks(f.atomicBurstHours)))
	// Each departure has a joiner of its class, because independent arrivals would
	// leave a small fleet without the space for its data.
	for index, class := range f.classes {
		departureCount := math.Round(f.hourlyChurn * hours * float64(class.count))
		if departureCount == 0 {
			continue
		}
		interval := convertHours(hours / departureCount)
		firstAt := (interval * time.Duration(index+1) / (maxClasses + 1)).Truncate(time.Second)
		for _, action := range []string{"crash_workers", "join_workers"} {
			addLine("  - {at: %s, action: %s, class: class-%d, count: 1, every: %s, times: %.0f}", firstAt, action, index, interval, departureCount)
		}
	}
	return text.String()
}

// countAffordableChunks returns how many chunks the fleet can correct with its
// budgets of the given time, within spaceShare of its free space.
func (f *fleet) countAffordableChunks(hours float64) float64 {
	freeBytes := f.measureUsableCapacity() - replicaFloor*f.getDataSize()
	return min(hours*f.budget, spaceShare*freeBytes) / (replicaFloor * f.chunkSize)
}
