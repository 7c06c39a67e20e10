package generation

import "slices"

// This file takes a generation from its reservation to its readers:
//
//  1. A commit reserves it, with its decisions and withdrawals.
//  2. The archive and the committee get that commit.
//  3. A second commit checks the floors, and publishes it (Queue.SelectPublication).
//  4. The archive and the committee get that commit too, which releases it to readers (Progress.IsReleased).
//
// Steps 3 and 4 cannot be omitted: a leader that has failed over or was rewound must know whether it may still
// withdraw.

// Reservation is a generation that is not yet published.
type Reservation struct {
	Generation uint64
	// Sequence is that of the last record of its commit.
	Sequence uint64
	// Decided and Withdrawn are change IDs. A withdrawal undoes a decision of an earlier generation, and does not alter
	// it. A withdrawn change is not decided again before the withdrawal is published.
	Decided, Withdrawn []uint64
}

// Queue holds all reservations above the published generation, oldest first.
type Queue []Reservation

// Progress has the last sequences that the archive and a majority of the committee are known to have.
type Progress struct{ Archived, Witnessed uint64 }

// Contains reports whether both have the record.
func (p Progress) Contains(sequence uint64) bool { return sequence <= min(p.Archived, p.Witnessed) }

// IsReleased reports whether readers may get the publication whose record has sequence. Steps and leases queue behind
// it, so it is also released after a timeout. A leader that is then rewound to its decision may not learn of it.
func (p Progress) IsReleased(sequence uint64, hasTimedOut bool) bool {
	return p.Contains(sequence) || hasTimedOut
}

// ListDecisions returns the changes that the publication of the whole queue makes visible, in the order of their
// decisions.
func (q Queue) ListDecisions() (changeIDs []uint64) {
	isWithdrawn := map[uint64]bool{}
	for _, reservation := range q {
		for _, id := range reservation.Withdrawn {
			isWithdrawn[id] = true
		}
	}
	for _, reservation := range q {
		for _, id := range reservation.Decided {
			if !isWithdrawn[id] {
				changeIDs = append(changeIDs, id)
			}
		}
	}
	return changeIDs
}

// ListWithdrawals returns the decisions that have lost a floor, and so block all later generations. The leader may
// commit their withdrawal once a majority of the committee has reported since, or has no lease. A rewound leader then
// has the position of any publication that the archive has missed, and recovers instead.
func (q Queue) ListWithdrawals(hasFloor func(changeID uint64) bool) []uint64 {
	return slices.DeleteFunc(q.ListDecisions(), hasFloor)
}

// SelectPublication returns the longest prefix that one commit may publish, under the generation of its last
// element. A decision that is withdrawn or lacks a floor is published only together with its withdrawal.
func (q Queue) SelectPublication(progress Progress, hasFloor func(changeID uint64) bool) Queue {
	isPublishable := map[uint64]bool{}
	for _, id := range q.ListDecisions() {
		isPublishable[id] = hasFloor(id)
	}
	length, blockedCount := 0, 0
	for index := 0; index < len(q) && progress.Contains(q[index].Sequence); index++ {
		for _, id := range q[index].Decided {
			if !isPublishable[id] {
				blockedCount++
			}
		}
		if blockedCount -= len(q[index].Withdrawn); blockedCount == 0 {
			length = index + 1
		}
	}
	return q[:length]
}

// IsHeadPublished reports whether a read of the archive's head that has found headSequence proves the
// leader's snapshot current. Another leader may have released any generation that the archive has.
func (q Queue) IsHeadPublished(headSequence uint64) bool {
	return len(q) == 0 || q[0].Sequence > headSequence
}
