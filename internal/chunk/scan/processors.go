package scan

import (
	"container/list"
	"context"
	"sync"
)

// Processors limits the number of goroutines that compute for scans at once. Short scans
// go first, and each class is served in order. It is safe for concurrent use.
type Processors struct {
	mutex                     sync.Mutex
	freeCount                 int
	shortWaiters, longWaiters list.List
}

// NewProcessors leaves a quarter of processorCount, and at least one of two, to other work.
func NewProcessors(processorCount int) *Processors {
	return &Processors{freeCount: max(1, processorCount*3/4)}
}

func (p *Processors) acquire(ctx context.Context, isShort bool) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	p.mutex.Lock()
	if p.freeCount > 0 {
		p.freeCount--
		p.mutex.Unlock()
		return nil
	}
	waiters, granted := &p.longWaiters, make(chan struct{})
	if isShort {
		waiters = &p.shortWaiters
	}
	element := waiters.PushBack(granted)
	p.mutex.Unlock()
	select {
	case <-granted:
		return nil
	case <-ctx.Done():
	}
	p.mutex.Lock()
	waiters.Remove(element)
	p.mutex.Unlock()
	select {
	case <-granted:
		p.release()
	default:
	}
	return ctx.Err()
}

func (p *Processors) release() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, waiters := range []*list.List{&p.shortWaiters, &p.longWaiters} {
		if first := waiters.Front(); first != nil {
			close(waiters.Remove(first).(chan struct{}))
			return
		}
	}
	p.freeCount++
}
