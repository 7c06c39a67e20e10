package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/fathom-archive/chunksched/client"
	"github.com/fathom-archive/chunksched/internal/base/ctxtime"
	"github.com/fathom-archive/chunksched/internal/lab/inventory"
	"github.com/fathom-archive/chunksched/internal/lab/s3mock"
	"github.com/fathom-archive/chunksched/internal/lab/scenario"
	"github.com/fathom-archive/chunksched/internal/lab/sitenetwork"
	"github.com/fathom-archive/chunksched/internal/transport/pki"
)

const (
	// waitTimeout bounds the start of the cluster, and each change.
	waitTimeout = 5 * time.Minute
	// idleTime lets the connections and the relay lists of a new cluster settle.
	idleTime = 5 * time.Second

	// electionIdleTime lets leadership move after an election.
	electionIdleTime = time.Minute
	// rivalPauseTime exceeds the timeout of a request, so that the rival cannot catch up from its socket.
	rivalPauseTime = 15 * time.Second

	threeSites = `
  - {name: america, share: 1, round_trip: {europe: 90ms, asia: 180ms}}
  - {name: europe, share: 1, round_trip: {asia: 220ms}}
  - {name: asia, share: 1}`
	// scenarioFormat describes the nodes. An experiment creates its own datasets.
	scenarioFormat = `
duration: 1s
origin_first_byte: 50ms
origin_checksums: %q
config: %s
gateways: 3
workers: [{count: %d, capacity: 4GB, download_budget: 50GB/h}]
datasets: [{name: unused, chunks: 0, chunk_size: 1kB}]
sites: %s`
)

type options struct {
	binary, checksums, leader, logDirectory string
	electedLeader                           string
	workerCount                             int
	settings                                map[string]string
	hasOneSite                              bool
}

// testbed is a running cluster. Its process observes every host without delay.
type testbed struct {
	options
	directory string
	inventory *inventory.Inventory
	// hosts is by address.
	hosts     map[string]*sitenetwork.Host
	publisher *sitenetwork.Host
	store     *objectStore
	client    *client.Client
	// processes is by node name.
	processes map[string]*exec.Cmd
}

func runExperiment(ctx context.Context, o options, experiment func(context.Context, *testbed) error) (err error) {
	t := &testbed{options: o, hosts: map[string]*sitenetwork.Host{}, processes: map[string]*exec.Cmd{}}
	if t.directory, err = os.MkdirTemp("", "chunksched-testbed-"); err != nil {
		return err
	}
	defer func() {
		inventory.KillProcesses(t.processes)
		err = errors.Join(err, os.RemoveAll(t.directory))
	}()
	t.logDirectory = cmp.Or(t.logDirectory, t.directory)
	if err := t.createHosts(); err != nil {
		return err
	}
	if err := t.startCluster(ctx); err != nil {
		return err
	}
	return experiment(ctx, t)
}

// createHosts gives each scheduler and gateway a host, and each site one for its workers.
func (t *testbed) createHosts() error {
	settings, _ := json.Marshal(t.settings) // Strings have an encoding, and JSON is YAML.
	sites := threeSites
	if t.hasOneSite {
		sites = "[]"
	}
	spec, err := scenario.Parse(fmt.Appendf(nil, scenarioFormat, t.checksums, settings, t.workerCount, sites))
	if err != nil {
		return err
	}
	network, err := sitenetwork.New(spec)
	if err != nil {
		return err
	}
	var hosts []inventory.Host
	for index := range scenario.SchedulerCount {
		for _, role := range []pki.Role{pki.RoleScheduler, pki.RoleGateway, pki.RoleWorker} {
			site := spec.GetSchedulerSite(index)
			host, err := network.AddHost(site)
			if err != nil {
				return err
			}
			t.hosts[host.Address], hosts = host, append(
				hosts,
				inventory.Host{Role: role, Site: site, Address: host.Address},
			)
		}
	}
	storeHost, storeErr := network.AddHost(scenario.OriginSite)
	t.publisher, err = network.AddHost(scenario.OriginSite)
	if err = errors.Join(err, storeErr); err != nil {
		return err
	}
	network.Start()
	if t.inventory, err = inventory.New(spec, hosts, filepath.Join(t.directory, "pki")); err != nil {
		return err
	}
	t.store, err = t.startObjectStore(storeHost)
	return err
}

func (t *testbed) startNodes(ctx context.Context, nodes []inventory.Node) error {
	for _, node := range nodes {
		command, err := t.inventory.BuildCommand(t.binary, node, t.directory)
		if err != nil {
			return err
		}
		command.Env = append(command.Env, "GOMAXPROCS=4")
		if node.Role == pki.RoleScheduler {
			command.Args = append(command.Args, "--origin", originURL)
			command.Env = append(command.Env, s3mock.ListClientVariables(t.store.url)...)
		}
		if err := inventory.StartWithLog(
			command,
			t.logDirectory,
			node.Name,
			t.hosts[node.Address].StartCommand,
		); err != nil {
			return err
		}
		t.processes[node.Name] = command
	}
	return inventory.WaitUntilReady(ctx, nodes, waitTimeout)
}

func (t *testbed) startCluster(ctx context.Context) error {
	if err := t.inventory.CreateCredentials(); err != nil {
		return err
	}
	for _, nodes := range [][]inventory.Node{t.inventory.Schedulers, t.inventory.Workers, t.inventory.Gateways} {
		if err := t.startNodes(ctx, nodes); err != nil {
			return err
		}
	}
	config, err := t.inventory.LoadClientConfig()
	if err != nil {
		return err
	}
	if t.client, err = client.New(config); err != nil {
		return err
	}
	if t.electedLeader != "" {
		return t.electLeader(ctx)
	}
	if t.leader != "" {
		if _, err := t.client.TransferLeader(ctx, t.leader); err != nil {
			return fmt.Errorf("transfer the leadership to %s: %w", t.leader, err)
		}
	}
	ctxtime.Sleep(ctx, idleTime)
	return ctx.Err()
}

// electLeader pauses the third scheduler until its log is too short to win, and then the leader. A transfer would pin
// the leadership.
func (t *testbed) electLeader(ctx context.Context) error {
	if t.processes[t.electedLeader] == nil {
		return fmt.Errorf("--elect is %q: expected the name of a scheduler", t.electedLeader)
	}
	ctx, cancel := context.WithTimeout(ctx, waitTimeout)
	defer cancel()
	waitForOtherLeader := func(former string) (leader string) {
		ctxtime.Poll(ctx, servedPollInterval, func() bool {
			status, _ := t.client.GetStatus(ctx) // The poll outlasts an election.
			leader = status.GetLeader()
			return leader != "" && leader != former
		})
		return leader
	}
	for leader := waitForOtherLeader(""); leader != t.electedLeader && ctx.Err() == nil; {
		rivalIndex := slices.IndexFunc(t.inventory.Schedulers, func(node inventory.Node) bool {
			return node.Name != leader && node.Name != t.electedLeader
		})
		former, rival := t.processes[leader].Process, t.processes[t.inventory.Schedulers[rivalIndex].Name].Process
		err := rival.Signal(syscall.SIGSTOP)
		ctxtime.Sleep(ctx, rivalPauseTime)
		err = errors.Join(err, former.Signal(syscall.SIGSTOP), rival.Signal(syscall.SIGCONT))
		leader = waitForOtherLeader(leader)
		if err := errors.Join(err, former.Signal(syscall.SIGCONT)); err != nil {
			return err
		}
	}
	ctxtime.Sleep(ctx, electionIdleTime)
	fmt.Printf("%s after the election of %s, %s leads\n", electionIdleTime, t.electedLeader, waitForOtherLeader(""))
	return ctx.Err()
}
