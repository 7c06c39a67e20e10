package schedulercore

import (
	"slices"
	"time"

	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
)

// CheckCanBecomeCopy tells a leader on copied data directories from that of their source. Only
// the directories of v0.3.0 and earlier give one without a recovery, because they name no archive.
func (c *Core) CheckCanBecomeCopy(now time.Duration) error {
	const refusal = "--as-copy needs schedulers that are waiting for a recovery, and these have a leader"
	l := c.leader
	if l == nil {
		return ErrNotLeader
	}
	if !c.wasCreatedWithoutArchive() {
		return catalog.Errorf(catalog.Conflict, refusal+", with the cluster ID %q", c.state.ClusterID())
	}
	if c.state.Catalog().HasNodeReported() || l.hasReportInTerm() {
		return catalog.Errorf(catalog.Conflict, refusal+" to which nodes have reported: check --config; if these are a copy, stop them and their nodes, "+
			"empty their archive and the nodes' data directories, and copy the schedulers' data directories again")
	}
	if remaining := l.startedAt + l.getFenceTimeout() - now; remaining > 0 {
		return catalog.Errorf(catalog.Unavailable, "the leader waits another %s for reports of nodes, which would show that it is no copy", remaining.Round(time.Second))
	}
	return nil
}

func (c *Core) wasCreatedWithoutArchive() bool {
	return !c.state.Catalog().WasCreatedWithParts() && !isTimeOrdered(c.state.ClusterID())
}

func (l *leader) hasReportInTerm() bool {
	for _, tracker := range l.workers.byName {
		if tracker.source != nil {
			return true
		}
	}
	return slices.ContainsFunc(l.gateways.listProcesses(), func(tracker *gatewayTracker) bool { return tracker.hasReported })
}

// recordNodeReport makes later leaders refuse to become a copy. It waits for an archive, because a
// copy of data directories that name one starts without a leader, and does not use CheckCanBecomeCopy.
func (l *leader) recordNodeReport() {
	current := l.state.Catalog()
	if !l.core.wasCreatedWithoutArchive() || current.HasNodeReported() || l.isNodeReportProposed {
		return
	}
	if l.state.CommandVersion() >= 5 && current.ArchiveURL() != "" && !l.state.IsRestoring() && l.hasReportInTerm() {
		l.isNodeReportProposed = true
		l.core.output.Propose(placement.NewEffectCommand(catalog.NewNodeReportEffect()))
	}
}
