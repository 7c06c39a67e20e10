package schedulercore

import (
	"time"

	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
)

// usageClosingPeriod bounds the usage that a recovery from the archive alone loses. It counts in committed time.
const usageClosingPeriod = 5 * time.Minute

// closeDueUsage proposes at most one command for each periodic barrier. It adds nothing to the backlog of a failing archive.
func (l *leader) closeDueUsage() {
	if l.archive.failure != nil {
		return
	}
	if period := l.state.Elapsed().Truncate(usageClosingPeriod); period > l.usagePeriod && len(l.usageCommands) == 0 {
		l.usagePeriod, l.usageCommands = period, l.state.BuildUsageCommands(func(placement.Worker) bool { return true })
	}
	if len(l.usageCommands) > 0 {
		l.core.output.Propose(l.usageCommands[0])
		l.usageCommands = l.usageCommands[1:]
	}
}
