package main

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	costChunkRows       = 65536
	zipfChunkRows       = 4096
	zipfChunksPerWorker = 5
)

// workload is a closed loop of requests for rowCount rows.
type workload struct {
	name        string
	rowCount    int64
	clientCount int
}

var workloads = []workload{{"4KiB", 32, 64}, {"64KiB", 512, 32}, {"8MiB", costChunkRows, 8}, {"64MiB-scan", 8 * costChunkRows, 4}}

func listWorkloadNames() (names []string) {
	for _, current := range workloads {
		names = append(names, current.name)
	}
	return names
}

// compareCost saturates the frontends in alternation, and divides each one's work by its CPU time.
func compareCost(ctx context.Context, o options) error {
	shape := layout{workerCount: 6, chunkCount: 8, rowCount: costChunkRows}
	if o.zipfWorkerCount > 0 {
		shape = layout{workerCount: o.zipfWorkerCount, chunkCount: zipfChunksPerWorker * int64(o.zipfWorkerCount), rowCount: zipfChunkRows, isZipf: true}
		o.workloadNames = []string{workloads[0].name}
	}
	return runTestbed(ctx, o, shape, func(t *testbed) error {
		if o.oldBinary == "" {
			return t.measureWorkloads(ctx, o)
		}
		oldOptions := options{binary: o.oldBinary, schedulerBinary: o.binary, directory: o.directory, skipNginx: true, skipHAProxy: true}
		return runTestbed(ctx, oldOptions, shape, func(old *testbed) error {
			old.frontends[0].name = "old-cluster"
			t.frontends = append(t.frontends, old.frontends[0])
			return t.measureWorkloads(ctx, o)
		})
	})
}

func (t *testbed) measureWorkloads(ctx context.Context, o options) error {
	fmt.Println("workload   frontend     requests/CPU-s: median     worst      best  MB/CPU-s  cores  worker µs/request")
	for _, current := range workloads {
		if !slices.Contains(o.workloadNames, current.name) {
			continue
		}
		if err := t.measureCost(ctx, o, current); err != nil {
			return err
		}
	}
	return nil
}

func (t *testbed) measureCost(ctx context.Context, o options, current workload) error {
	rates, cores := make([][]float64, len(t.frontends)), make([]float64, len(t.frontends))
	workerCosts := make([][]float64, len(t.frontends))
	// Round 0 only fills the connection pools.
	for round := range o.roundCount + 1 {
		for index, target := range t.frontends {
			workerCPUBefore := target.readWorkerCPUSeconds()
			startedAt, cpuBefore := time.Now(), readCPUSeconds(target.pid)
			requestCount, err := t.runClosedLoop(ctx, target, current.rowCount, current.clientCount, o.duration)
			if err != nil {
				return err
			}
			if cpu := readCPUSeconds(target.pid) - cpuBefore; round > 0 {
				rates[index] = append(rates[index], requestCount/cpu)
				cores[index] += cpu / time.Since(startedAt).Seconds() / float64(o.roundCount)
				workerCosts[index] = append(workerCosts[index], (target.readWorkerCPUSeconds()-workerCPUBefore)/requestCount)
			}
		}
	}
	for index, samples := range rates {
		slices.Sort(samples)
		slices.Sort(workerCosts[index])
		median := samples[len(samples)/2]
		fmt.Printf("%-10s %-12s %22.1f  %8.1f  %8.1f  %8.0f  %5.2f  %17.0f\n", current.name, t.frontends[index].name,
			median, samples[0], samples[len(samples)-1], median*float64(current.rowCount*rowSize)/1e6, cores[index], workerCosts[index][len(samples)/2]*1e6)
	}
	return nil
}

func (f *frontend) readWorkerCPUSeconds() (seconds float64) {
	for _, worker := range f.workers {
		seconds += readCPUSeconds(worker.PID())
	}
	return seconds
}

// drawFirstKey returns the start of rowCount rows that touch as few chunks as possible.
func (t *testbed) drawFirstKey(rowCount int64) int64 {
	if rowCount > t.rowCount {
		return 0
	}
	index := rand.N(t.chunkCount)
	if t.isZipf {
		// This inverts the continuous distribution with exponent 1.
		index = int64(math.Pow(float64(t.chunkCount+1), rand.Float64())) - 1
	}
	return index*t.rowCount + rand.N(t.rowCount-rowCount+1)
}

func (t *testbed) runClosedLoop(ctx context.Context, target *frontend, rowCount int64, clientCount int, duration time.Duration) (requestCount float64, err error) {
	var count atomic.Int64
	var clients errgroup.Group
	deadline := time.Now().Add(duration)
	for range clientCount {
		clients.Go(func() error {
			for time.Now().Before(deadline) && ctx.Err() == nil {
				from := t.drawFirstKey(rowCount)
				if err := t.fetchRows(target, from, from+rowCount); err != nil {
					return err
				}
				count.Add(1)
			}
			return nil
		})
	}
	err = cmp.Or(clients.Wait(), ctx.Err())
	return float64(count.Load()), err
}

// readCPUSeconds returns the user and system time of a process's threads.
func readCPUSeconds(pid int) (seconds float64) {
	paths, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/schedstat", pid))
	for _, path := range paths {
		var nanoseconds float64
		text, _ := os.ReadFile(path) // A thread that has exited counts as zero.
		_, _ = fmt.Sscan(string(text), &nanoseconds)
		seconds += nanoseconds / 1e9
	}
	return seconds
}
