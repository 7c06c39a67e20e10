package schedulercore

import (
	"time"

	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
)

// getFenceTimeout is how long a read of the archive's head, or a worker's report, shows that no recovery has published.
func (l *leader) getFenceTimeout() time.Duration { return l.settings.SilenceTimeout() }

// getRoster returns the names of the workers of which a majority is counted.
func (l *leader) getRoster() (names []string) {
	for worker := range l.state.Workers() {
		if worker.Liveness != placement.Dead {
			names = append(names, worker.Name)
		}
	}
	return names
}

func countNames(names []string, isCounted func(name string) bool) (count int) {
	for _, name := range names {
		if isCounted(name) {
			count++
		}
	}
	return count
}
