package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"regexp"
	"runtime/debug"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/fathom-archive/chunksched/internal/cli/localcluster"
	"github.com/fathom-archive/chunksched/internal/lab/bench/proxy"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

const (
	// workersPerFault makes 5% of the workers faulty.
	workersPerFault = 20
	// chunksPerWorker and zipfExponent are those of scenarios/fleet-1000.yaml. rand.Zipf needs an exponent above 1.
	chunksPerWorker = 3.75
	zipfExponent    = 1.001
	rampStepTime    = 2 * time.Second
	slowFactor      = 10
)

var faultNames = []string{"healthy", "killed", "paused", "slow"}

// fault is injected at the start of a measurement, and undone at its end.
type fault struct {
	inject, undo func(*localcluster.Node) error
}

func (t *testbed) getFault(o options, name string) fault {
	setDelay := func(delay time.Duration) func(*localcluster.Node) error {
		return func(worker *localcluster.Node) error {
			t.links[worker.Name].SetConditions(proxy.Conditions{Delay: delay})
			return nil
		}
	}
	return map[string]fault{
		"healthy": {setDelay(o.workerDelay), setDelay(o.workerDelay)},
		"killed":  {func(worker *localcluster.Node) error { worker.Kill(); return nil }, (*localcluster.Node).Start},
		"paused":  {(*localcluster.Node).Pause, (*localcluster.Node).Resume},
		"slow":    {setDelay(slowFactor * o.workerDelay), setDelay(o.workerDelay)},
	}[name]
}

// compareFaults gives each frontend in turn the same fault on the same workers.
// Loaded at once, the frontends would compete for cores, and so add to each other's tail.
func compareFaults(ctx context.Context, o options) error {
	shape := layout{workerCount: o.workerCount, chunkCount: int64(chunksPerWorker * float64(o.workerCount)), rowCount: 256, hasLinks: true}
	return runTestbed(ctx, o, shape, func(t *testbed) error {
		for _, link := range t.links {
			link.SetConditions(proxy.Conditions{Delay: o.workerDelay})
		}
		for _, target := range t.frontends {
			t.rampLoad(ctx, target, o.rate/16, o.rate)
		}
		fmt.Println("fault    frontend           round  requests  failed  p50-ms  p99-ms  p99.9-ms  extra-reads")
		for round := range o.roundCount {
			for _, name := range o.faultNames {
				faulty := t.drawFaultyWorkers()
				for _, target := range t.frontends {
					if err := t.measureFault(ctx, o, round, name, faulty, target); err != nil {
						return err
					}
				}
			}
		}
		return nil
	})
}

// rampLoad raises the rate in steps, so that a frontend is never short of many connections at once.
func (t *testbed) rampLoad(ctx context.Context, target *frontend, firstRate, lastRate float64) {
	for rate := firstRate; rate < lastRate; rate *= 1.5 {
		t.runOpenLoop(ctx, target, rate, rampStepTime)
	}
	t.runOpenLoop(ctx, target, lastRate, rampStepTime)
}

// drawFaultyWorkers returns a random 5% of the workers that leaves every chunk a healthy replica.
func (t *testbed) drawFaultyWorkers() []*localcluster.Node {
	for {
		var faulty []*localcluster.Node
		isFaulty := map[string]bool{}
		for _, index := range rand.Perm(len(t.workers))[:len(t.workers)/workersPerFault] {
			faulty, isFaulty[t.workers[index].Name] = append(faulty, t.workers[index]), true
		}
		isHealthy := func(replica *pb.ReplicaInfo) bool { return !isFaulty[replica.Worker] }
		if !slices.ContainsFunc(t.chunks, func(chunk *pb.ChunkInfo) bool { return !slices.ContainsFunc(chunk.Replicas, isHealthy) }) {
			return faulty
		}
	}
}

func (t *testbed) measureFault(ctx context.Context, o options, round int, name string, faulty []*localcluster.Node, target *frontend) (err error) {
	current := t.getFault(o, name)
	// This reopens the connections that an earlier fault or an idle timeout has closed.
	t.rampLoad(ctx, target, o.rate/2, o.rate)
	// A collection in this process, which runs the clients and the links, would set every frontend's p99.9.
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	attemptsBefore := target.readAttemptCount()
	for _, worker := range faulty {
		err = errors.Join(err, current.inject(worker))
	}
	result := t.runOpenLoop(ctx, target, o.rate, o.duration)
	if ctx.Err() != nil {
		return ctx.Err()
	}
	count, extraReads := len(result.latencies), "-"
	if target.isGateway {
		extraReads = fmt.Sprintf("%.1f%%", 100*((target.readAttemptCount()-attemptsBefore)/float64(count)-1))
	}
	fmt.Printf("%-8s %-18s %5d  %8d  %6d  %6.1f  %6.1f  %8.1f  %11s\n", name, target.name, round+1, count, result.failureCount,
		result.getQuantile(0.5), result.getQuantile(0.99), result.getQuantile(0.999), extraReads)
	if result.lastFailure != nil {
		fmt.Println("  last failure:", result.lastFailure)
	}
	for _, worker := range faulty {
		err = errors.Join(err, current.undo(worker))
	}
	return err
}

// loadResult includes the latencies of failed requests.
type loadResult struct {
	mutex        sync.Mutex
	latencies    []time.Duration
	failureCount int
	lastFailure  error
}

// getQuantile returns milliseconds.
func (r *loadResult) getQuantile(quantile float64) float64 {
	if len(r.latencies) == 0 {
		return 0
	}
	slices.Sort(r.latencies)
	return r.latencies[int(quantile*float64(len(r.latencies)))].Seconds() * 1e3
}

// runOpenLoop sends Poisson arrivals of 4 KiB requests for Zipf-distributed chunks. Latency counts from the scheduled time.
func (t *testbed) runOpenLoop(ctx context.Context, target *frontend, rate float64, duration time.Duration) *loadResult {
	const rowCount = 32
	var group sync.WaitGroup
	popularity := rand.NewZipf(rand.New(rand.NewPCG(rand.Uint64(), 0)), zipfExponent, 1, uint64(t.chunkCount-1))
	result, startedAt := new(loadResult), time.Now()
	for offset := time.Duration(0); offset < duration && ctx.Err() == nil; offset += time.Duration(rand.ExpFloat64() / rate * 1e9) {
		scheduled, from := startedAt.Add(offset), int64(popularity.Uint64())*t.rowCount+rand.N(t.rowCount-rowCount+1)
		time.Sleep(time.Until(scheduled))
		group.Go(func() {
			err := t.fetchRows(target, from, from+rowCount)
			result.mutex.Lock()
			defer result.mutex.Unlock()
			result.latencies = append(result.latencies, time.Since(scheduled))
			if err != nil {
				result.failureCount, result.lastFailure = result.failureCount+1, err
			}
		})
	}
	group.Wait()
	return result
}

var attemptsPattern = regexp.MustCompile(`(?m)^chunksched_gateway_read_attempts_total\S* (\S+)$`)

// readAttemptCount returns a gateway's requests to workers, or zero if it has no such metric.
func (f *frontend) readAttemptCount() (total float64) {
	response, err := (&http.Client{Timeout: requestTimeout}).Get(f.url + "/metrics")
	if err != nil {
		return 0
	}
	defer response.Body.Close()
	text, _ := io.ReadAll(response.Body)
	for _, match := range attemptsPattern.FindAllSubmatch(text, -1) {
		count, _ := strconv.ParseFloat(string(match[1]), 64)
		total += count
	}
	return total
}
