package driver

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/fathom-archive/chunksched/internal/scheduler/process"
)

type metrics struct {
	cycleSeconds, timerDelaySeconds                  prometheus.Histogram
	skippedOperations, failedChanges, lostLogRecords prometheus.Counter
}

func newMetrics(owner *process.Process) metrics {
	factory := promauto.With(owner.Registry)
	// From 10 µs to about 10 s, 20% apart.
	buckets := prometheus.ExponentialBuckets(10e-6, 1.2, 77)
	return metrics{
		cycleSeconds: factory.NewHistogram(prometheus.HistogramOpts{
			Name:    process.MetricPrefix + "cycle_seconds",
			Help:    "Wall time that the leader took to plan and to apply a committed cycle, without its replication.",
			Buckets: buckets,
		}),
		timerDelaySeconds: factory.NewHistogram(prometheus.HistogramOpts{
			Name:    process.MetricPrefix + "timer_delay_seconds",
			Help:    "Time by which the leader started a cycle, a barrier or a batch of reports after its deadline.",
			Buckets: buckets,
		}),
		skippedOperations: owner.NewCounter("skipped_operations_total", "Planned operations whose preconditions did not hold when they were applied."),
		failedChanges:     owner.NewCounter("failed_changes_total", "Changes that failed while this scheduler was the leader."),
		lostLogRecords:    owner.NewCounter("lost_log_records_total", "Log records of commits that were discarded because the log's reader was too slow."),
	}
}
