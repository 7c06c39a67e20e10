// Package controlbench measures the control plane: three real scheduler processes
// and one real gateway process, with thousands of emulated workers and gateways.
//
// An emulated node runs the real core over its own mutual-TLS control stream, but
// stores no bytes and serves no queries. Workers run in child processes, because
// of the limit on open files, and gateways in this one.
package controlbench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fathom-archive/chunksched/client"
	"github.com/fathom-archive/chunksched/internal/cli/localcluster"
	"github.com/fathom-archive/chunksched/internal/lab/report"
	"github.com/fathom-archive/chunksched/internal/lab/scenario"
)

// Defaults of Options.
const (
	DefaultDuration     = 5 * time.Minute
	DefaultPhaseTimeout = 30 * time.Minute
	DefaultRepeatCount  = 3
)

// Options configure a run.
type Options struct {
	// Binary runs the schedulers and the real gateway. It defaults to the running executable.
	Binary string
	// HostCommand, with a directory as its last argument, must call RunWorkerHost.
	HostCommand []string
	// Directory holds the cluster's temporary directory. Empty selects the system's.
	Directory string
	// Duration is the length of the churn phase, in place of the scenario's.
	Duration time.Duration
	// PhaseTimeout limits each other phase.
	PhaseTimeout time.Duration
	// RepeatCount is the number of cold starts, of mass restarts and of failovers.
	RepeatCount int
	// SkipRegistration omits the cluster on which the workers and the catalog are registered.
	SkipRegistration bool
	// AppendRates, if not empty, replaces the phases that follow the gateways' start: each rate is offered for Duration.
	AppendRates []int
	// Progress may be nil.
	Progress io.Writer
}

type run struct {
	scenario  *scenario.Scenario
	options   Options
	catalog   *scenario.Catalog
	cluster   *localcluster.Cluster
	client    *client.Client
	originURL string
	fleet     *fleet
	gateways  gatewaySet
	// realGateway is nil until the first cold start.
	realGateway *localcluster.Node
	monitor     monitor

	// initialSnapshot precedes the first change.
	initialSnapshot               uint64
	changeCount, workerEventCount atomic.Int64
	report                        Report
	// commitTimes has an element for each of report.Phases.
	commitTimes []map[uint64]time.Time
}

// Run uses the scenario's settings, fleet, catalog and background rates, and
// ignores its queries, events and network latency. After an error, the report has
// the phases that were completed.
func Run(ctx context.Context, spec *scenario.Scenario, options Options) (*Report, error) {
	options.Duration, options.PhaseTimeout = cmp.Or(options.Duration, DefaultDuration), cmp.Or(options.PhaseTimeout, DefaultPhaseTimeout)
	options.RepeatCount, options.Progress = cmp.Or(options.RepeatCount, DefaultRepeatCount), cmp.Or(options.Progress, io.Discard)
	r := &run{scenario: spec, options: options, catalog: spec.NewCatalog(), fleet: newFleet(spec)}
	r.gateways.lastReceipts = map[uint64]time.Time{}
	r.report = Report{Scenario: spec.Name, Workers: len(r.fleet.Workers), Chunks: r.catalog.CountChunks(), Gateways: spec.Gateways}
	if err := r.checkSizes(); err != nil {
		return nil, err
	}
	defer r.finishReport()
	if !options.SkipRegistration {
		if err := r.runCluster(ctx, r.measureRegistration); err != nil {
			return &r.report, err
		}
	}
	return &r.report, r.runCluster(ctx, r.measureSteadyState)
}

// runCluster calls measure on a new, empty cluster whose workers have not started.
func (r *run) runCluster(ctx context.Context, measure func(context.Context) error) (err error) {
	directory, err := os.MkdirTemp(r.options.Directory, "chunksched-control-")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(directory)) }()
	r.fleet = newFleet(r.scenario)
	r.cluster, err = localcluster.Open(localcluster.Config{
		Directory: directory, Binary: r.options.Binary, Settings: r.scenario.Config,
		GetEnvironment: func(*localcluster.Node) []string { return []string{"CHUNKSCHED_PROFILING=true"} },
	})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, r.cluster.Close()) }()
	return r.driveCluster(ctx, filepath.Join(directory, localcluster.PKIDirectory), measure)
}

func (r *run) checkSizes() error {
	switch {
	case r.options.Duration < 0 || r.options.PhaseTimeout < 0 || r.options.RepeatCount < 0:
		return fmt.Errorf("duration %s, phase timeout %s and repeat count %d must be positive", r.options.Duration, r.options.PhaseTimeout, r.options.RepeatCount)
	case slices.ContainsFunc(r.options.AppendRates, func(rate int) bool { return rate <= 0 }):
		return fmt.Errorf("the append rates %v must be positive", r.options.AppendRates)
	case r.scenario.Gateways == 0:
		return fmt.Errorf("scenario %q has no gateway", r.scenario.Name)
	case len(r.scenario.Datasets) == 0 || r.scenario.Datasets[0].Chunks <= r.options.RepeatCount:
		return fmt.Errorf("the first dataset of scenario %q needs over %d chunks: one for each failover, and one for the recovery", r.scenario.Name, r.options.RepeatCount)
	}
	return nil
}

func (r *run) driveCluster(ctx context.Context, pkiDirectory string, measure func(context.Context) error) error {
	config, err := r.cluster.GetClientConfig()
	if err != nil {
		return err
	}
	config.RetryTimeout = r.options.PhaseTimeout
	if r.client, err = client.New(config); err != nil {
		return err
	}
	defer r.client.Close()
	r.originURL = r.cluster.ListNodes(localcluster.RoleOrigin)[0].URL()

	var monitors sync.WaitGroup
	defer monitors.Wait()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	for _, scheduler := range r.cluster.ListNodes(localcluster.RoleScheduler) {
		fmt.Fprintf(r.options.Progress, "%s: http://%s/debug/pprof/\n", scheduler.Name, scheduler.MetricsAddress)
		monitors.Go(func() { r.monitor.followScheduler(ctx, scheduler) })
	}
	defer r.fleet.stopHosts()
	if err := r.fleet.startHosts(ctx, r.options.HostCommand, pkiDirectory, cancel); err != nil {
		return err
	}
	defer r.gateways.stopAll()
	return measure(ctx)
}

// measurePhase runs action and adds its figures to the report.
func (r *run) measurePhase(ctx context.Context, name string, action func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, r.options.Duration+r.options.PhaseTimeout)
	defer cancel()
	r.monitor.takeObservations()
	startedAt, disconnectCount, loadAverage := time.Now(), r.gateways.disconnectCount.Load(), readLoadAverage()
	receivedBytes := r.gateways.receivedBytes.Load()
	if err := action(ctx); err != nil {
		return fmt.Errorf("phase %s: %w", name, errors.Join(err, context.Cause(ctx)))
	}
	phase := &Phase{Name: name, Seconds: time.Since(startedAt).Seconds(), LoadAverage: max(loadAverage, readLoadAverage())}
	phase.GatewayReceivedBytes = r.gateways.receivedBytes.Load() - receivedBytes
	// The next scrape covers the end of the phase.
	if err := sleep(ctx, scrapeInterval); err != nil {
		return err
	}
	observed := r.monitor.takeObservations()
	phase.Cycle, phase.TimerDelay = report.Summarize(observed.cycles), report.Summarize(observed.timerDelays)
	phase.LeaderCores, phase.LeaderPeakBytes = observed.cpuSeconds/max(observed.coveredSeconds, scrapeInterval.Seconds()), int64(observed.peakResidentBytes)
	phase.Checkpoints, phase.GatewayDisconnects = observed.checkpointCount, r.gateways.disconnectCount.Load()-disconnectCount
	if r.realGateway != nil {
		phase.GatewayPeakBytes = int64(readProcessStatus(r.realGateway.PID()).VmHWM)
	}
	r.report.Phases, r.commitTimes = append(r.report.Phases, phase), append(r.commitTimes, observed.commitTimes)
	fmt.Fprintf(r.options.Progress, "%s: %.2f s; timer delay %s ms; leader %.2f cores, %d MB; gateway %d MB; %d MB to gateways; %d gateway disconnects; load average %.0f\n", name, phase.Seconds,
		formatMilliseconds(phase.TimerDelay), phase.LeaderCores, phase.LeaderPeakBytes/bytesPerMegabyte, phase.GatewayPeakBytes/bytesPerMegabyte,
		phase.GatewayReceivedBytes/bytesPerMegabyte, phase.GatewayDisconnects, phase.LoadAverage)
	return nil
}

// finishReport follows the end of the gateways, so a receipt after the end of its phase counts too.
func (r *run) finishReport() {
	r.report.Changes, r.report.WorkerEvents = r.changeCount.Load(), r.workerEventCount.Load()
	for index, commitTimes := range r.commitTimes {
		var delays []float64
		for number, committedAt := range commitTimes {
			if receivedAt, isReceived := r.gateways.lastReceipts[number]; isReceived {
				delay := receivedAt.Sub(committedAt).Seconds()
				delays = append(delays, delay)
				r.report.recordCommitDelay(committedAt, delay)
			}
		}
		r.report.Phases[index].CommitToLastGateway = report.Summarize(delays)
	}
}

// waitUntil polls check until it returns nil. It fails if a process exits unexpectedly.
func (r *run) waitUntil(ctx context.Context, interval time.Duration, check func() error) error {
	for {
		reason := check()
		if reason == nil {
			return nil
		}
		for _, process := range r.cluster.ListNodes() {
			if err := process.GetExitError(); err != nil {
				return err
			}
		}
		if err := sleep(ctx, interval); err != nil {
			return errors.Join(reason, err)
		}
	}
}
