package planner

import (
	"math"
	"slices"
	"time"

	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	"github.com/fathom-archive/chunksched/internal/scheduler/planner/fleet"
	"github.com/fathom-archive/chunksched/internal/scheduler/planner/priority"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// A correction needs space beside the copies that it replaces, for one retention. If repairs filled every disk,
// wrong rows would be served until workers joined. So each disk keeps its share of the reserve: the rate of
// corrections times the retention. Only last copies and changes without net growth may use it. Under churn,
// last copies would take all of it, so they leave the corrections' part while other workers have room. See
// journal/correction-reserve.md.

const (
	// A change has no net growth if it exceeds what it removes by at most maxGrowthShare, because
	// a corrected chunk never has exactly its former size.
	maxGrowthShare = 1.0 / 16
	// A disk for at least minChunksForSlot chunks reserves one, even if there has been no recent correction.
	minChunksForSlot = 100
	// Corrections take space on some disks and free it on others. So while the reserve is incomplete, a disk
	// keeps up to maxReserveFactor times its share.
	maxReserveFactor = 4
)

// decayingSum is an exponentially decayed sum as of updatedAt.
type decayingSum struct {
	sum       float64
	updatedAt time.Duration
}

// decayTo returns the sum at now. For a steady input, that is its rate times windowSeconds.
func (d *decayingSum) decayTo(now time.Duration, windowSeconds float64) float64 {
	d.sum, d.updatedAt = d.sum*math.Exp((d.updatedAt-now).Seconds()/windowSeconds), now
	return d.sum
}

// diskReserve is the space that a request leaves on each disk. The zero value leaves none.
type diskReserve struct {
	capacityShare float64
	chunkSize     int64
	// coversOtherDisks applies maxReserveFactor.
	coversOtherDisks bool
}

// reserveBalance counts the whole chunks of the reserve, in bytes.
type reserveBalance struct{ freeBytes, targetBytes int64 }

func (r diskReserve) getBytes(candidate *fleet.Node) int64 {
	capacity := candidate.Entry.Capacity
	byteCount := int64(r.capacityShare * float64(capacity))
	if capacity >= minChunksForSlot*r.chunkSize {
		byteCount = max(byteCount, r.chunkSize)
	}
	if r.coversOtherDisks {
		return maxReserveFactor * byteCount
	}
	return byteCount
}

func (r diskReserve) coverOtherDisks() diskReserve {
	r.coversOtherDisks = true
	return r
}

func (r diskReserve) roundToChunks(byteCount int64) int64 {
	return max(byteCount-byteCount%max(r.chunkSize, 1), 0)
}

// updateReserve precedes the starts and the downloads of a step.
func (t *changeTracker) updateReserve() {
	t.reserve, t.reserveBalance = diskReserve{}, nil
	if !t.State.IsRestoring() {
		// The limit is what every other change leaves free. The retired copies of corrections are in addition to it.
		byteCount := min(t.correctedBytes.decayTo(t.Now, t.State.Retention().Seconds()),
			float64(t.fleet.GetHeadroom(false)))
		t.reserve = diskReserve{
			capacityShare: byteCount / float64(max(t.fleet.Capacity, 1)), chunkSize: int64(t.fleet.Model.MeanSize),
		}
	}
}

// addCorrectedBytes counts the replicas of a small correction toward the reserve.
func (t *changeTracker) addCorrectedBytes(byteCount int64) {
	t.correctedBytes.decayTo(t.Now, t.State.Retention().Seconds())
	t.correctedBytes.sum += float64(byteCount)
}

// resumeReserve lets a new leader derive the reserve from the versions that small changes have replaced within the
// retention.
func (t *changeTracker) resumeReserve() {
	byCommit := map[uint64][]placement.Version{}
	for version := range t.State.IrregularVersions() {
		if version.Phase() == catalog.Replaced && !version.IsPart() {
			byCommit[version.ReplacedAt()] = append(byCommit[version.ReplacedAt()], version)
		}
	}
	var byteCount int64
	for _, versions := range byCommit {
		if !t.isLarge(float64(len(versions)), versions[0].Dataset()) {
			for _, version := range versions {
				byteCount += version.Size() * int64(version.Floor())
			}
		}
	}
	t.addCorrectedBytes(byteCount)
}

func hasNetGrowth(change placement.Change) bool {
	var removedBytes int64
	for _, version := range change.Removes() {
		removedBytes += version.Size()
	}
	return float64(change.AddedBytes()) > (1+maxGrowthShare)*float64(removedBytes)
}

// getHeadroom returns the bytes of the fleet that a change must leave free. A small correction leaves
// none, because it holds its space only for a retention.
func (t *changeTracker) getHeadroom(change placement.Change) int64 {
	if t.byChange[change].canUseReserve {
		return 0
	}
	return t.fleet.GetHeadroom(change.IsBulk())
}

// getDiskReserve returns what a new replica of the task's version leaves free. A part or a join belongs
// to a published change, whose space is already committed.
func (t *changeTracker) getDiskReserve(task *task, reason pb.Reason) diskReserve {
	isExempt := task.change != nil && task.change.canUseReserve || task.version.IsPart() || task.version.HasParts()
	if isExempt || reason == priority.Unavailable {
		return diskReserve{}
	}
	switch balance := t.getReserveBalance(); {
	case reason == priority.LastCopy && balance.freeBytes >= t.getCorrectionBytes():
		return diskReserve{}
	case balance.targetBytes > 0 && balance.freeBytes <= balance.targetBytes:
		return t.reserve.coverOtherDisks()
	}
	return t.reserve
}

// getCorrectionBytes returns the part of the reserve that the corrections of one retention need.
func (t *changeTracker) getCorrectionBytes() int64 {
	return int64(t.reserve.capacityShare * float64(t.fleet.Capacity))
}

// getReserveBalance scans the fleet at most once in a step.
func (t *changeTracker) getReserveBalance() *reserveBalance {
	if t.reserveBalance == nil {
		balance, limit := new(reserveBalance), t.reserve.coverOtherDisks()
		t.fleet.Usable.Scan(func(item fleet.IndexItem) bool {
			balance.freeBytes += limit.roundToChunks(min(item.Node.Entry.FreeBytes, limit.getBytes(item.Node)))
			balance.targetBytes += limit.roundToChunks(t.reserve.getBytes(item.Node))
			return true
		})
		t.reserveBalance = balance
	}
	return t.reserveBalance
}

// recordReserveUse follows the assignment of a download of size bytes.
func (t *changeTracker) recordReserveUse(destination *fleet.Node, size int64) {
	if t.reserveBalance != nil && destination.GetFreeBytes() < t.reserve.coverOtherDisks().getBytes(destination) {
		t.reserveBalance.freeBytes -= size
	}
}

// wouldDepleteReserve reports whether the correction replaces a chunk below its floor, and so frees fewer copies
// than it takes, while the fleet cannot spare the difference. The corrections of one retention must still fit
// afterwards, and each operator that it takes a last free chunk from must have a substitute.
func (t *changeTracker) wouldDepleteReserve(change placement.Change) bool {
	if !t.byChange[change].canUseReserve || t.reserve.chunkSize == 0 {
		return false
	}
	var missingBytes int64
	var scarcest placement.Version
	floor, missingCount := change.Dataset().Replicas(), 0
	for _, version := range change.Removes() {
		count := max(floor-CountServingReplicas(version), 0)
		missingBytes += int64(count) * version.Size()
		if count > missingCount {
			missingCount, scarcest = count, version
		}
	}
	if missingCount == 0 {
		return false
	}
	// The holders' operators regain their space. Of the others, those with one free chunk may lose it.
	holders := slices.DeleteFunc(listHolders(scarcest), func(worker placement.Worker) bool { return !worker.IsEligible() })
	holderOperators, otherBytes := listOperators(holders), map[string]int64{}
	spareBytes := -t.reservedBytes - t.getCorrectionBytes() - missingBytes
	spaciousCount, isSufficient := 0, false
	t.fleet.Usable.Reverse(func(item fleet.IndexItem) bool {
		t.VisitsLeft--
		operator := item.Node.Worker.Operator()
		space := t.reserve.roundToChunks(item.Node.Entry.Capacity - item.Node.Entry.ActiveBytes)
		spareBytes += space
		if before := otherBytes[operator]; space > 0 && !slices.Contains(holderOperators, operator) {
			if otherBytes[operator] += space; before <= t.reserve.chunkSize && before+space > t.reserve.chunkSize {
				spaciousCount++
			}
		}
		isSufficient = spareBytes >= 0 && max(spaciousCount, len(otherBytes)-floor) >= missingCount
		return !isSufficient
	})
	// A fleet that has no reserve to lose, or too few operators, is judged by the other rules.
	return !isSufficient && t.getReserveBalance().targetBytes > 0 && len(otherBytes)+len(holderOperators) >= floor
}
