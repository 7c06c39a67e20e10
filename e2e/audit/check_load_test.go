package audit

import (
	"net/http"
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

// checkService has the rules that hold only if the client and the workers have enough CPU for the load.
func (c *checker) checkService(isOverload bool) {
	for _, r := range c.Reads {
		if r.IsAbandoned || c.hasGatewayFault(r) {
			continue
		}
		c.checkRule("response", r.Status != 0 && r.SendCount <= 1, "a request got no response: %+v", r)
		c.checkRule("deadline", r.End-r.Start <= c.MaxQuery+recoveryTime, "a query took %s: %+v", r.End-r.Start, r)
		if !r.IsComplete && r.Status != 0 {
			c.checkRule("avoidable failure", isOverload && r.isShed() || c.isExcusedByOutage(r), "from %s to %s: %+v", r.Start, r.End, r)
		}
	}
	if isOverload {
		c.checkGoodput()
	}
}

// isExcusedByOutage reports whether a floor of workers was faulty at the end of the read.
// A query of several chunks that timed out may have lost its time earlier.
func (c *checker) isExcusedByOutage(r *read) bool {
	period := interval{r.End - recoveryTime, r.End}
	if r.isMultiChunk() && r.End-r.Start >= c.MaxQuery {
		period.Start = r.Start
	}
	return c.countFaultyWorkers(period) >= replicaFloor
}

func (c *checker) checkGoodput() {
	var best loadWindow
	windows := splitLoad(c.history, goodputWindow)
	windows = windows[:(c.Load.End-c.Load.Start)/goodputWindow]
	for _, window := range windows {
		best.completeCount, best.completeBytes = max(best.completeCount, window.completeCount), max(best.completeBytes, window.completeBytes)
	}
	for index, window := range windows {
		holds := window.completeCount > minGoodputShare*best.completeCount && window.completeBytes > minGoodputShare*best.completeBytes
		c.checkRule("goodput", holds, "window %d has %+v, and the best values are %+v", index, window, best)
	}
}
