package admission

import "container/list"

// Target is the data that a query reads first.
type Target interface {
	// IsBlocked predicts that the query would only wait for workers. It runs under the gate's mutex.
	IsBlocked() bool
}

func (w *waiter) isBlocked() bool { return w.target != nil && w.target.IsBlocked() }

// listOvertakingWaiters returns nil unless the next waiter is blocked, and then those that are not, in
// round-robin order. Blocked queries raise the limit only by minStep, so the others must not wait for their admission.
func (q *fairQueue) listOvertakingWaiters() (overtaking []*waiter) {
	if q.length == 0 || !q.getNextClient().getOldest().isBlocked() {
		return nil
	}
	var cursors []*list.Element
	for owner := q.round.Front(); owner != nil; owner = owner.Next() {
		cursors = append(cursors, owner.Value.(*clientQueue).waiters.Front())
	}
	for ; len(cursors) > 0; cursors = cursors[1:] {
		for element := cursors[0]; element != nil; element = element.Next() {
			if candidate := element.Value.(*waiter); !candidate.isBlocked() {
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
