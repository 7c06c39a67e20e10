package admission

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/fathom-archive/chunksched/internal/base/ctxtime"
	"github.com/fathom-archive/chunksched/internal/transport/httpserver"
)

var heavyClient, lightClient = httpserver.ParseClient("192.0.2.1:1"), httpserver.ParseClient("192.0.2.2:1")

// The simulated processor needs writeDuration for each write. An answer has one, unless its workload has extraWrites.
const (
	writeDuration = time.Millisecond
	capacity      = int(time.Second / writeDuration)
)

// simulation runs a Gate before one processor, in virtual time.
type simulation struct {
	ctx  context.Context
	gate *Gate
	// processor has an element while it is busy.
	processor chan struct{}
	// A test adds to runnableCount to simulate other work of the process.
	runnableCount, runningCount atomic.Int64
	queryTimeout                atomic.Int64
	// awaitProcessor, unless nil, delays each sample of the gate.
	awaitProcessor atomic.Pointer[func()]
	// No worker answers before outageEnd.
	outageEnd time.Time
	queries   sync.WaitGroup
}

// defaultQueueTimeout is that of package gateway.
const defaultQueueTimeout = 15 * time.Second

func runSimulation(t *testing.T, test func(*testing.T, *simulation)) {
	runSimulationWithTimeout(t, defaultQueueTimeout, test)
}

func runSimulationWithTimeout(t *testing.T, queueTimeout time.Duration, test func(*testing.T, *simulation)) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		s := &simulation{ctx: ctx, gate: NewGate(1, queueTimeout), processor: make(chan struct{}, 1)}
		defer s.queries.Wait()
		defer cancel()
		s.queryTimeout.Store(int64(time.Minute))
		s.gate.countRunnable = func() int {
			if awaitProcessor := s.awaitProcessor.Load(); awaitProcessor != nil {
				(*awaitProcessor)()
			}
			return int(s.runnableCount.Load())
		}
		go s.gate.Run(ctx, func() time.Duration { return time.Duration(s.queryTimeout.Load()) })
		test(t, s)
	})
}

// starveGate makes the gate's own goroutine wait as those of queries do, in a process that uses cpuShare of a
// processor. It precedes the first query.
func (s *simulation) starveGate(cpuShare float64, awaitProcessor func()) {
	startedAt := time.Now()
	s.gate.readCPUTime = func() time.Duration { return time.Duration(cpuShare * float64(time.Since(startedAt))) }
	s.awaitProcessor.Store(&awaitProcessor)
}

// workload describes a kind of query, and records its results.
type workload struct {
	client        httpserver.Client
	class         Class
	workerLatency time.Duration
	extraWrites   int
	// failsBeforeAnswer ends the query after the CPU time of its first write.
	failsBeforeAnswer bool
	// clientPause is the duration of a further, last write, which takes no CPU time.
	clientPause time.Duration
	// clientTimeout, unless it is zero, limits the wait for admission.
	clientTimeout time.Duration
	// isPredictedBlocked is the result of IsBlocked.
	isPredictedBlocked bool

	mutex sync.Mutex
	// waits belong to admitted queries.
	waits, refusalWaits []time.Duration
	refusalCount        atomic.Int64
}

func (w *workload) IsBlocked() bool { return w.isPredictedBlocked }

// sendLoad returns after duration, when queries may still be running.
func (s *simulation) sendLoad(w *workload, perSecond int, duration time.Duration) {
	for range perSecond * int(duration) / int(time.Second) {
		s.sendBurst(w, 1)
		time.Sleep(time.Second / time.Duration(perSecond))
	}
}

func (s *simulation) startLoad(w *workload, perSecond int, duration time.Duration) {
	s.queries.Go(func() { s.sendLoad(w, perSecond, duration) })
}

func (s *simulation) sendBurst(w *workload, queryCount int) {
	for range queryCount {
		s.queries.Go(func() { s.runQuery(w, w.client) })
	}
}

func (s *simulation) runQuery(w *workload, client httpserver.Client) {
	slot := Slot{Target: w}
	if err := s.acquireSlot(w, client, &slot); err != nil {
		return
	}
	defer slot.Release()
	s.runningCount.Add(1)
	defer s.runningCount.Add(-1)
	s.pauseQuery(max(w.workerLatency, time.Until(s.outageEnd)))
	for index := range 1 + w.extraWrites {
		s.useProcessor(w.class)
		if w.failsBeforeAnswer {
			return
		}
		if index == 0 {
			slot.RecordProgress()
		}
		slot.StartWrite()
		slot.RecordWrite(1)
	}
	if w.clientPause > 0 {
		slot.StartWrite()
		s.pauseQuery(w.clientPause)
		slot.RecordWrite(1)
	}
}

// pauseQuery creates no expired timer: concurrent ones crash the race detector in a synctest bubble (Go 1.26).
func (s *simulation) pauseQuery(duration time.Duration) {
	if duration > 0 {
		ctxtime.Sleep(s.ctx, duration)
	}
}

func (s *simulation) acquireSlot(w *workload, client httpserver.Client, slot *Slot) error {
	ctx, startedAt := s.ctx, time.Now()
	if w.clientTimeout > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, w.clientTimeout)
		defer cancel()
	}
	err := s.gate.Acquire(ctx, slot, w.class, client)
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if err == nil {
		w.waits = append(w.waits, time.Since(startedAt))
	} else if errors.Is(err, ErrOverloaded) {
		w.refusalWaits = append(w.refusalWaits, time.Since(startedAt))
		w.refusalCount.Add(1)
	}
	return err
}

func (s *simulation) useProcessor(class Class) {
	if class == ClassLarge {
		// The yield in Slot.RecordWrite takes no virtual time.
		s.gate.yieldingCount.Add(1)
		defer s.gate.yieldingCount.Add(-1)
	}
	s.runnableCount.Add(1)
	s.processor <- struct{}{}
	s.runnableCount.Add(-1)
	time.Sleep(writeDuration)
	<-s.processor
}

// getWaiterCount omits the refused queries that Gate.QueueLength counts.
func (s *simulation) getWaiterCount() int {
	s.gate.mutex.Lock()
	defer s.gate.mutex.Unlock()
	return s.gate.limiters[ClassSmall].queue.length
}
