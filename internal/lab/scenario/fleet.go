package scenario

import (
	"fmt"
	"math/rand/v2"
)

// Worker is one member of the fleet.
type Worker struct {
	// Index is the worker's position in Fleet.Workers.
	Index    int
	Name     string
	Operator string
	Class    *WorkerClass
	// Site is an index into Scenario.Sites. An operator's workers share it.
	Site int
}

// Fleet lists every worker that has ever joined. It is not safe for concurrent use.
type Fleet struct {
	// Workers is in the order of joining.
	Workers       []Worker
	scenario      *Scenario
	initialCount  int
	operatorSites map[string]int
	siteAllocator siteAllocator
}

// NewFleet returns the initial workers.
func (s *Scenario) NewFleet() *Fleet {
	f := &Fleet{scenario: s, operatorSites: map[string]int{}, siteAllocator: s.newSiteAllocator()}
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
	if _, isKnown := f.operatorSites[worker.Operator]; !isKnown {
		f.operatorSites[worker.Operator] = f.siteAllocator.allocateSite()
	}
	worker.Site = f.operatorSites[worker.Operator]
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

func (f *Fleet) drawClass(event Event, random *rand.Rand) *WorkerClass {
	if event.Class != "" {
		return &f.scenario.Workers[f.scenario.findClass(event.Class)]
	}
	return f.Workers[random.IntN(f.initialCount)].Class
}
