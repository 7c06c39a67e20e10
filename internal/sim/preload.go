package sim

import (
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/fathom-archive/chunksched/internal/scenario"
	"github.com/fathom-archive/chunksched/internal/sim/baseline"
	"github.com/fathom-archive/chunksched/internal/state"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

const (
	// preloadBatchSize is the number of chunks in one preloaded change.
	preloadBatchSize = 2000
	// placementChoices is the number of random workers of which the emptiest gets a
	// replica. It balances the fill to about one chunk and keeps replica sets random.
	placementChoices = 4
	// slotsPerWorker is the resolution with which workers are drawn by capacity.
	slotsPerWorker = 16
)

// preloader brings a cluster to the state after its initial load. It writes the
// files, and applies the commands that a leader would have proposed for them.
type preloader struct {
	s      *simulation
	random *rand.Rand
	state  *state.State
	// slots holds each worker a number of times that is proportional to its capacity.
	slots     []*workerHost
	workerIDs []uint32
	batches   []preloadBatch
	// ideal replaces the balanced placement if the planner is a baseline.
	ideal *baseline.Ideal
}

type preloadBatch struct {
	change  *pb.Change
	dataset scenario.Dataset
	chunks  []scenario.Chunk
	// holders has the workers of each added chunk, one floor after another.
	holders []*workerHost
}

func (s *simulation) preloadCluster() error {
	adviseHugePages(estimateHeapBytes(s.catalog.CountChunks()))
	p := &preloader{s: s, random: s.scenario.NewRandom("preload"), state: state.New()}
	initialize := &pb.Command{Command: &pb.Command_Initialize{Initialize: &pb.Initialize{ClusterId: clusterID, Settings: s.settings.ToProto()}}}
	for _, command := range append([]*pb.Command{initialize}, s.buildDatasetCommands()...) {
		if err := p.state.Apply(0, command).Err; err != nil {
			return err
		}
	}
	p.buildSlots()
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
		s.log.base = s.log.encodeState(p.state)
	}
	s.checker.newestState = p.state
	s.checker.addPublication(nil, preloaded.machine.Snapshot())
	for page := range s.checker.newest.Pages() {
		// Each page only adds entries, so it can be observed like a delta.
		page.Full = false
		s.checker.observeDelta(page)
	}
	return nil
}

// estimateHeapBytes is about the peak heap of a run with chunkCount chunks.
func estimateHeapBytes(chunkCount int) int { return 256<<20 + 2500*chunkCount }

func (p *preloader) buildSlots() {
	var totalCapacity float64
	for _, host := range p.s.workers {
		totalCapacity += float64(host.Class.Capacity)
	}
	for _, host := range p.s.workers {
		share := float64(host.Class.Capacity) / totalCapacity
		p.slots = append(p.slots, slices.Repeat([]*workerHost{host}, max(1, int(share*float64(slotsPerWorker*len(p.s.workers))+0.5)))...)
	}
}

func (p *preloader) submitBatch(dataset scenario.Dataset, chunks []scenario.Chunk) error {
	request := (&scenario.Change{Dataset: dataset.Name, Add: chunks}).BuildRequest(describeObject)
	submit := &pb.SubmitChanges{Requests: []*pb.ChangeRequest{request}}
	submission := p.state.Apply(0, &pb.Command{Command: &pb.Command_SubmitChanges{SubmitChanges: submit}}).Submissions[0]
	if submission.Err != nil {
		return submission.Err
	}
	p.s.checker.addVersions(submission.Change.FirstVersion, chunks)
	p.batches = append(p.batches, preloadBatch{change: submission.Change, dataset: dataset, chunks: chunks})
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
	dataset := batch.dataset
	holders := make([]*workerHost, 0, len(batch.chunks)*dataset.Replicas)
	for index, chunk := range batch.chunks {
		version := batch.change.FirstVersion + uint64(index)
		for replicaIndex := range dataset.Replicas {
			var host *workerHost
			if p.ideal == nil {
				host = p.chooseWorker(chunk.Size, holders[index*dataset.Replicas:])
			} else if indexes := p.ideal.FindHolders(p.state.Version(version)); replicaIndex < len(indexes) {
				host = p.s.workers[indexes[replicaIndex]]
			}
			if host == nil {
				return fmt.Errorf("the initial chunks do not fit: fewer than %d operators have space for chunk %d:%d of dataset %q",
					dataset.Replicas, chunk.Start, chunk.End, dataset.Name)
			}
			host.disk.files[version] = file{size: chunk.Size, object: uint32(chunk.Object), state: fileComplete}
			host.disk.usedBytes += chunk.Size
			holders = append(holders, host)
		}
	}
	batch.holders = holders
	return nil
}

// chooseWorker returns a worker with space and with another operator than holders, or nil.
func (p *preloader) chooseWorker(size int64, holders []*workerHost) (chosen *workerHost) {
	chosenFill := 0.0
	considerWorker := func(host *workerHost) {
		fill := float64(host.disk.usedBytes+size/2) / float64(host.Class.Capacity)
		if (chosen == nil || fill < chosenFill) && host.disk.usedBytes+size <= host.Class.Capacity &&
			!slices.ContainsFunc(holders, func(holder *workerHost) bool { return holder.Operator == host.Operator }) {
			chosen, chosenFill = host, fill
		}
	}
	for range placementChoices {
		considerWorker(p.slots[p.random.IntN(len(p.slots))])
	}
	if chosen == nil {
		for _, host := range p.s.workers {
			considerWorker(host)
		}
	}
	return chosen
}

func (p *preloader) applyCycle(operations []*pb.Operation) error {
	result := p.state.Apply(0, &pb.Command{Command: &pb.Command_Cycle{Cycle: &pb.Cycle{Base: p.state.Number(), Operations: operations}}})
	if len(result.Skipped) > 0 {
		return fmt.Errorf("the state machine refused the preload operation %v", result.Skipped[0])
	}
	return result.Err
}

// registerWorkers starts the workers, and registers the sessions that they chose.
func (p *preloader) registerWorkers() error {
	var registrations, admissions []*pb.Operation
	for _, host := range p.s.workers {
		p.s.checker.checkDiskUse(host)
		host.audit.records, host.audit.recordedBytes = make(map[uint64]struct{}, len(host.disk.files)), host.disk.usedBytes
		for version := range host.disk.files {
			host.audit.records[version] = struct{}{}
		}
		host.start()
		status := host.process.worker.GetStatus()
		registrations = append(registrations, &pb.Operation{Kind: state.OpRegisterWorker, Registration: &pb.Registration{
			Name: host.Name, Operator: host.Operator, Session: status.Session, Spec: status.Spec,
		}})
	}
	if err := p.applyCycle(registrations); err != nil {
		return err
	}
	for _, host := range p.s.workers {
		record := p.state.WorkerByName(host.Name)
		p.workerIDs = append(p.workerIDs, record.ID)
		for _, kind := range []pb.OperationKind{state.OpRecordProbe, state.OpReconcileWorker} {
			admissions = append(admissions, &pb.Operation{Kind: kind, Worker: record.ID, Incarnation: record.Incarnation})
		}
	}
	return p.applyCycle(admissions)
}

func (p *preloader) publishBatch(batch preloadBatch) error {
	floor := len(batch.holders) / int(batch.change.AddedCount)
	incarnation := p.state.Worker(p.workerIDs[0]).Incarnation
	operations := []*pb.Operation{{Kind: state.OpStartChange, Change: batch.change.Id}}
	for index, host := range batch.holders {
		version, worker := batch.change.FirstVersion+uint64(index/floor), p.workerIDs[host.Index]
		operations = append(operations,
			&pb.Operation{Kind: state.OpAssign, Version: version, Worker: worker, Reason: pb.Reason_REASON_BULK_CHANGE},
			&pb.Operation{Kind: state.OpRecordComplete, Version: version, Worker: worker, Incarnation: incarnation, Applied: p.state.Number() + 1})
	}
	return p.applyCycle(append(operations, &pb.Operation{Kind: state.OpPublishChange, Change: batch.change.Id}))
}
