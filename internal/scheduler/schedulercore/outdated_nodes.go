package schedulercore

import (
	"time"

	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	"github.com/fathom-archive/chunksched/internal/scheduler/planner"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// This file refuses the nodes of earlier releases. Up to a third of the workers can be among them, and they still
// serve their copies, so their death would start a needless mass repair. Each refusal therefore keeps a worker
// suspect. After repair_delay it is drained as if it had asked to leave, which its first report after the
// upgrade undoes.

// refuseOutdatedNode returns the refusal, and reports a worker of this cluster to the leader.
func (c *Core) refuseOutdatedNode(name string, isGateway bool, hello *pb.Hello, now time.Duration) error {
	const refusal = "%s %q runs an earlier release than the schedulers: upgrade it %s, and keep its data directory"
	if isGateway {
		return catalog.Errorf(catalog.Conflict, refusal, "gateway", name, "before its lease ends")
	}
	if !c.namesOtherCluster(hello) && !hello.GetHasNoChunks() && !c.state.WorkerByName(name).IsZero() {
		c.forwarder.outdatedWorkers = append(c.forwarder.outdatedWorkers, name)
		c.accountReport(len(name), false, now)
	}
	return catalog.Errorf(catalog.Conflict, refusal, "worker", name, "before its copies are replaced")
}

// mayBeRefused reports whether the worker has not registered since its upgrade.
func mayBeRefused(worker placement.Worker) bool {
	return worker.Spec().GetFeatureLevel() < nodeprotocol.FeatureLevel
}

// observeOutdatedWorker restarts the repair_delay of a suspect worker, until its copies are replaced.
func (l *leader) observeOutdatedWorker(name string, now time.Duration) {
	tracker := l.workers.byName[name]
	if tracker == nil || tracker.Verdict() != placement.Suspect || !mayBeRefused(tracker.worker) {
		return
	}
	if counts := tracker.worker.Usage().Count; counts[placement.Listed]+counts[placement.Confirmed] > 0 {
		tracker.isRefused = true
		l.liveness.RestartSilence(tracker.Tracker, now-l.settings.SilenceTimeout())
		l.workers.markChanged(tracker)
	}
}

// isOutdated reports whether the worker is suspect because it is refused.
func (t *workerTracker) isOutdated() bool {
	return t.isRefused && t.Verdict() == placement.Suspect && mayBeRefused(t.worker)
}

func (l *leader) addOutdatedDrain(step *planner.Step, tracker *workerTracker) {
	worker := tracker.worker
	if tracker.isOutdated() && !worker.IsDraining() && worker.SuspectDuration() >= l.settings.RepairDelay {
		step.Add(&pb.Operation{Kind: placement.OpDrainWorker, Worker: worker.ID()})
	}
}

func (l *leader) explainRefusal(worker placement.Worker) string {
	if !l.workers.byName[worker.Name()].isOutdated() {
		return ""
	}
	return "it runs an earlier release than the schedulers, which refuse it: upgrade it"
}
