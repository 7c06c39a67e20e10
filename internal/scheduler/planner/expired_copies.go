package planner

import (
	"slices"
	"time"

	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	"github.com/fathom-archive/chunksched/internal/scheduler/planner/keyqueue"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// A dead worker's retired copies lose their records, and get new ones when it returns. The state counts a retention from
// the new record, which a worker that is often absent would never complete. This file drops the copies that are known to have had theirs.

// rememberedRetentions is how long a leader remembers a copy whose retention ended while its worker was dead.
const rememberedRetentions = 10

// forgottenCopy names the worker, whose ID changes if it leaves the node list.
type forgottenCopy struct {
	workerName string
	versionID  uint64
}

type recordedCopy struct {
	retiredCopy
	// historyStart is that at the time of the record. It bounds the unknown ReplacedAt of a version outside the catalog.
	historyStart uint64
}

type expiredCopies struct {
	// forgotten holds the copies whose retention had ended when they lost their records, until they have another.
	forgotten map[forgottenCopy]bool
	timers    keyqueue.Timers[forgottenCopy]
	// recorded holds the new records of copies that need no further retention.
	recorded   []recordedCopy
	nextStepAt time.Duration
}

func (c *Collector) rememberExpiredCopy(entry retiredCopy, now time.Duration) {
	key := forgottenCopy{entry.worker.Name(), entry.version.ID()}
	c.expired.forgotten[key] = true
	c.expired.timers.Push(now+rememberedRetentions*c.state.Retention(), key)
}

// trackExpiredCopies must see every commit that changes a record of version: a listing needs a new retention.
func (c *Collector) trackExpiredCopies(version placement.Version, first uint64) {
	// A visible version leaves the catalog only after its retention.
	isOutsideCatalog := version.Dataset().IsZero()
	if !isOutsideCatalog && len(c.expired.forgotten) == 0 {
		return
	}
	for replica := range version.Replicas() {
		key := forgottenCopy{replica.Worker().Name(), version.ID()}
		wasForgotten := c.expired.forgotten[key]
		delete(c.expired.forgotten, key)
		if (isOutsideCatalog || wasForgotten) && replica.State() == placement.Retired && replica.Since() >= first {
			c.expired.recorded = append(c.expired.recorded, recordedCopy{retiredCopy{version, replica.Worker(), replica.Since()}, c.state.HistoryStart()})
		}
	}
}

// mayBeRead reports whether a query may need a copy that has just been recorded.
// Snapshots route a replaced version to every retired copy.
func (c *Collector) mayBeRead(entry recordedCopy, step *Step) bool {
	version := entry.version
	if version.Dataset().IsZero() {
		return step.OldestReadable != 0 && step.OldestReadable < entry.historyStart
	}
	return isRetainedVersion(version, step.ExpiredNumber) || c.isNeededPart(version, step.ExpiredNumber) || c.isInUse(version, step)
}

// PlanExpiredCopies takes an empty step. If it returns true, it has added drops and raised
// step.ExpiredNumber above what holds for other copies, so the step must get no further operation.
func (c *Collector) PlanExpiredCopies(step *Step) bool {
	e, number := &c.expired, c.state.Number()
	for key := range e.timers.PopDue(step.Now) {
		delete(e.forgotten, key)
	}
	if step.Now < e.nextStepAt || len(e.recorded) == 0 || c.state.IsFormerHistoryRetained(step.ExpiredNumber) {
		return false
	}
	e.nextStepAt = step.Now + c.state.Settings().SilenceTimeout()
	e.recorded = slices.DeleteFunc(e.recorded, func(entry recordedCopy) bool {
		replica := entry.findReplica()
		if replica.IsZero() || entry.since <= step.ExpiredNumber {
			return true
		}
		if !step.IsFull() && !c.mayBeRead(entry, step) && c.state.CanDrop(entry.version, replica, number) {
			step.Add(&pb.Operation{Kind: placement.OpDrop, Version: entry.version.ID(), Worker: entry.worker.ID(), Incarnation: entry.worker.Incarnation()})
		}
		return false
	})
	if len(step.Operations) == 0 {
		return false
	}
	step.ExpiredNumber = number
	return true
}
