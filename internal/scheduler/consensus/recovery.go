package consensus

import "sync"

// recovery implements the rule of docs/recovery-rule.md, which the recoverymodel
// package checks. Its inputs are answers to queries that this process sent, so
// they cover every vote and acknowledgement of earlier processes of this name.
type recovery struct {
	// answered is closed once both peers have answered; ready, once an entry after readyAfter is applied.
	answered, ready chan struct{}

	mutex sync.Mutex
	// positions holds the lowest position that each peer has reported. Any one
	// answer is sufficient for safety, and a higher one may name entries that the
	// peer has since lost, which no candidate could ever match.
	positions map[string]position
	// highestTerm and readyAfter are constant once answered is closed.
	highestTerm uint64
	readyAfter  position
}

func newRecovery(term uint64, last position) *recovery {
	return &recovery{
		answered:    make(chan struct{}),
		ready:       make(chan struct{}),
		positions:   map[string]position{},
		highestTerm: max(term, last.Term),
		readyAfter:  last,
	}
}

func (r *recovery) recordAnswer(name string, term uint64, last position) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if previous, hasAnswered := r.positions[name]; !hasAnswered || last.isBefore(previous) {
		r.positions[name] = last
	}
	if isClosed(r.answered) {
		return
	}
	r.highestTerm = max(r.highestTerm, term, last.Term)
	r.readyAfter = maxPosition(r.readyAfter, last)
	if len(r.positions) == memberCount-1 {
		close(r.answered)
	}
}

// allowsCandidate reports whether this node may help elect a log that ends at last, its own included.
func (r *recovery) allowsCandidate(last position) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, reported := range r.positions {
		if last.isBefore(reported) {
			return false
		}
	}
	return true
}

// recordApplied is called by the applier only. An entry that was committed
// before this start is in one of the three logs, so it is not after readyAfter.
func (r *recovery) recordApplied(applied position) {
	if !isClosed(r.ready) && r.readyAfter.isBefore(applied) {
		close(r.ready)
	}
}

// getAwaitedPosition returns the position after which this node needs an entry, or nil.
func (r *recovery) getAwaitedPosition() *position {
	if !isClosed(r.answered) || isClosed(r.ready) {
		return nil
	}
	return &r.readyAfter
}

func isClosed(channel <-chan struct{}) bool {
	select {
	case <-channel:
		return true
	default:
		return false
	}
}
