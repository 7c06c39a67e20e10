package runtimetuner

import (
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"time"
)

const (
	// minContendedCores is the use below which the run queue delay is not worth its system calls.
	minContendedCores = 0.05
	// threadListInterval is the longest time for which a new thread's delay is overlooked.
	threadListInterval = time.Second
)

// Load is the mean number of the process's threads in two states. On an oversubscribed
// machine, one that is saturated may run for only a fifth of the time.
type Load struct {
	Running float64
	// Runnable threads wait for a core. It is zero without Linux's procfs.
	Runnable float64
}

// Demand returns the cores that the process would use.
func (l Load) Demand() float64 { return l.Running + l.Runnable }

// LoadMeter measures the Load of consecutive intervals. It must be closed.
type LoadMeter struct {
	sampledAt time.Time
	cpuTime   time.Duration
	// threads is by the path in procfs, and empty if the previous sample did not read them.
	threads  map[string]*thread
	listedAt time.Time
}

type thread struct {
	statistics *os.File
	queueDelay time.Duration
}

// NewLoadMeter starts the first interval.
func NewLoadMeter() *LoadMeter {
	return &LoadMeter{sampledAt: time.Now(), cpuTime: ReadCPUTime(), threads: map[string]*thread{}}
}

// MeasureLoad ends an interval. The first one of a busy period has no Runnable threads.
func (m *LoadMeter) MeasureLoad() Load {
	now, cpuTime := time.Now(), ReadCPUTime()
	elapsed := float64(now.Sub(m.sampledAt))
	load := Load{Running: float64(cpuTime-m.cpuTime) / elapsed}
	m.sampledAt, m.cpuTime = now, cpuTime
	for _, current := range m.threads {
		load.Runnable += float64(current.readDelayIncrease()) / elapsed
	}
	switch {
	case load.Demand() < minContendedCores:
		m.Close()
	case len(m.threads) == 0 || now.Sub(m.listedAt) >= threadListInterval:
		m.openNewThreads()
		m.listedAt = now
	}
	return load
}

func (m *LoadMeter) openNewThreads() {
	paths, _ := filepath.Glob("/proc/self/task/*")
	for _, path := range paths {
		if m.threads[path] != nil {
			continue
		}
		statistics, err := os.Open(filepath.Join(path, "schedstat"))
		if err == nil {
			m.threads[path] = &thread{statistics: statistics}
			m.threads[path].readDelayIncrease()
		}
	}
}

// Close releases the meter's files.
func (m *LoadMeter) Close() {
	for _, current := range m.threads {
		_ = current.statistics.Close()
	}
	clear(m.threads)
}

// readDelayIncrease returns zero for a thread that has exited.
func (t *thread) readDelayIncrease() time.Duration {
	// The file has three 64-bit numbers.
	var buffer [64]byte
	length, _ := syscall.Pread(int(t.statistics.Fd()), buffer[:], 0)
	var runTime time.Duration
	previous := t.queueDelay
	_, _ = fmt.Sscan(string(buffer[:max(length, 0)]), &runTime, &t.queueDelay)
	return t.queueDelay - previous
}

// ReadCPUTime returns the CPU time that the process has used.
func ReadCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for invalid arguments.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
