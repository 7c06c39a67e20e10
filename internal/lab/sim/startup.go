package sim

import (
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/fathom-archive/chunksched/internal/lab/scenario"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

const (
	clusterID = "simulated"
	// maxSmallChunkCount is the largest catalog for which ScaleAutomatic is ScaleSmall.
	maxSmallChunkCount = 2000
)

func (s *simulation) isLarge() bool { return s.options.Scale == ScaleLarge }

// isPreloading lasts until the nodes of a preloaded cluster have their state, whose transfer is not modelled.
func (s *simulation) isPreloading() bool { return s.isLarge() && !s.isLoaded }

// canShareState is false if a running scheduler can fall behind the others.
func (s *simulation) canShareState() bool {
	delayingActions := []scenario.Action{scenario.PauseSchedulers, scenario.PartitionSchedulers, scenario.HangSchedulerDisks, scenario.PartitionSite}
	return !slices.ContainsFunc(s.scenario.Events, func(event scenario.Event) bool { return slices.Contains(delayingActions, event.Action) })
}

func (s *simulation) startCluster() error {
	if err := s.scenario.CheckRoundTrips(); err != nil {
		return err
	}
	if s.options.Scale == ScaleAutomatic && s.catalog.CountChunks() > maxSmallChunkCount {
		s.options.Scale = ScaleLarge
	}
	for _, worker := range s.fleet.Workers {
		s.addWorker(worker)
	}
	if s.isLarge() {
		if err := s.preloadCluster(); err != nil {
			return err
		}
	} else {
		s.submitInitialChunks()
	}
	s.log.updateMembership()
	for index, site := range s.scenario.ListGatewaySites() {
		s.gateways = append(s.gateways, &gatewayHost{s: s, name: "gateway-" + strconv.Itoa(index+1), site: site})
		s.gatewaysByName[s.gateways[index].name] = s.gateways[index]
		s.gateways[index].start()
	}
	s.waitForInitialLoad(s.estimateLoadTimeout())
	return nil
}

func (s *simulation) buildDatasetCommand(current *placement.State) *pb.Command {
	var effects []*pb.CatalogEffect
	for _, dataset := range s.scenario.Datasets {
		effect, err := current.Catalog().ResolveCreateDataset(&pb.Dataset{Name: dataset.Name, Replicas: uint32(dataset.Replicas)})
		s.abort(err)
		effects = append(effects, effect)
	}
	return placement.NewEffectCommand(effects...)
}

// submitInitialChunks loads an empty cluster as a publisher would.
func (s *simulation) submitInitialChunks() {
	for _, host := range s.workers {
		host.start()
	}
	s.publisher.createDatasets()
	var changes []*scenario.Change
	for index, dataset := range s.scenario.Datasets {
		for chunks := range slices.Chunk(s.catalog.ListChunks(index), 1) {
			changes = append(changes, &scenario.Change{
				IdempotencyKey: "initial-" + strconv.Itoa(len(changes)), Dataset: dataset.Name,
				Action: scenario.AppendChunks, Background: true, Add: chunks,
			})
		}
	}
	s.publisher.submitChanges(changes, &changeBatch{})
}

// estimateLoadTimeout is several times what the slowest worker needs to fill its disk.
func (s *simulation) estimateLoadTimeout() time.Duration {
	var totalBytes, fillSeconds float64
	for _, dataset := range s.scenario.Datasets {
		totalBytes += float64(dataset.Chunks) * float64(dataset.ChunkSize)
	}
	if !s.isLarge() {
		for _, class := range s.scenario.Workers {
			fillSeconds = max(fillSeconds, min(float64(class.Capacity), 4*totalBytes)/class.GetTransferRate())
		}
		if s.settings.OriginBudget > 0 {
			fillSeconds += 4 * totalBytes / s.settings.OriginBudget
		}
	}
	roundTrip := s.getMaxRoundTrip() + s.scenario.OriginFirstByte + 2*s.options.MaxMessageDelay
	slowdown := 1 + roundTrip.Seconds()/s.settings.Cycle.Seconds()
	return convertSeconds(4*slowdown*fillSeconds) + s.settings.Retention() + 100*(s.settings.HeartbeatInterval+s.settings.Cycle+roundTrip)
}

// waitForInitialLoad starts the warmup once every node is ready.
func (s *simulation) waitForInitialLoad(deadline time.Duration) {
	isPublished := len(s.checker.unresolved) == 0 && len(s.checker.unserved) == 0 && s.publisher.call == nil && s.log.leader != nil
	hasStartingGateway := slices.ContainsFunc(s.gateways, func(host *gatewayHost) bool { return host.process.served == nil })
	hasStartingWorker := slices.ContainsFunc(s.workers, func(host *workerHost) bool {
		record := s.checker.newestState.WorkerByName(host.Name)
		return record.IsZero() || !record.IsEligible()
	})
	switch {
	case isPublished && !hasStartingGateway && !hasStartingWorker:
		s.startWarmup()
	case s.now > deadline:
		s.abort(fmt.Errorf("the cluster is not ready, and %d of the %d initial chunks are not visible: check that the workers have the capacity and the operators for every replica",
			len(s.checker.unresolved), s.catalog.CountChunks()))
	default:
		s.runAfter(s.settings.HeartbeatInterval, func() { s.waitForInitialLoad(deadline) })
	}
}
