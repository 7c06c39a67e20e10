package planner

import (
	"math"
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
}

func (r diskReserve) getBytes(candidate *fleet.Node) int64 {
	capacity := candidate.Entry.Capacity
	byteCount := int64(r.capacityShare * float64(capacity))
	if capacity >= minChunksForSlot*r.chunkSize {
		return max(byteCount, r.chunkSize)
	}
	return byteCount
}

// updateReserve precedes the starts and the downloads of a step.
func (t *changeTracker) updateReserve() {
	t.reserve, t.reserveSurplus = diskReserve{}, nil
	if !t.State.IsRestoring() {
		// The limit is what every other change leaves free. The retired copies of corrections are in addition to it.
		byteCount := min(t.correctedBytes.decayTo(t.Now, t.State.Retention().Seconds()),
			float64(t.fleet.GetHeadroom(false)))
		t.reserve = diskReserve{byteCount / float64(max(t.fleet.Capacity, 1)), int64(t.fleet.Model.MeanSize)}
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
	for version := range t.State.UnsettledVersions() {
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
	if isExempt || reason == priority.Unavailable || reason == priority.LastCopy && *t.getReserveSurplus() >= 0 {
		return diskReserve{}
	}
	return t.reserve
}

// getReserveSurplus returns the free whole chunks of the reserve, in bytes, beyond the corrections of one retention.
// It scans the fleet at most once in a step.
func (t *changeTracker) getReserveSurplus() *int64 {
	if t.reserveSurplus == nil {
		surplus, chunkSize := -int64(t.reserve.capacityShare*float64(t.fleet.Capacity)), max(t.reserve.chunkSize, 1)
		t.fleet.Usable.Scan(func(item fleet.IndexItem) bool {
			surplus += min(item.Node.Entry.FreeBytes, t.reserve.getBytes(item.Node)) / chunkSize * chunkSize
			return true
		})
		t.reserveSurplus = &surplus
	}
	return t.reserveSurplus
}

// recordReserveUse follows the assignment of a download of size bytes.
func (t *changeTracker) recordReserveUse(destination *fleet.Node, size int64) {
	if t.reserveSurplus != nil && destination.GetFreeBytes() < t.reserve.getBytes(destination) {
		*t.reserveSurplus -= size
	}
}
