package report

import (
	"math"
	"slices"
	"time"

	"github.com/fathom-archive/chunksched/internal/lab/scenario"
)

// filledShare is the share of the fleet's mean fill at which a joiner is filled.
const filledShare = 0.8

type fleetWorker struct {
	index                 int32
	capacity, listedBytes int64
	listed                []*visibleChunk
	joinedAt              time.Duration
	// hasDeparted is set from the start of a drain or at a permanent crash.
	isDown, hasDeparted, isFilling bool
}

// AddWorker records a running worker. Workers must be added in index order, each
// before the first snapshot that names it. After StartMeasurement it is a joiner.
func (r *Recorder) AddWorker(worker scenario.Worker, now time.Duration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	p := &r.placement
	added := &fleetWorker{index: int32(worker.Index), capacity: worker.Class.Capacity, joinedAt: now, isFilling: p.isMeasuring}
	p.workers, p.workersByName[worker.Name] = append(p.workers, added), added
	p.totalCapacity += added.capacity
}

// SetWorkerDown records that a worker's process has ended or has started again.
// Replicas on a worker that is paused or partitioned still count as live.
func (r *Recorder) SetWorkerDown(worker int, isDown bool, now time.Duration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	p := &r.placement
	p.advanceTime(now)
	p.workers[worker].isDown = isDown
	for _, chunk := range p.workers[worker].listed {
		p.recountLive(chunk)
	}
}

// DrainWorker records the start of an announced departure. The driver calls
// SetWorkerDown when the worker leaves.
func (r *Recorder) DrainWorker(worker int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.placement.departWorker(r.placement.workers[worker])
}

// LoseWorker records that a worker has crashed permanently.
func (r *Recorder) LoseWorker(worker int, now time.Duration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	p := &r.placement
	p.advanceTime(now)
	lost := p.workers[worker]
	for _, chunk := range lost.listed {
		p.loseCopy(lost, chunk)
	}
	lost.isDown = true
	p.departWorker(lost)
}

// LoseCopies records that a worker which stays in the fleet has lost the listed
// versions for which isLost holds, by corruption or with its disk. Such a replica
// is not live until a snapshot has unlisted it and a later one lists it again.
func (r *Recorder) LoseCopies(worker int, isLost func(version uint64) bool, now time.Duration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	p := &r.placement
	p.advanceTime(now)
	for _, chunk := range p.workers[worker].listed {
		if isLost(chunk.version) {
			p.loseCopy(p.workers[worker], chunk)
		}
	}
}

// RestoreCopies undoes LoseCopies for the versions for which isIntact holds, after
// an old disk has brought them back while they were still listed.
func (r *Recorder) RestoreCopies(worker int, isIntact func(version uint64) bool, now time.Duration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	p := &r.placement
	p.advanceTime(now)
	for _, chunk := range p.workers[worker].listed {
		if isIntact(chunk.version) {
			*chunk.findReplica(int32(worker)) = listedReplica(worker)
			p.recountLive(chunk)
		}
	}
}

// ListVersions returns the versions that the newest snapshot lists on a worker,
// in ascending order.
func (r *Recorder) ListVersions(worker int) []uint64 {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	var versions []uint64
	for _, chunk := range r.placement.workers[worker].listed {
		versions = append(versions, chunk.version)
	}
	slices.Sort(versions)
	return versions
}

// Version describes a visible version. Dataset is an index into the scenario's.
type Version struct {
	ID      uint64
	Size    int64
	Dataset int
}

// ListUnrepairedVersions returns the visible versions that are below their floor
// after a permanent loss, in no particular order.
func (r *Recorder) ListUnrepairedVersions() []Version {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	versions := make([]Version, 0, len(r.placement.losses))
	for chunk := range r.placement.losses {
		versions = append(versions, Version{chunk.version, chunk.size, int(chunk.dataset)})
	}
	return versions
}

func (p *placement) loseCopy(worker *fleetWorker, chunk *visibleChunk) {
	replica := chunk.findReplica(worker.index)
	if replica.isLost() {
		return
	}
	*replica = ^*replica
	if !worker.hasDeparted {
		p.requireCopies(chunk, 1)
	}
	p.losses[chunk] = append(p.losses[chunk], p.now)
	p.recountLive(chunk)
}

func (p *placement) departWorker(worker *fleetWorker) {
	if worker.hasDeparted {
		return
	}
	for _, chunk := range worker.listed {
		if !chunk.findReplica(worker.index).isLost() {
			p.requireCopies(chunk, 1)
		}
	}
	worker.hasDeparted, worker.isFilling = true, false
	p.totalCapacity -= worker.capacity
	p.totalListedBytes -= worker.listedBytes
}

func (p *placement) listChunk(worker *fleetWorker, chunk *visibleChunk) {
	worker.listed = append(worker.listed, chunk)
	p.addListedBytes(worker, chunk.size)
	p.checkJoiner(worker)
}

func (p *placement) unlistChunk(worker *fleetWorker, chunk *visibleChunk) {
	last := len(worker.listed) - 1
	worker.listed[slices.Index(worker.listed, chunk)] = worker.listed[last]
	worker.listed = worker.listed[:last]
	p.addListedBytes(worker, -chunk.size)
}

func (p *placement) addListedBytes(worker *fleetWorker, byteCount int64) {
	worker.listedBytes += byteCount
	if !worker.hasDeparted {
		p.totalListedBytes += byteCount
	}
}

func (w *fleetWorker) getFill() float64 { return float64(w.listedBytes) / float64(w.capacity) }

func (p *placement) getMeanFill() float64 {
	return float64(p.totalListedBytes) / float64(max(1, p.totalCapacity))
}

func (p *placement) checkJoiner(worker *fleetWorker) {
	if worker.isFilling && worker.getFill() >= filledShare*p.getMeanFill() {
		worker.isFilling = false
		p.joinerFills = append(p.joinerFills, (p.now - worker.joinedAt).Seconds())
	}
}

// checkJoiners finds the joiners that a falling mean has made filled.
func (p *placement) checkJoiners(now time.Duration) {
	p.advanceTime(now)
	for _, worker := range p.workers {
		p.checkJoiner(worker)
	}
}

// measureFill covers the workers that have not departed.
func (p *placement) measureFill() (minimum, mean, maximum float64) {
	minimum = math.Inf(1)
	for _, worker := range p.workers {
		if !worker.hasDeparted {
			minimum, maximum = min(minimum, worker.getFill()), max(maximum, worker.getFill())
		}
	}
	return min(minimum, maximum), p.getMeanFill(), maximum
}
