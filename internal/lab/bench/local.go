package bench

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"sync"
	"sync/atomic"

	"github.com/fathom-archive/chunksched/client"
	"github.com/fathom-archive/chunksched/internal/cli/localcluster"
	"github.com/fathom-archive/chunksched/internal/lab/bench/faults"
	"github.com/fathom-archive/chunksched/internal/lab/bench/httporigin"
	"github.com/fathom-archive/chunksched/internal/lab/bench/intercept"
	"github.com/fathom-archive/chunksched/internal/lab/bench/load"
	"github.com/fathom-archive/chunksched/internal/lab/bench/observer"
	"github.com/fathom-archive/chunksched/internal/lab/s3mock"
	"github.com/fathom-archive/chunksched/internal/lab/scenario"
	"github.com/fathom-archive/chunksched/internal/transport/pki"
)

// The harness takes 1/harnessShareDivisor of the processors, and at least minHarnessProcessors.
const (
	harnessShareDivisor  = 3
	minHarnessProcessors = 4
)

// localDeployment is a cluster of child processes in a temporary directory.
type localDeployment struct {
	run *run
	// processorCount is the harness's GOMAXPROCS before limitProcessors.
	processorCount int
	network        *faults.Network
	cluster        *localcluster.Cluster
	client         *client.Client
	// injector is nil until the nodes are started.
	injector atomic.Pointer[faults.Injector]
}

func (d *localDeployment) open(ctx context.Context) (result endpoints, err error) {
	r := d.run
	d.processorCount = runtime.GOMAXPROCS(0)
	if err := d.startCluster(); err != nil {
		return result, err
	}
	r.interceptor = intercept.New(ctx, d.cluster.Authority())
	d.network.Interceptor, d.network.FindOtherVersion = r.interceptor, d.findOtherVersion
	r.origin.SetTunnelHandler(&intercept.Relay{
		Interceptor: r.interceptor, FindWorker: d.network.FindWorker, OnTransfer: r.observePeerTransfer,
		PollInterval: r.scenario.Settings.Cycle / uploadPollsPerCycle,
	})
	ctx, cancel := context.WithTimeout(ctx, stallTimeout)
	defer cancel()
	// Nodes that start before there is a leader would only back off.
	if err := d.cluster.WaitUntilReady(ctx); err != nil {
		return result, err
	}
	if d.client, err = d.cluster.NewClient(); err != nil {
		return result, err
	}
	injector, err := faults.NewInjector(faults.Config{
		Scenario: r.scenario, Catalog: r.catalog, Cluster: d.cluster, Client: d.client, Network: d.network, Origin: r.origin,
		Scanner: r.scanner, Observer: r.observer, Log: r.log, Recorder: r.recorder, Spawn: r.spawn, PrintProgress: r.printProgress,
	})
	if err != nil {
		return result, err
	}
	d.injector.Store(injector)
	if err := d.cluster.WaitUntilReady(ctx); err != nil {
		return result, err
	}
	d.limitProcessors()
	return d.describeEndpoints()
}

// findOtherVersion returns a version with other bytes that a worker holds, of the same
// keys if possible. It returns zero, which no worker holds, if there is none.
func (d *localDeployment) findOtherVersion(worker string, version uint64) (found uint64) {
	requested := d.run.store.GetByVersion(version)
	for _, held := range d.run.scanner.ListCopies(worker) {
		object := d.run.store.GetByVersion(held)
		if d.run.observer.GetPart(version) != nil && object != nil {
			return held
		}
		if requested == nil || object == nil || object.Content == requested.Content {
			continue
		}
		if object.Start == requested.Start {
			return held
		}
		found = held
	}
	return found
}

// limitProcessors keeps the harness's idle threads, which spin and collect garbage,
// off the cores of the nodes. A harness that carries the nodes' reads needs them all.
func (d *localDeployment) limitProcessors() {
	if !d.network.ProxiesMostReads() {
		runtime.GOMAXPROCS(min(d.processorCount, max(minHarnessProcessors, d.processorCount/harnessShareDivisor)))
	}
}

func (d *localDeployment) startCluster() (err error) {
	r := d.run
	workerCount := len(r.scenario.NewFleet().Workers)
	r.printProgress("starting %d schedulers, %d gateways and %d workers as separate processes", scenario.SchedulerCount, r.scenario.Gateways, workerCount)
	if err := r.startOrigin("127.0.0.1:0"); err != nil {
		return err
	}
	d.network, err = faults.NewNetwork(r.scenario)
	if err != nil {
		return err
	}
	// The kernel shares a busy machine by thread, so at equal priority the many workers
	// starve this process if it carries their reads. A lower priority has its own cost:
	// any other busy program then starves the workers.
	var niceness map[localcluster.Role]int
	if d.network.ProxiesMostReads() && !r.options.SharesMachine {
		niceness = map[localcluster.Role]int{localcluster.RoleGateway: 5, localcluster.RoleWorker: 10}
	}
	partition := new(corePartition)
	if !d.network.ProxiesMostReads() && !r.options.SharesMachine {
		partition = partitionCores(listCores(), workerCount)
	}
	d.cluster, err = localcluster.Open(localcluster.Config{
		Directory: r.directory, Binary: r.options.Binary, Settings: r.scenario.Config, OriginURL: httporigin.BucketURL,
		RouteToScheduler: d.network.RouteToScheduler, AdvertiseWorker: d.network.AdvertiseWorker,
		Niceness: niceness, GetCommandPrefix: partition.buildCommandPrefix,
		// Each process gets a share of the machine, as it would have a machine of its own size.
		GetEnvironment: func(node *localcluster.Node) []string {
			if partition.isActive() && node.Role == localcluster.RoleWorker {
				return []string{"GOMAXPROCS=1"}
			}
			peerCount := map[localcluster.Role]int{localcluster.RoleWorker: workerCount, localcluster.RoleGateway: r.scenario.Gateways}[node.Role]
			return append(
				s3mock.ListClientVariables(r.origin.URL()),
				fmt.Sprintf("GOMAXPROCS=%d", max(2, d.processorCount/max(1, peerCount))),
			)
		},
	})
	return err
}

func (d *localDeployment) describeEndpoints() (result endpoints, err error) {
	if result.client, err = d.cluster.GetClientConfig(); err != nil {
		return result, err
	}
	result.originURL, result.clientConfigPath = httporigin.BucketURL, filepath.Join(
		d.run.directory,
		localcluster.ClientConfigFile,
	)
	for _, node := range d.cluster.ListNodes(localcluster.RoleGateway) {
		result.gateways = append(result.gateways, load.Gateway{Name: node.Name, URL: node.URL(), Site: node.Site})
	}
	// One observer for each scheduler compares them, and has no failover gap.
	for index, node := range d.cluster.ListNodes(localcluster.RoleScheduler) {
		identity := pki.Identity{Role: pki.RoleGateway, Name: fmt.Sprintf("observer-%d", index+1)}
		token, err := d.cluster.Authority().CreateToken(identity, 0, node.Address)
		if err != nil {
			return result, err
		}
		result.observerTokens = append(result.observerTokens, token)
		result.schedulerMetricsURLs = append(result.schedulerMetricsURLs, node.MetricsURL())
	}
	return result, d.cluster.Publish()
}

func (d *localDeployment) HasFault(node string, actions ...scenario.Action) bool {
	injector := d.injector.Load()
	return injector != nil && injector.HasFault(node, actions...)
}

func (d *localDeployment) listFaultSteps(events []scenario.Event) (steps []step) {
	injector := d.injector.Load()
	for _, event := range events {
		apply := func(ctx context.Context) error { return injector.Apply(ctx, event) }
		if event.Disk == scenario.DiskOld {
			steps = append(steps, step{event.At - event.DiskAge, func(ctx context.Context) (err error) {
				apply, err = injector.PrepareOldDisks(ctx, event)
				return err
			}})
		}
		steps = append(steps, step{event.At, func(ctx context.Context) error { return apply(ctx) }})
	}
	return steps
}

func (d *localDeployment) observeUpdate(observer.Update) {}

// inspect fails if a node has exited by itself.
func (d *localDeployment) inspect(context.Context) error {
	for _, node := range d.cluster.ListNodes() {
		if err := node.GetExitError(); err != nil {
			return err
		}
	}
	return nil
}

func (d *localDeployment) checkRestarts(ctx context.Context) error {
	return d.injector.Load().CheckRestarts(ctx, stallTimeout)
}

func (d *localDeployment) close() (err error) {
	runtime.GOMAXPROCS(d.processorCount)
	if d.client != nil {
		d.client.Close()
	}
	if d.cluster != nil {
		// The data is deleted next, so a clean shutdown would gain nothing.
		var group sync.WaitGroup
		for _, node := range d.cluster.ListNodes() {
			group.Go(node.Kill)
		}
		group.Wait()
		err = errors.Join(d.cluster.Close(), d.saveLogs())
	}
	if d.network != nil {
		d.network.Close()
	}
	return err
}

func (d *localDeployment) saveLogs() error {
	destination := d.run.options.LogDirectory
	if destination == "" {
		return nil
	}
	if err := os.MkdirAll(destination, 0o755); err != nil {
		return err
	}
	for _, node := range d.cluster.ListNodes() {
		text, err := os.ReadFile(node.LogPath)
		if err == nil {
			err = os.WriteFile(filepath.Join(destination, filepath.Base(node.LogPath)), text, 0o644)
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}
