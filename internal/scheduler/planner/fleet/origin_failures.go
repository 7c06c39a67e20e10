package fleet

import (
	"fmt"
	"time"
)

// originFailures holds the workers that have failed at the origin since any worker
// completed a download from it. Until one does, the fault may be the origin's.
type originFailures struct {
	nodes       []*Node
	lastMessage string
	lastAt      time.Duration
}

func (f *originFailures) add(current *Node, isCounted bool, now time.Duration) {
	f.lastMessage, f.lastAt = current.Health.lastFailure, now
	if isCounted && !current.Health.isLastFailureAmbiguous {
		f.nodes, current.Health.isLastFailureAmbiguous = append(f.nodes, current), true
	}
}

// IsOriginFailing reports whether too many workers have failed for the fault to be theirs.
func (f *Fleet) IsOriginFailing() bool {
	return len(f.originFailures.nodes) >= min(MaxBlamedWorkers, f.Members.Len()/2+1)
}

// recordOriginSuccess decides whose fault the originFailures were.
func (f *Fleet) recordOriginSuccess() {
	wasOutage := f.IsOriginFailing()
	for _, current := range f.originFailures.nodes {
		current.Health.isLastFailureAmbiguous = false
		if wasOutage {
			current.Health.failureCount = max(current.Health.failureCount-1, 0)
		}
	}
	f.originSuccessAt, f.originFailures = f.Now, originFailures{}
}

// ExplainOrigin returns why downloads from the origin keep failing, or "".
func (f *Fleet) ExplainOrigin() string {
	failures := &f.originFailures
	// A stalled download is recorded again only after its penalty.
	if !f.IsOriginFailing() || f.Now > failures.lastAt+3*f.Settings.RepairDelay {
		return ""
	}
	return fmt.Sprintf("%s (workers affected: %d)", failures.lastMessage, len(failures.nodes))
}
