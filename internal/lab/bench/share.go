package bench

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/fathom-archive/chunksched/client"
	"github.com/fathom-archive/chunksched/internal/base/ctxtime"
	"github.com/fathom-archive/chunksched/internal/lab/bench/chunkdata"
	"github.com/fathom-archive/chunksched/internal/lab/bench/eventlog"
	"github.com/fathom-archive/chunksched/internal/lab/bench/faults"
	"github.com/fathom-archive/chunksched/internal/lab/bench/load"
	"github.com/fathom-archive/chunksched/internal/lab/bench/loadreport"
	"github.com/fathom-archive/chunksched/internal/lab/bench/observer"
	"github.com/fathom-archive/chunksched/internal/lab/scenario"
	"github.com/fathom-archive/chunksched/internal/transport/pki"
)

// Share is one process's part of a load on a running cluster.
type Share struct {
	// Client has an administrator's credentials, and the gateways that this share queries.
	Client client.Config
	// ObserverToken is a join token of the gateway role, with a name that no running node or share has.
	ObserverToken string
	// Number counts from 1 to Count.
	Number, Count int
	// StartUnix is the same in every share. Until then, the share connects to the cluster.
	StartUnix int64
	// Rates has the queries per second of all shares together, for each step.
	Rates       []int
	StepSeconds int
	// FaultsPath is that of External, or empty.
	FaultsPath string
}

func (s *Share) validate() error {
	switch {
	case s.Number < 1 || s.Number > s.Count:
		return fmt.Errorf("invalid share %d of %d: expected 1 to the share count", s.Number, s.Count)
	case len(s.Rates) == 0 || slices.Min(s.Rates) < 1 || s.StepSeconds < 1:
		return fmt.Errorf("invalid rates %v or step of %d s: expected at least one rate, and positive values", s.Rates, s.StepSeconds)
	case time.Now().Unix() >= s.StartUnix:
		return fmt.Errorf("the start time %d has passed: it is %d in Unix seconds", s.StartUnix, time.Now().Unix())
	case len(s.Client.Gateways) == 0:
		return errors.New("the client configuration names no gateway")
	}
	return nil
}

// shareRun holds the parts of one RunShare.
type shareRun struct {
	Share
	scenario *scenario.Scenario
	client   *client.Client
	log      *eventlog.Log
	store    chunkdata.Store
	observer *observer.Observer

	mutex  sync.Mutex
	report *loadreport.Report
}

// RunShare queries the initial key ranges of a scenario that Run has loaded into a running
// cluster, and may still be correcting. It checks every answer as Run does, against a
// subscription of its own. A violation is a result, not an error.
func RunShare(ctx context.Context, s *scenario.Scenario, share Share) (_ *loadreport.Report, err error) {
	if err := share.validate(); err != nil {
		return nil, err
	}
	plan := loadreport.Plan{
		Scenario: s.Name, Seed: s.Seed, StartUnix: share.StartUnix, Rates: share.Rates, StepSeconds: share.StepSeconds, ShareCount: share.Count,
	}
	r := &shareRun{Share: share, scenario: s, report: loadreport.New(plan, share.Number)}
	if r.client, err = client.New(share.Client); err != nil {
		return nil, err
	}
	defer r.client.Close()
	header := newHeader(s)
	if r.log, err = eventlog.Open(header, nil); err != nil {
		return nil, err
	}
	r.observer = observer.New(r.log, s.Settings, func(observer.Update) {})
	r.observer.SelectDatasets(slices.Collect(maps.Keys(header.Floors)))
	if err = r.execute(ctx); err == nil && share.FaultsPath != "" {
		err = faults.RecordExternalFaults(share.FaultsPath, r.log)
	}
	verdict, checkErr := r.log.Close()
	if err = errors.Join(err, checkErr); err != nil {
		return nil, err
	}
	r.report.CheckedCount, r.report.WrongCount, r.report.FailedCount = verdict.Queries.Total, verdict.Queries.Wrong, verdict.Queries.Failed
	r.report.AvoidableCount, r.report.UnsentCount = verdict.Queries.FailedAvoidable, verdict.Queries.Unsent
	for promise, count := range verdict.Violations {
		if count != nil {
			r.report.Violations[promise] = *count
		}
	}
	for _, example := range verdict.Examples {
		r.report.Examples = append(r.report.Examples, fmt.Sprintf("share %d: %s", share.Number, example))
	}
	return r.report, nil
}

func (r *shareRun) execute(ctx context.Context) error {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	setupContext, cancelSetup := context.WithDeadline(ctx, time.Unix(r.StartUnix, 0))
	defer cancelSetup()

	if err := checkSettings(setupContext, r.client, r.scenario); err != nil {
		return err
	}
	changes, err := newChangeFollower(r.scenario, r.client, &r.store, r.log)
	if err != nil {
		return err
	}
	credentials, err := pki.Obtain(setupContext, pki.JoinConfig{Role: pki.RoleGateway, Token: r.ObserverToken})
	if err != nil {
		return fmt.Errorf("observer: %w", err)
	}
	subscriptionContext, cancelSubscription := context.WithCancel(ctx)
	defer cancelSubscription()
	tasks.Go(func() {
		if err := r.observer.Subscribe(subscriptionContext, credentials); err != nil {
			cancel(err)
		}
	})
	if err := changes.recordAcks(setupContext); err != nil {
		return err
	}
	if !ctxtime.Poll(setupContext, pollInterval, r.isInitialLoadVisible) {
		return fmt.Errorf("at the start time, snapshot %d lacks initial chunks of scenario %q: run bench first", r.observer.GetNumber(), r.scenario.Name)
	}
	tasks.Go(func() {
		for range ctxtime.Tick(subscriptionContext, ackPollInterval) {
			_ = changes.recordAcks(subscriptionContext) // The schedulers may be down. The last call reports any error.
		}
	})
	if err := r.sendQueries(ctx); err != nil {
		return err
	}

	// The checker needs every snapshot and version that an answer can have named.
	endContext, cancelEnd := context.WithTimeout(ctx, stallTimeout)
	defer cancelEnd()
	newest, err := r.client.GetSnapshot(endContext)
	if err != nil {
		return fmt.Errorf("get the last snapshot number: %w", err)
	}
	if !ctxtime.Poll(endContext, pollInterval, func() bool { return r.observer.GetNumber() >= newest }) {
		return fmt.Errorf("the observer stopped at snapshot %d: expected %d", r.observer.GetNumber(), newest)
	}
	// A later snapshot could show a version that the last list of changes lacks.
	cancelSubscription()
	tasks.Wait()
	return changes.recordAcks(endContext)
}

func (r *shareRun) getInitialEnd(dataset int) int64 {
	return int64(r.scenario.Datasets[dataset].Chunks) * scenario.KeysPerChunk
}

func (r *shareRun) isInitialLoadVisible() bool {
	for index, dataset := range r.scenario.Datasets {
		var keyCount int64
		for _, chunk := range r.observer.FindChunks(dataset.Name, 0, r.getInitialEnd(index)) {
			keyCount += min(chunk.End, r.getInitialEnd(index)) - chunk.Start
		}
		if keyCount < r.getInitialEnd(index) {
			return false
		}
	}
	return true
}

// sendQueries returns once the queries of the last step have ended.
func (r *shareRun) sendQueries(ctx context.Context) error {
	start := r.log.ConvertTime(time.Unix(r.StartUnix, 0))
	config := load.Config{
		Scenario: r.scenario, Catalog: r.scenario.NewCatalog(), Store: &r.store, Log: r.log, TLS: r.Client.GatewayTLS,
		RandomStream: fmt.Sprintf(", share %d from %d", r.Number, r.StartUnix), MaxConnections: load.RemoteMaxConnections,
		GetServedEnd: func(_, dataset int) int64 { return r.getInitialEnd(dataset) },
		OnShortQuery: func(query load.ShortQuery) {
			r.mutex.Lock()
			defer r.mutex.Unlock()
			r.report.AddQuery(query.Scheduled-start, query.Latency, query.FailureCause)
		},
	}
	for _, url := range r.Client.Gateways {
		config.Gateways = append(config.Gateways, load.Gateway{Name: url, URL: url})
	}
	generator, err := load.NewGenerator(config)
	if err != nil {
		return err
	}
	var queries sync.WaitGroup
	stop := make(chan struct{})
	waitForStep := func(index int) bool {
		return ctxtime.Sleep(ctx, start+time.Duration(index*r.StepSeconds)*time.Second-r.log.GetElapsed())
	}
	for index, rate := range r.Rates {
		if !waitForStep(index) {
			break
		}
		generator.SetRate(float64(rate) / float64(r.Count))
		if index == 0 {
			queries.Go(func() { generator.Run(ctx, stop) })
		}
	}
	waitForStep(len(r.Rates))
	close(stop)
	queries.Wait()
	return context.Cause(ctx)
}
