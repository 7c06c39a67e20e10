package faults

import (
	"context"
	"slices"
	"time"

	"github.com/fathom-archive/chunksched/internal/lab/scenario"
)

// minLeaderTimeout is the least time to wait for the name of the leader.
const minLeaderTimeout = 2 * time.Second

// stoppingActions leave a node without a running process.
var stoppingActions = []scenario.Action{
	scenario.CrashWorkers, scenario.CrashGateways, scenario.CrashSchedulers, scenario.PauseWorkers, scenario.PauseSchedulers,
}

func (i *Injector) isEligible(candidate *member) bool {
	return !candidate.isReserved && !i.HasFault(candidate.Name, stoppingActions...) && !i.HasFault(candidate.Name, scenario.DrainWorkers)
}

func (i *Injector) selectTargets(ctx context.Context, event scenario.Event) []*member {
	var candidates []*member
	var indexes []int
	isEligible := func(index int) bool { return i.isEligible(candidates[index]) }
	switch event.Action {
	case scenario.CrashSchedulers, scenario.PauseSchedulers, scenario.PartitionSchedulers:
		candidates = i.schedulers
		indexes = scenario.SelectSchedulers(event, i.findLeader(ctx), isEligible)
	case scenario.LagGateways, scenario.PartitionGateways, scenario.CrashGateways:
		candidates = i.gateways
		indexes = scenario.SelectNodes(event, len(candidates), isEligible)
	default:
		candidates = i.workers
		indexes = i.fleet.SelectWorkers(event, i.Catalog, fleetObserver{i, event})
	}
	targets := make([]*member, len(indexes))
	for position, index := range indexes {
		targets[position] = candidates[index]
	}
	return targets
}

// findLeader returns a negative index if no running scheduler is the leader.
func (i *Injector) findLeader(ctx context.Context) int {
	ctx, cancel := context.WithTimeout(ctx, max(minLeaderTimeout, i.Scenario.Settings.SilenceTimeout()))
	defer cancel()
	status, _ := i.Client.GetStatus(ctx) // An error means that there is no leader.
	return slices.IndexFunc(i.schedulers, func(scheduler *member) bool {
		return scheduler.Name == status.GetLeader() && i.isEligible(scheduler)
	})
}

// fleetObserver implements scenario.FleetObserver.
type fleetObserver struct {
	*Injector
	event scenario.Event
}

func (f fleetObserver) IsEligible(worker int) bool {
	return f.Network.plan.isCandidate(f.event, worker) && f.isEligible(f.workers[worker])
}

func (f fleetObserver) IsDownloading(worker int) bool {
	return f.Scanner.IsDownloading(f.workers[worker].Name)
}

func (f fleetObserver) ListHolders(chunk scenario.Chunk) (holders []int) {
	for _, visible := range f.Observer.FindChunks(f.Scenario.Datasets[chunk.Dataset].Name, chunk.Start, chunk.Start+1) {
		for index, worker := range f.workers {
			if slices.Contains(visible.Replicas, worker.Name) {
				holders = append(holders, index)
			}
		}
	}
	return holders
}
