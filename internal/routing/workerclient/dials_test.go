package workerclient

import (
	"errors"
	"math/rand/v2"
	"net"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/fathom-archive/chunksched/internal/transport/socket"
)

const roundTrip = 5 * time.Millisecond

var errRefused = errors.New("connection refused")

// simulatedPool dials in virtual time, without a network.
type simulatedPool struct {
	*Pool
	t         *testing.T
	roundTrip time.Duration
	dialCount atomic.Int64
	isDown    atomic.Bool
}

func runSimulatedPool(t *testing.T, run func(*testing.T, *simulatedPool)) {
	synctest.Test(t, func(t *testing.T) {
		p := &simulatedPool{t: t, roundTrip: roundTrip}
		p.Pool = NewPool(4096, func(Target) (*Connection, error) {
			p.dialCount.Add(1)
			if time.Sleep(2 * p.roundTrip); p.isDown.Load() {
				return nil, errRefused
			}
			plain, _ := net.Pipe()
			return &Connection{socket: countingSocket{Conn: socket.Wrap(plain)}, handshakeDuration: p.roundTrip, roundTrip: p.roundTrip}, nil
		})
		defer p.Close()
		run(t, p)
		time.Sleep(time.Second) // Dials outlive their waiters.
	})
}

func newTarget(index int) Target {
	return Target{Name: strconv.Itoa(index), Address: strconv.Itoa(index)}
}

// runExchanges starts count exchanges in random order, and returns the wait of each by rank.
func (p *simulatedPool) runExchanges(count, workerCount int, duration time.Duration) []time.Duration {
	waits, startedAt := make([]time.Duration, count), time.Now()
	var exchanges sync.WaitGroup
	for _, rank := range rand.Perm(count) {
		exchanges.Go(func() {
			connection, err := p.Acquire(p.t.Context(), newTarget(rank%workerCount), time.Duration(rank))
			if waits[rank] = time.Since(startedAt); assert.NoError(p.t, err) {
				time.Sleep(duration)
				p.releaseConnection(connection, true)
			}
		})
	}
	exchanges.Wait()
	return waits
}

func TestOldestQueryGetsAConnectionFirst(t *testing.T) {
	runSimulatedPool(t, func(t *testing.T, p *simulatedPool) {
		assert.True(t, slices.IsSorted(p.runExchanges(200, 1, roundTrip)))
	})
}

func TestBacklogOfShortExchangesReusesConnections(t *testing.T) {
	runSimulatedPool(t, func(t *testing.T, p *simulatedPool) {
		const workerCount, exchangesPerWorker = 100, 20
		waits := p.runExchanges(workerCount*exchangesPerWorker, workerCount, roundTrip)
		assert.Less(t, p.dialCount.Load(), int64(2*workerCount))
		assert.Less(t, slices.Max(waits), (2+exchangesPerWorker)*roundTrip)
		assert.True(t, p.IsDialBudgetLow())
		time.Sleep(dialBurst * dialInterval)
		p.runExchanges(1, 1, roundTrip)
		assert.False(t, p.IsDialBudgetLow())
	})
}

func TestLongExchangesAreNotLimitedByTheBudget(t *testing.T) {
	runSimulatedPool(t, func(t *testing.T, p *simulatedPool) {
		assert.Less(t, slices.Max(p.runExchanges(2000, 100, time.Minute)), 2*minLongExchange)
	})
}

func TestSlowClientsDoNotDelayShortExchanges(t *testing.T) {
	runSimulatedPool(t, func(t *testing.T, p *simulatedPool) {
		const workerCount = 10
		var slowClients sync.WaitGroup
		defer slowClients.Wait()
		var waits []time.Duration
		for startedAt := time.Now(); time.Since(startedAt) < 5*time.Second; time.Sleep(dialInterval) {
			slowClients.Go(func() { p.runExchanges(workerCount, workerCount, time.Minute) })
			waits = append(waits, slices.Max(p.runExchanges(workerCount, workerCount, roundTrip)))
		}
		assert.LessOrEqual(t, slices.Max(waits), redialInterval)
	})
}

func TestDistantWorkersAreNotLimitedByTheBudget(t *testing.T) {
	runSimulatedPool(t, func(t *testing.T, p *simulatedPool) {
		p.roundTrip = 80 * time.Millisecond
		assert.Less(t, slices.Max(p.runExchanges(4000, 100, p.roundTrip)), 15*p.roundTrip, "one connection each would take 40 round trips")
	})
}

func TestConnectionsToADistantWorkerFollowItsLoad(t *testing.T) {
	runSimulatedPool(t, func(t *testing.T, p *simulatedPool) {
		const callerCount, workerCount, exchangeCount = 300, 6, 7
		p.roundTrip = 50 * time.Millisecond
		var callers sync.WaitGroup
		startedAt := time.Now()
		for index := range callerCount {
			callers.Go(func() {
				for range exchangeCount {
					connection, err := p.Acquire(t.Context(), newTarget(index%workerCount), time.Since(startedAt))
					if assert.NoError(t, err) {
						time.Sleep(p.roundTrip)
						p.releaseConnection(connection, true)
					}
				}
			})
		}
		callers.Wait()
		assert.Less(t, time.Since(startedAt), time.Second)
		assert.LessOrEqual(t, p.dialCount.Load(), int64(callerCount))
	})
}

func TestWaitersShareAFailedDial(t *testing.T) {
	runSimulatedPool(t, func(t *testing.T, p *simulatedPool) {
		p.isDown.Store(true)
		var callers sync.WaitGroup
		for range 100 {
			callers.Go(func() {
				for startedAt := time.Now(); time.Since(startedAt) < time.Second; {
					_, err := p.Acquire(t.Context(), newTarget(0), 0)
					assert.ErrorIs(t, err, errRefused)
				}
			})
		}
		callers.Wait()
		assert.LessOrEqual(t, p.dialCount.Load(), int64(maxDialsPerAddress+1+time.Second/redialInterval))

		p.isDown.Store(false)
		p.runExchanges(1, 1, roundTrip)
	})
}
