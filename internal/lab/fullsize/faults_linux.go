package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log"
	"os"
	"os/exec"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/fathom-archive/chunksched/client"
	"github.com/fathom-archive/chunksched/internal/base/ctxtime"
	"github.com/fathom-archive/chunksched/internal/lab/bench/faults"
	"github.com/fathom-archive/chunksched/internal/lab/checker"
	"github.com/fathom-archive/chunksched/internal/lab/inventory"
	"github.com/fathom-archive/chunksched/internal/lab/scenario"
	"github.com/fathom-archive/chunksched/internal/transport/pki"
)

// Every host derives the same targets of a fault from the scenario, and applies it to its own nodes.

const (
	faultsFile = "faults.jsonl"
	// clockTolerance is the most by which the hosts' clocks may differ, and restartTime the most that a node needs to
	// return.
	clockTolerance, restartTime = time.Second, 10 * time.Second
	// leaderLookupTime is how long before a fault of a scheduler each of their hosts asks for the leader.
	leaderLookupTime = 2 * time.Second
)

var (
	pauseActions = []scenario.Action{scenario.PauseWorkers, scenario.PauseSchedulers}
	crashActions = []scenario.Action{scenario.CrashWorkers, scenario.CrashGateways, scenario.CrashSchedulers}
)

func listFaults(spec *scenario.Scenario) []scenario.Event {
	return slices.DeleteFunc(spec.BuildTimeline(), func(event scenario.Event) bool { return event.Action.IsWorkload() })
}

func checkFaults(spec *scenario.Scenario) error {
	for _, event := range listFaults(spec) {
		isSupported := slices.Contains(pauseActions, event.Action) || slices.Contains(crashActions, event.Action)
		switch {
		case event.Background:
			return errors.New("churn is not supported on separate hosts")
		case !isSupported || event.Select != scenario.SelectRandom || event.Disk != scenario.DiskIntact:
			return fmt.Errorf(
				"line %d: separate hosts support only %v and %v, without the keys select and disk",
				event.Line,
				pauseActions,
				crashActions,
			)
		}
	}
	return nil
}

// faultPlan selects the targets of the faults in their order. A node with a fault is no target of another.
type faultPlan struct {
	scenario.FleetObserver
	*kit
	event     scenario.Event
	faultEnds map[string]time.Duration
}

func (p *faultPlan) isFree(node inventory.Node) bool { return p.faultEnds[node.Name] <= p.event.At }

func (p *faultPlan) IsEligible(worker int) bool { return p.isFree(p.Workers[worker]) }

func (p *faultPlan) selectTargets(event scenario.Event, leader int) (targets []inventory.Node) {
	p.event = event
	var nodes []inventory.Node
	var indexes []int
	isFree := func(index int) bool { return p.isFree(nodes[index]) }
	switch {
	case event.Target != "":
		nodes = p.Schedulers
		indexes = slices.DeleteFunc(
			scenario.SelectSchedulers(event, leader, isFree),
			func(index int) bool { return !isFree(index) },
		)
	case event.Action == scenario.CrashGateways:
		nodes = p.Gateways
		indexes = scenario.SelectNodes(event, len(nodes), isFree)
	default:
		nodes, indexes = p.Workers, p.Scenario.NewFleet().SelectWorkers(event, nil, p)
	}
	for _, index := range indexes {
		targets, p.faultEnds[nodes[index].Name] = append(targets, nodes[index]), p.getFaultEnd(event)
	}
	return targets
}

func (k *kit) getFaultEnd(event scenario.Event) time.Duration {
	if event.Duration == 0 {
		return k.Scenario.Duration + k.Scenario.Settle + restartTime
	}
	return event.At + event.Duration + restartTime
}

// writeFaults lists those of the workers and the gateways, by which the checker classifies failed queries.
func (k *kit) writeFaults(path string, start time.Time) error {
	plan, text := &faultPlan{kit: k, faultEnds: map[string]time.Duration{}}, []byte{}
	getUnixSeconds := func(at time.Duration) float64 { return float64(start.Add(at).UnixMilli()) / 1000 }
	for _, event := range listFaults(k.Scenario) {
		for _, node := range plan.selectTargets(event, -1) {
			fault := faults.ExternalFault{
				Node:   node.Name,
				Effect: checker.EffectDown,
				From:   getUnixSeconds(event.At - clockTolerance),
				To:     getUnixSeconds(k.getFaultEnd(event)),
			}
			if node.Role == pki.RoleGateway {
				fault.Node = inventory.ListGatewayURLs([]inventory.Node{node})[0]
			}
			if line, _ := json.Marshal(fault); node.Role != pki.RoleScheduler { // Every field has an encoding.
				text = append(append(text, line...), '\n')
			}
		}
	}
	return os.WriteFile(path, text, 0o644)
}

func (h *hostRun) injectFaults(ctx context.Context, start time.Time) {
	var running sync.WaitGroup
	defer running.Wait()
	plan := &faultPlan{kit: h.kit, faultEnds: map[string]time.Duration{}}
	for _, event := range listFaults(h.Scenario) {
		at, leader := start.Add(event.At), -1
		if !ctxtime.Sleep(ctx, time.Until(at)-leaderLookupTime) {
			return
		}
		if event.Target != "" && len(h.selectOwn(h.Schedulers)) > 0 {
			leader = h.findLeader(ctx)
		}
		for _, node := range h.selectOwn(plan.selectTargets(event, leader)) {
			running.Go(func() {
				if !ctxtime.Sleep(ctx, time.Until(at)) {
					return
				}
				log.Printf("%s at %s: %s", event.Action, event.At, node.Name)
				if err := h.applyFault(ctx, event, node); err != nil {
					log.Printf("%s at %s has failed on %s: %v", event.Action, event.At, node.Name, err)
				}
			})
		}
	}
}

// findLeader returns the index of the leader, or -1.
func (h *hostRun) findLeader(ctx context.Context) int {
	ctx, cancel := context.WithTimeout(ctx, leaderLookupTime)
	defer cancel()
	config, _ := h.LoadClientConfig() // New refuses an empty one.
	cluster, err := client.New(config)
	if err != nil {
		return -1
	}
	defer cluster.Close()
	status, _ := cluster.GetStatus(ctx) // Without a leader, it is nil.
	return slices.IndexFunc(h.Schedulers, func(node inventory.Node) bool { return node.Name == status.GetLeader() })
}

// applyFault returns at the end of the fault.
func (h *hostRun) applyFault(ctx context.Context, event scenario.Event, node inventory.Node) error {
	isPause := slices.Contains(pauseActions, event.Action)
	h.mutex.Lock()
	command := h.processes[node.Name]
	if !isPause {
		delete(h.processes, node.Name)
	}
	h.mutex.Unlock()
	switch {
	case command == nil:
		return errors.New("it is not running")
	case isPause:
		err := command.Process.Signal(syscall.SIGSTOP)
		ctxtime.Sleep(ctx, event.Duration)
		return errors.Join(err, command.Process.Signal(syscall.SIGCONT))
	}
	inventory.KillProcesses(map[string]*exec.Cmd{node.Name: command})
	if event.Duration == 0 || !ctxtime.Sleep(ctx, event.Duration) {
		return nil
	}
	return h.startNode(node)
}
