package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/fathom-archive/chunksched/client"
	"github.com/fathom-archive/chunksched/internal/base/ctxtime"
	"github.com/fathom-archive/chunksched/internal/lab/bench/chunkdata"
	"github.com/fathom-archive/chunksched/internal/lab/bench/disk"
	"github.com/fathom-archive/chunksched/internal/lab/bench/eventlog"
	"github.com/fathom-archive/chunksched/internal/lab/bench/httporigin"
	"github.com/fathom-archive/chunksched/internal/lab/bench/intercept"
	"github.com/fathom-archive/chunksched/internal/lab/bench/load"
	"github.com/fathom-archive/chunksched/internal/lab/bench/measure"
	"github.com/fathom-archive/chunksched/internal/lab/bench/observer"
	"github.com/fathom-archive/chunksched/internal/lab/bench/publisher"
	"github.com/fathom-archive/chunksched/internal/lab/checker"
	"github.com/fathom-archive/chunksched/internal/lab/report"
	"github.com/fathom-archive/chunksched/internal/lab/scenario"
	"github.com/fathom-archive/chunksched/internal/transport/pki"
)

// deployment is the cluster under test.
type deployment interface {
	// open starts or finds the cluster, and returns once it is ready.
	open(ctx context.Context) (endpoints, error)
	// HasFault tells whether a node has an active fault, of one of the actions if any is given.
	HasFault(node string, actions ...scenario.Action) bool
	// listFaultSteps returns the steps that apply the timeline's fleet events.
	listFaultSteps(events []scenario.Event) []step
	// observeUpdate sees each snapshot before the recorder does.
	observeUpdate(update observer.Update)
	// inspect is called periodically. An error ends the run.
	inspect(ctx context.Context) error
	// checkRestarts is called after settle. It fails if a restarted node does not become ready.
	checkRestarts(ctx context.Context) error
	// close releases whatever open has created, even if open failed.
	close() error
}

// endpoints tell how to reach a deployment.
type endpoints struct {
	client           client.Config
	clientConfigPath string
	gateways         []load.Gateway
	// maxConnections is for each gateway, and zero for the default.
	maxConnections int
	// observerTokens are join tokens of the gateway role.
	observerTokens       []string
	schedulerMetricsURLs []string
	// originURL is the origin as the cluster knows it.
	originURL string
}

// run holds the parts of one run.
type run struct {
	scenario *scenario.Scenario
	options  Options
	// directory is temporary.
	directory string
	// ctx ends when a task fails, at an interrupt, and in stop.
	ctx    context.Context
	cancel context.CancelFunc
	tasks  *errgroup.Group

	catalog    *scenario.Catalog
	store      *chunkdata.Store
	log        *eventlog.Log
	recorder   *report.Recorder
	observer   *observer.Observer
	scanner    *disk.Scanner
	transfers  *measure.Transfers
	deployment deployment
	origin     *httporigin.Origin
	// interceptor is nil for a cluster that the benchmark did not start.
	interceptor *intercept.Interceptor

	// The fields below are set once the deployment is open.
	client    *client.Client
	changes   *measure.Changes
	prober    *measure.Prober
	publisher *publisher.Publisher
	generator *load.Generator

	measuredFrom time.Duration
	// tracer is nil during the warmup, and without Options.BreaksDown.
	tracer        atomic.Pointer[measure.Tracer]
	queryCount    atomic.Int64
	progressMutex sync.Mutex
}

func newHeader(s *scenario.Scenario) checker.Header {
	header := checker.Header{
		Scenario: s.Name, Seed: s.Seed, Floors: map[string]int{}, Cycle: checker.FromDuration(s.Settings.Cycle),
		GraceWindow: checker.FromDuration(s.Settings.GraceWindow), MaxQueryDuration: checker.FromDuration(s.Settings.MaxQueryDuration),
		RepairDelay: checker.FromDuration(s.Settings.RepairDelay), HasOriginBudget: s.Settings.OriginBudget > 0,
	}
	for _, dataset := range s.Datasets {
		header.Floors[dataset.Name] = dataset.Replicas
	}
	return header
}

func newRun(ctx context.Context, s *scenario.Scenario, options Options) (_ *run, err error) {
	header := newHeader(s)
	r := &run{scenario: s, options: options, catalog: s.NewCatalog(), store: new(chunkdata.Store), recorder: report.NewRecorder(s, nil)}
	if r.log, err = eventlog.Open(header, options.History); err != nil {
		return nil, err
	}
	r.deployment = &localDeployment{run: r}
	if options.External != nil {
		r.deployment = &externalDeployment{run: r, External: *options.External, isRecorded: map[string]bool{}}
	}
	r.observer = observer.New(r.log, s.Settings, r.observeUpdate)
	if options.External != nil {
		// The history has no submissions for the datasets of other publishers.
		r.observer.SelectDatasets(slices.Collect(maps.Keys(header.Floors)))
	}
	r.transfers = measure.NewTransfers(s, r.store, r.observer, r.recorder, r.deployment.HasFault)
	r.scanner = disk.NewScanner(r.log, r.transfers.AddCompleteFile)
	ctx, r.cancel = context.WithCancel(ctx)
	r.tasks, r.ctx = errgroup.WithContext(ctx)
	return r, nil
}

// spawn runs a task until it returns or the run ends. An error ends the run.
func (r *run) spawn(task func(ctx context.Context) error) {
	r.tasks.Go(func() error {
		if err := task(r.ctx); r.ctx.Err() == nil {
			return err
		}
		return nil
	})
}

func (r *run) printProgress(format string, arguments ...any) {
	r.progressMutex.Lock()
	defer r.progressMutex.Unlock()
	if r.options.Progress != nil {
		fmt.Fprintf(r.options.Progress, "%6.1fs  %s\n", r.log.GetElapsed().Seconds(), fmt.Sprintf(format, arguments...))
	}
}

func (r *run) startOrigin(address string) (err error) {
	r.origin, err = httporigin.Start(address, httporigin.Config{
		Store:          r.store,
		FirstByteDelay: r.scenario.OriginFirstByte,
		Directory:      r.directory,
		Checksums:      r.scenario.OriginChecksums,
		OnDownload:     r.observeDownload,
		OnCheck:        r.recorder.AddOriginCheckBytes,
	})
	return err
}

// preparePutCommand returns nil unless Options.UsesPutCommand is set.
func (r *run) preparePutCommand(clientConfigPath string) (*publisher.PutCommand, error) {
	if !r.options.UsesPutCommand {
		return nil, nil
	}
	executable, err := os.Executable()
	return &publisher.PutCommand{
		Binary: cmp.Or(
			r.options.Binary,
			executable,
		),
		ClientConfigPath: clientConfigPath,
		Directory:        r.directory,
		Uploads:          &r.origin.Uploads,
	}, err
}

// connect creates the outside parties and starts the observers.
func (r *run) connect(cluster endpoints) (err error) {
	s := r.scenario
	cluster.client.AttemptTimeout = min(max(time.Second, s.Settings.SilenceTimeout()), client.DefaultAttemptTimeout)
	if r.client, err = client.New(cluster.client); err != nil {
		return err
	}
	identities, err := r.obtainObserverIdentities(cluster)
	if err != nil {
		return fmt.Errorf("observer: %w", err)
	}
	putCommand, err := r.preparePutCommand(cluster.clientConfigPath)
	if err != nil {
		return err
	}
	var gatewaySites []string
	for _, gateway := range cluster.gateways {
		gatewaySites = append(gatewaySites, gateway.Site)
	}
	r.changes = measure.NewChanges(s, gatewaySites, r.observer, r.recorder, r.log, func(gateway int) bool {
		return r.deployment.HasFault(cluster.gateways[gateway].Name)
	})
	r.prober = measure.NewProber(s, identities[0], r.store, r.observer, r.log)
	r.publisher = publisher.New(publisher.Config{
		Scenario: s, Client: r.client, Store: r.store, Log: r.log, Origin: r.origin, OriginURL: cluster.originURL,
		PutCommand: putCommand, Spawn: r.spawn, OnSubmit: r.changes.Submit, OnAck: r.changes.Acknowledge,
	})
	r.generator, err = load.NewGenerator(load.Config{
		Scenario: s, Catalog: r.catalog, Store: r.store, Log: r.log, Gateways: cluster.gateways, TLS: cluster.client.GatewayTLS,
		GetServedEnd: r.changes.GetServedEnd, OnSnapshot: r.changes.ObserveGateway, MaxConnections: cluster.maxConnections,
		OnShortQuery: r.observeShortQuery,
	})
	if err != nil {
		return err
	}
	for _, credentials := range identities {
		r.spawn(func(ctx context.Context) error { return r.observer.Subscribe(ctx, credentials) })
	}
	for _, url := range cluster.schedulerMetricsURLs {
		r.spawn(func(ctx context.Context) error {
			measure.FollowCycles(ctx, url, s.Settings.Cycle, r.recorder.ObserveCycle)
			return nil
		})
	}
	r.spawn(func(ctx context.Context) error { return r.scanner.Run(ctx, s.Settings.Cycle) })
	r.spawn(r.prober.Run)
	r.spawn(r.samplePeriodically)
	return nil
}

// obtainObserverIdentities gives each scheduler an observer of its own, if there are as many tokens.
func (r *run) obtainObserverIdentities(cluster endpoints) (identities []*pki.Credentials, err error) {
	ctx, cancel := context.WithTimeout(r.ctx, stallTimeout)
	defer cancel()
	for index, token := range cluster.observerTokens {
		config := pki.JoinConfig{Role: pki.RoleGateway, Token: token}
		if len(cluster.observerTokens) == len(cluster.client.Schedulers) {
			config.Schedulers = []string{cluster.client.Schedulers[index]}
		}
		credentials, err := pki.Obtain(ctx, config)
		if err != nil {
			return nil, err
		}
		identities = append(identities, credentials)
	}
	return identities, nil
}

func (r *run) observeUpdate(update observer.Update) {
	r.deployment.observeUpdate(update)
	r.recorder.ObserveDelta(update.Delta, r.log.GetElapsed())
	r.changes.ObserveSnapshot()
	r.prober.ObserveUpdate(update)
	if len(update.Listed) == 0 {
		return
	}
	// A scan right after the listing shows whether the file preceded it.
	r.spawn(func(context.Context) (err error) {
		var scanned []string
		for _, replica := range update.Listed {
			if !slices.Contains(scanned, replica.Worker) {
				scanned, err = append(scanned, replica.Worker), errors.Join(err, r.scanner.Scan(replica.Worker))
			}
		}
		return err
	})
}

// samplePeriodically feeds the time series, and the figures that have no event.
func (r *run) samplePeriodically(ctx context.Context) error {
	interval := r.scenario.Settings.HeartbeatInterval
	for range ctxtime.Tick(ctx, interval) {
		callContext, cancel := context.WithTimeout(ctx, interval)
		status, _ := r.client.GetStatus(callContext) // Without a leader, the lag is plotted as zero.
		err := r.deployment.inspect(callContext)
		cancel()
		if err != nil {
			return err
		}
		r.transfers.ResolveReasons(false)
		r.recorder.AddSample(report.Gauges{
			RetiredBytes: r.scanner.SumBytes(func(worker string, version uint64) bool {
				return r.observer.IsRetired(observer.Replica{Worker: worker, Version: version}) && r.observer.GetPart(version) == nil
			}),
			PartBytes:           r.scanner.SumBytes(func(_ string, version uint64) bool { return r.observer.GetPart(version) != nil }),
			FreeBytes:           r.scanner.SumFreeBytes(),
			WatermarkAgeSeconds: status.GetWatermarkAgeSeconds(),
		}, r.log.GetElapsed())
	}
	return nil
}

// stop ends every task. It prefers a task's error to err, which it then caused.
func (r *run) stop(err error) error {
	r.cancel()
	if taskErr := r.tasks.Wait(); taskErr != nil {
		return taskErr
	}
	return err
}

func (r *run) release() error {
	err := r.deployment.close()
	if r.origin != nil {
		r.origin.Close()
	}
	if r.client != nil {
		r.client.Close()
	}
	return errors.Join(err, os.RemoveAll(r.directory))
}
