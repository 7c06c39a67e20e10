package baseline

import (
	"cmp"
	"encoding/binary"
	"math"
	"math/bits"
	"slices"

	"github.com/cespare/xxhash/v2"
)

// pointsPerMember is well above the chunks of one worker. The chunks of one arc have
// the same successor, so with fewer points the repairs after a crash queue up on it.
const pointsPerMember = 2048

// Member is what the ring knows of a worker.
type Member struct {
	Name, Operator string
	Capacity       int64
}

// ring is a consistent-hash ring. Every member has the same number of points, and
// the distance to a point is divided by the member's capacity. Shares are thus
// proportional to capacities, and no member's points depend on the other members.
type ring struct {
	members []Member
	// points is sorted by position.
	points      []point
	maxCapacity float64
}

type point struct {
	position    uint64
	memberIndex int
}

func hashPair(name string, number uint64) uint64 {
	var buffer [64]byte
	return xxhash.Sum64(append(binary.LittleEndian.AppendUint64(buffer[:0], number), name...))
}

// withMembers returns the ring of members. The result does not depend on r, whose
// sorted points it reuses.
func (r *ring) withMembers(members []Member) *ring {
	next := &ring{members: members, points: make([]point, 0, pointsPerMember*len(members))}
	previousIndexes := make(map[string]int, len(r.members))
	for index, member := range r.members {
		previousIndexes[member.Name] = index
	}
	nextIndexes := slices.Repeat([]int{-1}, len(r.members))
	var added []point
	for index, member := range members {
		next.maxCapacity = max(next.maxCapacity, float64(member.Capacity))
		if previousIndex, exists := previousIndexes[member.Name]; exists {
			nextIndexes[previousIndex] = index
			continue
		}
		for number := range uint64(pointsPerMember) {
			added = append(added, point{hashPair(member.Name, number), index})
		}
	}
	added = sortByPosition(added, func(p *point) uint64 { return p.position })
	for _, kept := range r.points {
		for ; len(added) > 0 && added[0].position < kept.position; added = added[1:] {
			next.points = append(next.points, added[0])
		}
		if index := nextIndexes[kept.memberIndex]; index >= 0 {
			next.points = append(next.points, point{kept.position, index})
		}
	}
	next.points = append(next.points, added...)
	return next
}

// sortByPosition returns a stably sorted copy of items. It is a bucket sort, which
// takes linear time because positions are uniform.
func sortByPosition[T any](items []T, getPosition func(*T) uint64) []T {
	bucketBits := bits.Len(uint(len(items) / 2))
	bucketStarts := make([]int32, 1<<bucketBits+1)
	for index := range items {
		bucketStarts[getPosition(&items[index])>>(64-bucketBits)+1]++
	}
	for bucket := range 1 << bucketBits {
		bucketStarts[bucket+1] += bucketStarts[bucket]
	}
	sorted := make([]T, len(items))
	for index := range items {
		next := &bucketStarts[getPosition(&items[index])>>(64-bucketBits)]
		sorted[*next] = items[index]
		*next++
	}
	for end := range sorted {
		for index := end; index > 0 && getPosition(&sorted[index]) < getPosition(&sorted[index-1]); index-- {
			sorted[index], sorted[index-1] = sorted[index-1], sorted[index]
		}
	}
	return sorted
}

// findFirstPoint returns the index of the first point at or after position, which
// may be len(r.points).
func (r *ring) findFirstPoint(position uint64) int {
	index, _ := slices.BinarySearchFunc(r.points, position, func(p point, target uint64) int { return cmp.Compare(p.position, target) })
	return index
}

// findMember returns the index of the eligible member with the least weighted
// distance from position, among maxPoints points from firstPoint, or -1.
func (r *ring) findMember(position uint64, firstPoint, maxPoints int, isEligible func(memberIndex int) bool) int {
	nearest, nearestDistance := -1, math.Inf(1)
	for offset := range min(maxPoints, len(r.points)) {
		current := r.points[(firstPoint+offset)%len(r.points)]
		distance := float64(current.position - position)
		if distance/r.maxCapacity >= nearestDistance {
			break
		}
		if weighted := distance / float64(r.members[current.memberIndex].Capacity); weighted < nearestDistance && isEligible(current.memberIndex) {
			nearest, nearestDistance = current.memberIndex, weighted
		}
	}
	return nearest
}
