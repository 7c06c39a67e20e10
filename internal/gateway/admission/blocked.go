package admission

import (
	"container/list"
	"time"
)

// predictionLifetime bounds the cost of listOvertakingWaiters in an outage.
const predictionLifetime = 5 * expiryInterval

// Target is the data that a query reads first.
type Target interface {
	// IsBlocked predicts that the query would only wait for workers. It runs under the gate's mutex.
	IsBlocked() bool
}

func (w *waiter) isBlocked(now time.Time) bool {
	if w.target != nil && !now.Before(w.blockedUntil) && w.target.IsBlocked() {
		w.blockedUntil = now.Add(predictionLifetime)
	}
	return now.Before(w.blockedUntil)
}

func (q *fairQueue) isNextBlocked(now time.Time) bool {
	return q.length > 0 && q.getNextClient().getOldest().isBlocked(now)
}

// listOvertakingWaiters returns nil unless the next waiter is blocked, and then those that are not, in
// round-robin order. Blocked queries raise the limit only by minStep, so the others must not wait for their admission.
func (q *fairQueue) listOvertakingWaiters(now time.Time) (overtaking []*waiter) {
	if !q.isNextBlocked(now) {
		return nil
	}
	var cursors []*list.Element
	for owner := q.round.Front(); owner != nil; owner = owner.Next() {
		cursors = append(cursors, owner.Value.(*clientQueue).waiters.Front())
	}
	for ; len(cursors) > 0; cursors = cursors[1:] {
		for element := cursors[0]; element != nil; element = element.Next() {
			if candidate := element.Value.(*waiter); !candidate.isBlocked(now) {
				overtaking, cursors = append(overtaking, candidate), append(cursors, element.Next())
				break
			}
		}
	}
	return overtaking
}

// tryAdmitOvertaking reports whether q.overtaking had a waiter that was still queued.
func (q *fairQueue) tryAdmitOvertaking() bool {
	for len(q.overtaking) > 0 {
		next := q.overtaking[0]
		q.overtaking = q.overtaking[1:]
		if next.element != nil {
			q.roundDetector.countAdmission()
			q.byClient[next.client].detector.countAdmission()
			q.removeWaiter(next)
			next.result <- nil
			return true
		}
	}
	return false
}
