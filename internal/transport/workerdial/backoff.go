package workerdial

import (
	"context"
	"errors"
	"net"
	"sync"
	"time"
)

// Backoff lets one dial at a time find out whether a worker answers. The others share its failure, and so do those
// of a following delay. Otherwise each gateway would dial each silent worker through each forwarder.
// It is safe for concurrent use, and its zero value is ready.
type Backoff struct {
	mutex  sync.Mutex
	byName map[string]*dialHistory
}

// BackoffPolicy sets the delay after a failure, which each further failure doubles.
type BackoffPolicy struct {
	InitialDelay time.Duration
	MaxDoublings int
}

// historyLifetime follows the last failure of a worker that nobody dials again.
const historyLifetime = time.Minute

// dialHistory describes the dials since the last success.
type dialHistory struct {
	// running is nil between dials.
	running      *sharedDial
	failureCount int
	failedAt     time.Time
	err          error
}

type sharedDial struct {
	// done is closed once isConnected and err are set. A cancelled dial has neither.
	done        chan struct{}
	isConnected bool
	err         error
}

// Dial calls dial for the named worker, unless it returns the error of a recent or a concurrent call.
func (b *Backoff) Dial(ctx context.Context, name string, policy BackoffPolicy, dial func() (net.Conn, error)) (net.Conn, error) {
	for {
		shared, isOwner, err := b.joinDial(name, policy)
		if err != nil {
			return nil, err
		}
		if isOwner {
			connection, err := dial()
			if shared.isConnected = err == nil; !errors.Is(ctx.Err(), context.Canceled) {
				shared.err = err
			}
			b.finishDial(name, shared)
			return connection, err
		}
		select {
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-shared.done:
		}
		if shared.isConnected {
			return dial()
		}
		if shared.err != nil {
			return nil, shared.err
		}
	}
}

// joinDial returns the running dial, or a new one that the caller must finish.
func (b *Backoff) joinDial(name string, policy BackoffPolicy) (shared *sharedDial, isOwner bool, err error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	history := b.byName[name]
	switch {
	case history == nil:
		if history = new(dialHistory); b.byName == nil {
			b.byName = map[string]*dialHistory{}
		}
		b.byName[name] = history
	case history.running != nil:
		return history.running, false, nil
	case time.Since(history.failedAt) < policy.InitialDelay<<min(history.failureCount-1, policy.MaxDoublings):
		return nil, false, history.err
	}
	history.running = &sharedDial{done: make(chan struct{})}
	return history.running, true, nil
}

func (b *Backoff) finishDial(name string, shared *sharedDial) {
	defer close(shared.done)
	b.mutex.Lock()
	defer b.mutex.Unlock()
	history := b.byName[name]
	if history.running = nil; shared.err != nil {
		history.failureCount, history.failedAt, history.err = history.failureCount+1, time.Now(), shared.err
	}
	if shared.isConnected || history.failureCount == 0 {
		delete(b.byName, name)
		return
	}
	time.AfterFunc(historyLifetime, func() {
		b.mutex.Lock()
		defer b.mutex.Unlock()
		if current := b.byName[name]; current != nil && current.running == nil &&
			time.Since(current.failedAt) >= historyLifetime {
			delete(b.byName, name)
		}
	})
}
