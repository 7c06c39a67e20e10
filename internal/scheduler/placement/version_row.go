package placement

import (
	"encoding/binary"
	"slices"

	"github.com/fathom-archive/chunksched/internal/base/idtable"
	"github.com/fathom-archive/chunksched/internal/protocol/generation"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// This file holds the layout of versions and replicas. A replica takes ten bytes here and
// four in its worker's index, and neither is a pointer (journal/compact-state.md).

// versionRow fills the allocator's size class of 48 bytes.
type versionRow struct {
	// Its Dataset is zero for a copy of a version that the catalog no longer had when a worker reported it.
	catalogVersion
	// links is replaced rather than modified. Most versions share replicaContext.emptyLinks.
	links *versionLinks
	// replicas holds at most one record for each worker.
	replicas []replicaRow
	// reference is into State.versions.
	reference idtable.Reference
	// extraReplicas is the target number above the floor, for query load.
	extraReplicas uint16
	// hasSchedulerCheck means that the schedulers check or have checked its object, so that no worker has to read it.
	hasSchedulerCheck bool

	touched bool
}

type versionLinks struct {
	context *replicaContext
	// change adds this version. It is zero unless the version is pending.
	change Change
	// shared is described in charge.go.
	shared *sharedContents
	// family is set for a version with unexpired parts, and for those parts.
	family *partFamily
	// wideRecords has the replicas that do not fit in a replicaRow.
	wideRecords []replicaRecord
}

// replicaContext decodes the replica rows of one state.
type replicaContext struct {
	// workers is by slot, and zero at freeSlots.
	workers []Worker
	// workerIDs is by slot too. It fits the CPU's cache, unlike the workers' rows.
	workerIDs  []uint32
	freeSlots  []uint32
	emptyLinks versionLinks
}

func newReplicaContext() *replicaContext {
	context := &replicaContext{}
	context.emptyLinks.context = context
	return context
}

func (c *replicaContext) addWorker(worker Worker) {
	if count := len(c.freeSlots); count > 0 {
		worker.slot, c.freeSlots = c.freeSlots[count-1], c.freeSlots[:count-1]
		c.workers[worker.slot], c.workerIDs[worker.slot] = worker, worker.id
	} else {
		worker.slot, c.workers, c.workerIDs = uint32(len(c.workers)), append(c.workers, worker), append(c.workerIDs, worker.id)
	}
}

// removeWorker takes a worker without records.
func (c *replicaContext) removeWorker(worker Worker) {
	c.workers[worker.slot], c.freeSlots = Worker{}, append(c.freeSlots, worker.slot)
	// Its handle must not find the records of the slot's next worker.
	worker.slot = maxWorkerCount
}

func (v Version) updateLinks(update func(*versionLinks)) {
	links := *v.links
	update(&links)
	if v.links = &links; links.change.IsZero() && links.shared == nil && links.family == nil && len(links.wideRecords) == 0 {
		v.links = &links.context.emptyLinks
	}
}

func (v Version) setChange(change Change) {
	v.updateLinks(func(links *versionLinks) { links.change = change })
}

func (v Version) setShared(shared *sharedContents) {
	v.updateLinks(func(links *versionLinks) { links.shared = shared })
}

func (v Version) setFamily(family *partFamily) {
	v.updateLinks(func(links *versionLinks) { links.family = family })
}

// replicaRecord is a decoded replica.
type replicaRecord struct {
	worker Worker
	// since is the commit that set state.
	since  uint64
	state  pb.ReplicaState
	reason pb.Reason
	// source is the ID of the peer that an assigned replica is downloaded from, or zero for the origin.
	source uint32
	// sizeDifference is the size that the worker reported, minus Version.Size. It is zero
	// unless the version has no dataset, and so has the size that its first holder reported.
	sizeDifference int64
}

// The fields of a replicaRow, from the lowest bit: the state, the reason, wideBit, the worker's slot and since.
const (
	stateMask   = 1<<reasonShift - 1
	reasonShift = 3
	reasonMask  = 15
	wideBit     = 1 << 7
	slotShift   = 8
	sinceShift  = 27
	// maxWorkerCount is the number of slots.
	maxWorkerCount = 1 << (sinceShift - slotShift)
)

// replicaRow is little-endian. It has a whole snapshot number, because those are too sparse for an offset.
type replicaRow [10]byte

func (r *replicaRow) getSlot() uint32 {
	return binary.LittleEndian.Uint32(r[:]) >> slotShift & (maxWorkerCount - 1)
}

func (r *replicaRow) isWide() bool { return r[0]&wideBit != 0 }

// decodeRecord takes the workers by slot.
func (r Replica) decodeRecord(workers []Worker) replicaRecord {
	worker, links := workers[r.getSlot()], r.version.links
	if r.isWide() {
		return links.wideRecords[slices.IndexFunc(links.wideRecords, func(record replicaRecord) bool { return record.worker == worker })]
	}
	since := binary.LittleEndian.Uint64(r.replicaRow[2:]) >> (sinceShift - 16)
	reason := pb.Reason(r.replicaRow[0] >> reasonShift & reasonMask)
	return replicaRecord{worker: worker, since: since, state: r.State(), reason: reason}
}

func (r Replica) getRecord() replicaRecord { return r.decodeRecord(r.version.links.context.workers) }

// setRecord updates no index.
func (r Replica) setRecord(record replicaRecord) {
	wasWide := r.isWide()
	isWide := record.since > generation.MaxNumber || record.reason&^reasonMask != 0 || record.source != 0 ||
		record.sizeDifference != 0
	bits := record.worker.slot<<slotShift | uint32(record.reason&reasonMask)<<reasonShift | uint32(record.state)
	binary.LittleEndian.PutUint16(r.replicaRow[:], uint16(bits))
	binary.LittleEndian.PutUint64(r.replicaRow[2:], record.since<<(sinceShift-16)|uint64(bits>>16))
	if !wasWide && !isWide {
		return
	}
	r.version.updateLinks(func(links *versionLinks) {
		links.wideRecords = slices.DeleteFunc(slices.Clone(links.wideRecords), func(other replicaRecord) bool { return other.worker == record.worker })
		if isWide {
			r.replicaRow[0], links.wideRecords = r.replicaRow[0]|wideBit, append(links.wideRecords, record)
		}
	})
}

// appendRecord updates no index.
func (v Version) appendRecord(record replicaRecord) Replica {
	if v.replicas == nil && !v.Dataset().IsZero() {
		v.replicas = make([]replicaRow, 0, v.Floor())
	} else if count := len(v.replicas); count == cap(v.replicas) {
		// A move needs one more record. Doubling the capacity would cost memory for every chunk that ever moved.
		v.replicas = append(make([]replicaRow, 0, count+1), v.replicas...)
	}
	v.replicas = append(v.replicas, replicaRow{})
	replica := v.ReplicaAt(len(v.replicas) - 1)
	replica.setRecord(record)
	return replica
}
