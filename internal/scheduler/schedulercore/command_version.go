package schedulercore

import (
	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// getCommonCommandVersion returns the newest command version that all three schedulers apply.
func (c *Core) getCommonCommandVersion() uint32 {
	if c.config.GetCommonCommandVersion == nil {
		return catalog.MaxCommandVersion
	}
	return max(c.config.GetCommonCommandVersion(), catalog.BaseCommandVersion)
}

// raiseCommandVersion proposes each version once, because a proposal is lost only together with the term.
func (l *leader) raiseCommandVersion() {
	if current := max(l.state.CommandVersion(), l.proposedCommandVersion); current < catalog.MaxCommandVersion {
		if common := l.core.getCommonCommandVersion(); common > current {
			l.proposedCommandVersion = common
			l.core.output.Propose(&pb.Command{CommandVersion: common})
		}
	}
}
