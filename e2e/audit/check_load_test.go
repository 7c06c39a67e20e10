package audit

import (
	"net/http"
	"slices"
	"sort"
	"strings"
	"time"
)

const (
	// recoveryTime is how long after a fault a query may still fail of it, and how long after its deadline a query may end.
	recoveryTime = time.Second
	// Under overload, each window must have minGoodputShare of the best one's complete answers and bytes.
	goodputWindow, minGoodputShare = 5 * time.Second, 0.5
)

func (r *read) isShed() bool {
	return r.Status == http.StatusTooManyRequests || strings.HasSuffix(r.Code, "overloaded")
}

func (r *read) isMultiChunk() bool { return r.From/slotKeys != (r.To-1)/slotKeys }

// checkLoadRules has the rules that hold only if the client and the workers have enough CPU for the load.
func (c *checker) checkLoadRules() {
	for _, r := range c.Reads {
		if r.IsAbandoned || c.hasGatewayFault(r) {
			continue
		}
		c.checkRule("response", r.Status != 0 && r.SendCount <= 1, "a request got no response: %+v", r)
		c.checkRule("deadline", r.End-r.Start <= c.MaxQuery+recoveryTime, "a query took %s: %+v", r.End-r.Start, r)
		if !r.IsComplete && r.Status != 0 {
			c.checkRule("avoidable failure", c.isExcusedByOverload(r) || c.isExcusedByOutage(r), "from %s to %s: %+v", r.Start, r.End, r)
		}
	}
	c.checkGoodput()
}

func (c *checker) isExcusedByOverload(r *read) bool {
	return r.isShed() && r.IsFlood == c.HasFlood && c.Overload.End > 0 && r.overlaps(interval{c.Overload.Start, c.Overload.End + recoveryTime})
}

// isExcusedByOutage reports whether one of the read's chunks had too few healthy listed replicas at its end.
// A query of several chunks that timed out may have lost its time earlier.
func (c *checker) isExcusedByOutage(r *read) bool {
	period := interval{r.End - recoveryTime, r.End}
	if r.isMultiChunk() && r.End-r.Start >= c.MaxQuery {
		period.Start = r.Start
	}
	faulty := c.findFaultyWorkers(period)
	if len(faulty) == 0 {
		return false
	}
	countHealthyReplicas := func(listed listedChunk) int {
		return len(slices.DeleteFunc(slices.Clone(listed.Replicas), func(name string) bool { return faulty[name] }))
	}
	// The gateway's snapshots in that period lie between these samples.
	first := sort.Search(len(c.Samples), func(index int) bool { return c.Samples[index].End >= period.Start })
	last := sort.Search(len(c.Samples), func(index int) bool { return c.Samples[index].Start > period.End })
	for _, s := range c.Samples[max(0, first-1):min(len(c.Samples), last+1)] {
		for _, listed := range s.Chunks {
			if listed.Start < r.To && r.From < listed.End && countHealthyReplicas(listed) < r.getRequiredReplicaCount() {
				return true
			}
		}
	}
	return false
}

func (c *checker) checkGoodput() {
	var best loadWindow
	windows := splitLoad(c.history, goodputWindow)
	windows = windows[max(0, c.Overload.Start-c.Load.Start)/goodputWindow : max(0, c.Overload.End-c.Load.Start)/goodputWindow]
	for _, window := range windows {
		best.completeCount, best.completeBytes = max(best.completeCount, window.completeCount), max(best.completeBytes, window.completeBytes)
	}
	for index, window := range windows {
		holds := window.completeCount > minGoodputShare*best.completeCount && window.completeBytes > minGoodputShare*best.completeBytes
		c.checkRule("goodput", holds, "window %d has %+v, and the best values are %+v", index, window, best)
	}
}
