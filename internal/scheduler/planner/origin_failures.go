package planner

import (
	"fmt"
	"time"
)

// originFailures holds the workers that have failed at the origin since any worker
// completed a download from it. Until one does, the fault may be the origin's.
type originFailures struct {
	nodes       []*node
	lastMessage string
	lastAt      time.Duration
}

func (f *originFailures) add(current *node, isCounted bool, now time.Duration) {
	f.lastMessage, f.lastAt = current.health.lastFailure, now
	if isCounted && !current.health.isLastFailureAmbiguous {
		f.nodes, current.health.isLastFailureAmbiguous = append(f.nodes, current), true
	}
}

// isOriginFailing reports whether too many workers have failed for the fault to be theirs.
func (f *fleet) isOriginFailing() bool {
	return len(f.originFailures.nodes) >= min(maxBlamedWorkers, f.members.Len()/2+1)
}

// recordOriginSuccess decides whose fault the originFailures were.
func (f *fleet) recordOriginSuccess() {
	wasOutage := f.isOriginFailing()
	for _, current := range f.originFailures.nodes {
		current.health.isLastFailureAmbiguous = false
		if wasOutage {
			current.health.failureCount = max(current.health.failureCount-1, 0)
		}
	}
	f.originSuccessAt, f.originFailures = f.now, originFailures{}
}

// explainOrigin returns why downloads from the origin keep failing, or "".
func (f *fleet) explainOrigin() string {
	failures := &f.originFailures
	// A stalled download is recorded again only after its penalty.
	if !f.isOriginFailing() || f.now > failures.lastAt+3*f.settings.RepairDelay {
		return ""
	}
	return fmt.Sprintf("%s (workers affected: %d)", failures.lastMessage, len(failures.nodes))
}
