package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"sync"
	"time"

	"github.com/fathom-archive/chunksched/internal/transport/httpcodec"

	"golang.org/x/sync/errgroup"
)

const (
	busyConnectionCount = 9000
	capacityDuration    = 2 * time.Second
	// After an overload, the load is recoveryLoadFactor times the capacity for recoveryDuration.
	// The gateway has recovered once every later query succeeds within recoveredLatency.
	recoveryLoadFactor = 0.5
	recoveryDuration   = 4 * time.Second
	recoveredLatency   = 250 * time.Millisecond
)

// goodputRecord has the latencies of the queries that succeeded before endsAt.
type goodputRecord struct {
	loadResult
	endsAt       time.Time
	duration     time.Duration
	refusalCount int
	recoveryTime time.Duration
	wrongAnswer  error
}

func newGoodputRecord(duration time.Duration) *goodputRecord {
	return &goodputRecord{endsAt: time.Now().Add(duration), duration: duration}
}

func (r *goodputRecord) getGoodput() float64 { return float64(len(r.latencies)) / r.duration.Seconds() }

func (r *goodputRecord) recordQuery(scheduled time.Time, err error) {
	now := time.Now()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	switch {
	case errors.Is(err, errWrongBytes):
		r.wrongAnswer = err
	case errors.Is(err, errRefused):
		r.refusalCount++
	case err != nil:
		r.failureCount++
	case now.Before(r.endsAt):
		r.latencies = append(r.latencies, now.Sub(scheduled))
	}
	if err != nil || now.Sub(scheduled) > recoveredLatency {
		r.recoveryTime = max(r.recoveryTime, scheduled.Sub(r.endsAt))
	}
}

// compareOverload measures each gateway's capacity, and then its goodput above that.
func compareOverload(ctx context.Context, o options) error {
	o.skipNginx, o.skipHAProxy = true, true
	return runTestbed(ctx, o, layout{workerCount: 6, chunkCount: 8, rowCount: costChunkRows}, func(t *testbed) error {
		fmt.Println("answer gateway     load  capacity goodput share p99-ms refused unanswered recovery-s")
		for _, current := range []workload{{"1KiB", 8, 64}, {"8MiB", costChunkRows, 8}} {
			for _, target := range t.frontends {
				if err := t.measureOverload(ctx, o, current, target); err != nil {
					return err
				}
			}
		}
		return nil
	})
}

func (t *testbed) measureOverload(ctx context.Context, o options, current workload, target *frontend) error {
	// The factor 0 stands for busyConnectionCount closed loops.
	for _, factor := range []float64{1.5, 3, 0} {
		client := t.newOverloadClient(target, o.clientTimeout)
		client.runClosedLoops(ctx, current.rowCount, current.clientCount, time.Second)
		capacity := client.runClosedLoops(ctx, current.rowCount, current.clientCount, capacityDuration).getGoodput()
		if capacity == 0 {
			return fmt.Errorf("%s answers no query of %s", target.name, current.name)
		}
		var record *goodputRecord
		load := fmt.Sprint(factor, "x")
		if factor == 0 {
			load = fmt.Sprint(busyConnectionCount, "c")
			record = client.runClosedLoops(ctx, current.rowCount, busyConnectionCount, o.duration)
		} else {
			record = client.runOverload(ctx, current.rowCount, capacity, factor, o.duration)
		}
		client.closeConnections()
		if err := errors.Join(record.wrongAnswer, ctx.Err()); err != nil {
			return err
		}
		fmt.Printf("%-6s %-11s %-5s %8.0f %7.0f %4.0f%% %6.0f %7d %10d %10.1f\n", current.name, target.name, load, capacity, record.getGoodput(),
			100*record.getGoodput()/capacity, record.getQuantile(0.99), record.refusalCount, record.failureCount, record.recoveryTime.Seconds())
	}
	return nil
}

func (c *overloadClient) runClosedLoops(ctx context.Context, rowCount int64, loopCount int, duration time.Duration) *goodputRecord {
	record := newGoodputRecord(duration)
	var loops sync.WaitGroup
	for range loopCount {
		loops.Go(func() {
			for time.Now().Before(record.endsAt) && ctx.Err() == nil {
				scheduled := time.Now()
				record.recordQuery(scheduled, c.fetchRows(rowCount, scheduled))
			}
		})
	}
	loops.Wait()
	return record
}

// runOverload sends Poisson arrivals at factor times the capacity for duration, and then at the rate of the recovery.
func (c *overloadClient) runOverload(ctx context.Context, rowCount int64, capacity, factor float64, duration time.Duration) *goodputRecord {
	errNoConnection := fmt.Errorf("all %d connections are busy", maxOverloadConnections)
	record := newGoodputRecord(duration)
	var queries errgroup.Group
	queries.SetLimit(maxOverloadConnections)
	next := time.Now()
	for next.Before(record.endsAt.Add(recoveryDuration)) && ctx.Err() == nil {
		scheduled := next
		time.Sleep(time.Until(scheduled))
		hasStarted := queries.TryGo(func() error {
			record.recordQuery(scheduled, c.fetchRows(rowCount, scheduled))
			return nil
		})
		if !hasStarted {
			record.recordQuery(scheduled, errNoConnection)
		}
		if scheduled.After(record.endsAt) {
			factor = recoveryLoadFactor
		}
		next = next.Add(time.Duration(rand.ExpFloat64() / (factor * capacity) * float64(time.Second)))
	}
	_ = queries.Wait() // No query returns an error.
	return record
}

// maxOverloadConnections is below half of Linux's ephemeral ports, from where on each connect searches long.
const maxOverloadConnections = 12000

// overloadClient has its own connections, beyond maxClientConnections.
type overloadClient struct {
	connectionPool
	testbed *testbed
	timeout time.Duration
}

func (t *testbed) newOverloadClient(target *frontend, timeout time.Duration) *overloadClient {
	return &overloadClient{connectionPool: connectionPool{address: target.pool.address}, testbed: t, timeout: timeout}
}

// fetchRows reads and verifies rowCount random rows.
func (c *overloadClient) fetchRows(rowCount int64, scheduled time.Time) error {
	from := c.testbed.drawFirstKey(rowCount)
	to := from + rowCount
	request := httpcodec.Request{Method: http.MethodGet, URI: formatRowsPath(from, to)}
	return c.verifyAnswer(&request, c.testbed.content[from*rowSize:to*rowSize], scheduled.Add(c.timeout))
}
