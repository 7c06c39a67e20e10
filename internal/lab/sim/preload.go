package sim

import (
	"fmt"
	"slices"

	"github.com/fathom-archive/chunksched/internal/base/parallel"
	"github.com/fathom-archive/chunksched/internal/lab/scenario"
	"github.com/fathom-archive/chunksched/internal/lab/sim/baseline"
	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// preloadBatchSize is the number of chunks in one preloaded change.
const preloadBatchSize = 2000

// minWorkersPerCore keeps the start of a small fleet on one thread.
const minWorkersPerCore = 100

// preloader brings a cluster to the state after its initial load. It writes the
// files, and applies the commands that a leader would have proposed for them.
type preloader struct {
	s         *simulation
	placer    *scenario.Placer
	state     *placement.State
	workerIDs []uint32
	batches   []preloadBatch
	// versions holds those of each worker.
	versions [][]uint32
	// operations is the memory of each batch's assignments and completions, which the state does not keep.
	operations []pb.Operation
	// ideal replaces the balanced placement if the planner is a baseline.
	ideal *baseline.Ideal
}

type preloadBatch struct {
	change *pb.Change
	chunks []scenario.Chunk
	// holders has the workers of each added chunk, one floor after another.
	holders []int32
}

func (s *simulation) preloadCluster() error {
	adviseHugePages(estimateHeapBytes(s.scenario))
	p := &preloader{s: s, placer: s.fleet.NewPlacer(), state: placement.New(), versions: make([][]uint32, len(s.workers))}
	initialize := &pb.Command{CommandVersion: catalog.MaxCommandVersion, Command: &pb.Command_Initialize{Initialize: &pb.Initialize{ClusterId: clusterID, Settings: s.settings.ToProto()}}}
	for _, command := range []*pb.Command{initialize, s.buildDatasetCommand(p.state)} {
		if err := p.state.Apply(0, command).Err; err != nil {
			return err
		}
	}
	for index, dataset := range s.scenario.Datasets {
		for chunks := range slices.Chunk(s.catalog.ListChunks(index), preloadBatchSize) {
			if err := p.submitBatch(dataset, chunks); err != nil {
				return err
			}
		}
	}
	p.computeIdeal()
	for index := range p.batches {
		if err := p.placeBatch(&p.batches[index]); err != nil {
			return err
		}
	}
	if err := p.registerWorkers(); err != nil {
		return err
	}
	for _, batch := range p.batches {
		if err := p.publishBatch(batch); err != nil {
			return err
		}
	}
	preloaded := newReplica(p.state)
	if s.canShareState() {
		s.log.shared = &preloaded
	} else {
		s.log.base, s.log.preloaded = s.log.encodeState(p.state), &preloaded
	}
	s.checker.newestState = p.state
	s.checker.addPublication(receiveSnapshot(preloaded.machine.NewFullSnapshot()))
	for page := range p.state.RoutingPages() {
		// Each page only adds entries, so it can be observed like a delta.
		page.Full = false
		s.checker.observeDelta(page)
	}
	return nil
}

// estimateHeapBytes is about the peak heap of a run.
func estimateHeapBytes(spec *scenario.Scenario) int {
	byteCount := 256 << 20
	for _, dataset := range spec.Datasets {
		byteCount += dataset.Chunks * (1400 + 700*dataset.Replicas)
	}
	return byteCount
}

func (p *preloader) submitBatch(dataset scenario.Dataset, chunks []scenario.Chunk) error {
	request := (&scenario.Change{Dataset: dataset.Name, Add: chunks}).BuildRequest(describeObject)
	resolution, err := p.state.Catalog().ResolveChange(request, publisherName, p.state.Number())
	if err != nil {
		return err
	}
	submission := p.state.Apply(0, placement.NewEffectCommand(resolution.Effect)).Effects[0]
	if submission.Err != nil {
		return submission.Err
	}
	p.s.checker.addVersions(submission.Change.FirstVersion, chunks)
	p.batches = append(p.batches, preloadBatch{change: submission.Change, chunks: chunks})
	return nil
}

// computeIdeal spares a baseline planner from starting with a move of every replica.
func (p *preloader) computeIdeal() {
	if p.s.options.NewPlanner == nil {
		return
	}
	if planner, isBaseline := p.s.options.NewPlanner(p.state, 0).(*baseline.Planner); isBaseline {
		var members []baseline.Member
		for _, host := range p.s.workers {
			members = append(members, baseline.Member{Name: host.Name, Operator: host.Operator, Capacity: host.Class.Capacity})
		}
		p.ideal = planner.ComputeIdeal(members)
	}
}

// placeBatch chooses the holders, and writes their files.
func (p *preloader) placeBatch(batch *preloadBatch) error {
	for index, chunk := range batch.chunks {
		version := batch.change.FirstVersion + uint64(index)
		holders := p.findHolders(version, chunk)
		if err := p.s.scenario.CheckHolders(chunk, holders); err != nil {
			return err
		}
		if version != chunk.Content {
			return fmt.Errorf("the preloaded object %d has version %d, expected the same number", chunk.Content, version)
		}
		for _, holder := range holders {
			p.s.workers[holder].disk.usedBytes += chunk.Size
			p.versions[holder], batch.holders = append(p.versions[holder], uint32(version)), append(batch.holders, int32(holder))
		}
	}
	return nil
}

func (t *changeTracker) getCompleteFile(id uint64) file {
	version := t.getVersion(id)
	return file{size: version.size, object: version.content, state: fileComplete}
}

func (p *preloader) findHolders(version uint64, chunk scenario.Chunk) []int {
	if p.ideal != nil {
		return p.ideal.FindHolders(p.state.Version(version))
	}
	return p.placer.PlaceChunk(chunk)
}

func (p *preloader) applyCycle(operations []*pb.Operation) error {
	cycle := &pb.Cycle{Base: p.state.Number(), Operations: operations}
	result := p.state.Apply(0, &pb.Command{ArchivedSequence: p.state.Catalog().Sequence(), Command: &pb.Command_Cycle{Cycle: cycle}})
	if len(result.Skipped) > 0 {
		return fmt.Errorf("the state machine refused the preload operation %v", result.Skipped[0])
	}
	return result.Err
}

// registerWorkers starts the workers, and registers the sessions that they chose.
func (p *preloader) registerWorkers() error {
	var registrations, activations []*pb.Operation
	var starts []*workerStart
	for _, host := range p.s.workers {
		p.s.checker.checkDiskUse(host)
		versions := slices.Clone(p.versions[host.Index])
		host.disk.files, host.audit.recordedBytes = newPreloadedMap(versions, p.s.checker.getCompleteFile), host.disk.usedBytes
		host.audit.records, p.versions[host.Index] = newPreloadedMap(versions, func(uint64) bool { return true }), nil
		starts = append(starts, host.createProcess())
	}
	parallel.RunRanges(len(starts), minWorkersPerCore, func(first, end int) {
		for _, starting := range starts[first:end] {
			starting.loadCore()
		}
	})
	for _, starting := range starts {
		starting.finish()
		host, status := starting.host, starting.worker.GetStatus()
		registrations = append(registrations, &pb.Operation{Kind: placement.OpRegisterWorker, Registration: &pb.Registration{
			Name: host.Name, Operator: host.Operator, Session: status.Session, Spec: status.Spec,
		}})
	}
	if err := p.applyCycle(registrations); err != nil {
		return err
	}
	for _, host := range p.s.workers {
		record := p.state.WorkerByName(host.Name)
		p.workerIDs = append(p.workerIDs, record.ID())
		for _, kind := range []pb.OperationKind{placement.OpRecordProbe, placement.OpReconcileWorker} {
			activations = append(activations, &pb.Operation{Kind: kind, Worker: record.ID(), Incarnation: record.Incarnation()})
		}
	}
	return p.applyCycle(activations)
}

func (p *preloader) publishBatch(batch preloadBatch) error {
	floor := len(batch.holders) / int(batch.change.AddedCount)
	incarnation := p.state.Worker(p.workerIDs[0]).Incarnation()
	operations := []*pb.Operation{{Kind: placement.OpStartChange, Change: batch.change.Id}}
	p.operations = extendSlice(p.operations, 2*len(batch.holders))
	for index, holder := range batch.holders {
		version, worker := batch.change.FirstVersion+uint64(index/floor), p.workerIDs[holder]
		assignment, completion := &p.operations[2*index], &p.operations[2*index+1]
		assignment.Kind, assignment.Version, assignment.Worker, assignment.Reason = placement.OpAssign, version, worker, pb.Reason_REASON_BULK_CHANGE
		completion.Kind, completion.Version, completion.Worker = placement.OpRecordComplete, version, worker
		completion.Incarnation, completion.Applied = incarnation, p.state.Number()+1
		operations = append(operations, assignment, completion)
	}
	if err := p.applyCycle(append(operations, &pb.Operation{Kind: placement.OpDecideChange, Change: batch.change.Id})); err != nil {
		return err
	}
	return p.applyCycle([]*pb.Operation{{Kind: placement.OpPublishChange, Change: batch.change.Id}})
}
