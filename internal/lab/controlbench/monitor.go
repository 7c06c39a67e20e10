package controlbench

import (
	"context"
	"io/fs"
	"maps"
	"net/http"
	"path/filepath"
	"sync"
	"time"

	dto "github.com/prometheus/client_model/go"
	"github.com/prometheus/procfs"

	"github.com/fathom-archive/chunksched/internal/cli/localcluster"
	"github.com/fathom-archive/chunksched/internal/lab/bench/measure"
)

const (
	// scrapeInterval is below the default cycle, so that nearly every commit is seen.
	scrapeInterval = 400 * time.Millisecond
	scrapeTimeout  = 30 * time.Second
)

// scrape is one reading of a scheduler's metrics.
type scrape map[string]*dto.MetricFamily

func (s scrape) getMetric(name string) *dto.Metric { return append(s[name].GetMetric(), nil)[0] }

// getValue returns a gauge or a counter, or zero if it is missing.
func (s scrape) getValue(name string) float64 {
	return s.getMetric(name).GetGauge().GetValue() + s.getMetric(name).GetCounter().GetValue()
}

// sumGauges adds a gauge's values for all labels.
func (s scrape) sumGauges(name string) (sum float64) {
	for _, metric := range s[name].GetMetric() {
		sum += metric.GetGauge().GetValue()
	}
	return sum
}

// observations is what the leader, whichever scheduler it was, did during one phase.
type observations struct {
	cpuSeconds, coveredSeconds float64
	peakResidentBytes          float64
	checkpointCount            int
	cycles, timerDelays        []float64
	commitTimes                map[uint64]time.Time
}

// monitor scrapes the schedulers.
type monitor struct {
	mutex   sync.Mutex
	current observations
	// leader and leaderScrape are from the newest scrape of a leader.
	leader       *localcluster.Node
	leaderScrape scrape
}

func (m *monitor) followScheduler(ctx context.Context, scheduler *localcluster.Node) {
	client := &http.Client{Transport: new(http.Transport), Timeout: scrapeTimeout}
	defer client.CloseIdleConnections()
	var previous scrape
	var previousAt time.Time
	for sleep(ctx, scrapeInterval) == nil {
		current, err := measure.FetchMetrics(ctx, client, scheduler.MetricsURL())
		if err == nil && previous != nil && scrape(current).getValue("chunksched_scheduler_leader") == 1 {
			m.recordLeader(scheduler, current, previous, time.Since(previousAt))
		}
		previous, previousAt = current, time.Now()
	}
}

func (m *monitor) recordLeader(scheduler *localcluster.Node, current, previous scrape, elapsed time.Duration) {
	getIncrease := func(name string) float64 { return current.getValue(name) - previous.getValue(name) }
	getSamples := func(name string) []float64 {
		return measure.SubtractHistograms(current.getMetric(name).GetHistogram(), previous.getMetric(name).GetHistogram())
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.leader, m.leaderScrape = scheduler, current
	o := &m.current
	o.cpuSeconds += getIncrease("process_cpu_seconds_total")
	o.coveredSeconds += elapsed.Seconds()
	o.peakResidentBytes = max(o.peakResidentBytes, current.getValue("process_resident_memory_bytes"))
	o.checkpointCount += int(getIncrease("chunksched_checkpoints_total"))
	o.cycles = append(o.cycles, getSamples("chunksched_cycle_seconds")...)
	o.timerDelays = append(o.timerDelays, getSamples("chunksched_timer_delay_seconds")...)
	if getIncrease("chunksched_scheduler_applied_number") > 0 && o.commitTimes != nil {
		appliedAt := time.UnixMicro(int64(current.getValue("chunksched_scheduler_applied_timestamp_seconds") * 1e6))
		o.commitTimes[uint64(current.getValue("chunksched_scheduler_applied_number"))] = appliedAt
	}
}

// takeObservations returns those since the previous call.
func (m *monitor) takeObservations() observations {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	taken := m.current
	m.current = observations{commitTimes: map[uint64]time.Time{}}
	return taken
}

// takeSample returns false before the first scrape of a leader.
func (m *monitor) takeSample() (Sample, bool) {
	m.mutex.Lock()
	leader, metrics := m.leader, maps.Clone(m.leaderScrape)
	m.mutex.Unlock()
	if leader == nil {
		return Sample{}, false
	}
	getInteger := func(name string) int64 { return int64(metrics.getValue(name)) }
	return Sample{
		Leader: leader.Name, ResidentBytes: getInteger("process_resident_memory_bytes"), HeapGoalBytes: getInteger("go_memstats_next_gc_bytes"),
		MappedFileBytes: int64(readProcessStatus(leader.PID()).RssFile), LiveHeapBytes: getInteger("chunksched_live_heap_bytes"),
		LogEntries: getInteger("chunksched_log_entries"), LogBytes: getInteger("chunksched_log_bytes"), CheckpointBytes: getInteger("chunksched_checkpoint_bytes"),
		Workers:    int64(metrics.sumGauges("chunksched_workers")),
		Goroutines: getInteger("go_goroutines"), OpenFiles: getInteger("process_open_fds"), Streams: getInteger("chunksched_scheduler_streams"),
		DirectoryBytes: measureDirectory(leader.DataDirectory), Checkpoints: getInteger("chunksched_checkpoints_total"),
		VisibleChunks: getInteger("chunksched_visible_chunks"), PendingChanges: getInteger("chunksched_pending_changes"),
		ChunksBelowFloor: getInteger("chunksched_chunks_below_floor"), Downloads: getInteger("chunksched_downloads"), LoadAverage: readLoadAverage(),
	}, true
}

// measureDirectory skips the files that a compaction removes meanwhile.
func measureDirectory(directory string) (byteCount int64) {
	_ = filepath.WalkDir(directory, func(_ string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			if info, err := entry.Info(); err == nil {
				byteCount += info.Size()
			}
		}
		return nil
	})
	return byteCount
}

// readLoadAverage returns zero on a system without /proc.
func readLoadAverage() float64 {
	if system, err := procfs.NewDefaultFS(); err == nil {
		if load, err := system.LoadAvg(); err == nil {
			return load.Load1
		}
	}
	return 0
}

// readProcessStatus returns the zero value on a system without /proc.
func readProcessStatus(pid int) procfs.ProcStatus {
	if process, err := procfs.NewProc(pid); err == nil {
		if status, err := process.NewStatus(); err == nil {
			return status
		}
	}
	return procfs.ProcStatus{}
}
