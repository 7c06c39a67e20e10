package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"regexp"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/fathom-archive/chunksched/internal/bench/proxy"
	"github.com/fathom-archive/chunksched/internal/localcluster"
)

const (
	faultWorkerCount = 40
	// faultyCount is 5% of the workers, and leaves every chunk a healthy replica.
	faultyCount = 2
	// recoveryTime exceeds nginx's fail_timeout, so that every fault finds all workers in use.
	recoveryTime = 11 * time.Second
	slowFactor   = 10
)

// fault is injected at the start of a measurement, and undone at its end.
type fault struct {
	name         string
	inject, undo func(*localcluster.Node) error
}

func (t *testbed) listFaults(o options) []fault {
	setDelay := func(delay time.Duration) func(*localcluster.Node) error {
		return func(worker *localcluster.Node) error {
			t.links[worker.Name].SetConditions(proxy.Conditions{Delay: delay})
			return nil
		}
	}
	return []fault{
		{"healthy", setDelay(o.workerDelay), setDelay(o.workerDelay)},
		{"killed", func(worker *localcluster.Node) error { worker.Kill(); return nil }, (*localcluster.Node).Start},
		{"paused", (*localcluster.Node).Pause, (*localcluster.Node).Resume},
		{"slow", setDelay(slowFactor * o.workerDelay), setDelay(o.workerDelay)},
	}
}

// compareFaults loads all frontends at once, so that they meet the same faults and the same noise.
func compareFaults(ctx context.Context, o options) error {
	return runTestbed(ctx, o, layout{workerCount: faultWorkerCount, chunkCount: 80, rowCount: 1024, hasLinks: true}, func(t *testbed) error {
		for _, link := range t.links {
			link.SetConditions(proxy.Conditions{Delay: o.workerDelay})
		}
		// At the full rate from the start, HAProxy's handshakes time out and it never recovers.
		for divisor := 32.0; divisor > 1; divisor /= 2 {
			t.runOpenLoop(ctx, o.rate/divisor, 2*time.Second)
		}
		fmt.Println("fault    frontend     round  requests  failed  p50-ms  p99-ms  p99.9-ms  extra-reads")
		for round := range o.roundCount {
			for _, current := range t.listFaults(o) {
				t.runOpenLoop(ctx, o.rate, recoveryTime)
				if err := t.measureFault(ctx, o, round, current); err != nil {
					return err
				}
			}
		}
		return nil
	})
}

func (t *testbed) measureFault(ctx context.Context, o options, round int, current fault) (err error) {
	attemptsBefore := map[string]float64{}
	for _, target := range t.frontends {
		attemptsBefore[target.name] = target.readAttemptCount()
	}
	faulty := rand.Perm(len(t.workers))[:faultyCount]
	for _, index := range faulty {
		err = errors.Join(err, current.inject(t.workers[index]))
	}
	results := t.runOpenLoop(ctx, o.rate, o.duration)
	if ctx.Err() != nil {
		return ctx.Err()
	}
	for index, result := range results {
		target, count, extraReads := t.frontends[index], len(result.latencies), "-"
		if target.isGateway {
			extraReads = fmt.Sprintf("%.1f%%", 100*((target.readAttemptCount()-attemptsBefore[target.name])/float64(count)-1))
		}
		fmt.Printf("%-8s %-12s %5d  %8d  %6d  %6.1f  %6.1f  %8.1f  %11s\n", current.name, target.name, round+1, count, result.failureCount,
			result.getQuantile(0.5), result.getQuantile(0.99), result.getQuantile(0.999), extraReads)
		if result.lastFailure != nil {
			fmt.Println("  last failure:", result.lastFailure)
		}
	}
	for _, index := range faulty {
		err = errors.Join(err, current.undo(t.workers[index]))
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

// runOpenLoop sends Poisson arrivals of 4 KiB requests to each frontend. Latency counts from the scheduled time.
func (t *testbed) runOpenLoop(ctx context.Context, rate float64, duration time.Duration) []*loadResult {
	const rowCount = 32
	var group sync.WaitGroup
	results := make([]*loadResult, len(t.frontends))
	for index, target := range t.frontends {
		result := new(loadResult)
		results[index] = result
		sendRequest := func(scheduled time.Time) {
			from := t.drawFirstKey(rowCount)
			err := t.fetchRows(ctx, target, from, from+rowCount)
			result.mutex.Lock()
			defer result.mutex.Unlock()
			if result.latencies = append(result.latencies, time.Since(scheduled)); err != nil {
				result.failureCount, result.lastFailure = result.failureCount+1, err
			}
		}
		group.Go(func() {
			startedAt := time.Now()
			for offset := time.Duration(0); offset < duration && ctx.Err() == nil; offset += time.Duration(rand.ExpFloat64() / rate * 1e9) {
				scheduled := startedAt.Add(offset)
				time.Sleep(time.Until(scheduled))
				group.Go(func() { sendRequest(scheduled) })
			}
		})
	}
	group.Wait()
	return results
}

var attemptsPattern = regexp.MustCompile(`(?m)^chunksched_gateway_read_attempts_total\S* (\S+)$`)

// readAttemptCount returns a gateway's requests to workers, or zero if it has no such metric.
func (f *frontend) readAttemptCount() (total float64) {
	response, err := f.client.Get(f.url + "/metrics")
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
