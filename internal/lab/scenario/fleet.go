package scenario

import (
	"fmt"
	"math/rand/v2"

	"github.com/fathom-archive/chunksched/internal/base/units"
)

// Worker is one member of the fleet.
type Worker struct {
	// Index is the worker's position in Fleet.Workers.
	Index    int
	Name     string
	Operator string
	Class    *WorkerClass
	// Site is an index into Scenario.Sites. An operator's workers share it, and Provider.
	Site     int
	Provider string
}

// Fleet lists every worker that has ever joined. It is not safe for concurrent use.
type Fleet struct {
	// Workers is in the order of joining.
	Workers      []Worker
	scenario     *Scenario
	initialCount int
	// firstWorkers has the index of each operator's first worker.
	firstWorkers  map[string]int
	siteAllocator shareAllocator
	// providerAllocators is by site.
	providerAllocators []shareAllocator
}

// NewFleet returns the initial workers.
func (s *Scenario) NewFleet() *Fleet {
	f := &Fleet{scenario: s, firstWorkers: map[string]int{}, siteAllocator: s.newSiteAllocator()}
	for range s.Sites {
		f.providerAllocators = append(
			f.providerAllocators,
			newShareAllocator(s.Providers, func(p Provider) float64 { return p.Share }),
		)
	}
	for index := range s.Workers {
		for ordinal := range s.Workers[index].Count {
			f.addWorker(&s.Workers[index], ordinal)
		}
	}
	f.initialCount = len(f.Workers)
	return f
}

// addWorker gives the worker operator number ordinal modulo the class's operators.
func (f *Fleet) addWorker(class *WorkerClass, ordinal int) {
	worker := Worker{Index: len(f.Workers), Name: fmt.Sprintf("worker-%d", len(f.Workers)+1), Class: class}
	worker.Operator = "operator-of-" + worker.Name
	if class.Operators > 0 {
		worker.Operator = fmt.Sprintf("operator-%d", ordinal%class.Operators+1)
	}
	if first, isKnown := f.firstWorkers[worker.Operator]; isKnown {
		worker.Site, worker.Provider = f.Workers[first].Site, f.Workers[first].Provider
	} else {
		f.firstWorkers[worker.Operator], worker.Site = worker.Index, f.siteAllocator.allocate()
		if providers := f.scenario.Providers; len(providers) > 0 {
			worker.Provider = providers[f.providerAllocators[worker.Site].allocate()].Name
		}
	}
	f.Workers = append(f.Workers, worker)
}

// JoinWorkers adds the workers of a join_workers event and returns them.
func (f *Fleet) JoinWorkers(event Event) []Worker {
	random := event.NewRandom()
	for range event.Count {
		class := f.drawClass(event, random)
		f.addWorker(class, random.IntN(max(1, class.Operators)))
	}
	return f.Workers[len(f.Workers)-event.Count:]
}

// ListFlags returns the flags of `chunksched worker` for the provider and the uplink.
func (w Worker) ListFlags() (flags []string) {
	if w.Provider != "" {
		flags = append(flags, "--provider", w.Provider)
	}
	if w.Class.Uplink > 0 {
		flags = append(flags, "--upload-limit", units.FormatExactByteRate(w.Class.Uplink))
	}
	return flags
}

func (f *Fleet) drawClass(event Event, random *rand.Rand) *WorkerClass {
	if event.Class != "" {
		return &f.scenario.Workers[f.scenario.findClass(event.Class)]
	}
	return f.Workers[random.IntN(f.initialCount)].Class
}
