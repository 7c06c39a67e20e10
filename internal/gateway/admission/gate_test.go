package admission

import (
	"context"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func startGate(t *testing.T) *Gate {
	gate, stopped := NewGate(), make(chan error)
	go func() { stopped <- gate.Run(t.Context()) }()
	t.Cleanup(func() { assert.NoError(t, <-stopped) })
	return gate
}

func TestCancellationEndsTheWait(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	_, err := NewGate().Admit(ctx, lightClient, time.Hour)
	assert.ErrorIs(t, err, context.Canceled)
}

func TestBlockedQueriesDoNotLimitAdmission(t *testing.T) {
	const queryCount = 5000
	gate := startGate(t)
	var queries, unadmitted sync.WaitGroup
	unadmitted.Add(queryCount)
	for range queryCount {
		queries.Go(func() {
			_, err := gate.Admit(t.Context(), heavyClient, time.Hour)
			assert.NoError(t, err)
			unadmitted.Done()
			unadmitted.Wait()
		})
	}
	queries.Wait()
}

func TestRunnableQueriesFinishBeforeNewOnesStart(t *testing.T) {
	const queryCount = 5000
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	gate, release := startGate(t), make(chan struct{})
	var queries sync.WaitGroup
	var runningCount, concurrencySum atomic.Int64
	for range queryCount {
		queries.Go(func() {
			<-release
			_, err := gate.Admit(t.Context(), heavyClient, time.Hour)
			assert.NoError(t, err)
			concurrencySum.Add(runningCount.Add(1))
			for range 20 {
				runtime.Gosched()
			}
			runningCount.Add(-1)
		})
	}
	close(release)
	queries.Wait()
	assert.Less(t, concurrencySum.Load()/queryCount, int64(4*queriesPerProcessor), "mean concurrency")
}
