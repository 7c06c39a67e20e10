package faults

import (
	"maps"

	"github.com/fathom-archive/chunksched/internal/lab/scenario"
)

// workerSet holds worker indexes.
type workerSet map[int]bool

// candidatePlan names the workers that each fault of a link may target. A proxy
// must exist when its worker starts, but targets are drawn from the workers that are
// live when the fault starts. Proxying the whole fleet would cost two file
// descriptors for each pair of a worker and a gateway.
type candidatePlan struct {
	// byEvent has the timeline's events that need a proxy.
	byEvent map[scenario.Event]workerSet
	// The workers with a proxy on their control stream, a proxy on their port, and a forger.
	control, data, forgers workerSet
}

// planCandidates gives each event its number of targets, plus enough spares for all
// that earlier events can take out. An event that selects by the cluster's state gets
// its whole class, but at most maxPortProxies workers if it affects their ports.
func planCandidates(s *scenario.Scenario, maxPortProxies int) candidatePlan {
	plan := candidatePlan{map[scenario.Event]workerSet{}, workerSet{}, workerSet{}, workerSet{}}
	initialFleet, fleet := s.NewFleet(), s.NewFleet()
	var removals []scenario.Event
	for _, event := range s.BuildTimeline() {
		switch event.Action {
		case scenario.JoinWorkers:
			fleet.JoinWorkers(event)
		case scenario.CrashWorkers, scenario.DrainWorkers, scenario.PauseWorkers:
			event.Count = len(drawWorkers(fleet, event))
			removals = append(removals, event)
		}
		isForgery := event.Action == scenario.ForgeAnswers
		if !affectsControl(event) && !affectsReads(event) && !isForgery {
			continue
		}
		candidates := drawWorkers(fleet, event)
		spareCount := countRemovedWorkers(removals, event)
		if spareCount > 0 {
			spareCount += len(candidates) // The two draws can overlap.
		}
		switch {
		case event.Select != scenario.SelectHottest && event.Select != scenario.SelectDownloading:
		case affectsReads(event) || isForgery:
			spareCount = max(spareCount, maxPortProxies)
		default:
			spareCount = len(fleet.Workers)
		}
		// Spares come from one fixed order, so that the events share them.
		spares := scenario.Event{Class: event.Class, Provider: event.Provider, Count: spareCount}
		if event.Operators > 0 && len(candidates) > 0 {
			spares.Operators = (spareCount*event.Operators + len(candidates) - 1) / len(candidates)
		}
		spareFleet := initialFleet
		if spareCount >= len(initialFleet.Workers) {
			spareFleet = fleet
		}
		maps.Copy(candidates, drawWorkers(spareFleet, spares))
		plan.addEvent(event, candidates)
	}
	return plan
}

func (p candidatePlan) addEvent(event scenario.Event, candidates workerSet) {
	p.byEvent[event] = candidates
	if affectsControl(event) {
		maps.Copy(p.control, candidates)
	}
	if affectsReads(event) {
		maps.Copy(p.data, candidates)
	}
	if event.Action == scenario.ForgeAnswers {
		maps.Copy(p.forgers, candidates)
	}
}

// isCandidate is true for every worker if the event needs no proxy.
func (p candidatePlan) isCandidate(event scenario.Event, worker int) bool {
	candidates, isPlanned := p.byEvent[event]
	return !isPlanned || candidates[worker]
}

// countRemovedWorkers doubles each downtime, because a restart takes time too.
func countRemovedWorkers(removals []scenario.Event, event scenario.Event) (count int) {
	for _, removal := range removals {
		if removal.Duration == 0 || removal.At+2*removal.Duration >= event.At {
			count += removal.Count
		}
	}
	return count
}

// drawWorkers returns random targets of an event, as if every worker were live.
func drawWorkers(fleet *scenario.Fleet, event scenario.Event) workerSet {
	event.Select = scenario.SelectRandom
	drawn := workerSet{}
	for _, worker := range fleet.SelectWorkers(event, nil, liveFleet{}) {
		drawn[worker] = true
	}
	return drawn
}

// liveFleet is a scenario.FleetObserver for random draws.
type liveFleet struct{ scenario.FleetObserver }

func (liveFleet) IsEligible(int) bool { return true }

// affectsControl tells whether event delays or cuts the control streams of workers.
func affectsControl(event scenario.Event) bool {
	return event.Action == scenario.LagWorkers || cutsOff(event, scenario.FromSchedulers)
}

// affectsReads tells whether event slows or cuts the reads from workers.
func affectsReads(event scenario.Event) bool {
	return event.Action == scenario.SlowWorkers || cutsOff(event, scenario.FromGateways)
}

// cutsOff tells whether event partitions workers from peer.
func cutsOff(event scenario.Event, peer string) bool {
	return event.Action == scenario.PartitionWorkers && (event.From == peer || event.From == scenario.FromAll)
}
