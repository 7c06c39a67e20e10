// Package faults applies the fleet events of a scenario to a local cluster. It
// works from outside the nodes: by signals, proxies, files and resource limits.
//
//   - crash, pause and drain: SIGKILL; SIGSTOP; the drain API, then SIGTERM. The key disk
//     replaces the data directory while the node is down.
//   - lag: a proxy delays the schedulers' bytes. The delay builds up at one second per second.
//   - partition: a proxy, or the origin, holds all bytes. "from: gateways" also cuts off peers
//     and the schedulers' probe.
//   - slow_workers: the origin sends at factor times the budget, and a proxy slows the worker's
//     answers. Its downloads from peers are not slowed.
//   - forge_answers: a proxy with the worker's identity flips a byte, refuses, drops rows, serves
//     another version or shortens the body. Where it can, it sends a valid proof of the wrong bytes.
//   - origin_outage and deny_origin: the origin answers 503, or 403.
//   - corrupt_replicas: one byte of a listed file is inverted.
//   - fill_disks: RLIMIT_FSIZE is set to zero, so writes fail with EFBIG. It needs Linux.
package faults

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/fathom-archive/chunksched/client"
	"github.com/fathom-archive/chunksched/internal/cli/localcluster"
	"github.com/fathom-archive/chunksched/internal/lab/bench/disk"
	"github.com/fathom-archive/chunksched/internal/lab/bench/eventlog"
	"github.com/fathom-archive/chunksched/internal/lab/bench/httporigin"
	"github.com/fathom-archive/chunksched/internal/lab/bench/intercept"
	"github.com/fathom-archive/chunksched/internal/lab/bench/observer"
	"github.com/fathom-archive/chunksched/internal/lab/checker"
	"github.com/fathom-archive/chunksched/internal/lab/report"
	"github.com/fathom-archive/chunksched/internal/lab/scenario"
)

// Config holds what an Injector acts on and reports to.
type Config struct {
	Scenario *scenario.Scenario
	Catalog  *scenario.Catalog
	Cluster  *localcluster.Cluster
	Client   *client.Client
	Network  *Network
	Origin   *httporigin.Origin
	Scanner  *disk.Scanner
	Observer *observer.Observer
	Log      *eventlog.Log
	Recorder *report.Recorder
	// Spawn runs a task until it returns or the run ends. An error ends the run.
	Spawn func(task func(ctx context.Context) error)
	// PrintProgress reports an action to the user.
	PrintProgress func(format string, arguments ...any)
}

// member is a node and its faults.
type member struct {
	*localcluster.Node
	// workerIndex is the position in the fleet. It is negative for other roles.
	workerIndex int
	// faults holds the active faults by ID.
	faults map[int]scenario.Event
	// forgery applies while a forge_answers fault is active.
	forgery intercept.Forgery
	// isReserved keeps other events from a worker that waits for its old disk.
	isReserved bool
	// isRestarting is set from the start of a crashed node until it is ready. The injector's mutex guards it.
	isRestarting bool
}

func (m *member) hasFault(actions ...scenario.Action) bool {
	for _, event := range m.faults {
		if slices.Contains(actions, event.Action) {
			return true
		}
	}
	return false
}

// Injector starts the workers and gateways, and applies events to the cluster.
// Only its query methods are safe for concurrent use.
type Injector struct {
	Config
	fleet                         *scenario.Fleet
	schedulers, gateways, workers []*member
	forgeryCount                  atomic.Int64

	// mutex guards the fields below and the faults of every member.
	mutex       sync.Mutex
	members     map[string]*member
	lastFaultID int
}

// NewInjector starts the scenario's initial workers and gateways.
func NewInjector(config Config) (*Injector, error) {
	i := &Injector{Config: config, fleet: config.Scenario.NewFleet(), members: map[string]*member{}}
	for _, node := range i.Cluster.ListNodes(localcluster.RoleScheduler) {
		i.schedulers = append(i.schedulers, i.addMember(node, -1))
	}
	var specs []localcluster.NodeSpec
	for _, site := range i.Scenario.ListGatewaySites() {
		specs = append(specs, localcluster.NodeSpec{Role: localcluster.RoleGateway, Site: i.Scenario.Sites[site].Name})
	}
	gateways, err := i.Cluster.AddNodes(specs...)
	if err != nil {
		return nil, err
	}
	for _, node := range gateways {
		i.gateways = append(i.gateways, i.addMember(node, -1))
	}
	return i, i.startWorkers(i.fleet.Workers)
}

func (i *Injector) addMember(node *localcluster.Node, workerIndex int) *member {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	i.members[node.Name] = &member{Node: node, workerIndex: workerIndex, faults: map[int]scenario.Event{}}
	return i.members[node.Name]
}

func (i *Injector) startWorkers(workers []scenario.Worker) error {
	specs := make([]localcluster.NodeSpec, len(workers))
	for index, worker := range workers {
		class := worker.Class
		specs[index] = localcluster.NodeSpec{
			Role:           localcluster.RoleWorker,
			Name:           worker.Name,
			Operator:       worker.Operator,
			Site:           i.Scenario.Sites[worker.Site].Name,
			Capacity:       class.Capacity,
			DownloadBudget: class.DownloadBudget,
			QueryCapacity:  class.QueryCapacity,
			Arguments: slices.Concat(
				i.buildScrubArguments(class),
				worker.ListFlags(),
				[]string{"--download-proxy", i.Origin.URL()},
			),
		}
		i.Network.addWorker(worker)
		i.Recorder.AddWorker(worker, i.Log.GetElapsed())
		i.Log.Record(checker.Event{Worker: &checker.Worker{
			Name: worker.Name, Operator: worker.Operator,
			Capacity: class.Capacity, DownloadBudget: class.DownloadBudget, QueryCapacity: class.QueryCapacity,
		}})
	}
	nodes, err := i.Cluster.AddNodes(specs...)
	for index, node := range nodes {
		i.workers = append(i.workers, i.addMember(node, workers[index].Index))
		i.Scanner.AddWorker(node.Name, node.DataDirectory, node.Capacity)
	}
	return err
}

// HasFault tells whether a node has an active fault, of one of the actions if any is given.
func (i *Injector) HasFault(node string, actions ...scenario.Action) bool {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	target := i.members[node]
	return target != nil && len(target.faults) > 0 && (len(actions) == 0 || target.hasFault(actions...))
}

// Apply starts an event's fault. Its end follows in the background.
func (i *Injector) Apply(ctx context.Context, event scenario.Event) error {
	switch event.Action {
	case scenario.JoinWorkers:
		i.printEvent(event, nil)
		return i.startWorkers(i.fleet.JoinWorkers(event))
	case scenario.OriginOutage:
		i.printEvent(event, nil)
		endOutage, endFault := i.Origin.StartOutage(), i.recordFault(event, checker.OriginNode, checker.EffectDown, 0)
		i.scheduleEnd(event, func(context.Context) error { endOutage(); endFault(); return nil })
		return nil
	case scenario.CorruptReplicas:
		i.printEvent(event, nil)
		return i.corruptReplicas(event)
	}
	return i.applyToTargets(event, i.selectTargets(ctx, event), nil)
}

// applyToTargets takes the directory copies of an old-disk event, by node name.
// It acts on all targets at once: in turn, the first could recover before the last fails.
func (i *Injector) applyToTargets(event scenario.Event, targets []*member, copies map[string]string) error {
	i.printEvent(event, targets)
	var group errgroup.Group
	for _, target := range targets {
		group.Go(func() error {
			if err := i.applyToTarget(event, target, copies[target.Name]); err != nil {
				return fmt.Errorf("%s on %s: %w", event.Action, target.Name, err)
			}
			return nil
		})
	}
	return group.Wait()
}

func (i *Injector) applyToTarget(event scenario.Event, target *member, copyPath string) error {
	switch event.Action {
	case scenario.CrashWorkers, scenario.CrashGateways, scenario.CrashSchedulers:
		return i.crashNode(event, target, copyPath)
	case scenario.PauseWorkers, scenario.PauseSchedulers:
		return i.pauseNode(event, target)
	case scenario.FillDisks:
		return i.fillDisk(event, target)
	case scenario.DrainWorkers:
		i.drainWorker(event, target)
	case scenario.ForgeAnswers:
		i.forgeAnswers(event, target)
	case scenario.LagWorkers, scenario.SlowWorkers, scenario.PartitionWorkers, scenario.DenyOrigin,
		scenario.LagGateways, scenario.PartitionGateways, scenario.PartitionSchedulers:
		i.degradeLinks(event, target)
	default:
		return errors.New("bench cannot inject this action")
	}
	return nil
}

// recordFault adds a fault to the history, and returns the function that ends it there.
func (i *Injector) recordFault(event scenario.Event, node, effect string, version uint64) (end func()) {
	id := i.takeFaultID()
	i.Log.Record(checker.Event{Fault: &checker.Fault{
		ID: id, Action: string(event.Action), Node: node, Effect: effect, Version: version, KeepsContact: event.From == scenario.FromGateways,
	}})
	return func() { i.Log.Record(checker.Event{Fault: &checker.Fault{ID: id, Ended: true}}) }
}

func (i *Injector) takeFaultID() int {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	i.lastFaultID++
	return i.lastFaultID
}

// startFault records a fault, makes it active on the node and its links, and
// returns the function that undoes all of that.
func (i *Injector) startFault(event scenario.Event, target *member, effect string) (end func()) {
	endRecord, id := i.recordFault(event, target.Name, effect, 0), i.takeFaultID()
	i.changeFaults(target, func() { target.faults[id] = event })
	return func() {
		i.changeFaults(target, func() { delete(target.faults, id) })
		endRecord()
	}
}

func (i *Injector) changeFaults(target *member, change func()) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	change()
	i.Network.updateLinks(target.Node, func(node *localcluster.Node) []scenario.Event {
		// A worker that is being started has links and is not yet a member.
		if other := i.members[node.Name]; other != nil {
			return slices.Collect(maps.Values(other.faults))
		}
		return nil
	})
	i.updateForger(target)
	var conditions httporigin.Conditions
	for _, event := range target.faults {
		conditions.Partitioned = conditions.Partitioned || cutsOff(event, scenario.FromOrigin)
		conditions.Denied = conditions.Denied || event.Action == scenario.DenyOrigin
		rate := event.Factor * target.DownloadBudget
		isSlowest := conditions.BytesPerSecond == 0 || rate < conditions.BytesPerSecond
		if event.Action == scenario.SlowWorkers && isSlowest {
			conditions.BytesPerSecond = rate
		}
	}
	i.Origin.SetConditions(target.Name, conditions)
}

func (i *Injector) degradeLinks(event scenario.Event, target *member) {
	effect := checker.EffectDegraded
	if cutsOff(event, scenario.FromGateways) {
		effect = checker.EffectDown
	}
	endFault := i.startFault(event, target, effect)
	i.scheduleEnd(event, func(context.Context) error { endFault(); return nil })
}

// scheduleEnd calls end after the event's duration, if it has one.
func (i *Injector) scheduleEnd(event scenario.Event, end func(ctx context.Context) error) {
	if event.Duration == 0 {
		return
	}
	i.Spawn(func(ctx context.Context) error {
		select {
		case <-time.After(event.Duration):
			return end(ctx)
		case <-ctx.Done():
			return nil
		}
	})
}

func (i *Injector) printEvent(event scenario.Event, targets []*member) {
	if event.Background {
		return
	}
	const maxNames = 4
	text := string(event.Action)
	if event.Target != "" {
		text += " (" + event.Target + ")"
	}
	for _, target := range targets[:min(len(targets), maxNames)] {
		text += " " + target.Name
	}
	if len(targets) > maxNames {
		text += fmt.Sprintf(" and %d more", len(targets)-maxNames)
	}
	if event.Duration > 0 {
		text += " for " + event.Duration.String()
	}
	i.PrintProgress("%s", text)
}
