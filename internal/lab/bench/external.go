package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"sync"

	"github.com/fathom-archive/chunksched/client"
	"github.com/fathom-archive/chunksched/internal/lab/bench/faults"
	"github.com/fathom-archive/chunksched/internal/lab/bench/httporigin"
	"github.com/fathom-archive/chunksched/internal/lab/bench/load"
	"github.com/fathom-archive/chunksched/internal/lab/bench/observer"
	"github.com/fathom-archive/chunksched/internal/lab/checker"
	"github.com/fathom-archive/chunksched/internal/lab/scenario"
	"github.com/fathom-archive/chunksched/internal/protocol/settings"
)

// External describes a cluster that the benchmark did not start. The scenario's
// datasets must not exist in it, and they stay after the run.
type External struct {
	// Client has an administrator's credentials and the gateways' URLs.
	Client client.Config
	// ClientConfigPath is the file of Client, for Options.UsesPutCommand.
	ClientConfigPath string
	// GatewaySites has the site of each of Client.Gateways, or is empty.
	GatewaySites []string
	// ObserverTokens are join tokens of the gateway role, with distinct names.
	ObserverTokens []string
	// OriginListen is the host:port of the benchmark's origin.
	OriginListen string
	// OriginURL is that origin as the cluster knows it. It defaults to http://OriginListen,
	// which attests nothing and takes no uploads, unlike httporigin.BucketURL.
	OriginURL string
	// FaultsPath names the file of the faults that others inject. It is read at the end.
	FaultsPath string
	// SchedulerMetricsURLs are the sources of the cycle time.
	SchedulerMetricsURLs []string
}

func (e *External) checkSupport(s *scenario.Scenario) error {
	for _, event := range s.BuildTimeline() {
		if event.Background && !event.Action.IsWorkload() {
			return errors.New("churn needs a cluster that bench starts itself")
		} else if !event.Action.IsWorkload() {
			return fmt.Errorf("line %d: action %s needs a cluster that bench starts itself", event.Line, event.Action)
		}
	}
	host, _, err := net.SplitHostPort(e.OriginListen)
	switch {
	case err != nil:
		return fmt.Errorf("invalid origin address %q: expected HOST:PORT", e.OriginListen)
	case e.OriginURL == "" && (host == "" || net.ParseIP(host).IsUnspecified()):
		return fmt.Errorf("the origin address %q names no host, so an origin URL is required", e.OriginListen)
	case len(e.Client.Gateways) == 0:
		return errors.New("the client configuration names no gateway")
	case (len(e.GatewaySites) > 0 || len(s.Sites) > 1) && len(e.GatewaySites) != len(e.Client.Gateways):
		return fmt.Errorf("%d gateway sites are given: expected one for each of the %d gateways", len(e.GatewaySites), len(e.Client.Gateways))
	case len(e.ObserverTokens) == 0:
		return errors.New("an observer token is required: create one for the gateway role")
	}
	return nil
}

// externalDeployment has no disks to scan, and knows its faults only at the end.
type externalDeployment struct {
	External
	run    *run
	client *client.Client

	mutex sync.Mutex
	// isRecorded has the workers that the recorder knows, and is true once the
	// history has their limits too.
	isRecorded map[string]bool
}

func (d *externalDeployment) open(ctx context.Context) (result endpoints, err error) {
	if d.client, err = client.New(d.Client); err != nil {
		return result, err
	}
	if err := checkSettings(ctx, d.client, d.run.scenario); err != nil {
		return result, err
	}
	if err := errors.Join(d.recordWorkers(ctx), d.run.startOrigin(d.OriginListen)); err != nil {
		return result, err
	}
	result = endpoints{
		client: d.Client, clientConfigPath: d.ClientConfigPath, observerTokens: d.ObserverTokens, schedulerMetricsURLs: d.SchedulerMetricsURLs,
		originURL: cmp.Or(d.OriginURL, "http://"+d.OriginListen), maxConnections: load.RemoteMaxConnections,
	}
	if d.OriginURL != httporigin.BucketURL {
		if d.run.options.UsesPutCommand {
			return result, fmt.Errorf(
				"chunk put needs the origin URL %s, with the schedulers' S3 endpoint at %s",
				httporigin.BucketURL,
				d.OriginListen,
			)
		}
		d.run.printProgress("the origin %s attests no checksum, unlike %s", result.originURL, httporigin.BucketURL)
	}
	for _, url := range d.Client.Gateways {
		result.gateways = append(result.gateways, load.Gateway{Name: url, URL: url})
	}
	for index, site := range d.GatewaySites {
		result.gateways[index].Site = site
	}
	return result, nil
}

// checkSettings refuses a cluster for which the checker would assume wrong windows.
func checkSettings(ctx context.Context, cluster *client.Client, s *scenario.Scenario) error {
	actual, err := cluster.GetSettings(ctx)
	if err != nil {
		return err
	}
	expected := s.Settings.ToProto().Values
	for _, key := range settings.Keys() {
		if actual[key] != expected[key] {
			return fmt.Errorf("setting %s is %s in the cluster and %s in the scenario", key, actual[key], expected[key])
		}
	}
	return nil
}

func (d *externalDeployment) recordWorkers(ctx context.Context) error {
	nodes, err := d.client.ListNodes(ctx)
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for _, worker := range nodes.GetWorkers() {
		spec := worker.GetSpec()
		if !d.isRecorded[worker.Name] {
			d.addWorker(worker.Name, spec.GetCapacity())
			d.isRecorded[worker.Name] = true
			d.run.log.Record(checker.Event{Worker: &checker.Worker{
				Name: worker.Name, Operator: worker.Operator,
				Capacity: spec.GetCapacity(), DownloadBudget: spec.GetDownloadBudget(), QueryCapacity: spec.GetQueryCapacity(),
			}})
		}
	}
	return err
}

func (d *externalDeployment) addWorker(name string, capacity int64) {
	if _, isKnown := d.isRecorded[name]; !isKnown {
		worker := scenario.Worker{Index: len(d.isRecorded), Name: name, Class: &scenario.WorkerClass{Capacity: capacity}}
		d.run.recorder.AddWorker(worker, d.run.log.GetElapsed())
		d.isRecorded[name] = false
	}
}

// observeUpdate gives a joiner the capacity of the scenario's first class,
// because the recorder must know it before the API can be asked.
func (d *externalDeployment) observeUpdate(update observer.Update) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for _, worker := range update.Delta.Workers {
		d.addWorker(worker.Name, d.run.scenario.Workers[0].Capacity)
	}
}

func (d *externalDeployment) inspect(ctx context.Context) error {
	_ = d.recordWorkers(ctx) // An outside fault may have taken the schedulers down.
	return nil
}

func (d *externalDeployment) HasFault(string, ...scenario.Action) bool { return false }

func (d *externalDeployment) listFaultSteps([]scenario.Event) []step { return nil }

// checkRestarts has nothing to check, because the benchmark restarts no node of this cluster.
func (d *externalDeployment) checkRestarts(context.Context) error { return nil }

func (d *externalDeployment) close() error {
	if d.client != nil {
		d.client.Close()
	}
	if d.FaultsPath == "" {
		return nil
	}
	return faults.RecordExternalFaults(d.FaultsPath, d.run.log)
}
