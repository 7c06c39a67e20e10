package planner

import (
	"cmp"
	"math"
	"time"

	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	"github.com/fathom-archive/chunksched/internal/scheduler/planner/fleet"
	"github.com/fathom-archive/chunksched/internal/scheduler/planner/planning"
	"github.com/fathom-archive/chunksched/internal/scheduler/planner/priority"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// demandQueues holds the versions that wait for a download, by priority.
type demandQueues struct {
	*planning.Context
	fleet *fleet.Fleet
	reads *readRates
	tasks *taskTable

	byReason [priority.Count]demandQueue
	// blockedTask has the lowest getStallRank among the demands that stalled downloads may block. It was last blocked at blockedAt.
	blockedTask *task
	blockedAt   time.Duration
}

// demandQueue holds the versions that wait for a destination: the most read first,
// because the most queries depend on them, then the oldest.
type demandQueue struct {
	demandList
	// counts holds the number of demands of each dataset that has any.
	counts map[placement.Dataset]int
	// resumeIndex is where the next step continues behind the blocked demands, because
	// those there may need other workers.
	resumeIndex int
}

// demand is obsolete unless its task's queuedAs names its queue.
type demand struct {
	task    *task
	dataset placement.Dataset
	// backlog is nil unless the version belongs to an append.
	backlog *appendBacklog
	// holderCheckAt is when serveHeldContents, having found no worker with its bytes, searches again.
	holderCheckAt time.Duration
	// readRate is the version's reported reads per second when it was queued.
	readRate float64
	// batch orders demands by age, and rank orders those of one batch.
	batch, rank uint64
}

func compareDemands(a, b demand) int {
	return cmp.Or(cmp.Compare(b.readRate, a.readRate), cmp.Compare(a.batch, b.batch), cmp.Compare(a.rank, b.rank))
}

func (q *demandQueue) insert(added demand) {
	q.insertSorted(added)
	if q.counts == nil {
		q.counts = map[placement.Dataset]int{}
	}
	q.counts[added.dataset]++
	if added.backlog != nil {
		added.backlog.queuedCount++
	}
}

func (q *demandQueue) countRemoval(removed demand) {
	if removed.backlog != nil {
		removed.backlog.queuedCount--
	}
	if q.counts[removed.dataset]--; q.counts[removed.dataset] == 0 {
		delete(q.counts, removed.dataset)
	}
}

func (q *demandQueues) newDemand(task *task, reason pb.Reason) demand {
	added := demand{task: task, dataset: task.version.Dataset(), readRate: q.reads.getDemandRate(task.version.ID()), batch: q.StepCount}
	if task.change != nil {
		added.backlog = task.change.backlog
	}
	switch {
	case reason == priority.SmallChange && fleet.IsJoining(task.version) && !q.State.HasEngines():
		// No query waits for it. On a full fleet, joins wait for the few workers with space, and would block the parts
		// behind them.
		added.readRate, added.batch = 0, math.MaxUint32+q.StepCount
	case reason == priority.SmallChange:
		// The largest chunks of a burst get the fastest workers.
		added.rank = uint64(math.MaxInt64 - task.version.Size())
	case reason == priority.Appends:
		added.batch, added.rank = added.backlog.getSizeClass(), task.change.change.ID()
	case task.change != nil:
		added.batch = task.change.change.ID()
	default:
		// A version keeps its position when it returns from a backoff or from another queue.
		// The first of a batch gets the newest joiner. In a fixed order, that would always be the
		// same chunk, until all its replicas were on the workers that are most likely to leave.
		added.batch = uint64(task.firstQueuedAt)
		added.rank = uint64(fleet.GetRank(uint32(task.version.ID()) ^ fleet.GetRank(uint32(task.firstQueuedAt.Milliseconds()))))
	}
	return added
}

func (q *demandQueues) enqueue(task *task, reason pb.Reason) {
	if task.version.Phase() != catalog.Pending {
		task.firstQueuedAt = cmp.Or(task.firstQueuedAt, q.Now)
	}
	if task.queuedAs == reason {
		return
	}
	task.queuedAs = priority.None
	// A backoff does not outlast a rise in urgency.
	if q.Now >= task.retryAt || nodeprotocol.Precedes(reason, task.lastQueuedAs) {
		task.queuedAs, task.lastQueuedAs = reason, reason
		q.byReason[reason].insert(q.newDemand(task, reason))
	}
}
