package runtimetuner

import (
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"time"
)

// minContendedCores is the use below which the run queue delay is not worth its system calls.
const minContendedCores = 0.05

// LoadMeter measures the CPU time that the process demands. On an oversubscribed
// machine that is far more than it gets: its one thread is saturated at 0.2 cores.
type LoadMeter struct {
	sampledAt time.Time
	cpuTime   time.Duration
	// queueDelay is zero if the previous sample did not read it.
	queueDelay time.Duration
}

// NewLoadMeter starts the first interval.
func NewLoadMeter() *LoadMeter {
	return &LoadMeter{sampledAt: time.Now(), cpuTime: readCPUTime(), queueDelay: readQueueDelay()}
}

// MeasureLoad returns the mean number of running or runnable threads since the previous call.
func (m *LoadMeter) MeasureLoad() float64 {
	previous := *m
	*m = LoadMeter{sampledAt: time.Now(), cpuTime: readCPUTime()}
	elapsed, demand := float64(m.sampledAt.Sub(previous.sampledAt)), m.cpuTime-previous.cpuTime
	if float64(demand) >= minContendedCores*elapsed {
		m.queueDelay = readQueueDelay()
	}
	if previous.queueDelay > 0 {
		demand += max(m.queueDelay-previous.queueDelay, 0)
	}
	return float64(demand) / elapsed
}

func readCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for invalid arguments.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// readQueueDelay returns the time that the threads have waited for a core, or zero without Linux's procfs.
func readQueueDelay() (total time.Duration) {
	paths, _ := filepath.Glob("/proc/self/task/*/schedstat")
	for _, path := range paths {
		var running, waiting time.Duration
		text, _ := os.ReadFile(path) // A thread that has exited counts as zero.
		_, _ = fmt.Sscan(string(text), &running, &waiting)
		total += waiting
	}
	return total
}
