package worker

import (
	"maps"
	"sync"
	"time"
)

// queryDurationLimit remembers former values of max_query_duration. A query keeps its
// deadline when that is lowered, and requests further chunks until then. It is safe for concurrent use.
type queryDurationLimit struct {
	mutex sync.Mutex
	// current is the schedulers' value, or zero before they have sent one.
	current time.Duration
	// expiries maps each former value to the time at which the last query that can have it ends.
	expiries map[time.Duration]time.Time
}

// setDuration takes the setting. A gateway can still pin the former one for graceWindow.
func (l *queryDurationLimit) setDuration(duration, graceWindow time.Duration, now time.Time) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	maps.DeleteFunc(l.expiries, func(_ time.Duration, expiry time.Time) bool { return now.After(expiry) })
	if duration < l.current {
		if l.expiries == nil {
			l.expiries = map[time.Duration]time.Time{}
		}
		l.expiries[l.current] = now.Add(graceWindow + l.current)
	}
	l.current = duration
}

// getRemainder returns the time that a query under a former value can have left.
func (l *queryDurationLimit) getRemainder(now time.Time) (remainder time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for duration, expiry := range l.expiries {
		remainder = max(remainder, min(duration, expiry.Sub(now)))
	}
	return remainder
}
