// Package gauges exports the status of a scheduler and of its cluster as Prometheus gauges.
package gauges

import (
	runtimemetrics "runtime/metrics"
	"slices"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/fathom-archive/chunksched/internal/scheduler/driver"
	"github.com/fathom-archive/chunksched/internal/scheduler/process"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// statusCollector reads the gauges at each scrape. Only the leader exports those
// of the cluster, so that a follower's stale values raise no alert.
type statusCollector struct {
	process              *process.Process
	driver               *driver.Driver
	checkReady           func() error
	countStreams         func() int
	describeOriginOutage func() string
}

// Register adds the gauges to the registry of process.
func Register(
	process *process.Process, driver *driver.Driver, checkReady func() error, countStreams func() int, describeOriginOutage func() string,
) {
	process.Registry.MustRegister(statusCollector{process, driver, checkReady, countStreams, describeOriginOutage})
}

// Describe sends nothing, because the set of metrics varies.
func (statusCollector) Describe(chan<- *prometheus.Desc) {}

func (c statusCollector) Collect(output chan<- prometheus.Metric) {
	emit := func(name, help string, value float64, labels prometheus.Labels) {
		output <- prometheus.MustNewConstMetric(prometheus.NewDesc(process.MetricPrefix+name, help, nil, labels), prometheus.GaugeValue, value)
	}
	status, err := driver.ReadAsLeader(c.driver, func(view driver.View) (*pb.GetStatusResponse, error) { return view.Core.GetStatus(view.Now) })
	view := c.driver.Lock()
	number, appliedAt := view.State.Number(), view.GetAppliedTime()
	quarantinedCount, unverifiedCount := view.Core.CountUnverified()
	view.Unlock()
	emit("scheduler_leader", "1 if this scheduler is the leader.", convertBool(err == nil), nil)
	emit("scheduler_ready", "1 if this scheduler has recovered.", convertBool(c.checkReady() == nil), nil)
	emit("scheduler_applied_number", "Newest commit number that this scheduler has applied.", float64(number), nil)
	if !appliedAt.IsZero() {
		emit("scheduler_applied_timestamp_seconds", "Unix time at which this scheduler began to apply that commit.", float64(appliedAt.UnixMicro())/1e6, nil)
	}
	emit("scheduler_streams", "Streams of workers and gateways on this scheduler.", float64(c.countStreams()), nil)
	usage := c.process.Node.GetStorageUsage()
	emit("log_entries", "Entries in the Raft log.", float64(usage.LogEntryCount), nil)
	emit("log_bytes", "Bytes of the commands in the Raft log, without the overhead and the free pages of its file.", float64(usage.LogBytes), nil)
	emit("checkpoint_bytes", "Size of the newest checkpoint.", float64(usage.CheckpointBytes), nil)
	liveHeap := []runtimemetrics.Sample{{Name: "/gc/heap/live:bytes"}}
	runtimemetrics.Read(liveHeap)
	emit("live_heap_bytes", "Heap that the last garbage collection found reachable.", float64(liveHeap[0].Value.Uint64()), nil)
	if err != nil {
		return
	}
	for _, gauge := range []struct {
		name, help string
		value      float64
	}{
		{"snapshot_number", "Newest commit number.", float64(status.Snapshot)},
		{"watermark_number", "Highest number that a quorum of workers has applied.", float64(status.Watermark)},
		{"watermark_age_seconds", "Time since the first commit above the watermark.", status.WatermarkAgeSeconds},
		{"lagging_workers", "Workers that have left a number unapplied for three heartbeats.", float64(status.LaggingWorkers)},
		{"draining_workers", "Workers that are being drained.", float64(status.DrainingWorkers)},
		{"gateways", "Gateways in contact.", float64(status.Gateways)},
		{"lagging_gateways", "Gateways that have left a number unapplied for three heartbeats.", float64(status.LaggingGateways)},
		{"visible_chunks", "Chunks in the newest snapshot.", float64(status.VisibleChunks)},
		{"chunks_below_floor", "Visible chunks with fewer listed replicas on connected workers than the floor.", float64(status.ChunksBelowFloor)},
		{"unavailable_chunks", "Visible chunks with no listed replica on a connected worker.", float64(status.UnavailableChunks)},
		{"pending_changes", "Changes that have not ended.", float64(status.PendingChanges)},
		{"oldest_change_seconds", "Age of the oldest pending change.", status.OldestChangeSeconds},
		{"capacity_bytes", "Capacity of the workers that are not dead, without the free space of draining or quarantined ones.", float64(status.CapacityBytes)},
		{"used_bytes", "Bytes charged against the capacity of the workers that are not dead.", float64(status.UsedBytes)},
		{"listed_bytes", "Bytes of the listed replicas on workers that are not dead.", float64(status.ListedBytes)},
		{"retired_bytes", "Bytes of the retired whole copies on workers that are not dead.", float64(status.RetiredBytes)},
		{"parts_enabled", "1 once chunks may be served in parts.", convertBool(status.GetParts().GetEnabled())},
		{"part_bytes", "Space of the copies of parts, retained ones included.", float64(status.GetParts().GetUsedBytes())},
		{"split_chunks", "Visible chunks that are read through their parts.", float64(status.GetParts().GetSplitChunks())},
		{"downloads", "Assigned replicas that are not yet confirmed.", float64(status.Downloads)},
		{"mass_failure", "1 if over a third of the fleet is silent, and only last copies are repaired.", convertBool(status.MassFailure)},
		{"restoring", "1 while inventories rebuild the replica records after a recovery.", convertBool(status.Restoring)},
		{"command_version", "Committed version of the state machine's rules.", float64(status.CommandVersion)},
		{"versions_without_root", "Visible versions whose reads cannot be verified yet.", float64(status.VersionsWithoutRoot)},
		{"faulty_workers", "Workers that are quarantined, that gateways cannot reach, whose downloads keep failing, or whose engine was outvoted.", float64(len(status.FaultyWorkers))},
		{"quarantined_workers", "Workers whose copies count toward no floor because of a fault.", float64(quarantinedCount)},
		{"relays", "Gateways in contact that relay.", float64(status.Relays)},
		{"relayed_workers", "Workers that are not dead, and that only relays reach.", float64(status.RelayedWorkers)},
		{"silent_gateways", "Gateways that have stopped reporting.", float64(len(status.SilentGateways))},
		{"origin_failing", "1 while an origin does not answer the leader, or many workers fail to download from it.",
			convertBool(status.OriginProblem != "" || c.describeOriginOutage() != "")},
		{"archive_lag_seconds", "Time since the archive last had every record of the catalog, and no failed request or verification.", status.GetArchive().GetLagSeconds()},
		{"unarchived_records", "Committed records of the catalog that the archive is not known to have.", float64(status.GetArchive().GetUnarchivedRecords())},
		{"wrong_objects", "Visible versions whose object in the origin is missing or wrong.", float64(len(status.WrongObjects))},
		{"unverified_objects", "Objects in the origin that await a scheduler's check.", float64(unverifiedCount)},
		{"repair_remaining_bytes", "Bytes to copy until every visible chunk has its floor.", float64(status.RepairRemainingBytes)},
		{"next_repair_seconds", "Time until the next suspect worker is dead, or 0.", status.NextRepairSeconds},
		{"migrating", "1 from the start of a migration until `migration finish`.", convertBool(status.Migration != nil)},
	} {
		// The alerts keep the last value of a missing series.
		isUnknown := status.CountingChunks && gauge.value == 0 && (gauge.name == "chunks_below_floor" || gauge.name == "unavailable_chunks")
		if !isUnknown {
			emit(gauge.name, gauge.help, gauge.value, nil)
		}
	}
	emitLabelledGauges(status, emit)
}

func emitLabelledGauges(status *pb.GetStatusResponse, emit func(name, help string, value float64, labels prometheus.Labels)) {
	for _, worker := range status.FaultyWorkers {
		emit("faulty_worker", "1 for each worker that faulty_workers counts.", 1, prometheus.Labels{"worker": worker.Name})
	}
	for _, name := range status.SilentGateways {
		emit("silent_gateway", "1 for each gateway that has stopped reporting.", 1, prometheus.Labels{"gateway": name})
	}
	for _, site := range status.Sites {
		labels := prometheus.Labels{"site": site.Name}
		emit("site_workers", "Workers of the site.", float64(site.Workers), labels)
		emit("site_alive_workers", "Alive workers of the site.", float64(site.AliveWorkers), labels)
		emit("site_gateways", "Gateways of the site that are in contact.", float64(site.Gateways), labels)
		emit("site_capacity_bytes", "The site's share of capacity_bytes.", float64(site.CapacityBytes), labels)
		emit("site_listed_bytes", "Bytes of the site's listed replicas.", float64(site.ListedBytes), labels)
	}
	for liveness, count := range map[string]uint32{"alive": status.AliveWorkers, "suspect": status.SuspectWorkers, "dead": status.DeadWorkers} {
		emit("workers", "Workers by liveness.", float64(count), prometheus.Labels{"liveness": liveness})
	}
	for _, name := range []string{"rebalance", "deletions", "downloads"} {
		emit("paused", "1 if the switch is on.", convertBool(slices.Contains(status.Paused, name)), prometheus.Labels{"switch": name})
	}
}

func convertBool(value bool) float64 {
	if value {
		return 1
	}
	return 0
}
