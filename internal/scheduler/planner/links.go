package planner

import (
	"slices"

	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// A worker that holds a version's bytes links them, which moves none. So such a change,
// like a revert within the retention, proceeds while downloads are paused.

func isLink(source placement.LocalSource) bool { return source.TransferSize == 0 }

func (p *Planner) canLink(version *placement.Version) bool {
	return slices.ContainsFunc(p.state.FindLocalSources(version), isLink)
}

// listUsableLinkHolders returns the usable workers that need no space for a copy of version.
func (p *Planner) listUsableLinkHolders(version *placement.Version) []*placement.Worker {
	return slices.DeleteFunc(p.state.ListLinkHolders(version), func(worker *placement.Worker) bool { return !p.fleet.getNode(worker).entry.isUsable })
}

// fitsWithoutRetiredCopies reports whether the change fits beside the active and reserved replicas, each
// at its full size. Links save only the wait for retired copies to be dropped. A change that grows
// its dataset must leave the headroom too.
func (p *Planner) fitsWithoutRetiredCopies(change *placement.Change) bool {
	space, growth := p.fleet.capacity-p.fleet.activeBytes-p.admission.reservedBytes, change.AddedBytes
	for _, removed := range change.Removes {
		growth -= removed.Size
	}
	return getFootprint(change) <= space && growth*int64(change.Dataset.Replicas) <= max(space-p.getHeadroom(change.IsBulk()), 0)
}

// awaitsCharge reports whether failure is that of a link which gets, or has got, a charge of its own.
// An absent copy may be its base, or free the space, so a later report decides.
func awaitsCharge(entry *download, failure *pb.DownloadFailure, report *pb.WorkerReport) bool {
	version, worker := entry.version, entry.destination.worker
	return failure.GetKind() == pb.FailureKind_FAILURE_KIND_LINK &&
		(!version.IsAssignedLink(worker) || version.CanChargeLink(worker) || len(report.GetAbsent()) > 0)
}

// serveLinks replaces serveDemands while downloads are paused.
func (p *Planner) serveLinks() {
	for _, reason := range changeReasons {
		queue := &p.queues[reason]
		for index := 0; index < len(queue.demands) && p.canContinue(); index++ {
			entry := &queue.demands[index]
			if p.now < entry.linkCheckAt || entry.task.queuedAs != reason {
				continue
			}
			if !p.canLink(entry.task.version) {
				entry.linkCheckAt = p.now + p.settings.HeartbeatInterval
			} else if p.serveDemand(entry.task, reason, 0) == demandEnded {
				entry.task.queuedAs = noReason
			}
		}
	}
}

// placeLink is placeReplica for a pause of downloads. It uses a draining holder if the floor
// needs it, because no other worker can get the bytes.
func (p *Planner) placeLink(task *task, c *replicaSummary, r *request) demandOutcome {
	r.acceptsFailing = len(task.failedOn) == 0
	sources := p.state.FindLocalSources(task.version)
	for _, acceptsDraining := range []bool{false, !r.isExtra} {
		r.acceptsDraining = acceptsDraining
		for _, source := range sources {
			if holder := p.fleet.getNode(source.Worker); isLink(source) && p.canBuildLocally(r, source) {
				quoted := p.fleet.model.quoteLocalBuild(r.reason, holder, task.version.Size, 0)
				p.assign(task, r.reason, &quoted, nil)
				c.incoming = append(c.incoming, source.Worker)
				return demandContinues
			}
		}
	}
	return demandBlocked
}

// dependsOnLinks reports whether only links can give a pending version its replicas.
func (p *Planner) dependsOnLinks(version *placement.Version) bool {
	return p.settings.PauseDownloads && version.Phase == catalog.Pending && p.canLink(version)
}
