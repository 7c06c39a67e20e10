package report

import (
	"cmp"
	"slices"
	"time"

	"github.com/fathom-archive/chunksched/internal/lab/scenario"
	"github.com/fathom-archive/chunksched/internal/protocol/snapshot"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// placement follows the listed replicas of the visible chunks, and which of them
// are live: on a running worker that still has the copy.
type placement struct {
	scenario    *scenario.Scenario
	isMeasuring bool
	chunks      map[uint64]*visibleChunk
	// workers is indexed by scenario.Worker.Index.
	workers       []*fleetWorker
	workersByName map[string]*fleetWorker
	workersByID   map[uint32]*fleetWorker
	// fullPages collects a full snapshot until its last page.
	fullPages []*pb.SnapshotDelta
	// losses holds the times at which a chunk below its floor lost replicas permanently.
	losses map[*visibleChunk][]time.Duration
	// splitSince holds the submission time of each version that is served from parts.
	splitSince map[uint64]time.Duration

	now                                   time.Duration
	belowFloorCount, unavailableCount     int
	belowFloorSeconds, unavailableSeconds float64
	bytesRequired                         int64
	// The totals cover the workers that have not departed.
	totalListedBytes, totalCapacity                int64
	repairs, partRepairs, joinerFills, wholeCopies []float64
}

type visibleChunk struct {
	version                   uint64
	start, end, size          int64
	replicas                  []listedReplica
	dataset, floor, liveCount int16
	// The parts of a chunk with isSplit count in its place.
	isPart, isSplit bool
}

// listedReplica is a worker's index, or its complement if the copy is missing from, or corrupt on, that worker's disk.
type listedReplica int32

func (r listedReplica) isLost() bool { return r < 0 }

func (r listedReplica) getWorker() int32 { return int32(max(r, ^r)) }

// findReplica returns nil if the chunk is not listed on the worker.
func (c *visibleChunk) findReplica(worker int32) *listedReplica {
	for index, replica := range c.replicas {
		if replica.getWorker() == worker {
			return &c.replicas[index]
		}
	}
	return nil
}

func newPlacement(s *scenario.Scenario) placement {
	return placement{
		scenario: s, chunks: map[uint64]*visibleChunk{},
		workersByName: map[string]*fleetWorker{}, workersByID: map[uint32]*fleetWorker{},
		splitSince: map[uint64]time.Duration{}, losses: map[*visibleChunk][]time.Duration{},
	}
}

// ObserveDelta records a published delta, in order, or a page of a full snapshot.
// It ignores workers that AddWorker has not named and datasets outside the scenario.
func (r *Recorder) ObserveDelta(delta *pb.SnapshotDelta, now time.Duration) {
	chunks, err := snapshot.ListChunks(delta)
	if err != nil {
		r.AddViolation("P4", "snapshot %d is invalid: %v", delta.Number, err)
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	p := &r.placement
	p.advanceTime(now)
	r.observeParts(chunks)
	if len(p.fullPages) > 0 && (!delta.Full || p.fullPages[0].Number != delta.Number) {
		p.fullPages = nil
	}
	if !delta.Full {
		p.applyChanges(delta.Workers, chunks, delta.ExpiredVersions)
		for _, update := range delta.ReplicaUpdates {
			if chunk := p.chunks[update.Version]; chunk != nil {
				p.setReplicas(chunk, update.Replicas)
			}
		}
		return
	}
	p.fullPages = append(p.fullPages, &pb.SnapshotDelta{Number: delta.Number, Workers: delta.Workers, Chunks: chunks})
	if !delta.MorePages {
		p.applyFullSnapshot()
	}
}

func (p *placement) applyFullSnapshot() {
	var workers []*pb.RoutingWorker
	var chunks []*pb.RoutingChunk
	isPresent := map[uint64]bool{}
	for _, page := range p.fullPages {
		workers, chunks = append(workers, page.Workers...), append(chunks, page.Chunks...)
	}
	for _, chunk := range chunks {
		isPresent[chunk.Version] = true
	}
	var absent []uint64
	for version := range p.chunks {
		if !isPresent[version] {
			absent = append(absent, version)
		}
	}
	p.fullPages = nil
	p.applyChanges(workers, chunks, absent)
}

func (p *placement) applyChanges(workers []*pb.RoutingWorker, chunks []*pb.RoutingChunk, removed []uint64) {
	for _, worker := range workers {
		p.workersByID[worker.Id] = p.workersByName[worker.Name]
	}
	// deficient holds the new versions that a repair of their predecessor waits for.
	var deficient []*visibleChunk
	for _, routing := range chunks {
		if routing.ReplacedAt != 0 {
			continue
		}
		chunk := p.chunks[routing.Version]
		isNew := chunk == nil
		if isNew {
			chunk = p.addChunk(routing)
		}
		if chunk == nil {
			continue
		}
		p.setReplicas(chunk, routing.Replicas)
		if isNew && !chunk.isSplit && chunk.liveCount < chunk.floor {
			deficient = append(deficient, chunk)
		}
	}
	for _, routing := range chunks {
		if routing.ReplacedAt != 0 {
			p.removeChunk(routing.Version, deficient)
		}
	}
	for _, version := range removed {
		p.removeChunk(version, deficient)
	}
}

func (p *placement) addChunk(routing *pb.RoutingChunk) *visibleChunk {
	dataset := p.scenario.FindDataset(routing.Dataset)
	if dataset < 0 {
		return nil
	}
	chunk := &visibleChunk{
		version:  routing.Version,
		start:    routing.Start,
		end:      routing.End,
		size:     routing.Size,
		replicas: make([]listedReplica, 0, len(routing.Replicas)),
		dataset:  int16(dataset),
		floor:    int16(p.scenario.Datasets[dataset].Replicas),
		isPart:   routing.Parent != 0,
	}
	_, chunk.isSplit = p.splitSince[chunk.version]
	p.chunks[routing.Version] = chunk
	p.countChunk(chunk, 1)
	p.requireCopies(chunk, chunk.floor)
	return chunk
}

func (p *placement) removeChunk(version uint64, deficient []*visibleChunk) {
	chunk := p.chunks[version]
	if chunk == nil {
		return
	}
	for _, successor := range deficient {
		overlaps := successor.dataset == chunk.dataset && successor.start < chunk.end && chunk.start < successor.end
		if overlaps && len(p.losses[chunk]) > 0 {
			p.losses[successor] = append(p.losses[successor], p.losses[chunk]...)
			delete(p.losses, chunk)
		}
	}
	p.finishRepairs(chunk)
	p.setReplicas(chunk, nil)
	p.countChunk(chunk, -1)
	delete(p.chunks, version)
	delete(p.splitSince, version)
}

func (p *placement) setReplicas(chunk *visibleChunk, workerIDs []uint32) {
	listed := make([]listedReplica, 0, 16)
	for _, id := range workerIDs {
		if worker := p.workersByID[id]; worker != nil {
			listed = append(listed, *cmp.Or(chunk.findReplica(worker.index), new(listedReplica(worker.index))))
		}
	}
	for _, replica := range chunk.replicas {
		if !slices.Contains(listed, replica) {
			p.unlistChunk(p.workers[replica.getWorker()], chunk)
		}
	}
	for _, replica := range listed {
		if !slices.Contains(chunk.replicas, replica) {
			p.listChunk(p.workers[replica.getWorker()], chunk)
		}
	}
	chunk.replicas = append(chunk.replicas[:0], listed...)
	p.recountLive(chunk)
}

func (p *placement) recountLive(chunk *visibleChunk) {
	p.countChunk(chunk, -1)
	if chunk.isSplit && len(chunk.replicas) > 0 {
		chunk.isSplit = false
		p.finishJoin(chunk.version)
	}
	chunk.liveCount = 0
	for _, replica := range chunk.replicas {
		if !replica.isLost() && !p.workers[replica].isDown {
			chunk.liveCount++
		}
	}
	p.countChunk(chunk, 1)
	if chunk.liveCount >= chunk.floor {
		p.finishRepairs(chunk)
	}
}

// countChunk adds the chunk to the counters, or subtracts it if sign is -1.
func (p *placement) countChunk(chunk *visibleChunk, sign int) {
	if chunk.isSplit {
		return
	}
	if chunk.liveCount < chunk.floor {
		p.belowFloorCount += sign
	}
	if chunk.liveCount == 0 {
		p.unavailableCount += sign
	}
}

func (p *placement) finishRepairs(chunk *visibleChunk) {
	repairs := &p.repairs
	if chunk.isPart {
		repairs = &p.partRepairs
	}
	for _, lostAt := range p.losses[chunk] {
		*repairs = append(*repairs, (p.now - lostAt).Seconds())
	}
	delete(p.losses, chunk)
}

func (p *placement) requireCopies(chunk *visibleChunk, copyCount int16) {
	if p.isMeasuring && !chunk.isPart {
		p.bytesRequired += int64(copyCount) * chunk.size
	}
}

// advanceTime integrates the counters. Concurrent observers may report slightly
// out of order, so the time never decreases.
func (p *placement) advanceTime(now time.Duration) {
	if now <= p.now {
		return
	}
	if p.isMeasuring {
		p.belowFloorSeconds += float64(p.belowFloorCount) * (now - p.now).Seconds()
		p.unavailableSeconds += float64(p.unavailableCount) * (now - p.now).Seconds()
	}
	p.now = now
}

func (p *placement) finish(report *Report, now time.Duration) {
	p.checkJoiners(now)
	for chunk := range p.losses {
		p.finishRepairs(chunk)
	}
	for _, worker := range p.workers {
		if worker.isFilling {
			report.JoinersUnfilled++
		}
	}
	for version := range p.splitSince {
		p.finishJoin(version)
	}
	report.Parts.WholeCopySeconds, report.Parts.RepairSeconds = Summarize(p.wholeCopies), Summarize(p.partRepairs)
	report.RepairSeconds, report.JoinerFillSeconds = Summarize(p.repairs), Summarize(p.joinerFills)
	report.ChunksBelowFloor, report.BytesRequired = p.belowFloorCount, p.bytesRequired
	report.BelowFloorChunkSeconds, report.UnavailableChunkSeconds = p.belowFloorSeconds, p.unavailableSeconds
}
