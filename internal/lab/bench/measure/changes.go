// Package measure derives the benchmark's figures that need more than one source
// of observations: change times, bytes moved by reason, cycle times and probes.
package measure

import (
	"maps"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fathom-archive/chunksched/internal/lab/bench/eventlog"
	"github.com/fathom-archive/chunksched/internal/lab/bench/observer"
	"github.com/fathom-archive/chunksched/internal/lab/report"
	"github.com/fathom-archive/chunksched/internal/lab/scenario"
)

// changeProgress follows one change. Each number is zero until it is known.
type changeProgress struct {
	*scenario.Change
	isMeasured bool
	// snapshot is the first that shows the change or later versions of all its keys.
	snapshot uint64
	trace    *ChangeTrace
	// isServed is by gateway.
	isServed []bool
}

// gatewayProgress is what one gateway is known to have served.
type gatewayProgress struct {
	site     string
	snapshot uint64
	// appendCounts and ends are by dataset: the leading appends served, and their last key.
	appendCounts []int
	ends         []atomic.Int64
}

// Changes tells when the gateways serve each change. It is safe for concurrent use.
type Changes struct {
	observer *observer.Observer
	recorder *report.Recorder
	log      *eventlog.Log
	hasFault func(gateway int) bool

	mutex    sync.Mutex
	pending  map[*scenario.Change]*changeProgress
	measured []*changeProgress
	// appends holds each dataset's appends in key order.
	appends       [][]*changeProgress
	gateways      []gatewayProgress
	finishedCount int
	isFrozen      bool
}

// NewChanges returns a tracker that reports measured changes to recorder.
func NewChanges(s *scenario.Scenario, gatewaySites []string, snapshots *observer.Observer, recorder *report.Recorder, log *eventlog.Log, hasFault func(gateway int) bool) *Changes {
	c := &Changes{
		observer: snapshots, recorder: recorder, log: log, hasFault: hasFault,
		pending: map[*scenario.Change]*changeProgress{}, appends: make([][]*changeProgress, len(s.Datasets)),
	}
	for _, site := range gatewaySites {
		c.gateways = append(c.gateways, gatewayProgress{site: site, appendCounts: make([]int, len(s.Datasets)), ends: make([]atomic.Int64, len(s.Datasets))})
	}
	return c
}

// Add starts following a change. Changes must be added in order.
func (c *Changes) Add(change *scenario.Change, isMeasured bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	progress := &changeProgress{Change: change, isMeasured: isMeasured, trace: newChangeTrace(change), isServed: make([]bool, len(c.gateways))}
	c.pending[change] = progress
	if isMeasured {
		c.measured = append(c.measured, progress)
	}
	if len(change.Remove) == 0 {
		dataset := change.Add[0].Dataset
		c.appends[dataset] = append(c.appends[dataset], progress)
	}
}

// Submit starts a change's clock at submitted. A command that publishes it started
// preparation earlier.
func (c *Changes) Submit(change *scenario.Change, submitted time.Time, preparation time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	progress, now := c.pending[change], c.log.ConvertTime(submitted)
	progress.trace.Submitted, progress.trace.CommandStarted = now.Seconds(), (-preparation).Seconds()
	if progress.isMeasured && !c.isFrozen {
		c.recorder.SubmitChange(change, now)
	}
}

// Acknowledge takes the version of a change's first addition.
func (c *Changes) Acknowledge(change *scenario.Change, firstVersion uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	progress := c.pending[change]
	progress.trace.FirstVersion, progress.trace.Acknowledged = firstVersion, progress.trace.getAge(c.log.GetElapsed())
	if c.findSnapshot(progress) {
		c.finishChanges()
	}
}

// ObserveSnapshot is called after the observer has applied a snapshot.
func (c *Changes) ObserveSnapshot() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, progress := range c.pending {
		c.findSnapshot(progress)
	}
	c.finishChanges()
}

// ObserveGateway takes the snapshot that a gateway serves.
func (c *Changes) ObserveGateway(gateway int, number uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.gateways[gateway].snapshot = max(c.gateways[gateway].snapshot, number)
	c.finishChanges()
}

// findSnapshot tells whether the change has just been found visible. Version IDs
// increase with the order of submission.
func (c *Changes) findSnapshot(progress *changeProgress) bool {
	if progress.trace.FirstVersion == 0 || progress.snapshot != 0 {
		return false
	}
	var number uint64
	var replicas []string
	for _, added := range progress.Add {
		next := added.Start
		for _, chunk := range c.observer.FindChunks(progress.Dataset, added.Start, added.End) {
			if chunk.Start <= next && chunk.Version >= progress.trace.FirstVersion {
				next, number, replicas = chunk.End, max(number, chunk.VisibleFrom), chunk.Replicas
			}
		}
		if next < added.End {
			return false
		}
	}
	progress.snapshot = number
	progress.trace.Visible, progress.trace.Replicas = progress.trace.getAge(c.log.GetElapsed()), replicas
	return true
}

func (c *Changes) finishChanges() {
	servedByAll := uint64(math.MaxUint64)
	for index := range c.gateways {
		c.advanceEnds(&c.gateways[index])
		if !c.hasFault(index) {
			servedByAll = min(servedByAll, c.gateways[index].snapshot)
		}
	}
	now := c.log.GetElapsed()
	for change, progress := range c.pending {
		if progress.snapshot == 0 || c.isFrozen {
			continue
		}
		c.traceGateways(progress, now)
		if progress.snapshot > servedByAll {
			continue
		}
		delete(c.pending, change)
		if progress.isMeasured {
			c.finishedCount++
			progress.trace.Served = progress.trace.getAge(now)
			c.recorder.FinishChange(change, now)
		}
	}
}

func (c *Changes) traceGateways(progress *changeProgress, now time.Duration) {
	for index, gateway := range c.gateways {
		if !progress.isServed[index] && gateway.snapshot >= progress.snapshot {
			progress.isServed[index], progress.trace.ServedBySite[gateway.site] = true, progress.trace.getAge(now)
			progress.trace.ServedTimes = append(progress.trace.ServedTimes, progress.trace.getAge(now))
		}
	}
}

func (c *Changes) advanceEnds(gateway *gatewayProgress) {
	for dataset, appends := range c.appends {
		for _, next := range appends[gateway.appendCounts[dataset]:] {
			if next.snapshot == 0 || next.snapshot > gateway.snapshot {
				break
			}
			gateway.appendCounts[dataset]++
			gateway.ends[dataset].Store(next.Add[len(next.Add)-1].End)
		}
	}
}

// GetServedEnd returns the key below which a gateway has served a dataset without a gap.
func (c *Changes) GetServedEnd(gateway, dataset int) int64 {
	return c.gateways[gateway].ends[dataset].Load()
}

// GetMaxServed returns the highest snapshot that any gateway has served.
func (c *Changes) GetMaxServed() (number uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, gateway := range c.gateways {
		number = max(number, gateway.snapshot)
	}
	return number
}

// Freeze ends the measurement: a change that is pending, or not yet submitted, stays unfinished.
func (c *Changes) Freeze(now time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isFrozen = true
	for _, progress := range c.measured {
		if progress.trace.Submitted == 0 {
			c.recorder.SubmitChange(progress.Change, now)
		}
	}
}

// Count returns the number of pending changes, and of finished measured ones.
func (c *Changes) Count() (pending, finished int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return len(c.pending), c.finishedCount
}

// ListPending returns the unfinished changes.
func (c *Changes) ListPending() []*scenario.Change {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.Collect(maps.Keys(c.pending))
}
