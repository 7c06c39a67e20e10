package router

import "sync"

// maxDialsPerWorker limits the concurrent handshakes with one worker.
//
// The transport dials for every request that finds no idle connection. Without a
// limit, a brief stall makes each waiting read pay for a handshake, which costs
// many reads of CPU time and so prolongs the stall (journal/chaos.md). A read
// that waits for a slot takes the first connection that becomes idle instead.
const maxDialsPerWorker = 4

// dialLimiter is a semaphore for each worker address that is being dialed. The zero value is ready.
type dialLimiter struct {
	mutex     sync.Mutex
	addresses map[string]*dialSlots
}

type dialSlots struct {
	taken chan struct{}
	// userCount counts the dials that hold or await a slot.
	userCount int
}

// acquireSlot waits for a slot, and fails if requestDone is closed first.
func (l *dialLimiter) acquireSlot(address string, requestDone <-chan struct{}) (release func(), isAcquired bool) {
	slots := l.addUsers(address, 1)
	select {
	case slots.taken <- struct{}{}:
		return func() { <-slots.taken; l.addUsers(address, -1) }, true
	case <-requestDone:
		l.addUsers(address, -1)
		return nil, false
	}
}

func (l *dialLimiter) addUsers(address string, count int) *dialSlots {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	slots := l.addresses[address]
	if slots == nil {
		if l.addresses == nil {
			l.addresses = map[string]*dialSlots{}
		}
		slots = &dialSlots{taken: make(chan struct{}, maxDialsPerWorker)}
		l.addresses[address] = slots
	}
	if slots.userCount += count; slots.userCount == 0 {
		delete(l.addresses, address)
	}
	return slots
}
