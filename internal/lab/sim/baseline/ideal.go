package baseline

import (
	"cmp"
	"math"
	"slices"

	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
)

// Ideal is the placement that consistent hashing with bounded loads gives to the
// live versions. It depends on the members and the catalog, and on no history.
type Ideal struct {
	ring *ring
	// slots is sorted by position.
	slots []slot
	// holders has the member indexes of one slot after another.
	holders []int
}

// slot is one live version. Versions with the same dataset and first key have one
// position and share their holders, so that a correction moves no other chunk.
// The oldest of them is the one whose size is charged.
type slot struct {
	position, versionID uint64
	size                int64
	floor               int
	// The slot's holders are Ideal.holders[holdersStart:holdersEnd].
	holdersStart, holdersEnd int32
}

func hashVersion(version placement.Version) uint64 {
	return hashPair(version.Dataset().Name(), uint64(version.Start()))
}

func computeIdeal(current *placement.State, r *ring, loadFactor float64) *Ideal {
	var slots []slot
	for version := range current.Versions() {
		if version.IsLive() {
			slots = append(slots, slot{position: hashVersion(version), versionID: version.ID(), size: version.Size(), floor: version.Floor()})
		}
	}
	ideal := &Ideal{ring: r, slots: sortByPosition(slots, func(s *slot) uint64 { return s.position })}
	ideal.placeSlots(ideal.computeMaxFill(loadFactor))
	return ideal
}

func (ideal *Ideal) isDuplicate(slotIndex int) bool {
	return slotIndex > 0 && ideal.slots[slotIndex-1].position == ideal.slots[slotIndex].position
}

// computeMaxFill returns the fill at which a member takes no further chunk. It
// leaves half of the mean free space for pending versions and retired copies.
func (ideal *Ideal) computeMaxFill(loadFactor float64) float64 {
	var totalBytes, totalCapacity int64
	for index, current := range ideal.slots {
		if !ideal.isDuplicate(index) {
			totalBytes += current.size * int64(current.floor)
		}
	}
	for _, member := range ideal.ring.members {
		totalCapacity += member.Capacity
	}
	meanFill := float64(totalBytes) / float64(max(totalCapacity, 1))
	return min(loadFactor*meanFill, (1+meanFill)/2)
}

// placeSlots gives each slot the nearest members of distinct operators that are
// below maxFill or, if there are too few, that have space.
func (ideal *Ideal) placeSlots(maxFill float64) {
	r := ideal.ring
	loads := make([]int64, len(r.members))
	firstPoint := 0
	for index := range ideal.slots {
		current := &ideal.slots[index]
		if ideal.isDuplicate(index) {
			current.holdersStart, current.holdersEnd = ideal.slots[index-1].holdersStart, ideal.slots[index-1].holdersEnd
			continue
		}
		for firstPoint < len(r.points) && r.points[firstPoint].position < current.position {
			firstPoint++
		}
		current.holdersStart = int32(len(ideal.holders))
		findHolder := func(fillLimit float64) int {
			return r.findMember(current.position, firstPoint, len(r.points), func(memberIndex int) bool {
				member, load := &r.members[memberIndex], loads[memberIndex]
				sharesOperator := func(holder int) bool { return r.members[holder].Operator == member.Operator }
				return float64(load) < fillLimit*float64(member.Capacity) && load+current.size <= member.Capacity &&
					!slices.ContainsFunc(ideal.holders[current.holdersStart:], sharesOperator)
			})
		}
		for range current.floor {
			holder := findHolder(maxFill)
			if holder < 0 {
				holder = findHolder(math.Inf(1))
			}
			if holder < 0 {
				break
			}
			ideal.holders = append(ideal.holders, holder)
			loads[holder] += current.size
		}
		current.holdersEnd = int32(len(ideal.holders))
	}
}

func (ideal *Ideal) getHolders(s *slot) []int { return ideal.holders[s.holdersStart:s.holdersEnd] }

// FindHolders returns the indexes of the members that should hold a live version.
// They are fewer than its floor if too few operators have space.
func (ideal *Ideal) FindHolders(version placement.Version) []int {
	index, exists := slices.BinarySearchFunc(ideal.slots, hashVersion(version), func(s slot, target uint64) int { return cmp.Compare(s.position, target) })
	if !exists {
		return nil
	}
	return ideal.getHolders(&ideal.slots[index])
}
