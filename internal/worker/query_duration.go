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
func (l *queryDurationLimit) setDuration(duration, graceWindow time.Duration, now time.Time) (hasChanged bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	maps.DeleteFunc(l.expiries, func(_ time.Duration, expiry time.Time) bool { return now.After(expiry) })
	if duration < l.current {
		if l.expiries == nil {
			l.expiries = map[time.Duration]time.Time{}
		}
		l.expiries[l.current] = now.Add(graceWindow + l.current)
	}
	hasChanged, l.current = duration != l.current, duration
	return hasChanged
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

// storedQueryDurations is a queryDurationLimit with remaining times, because the wall clock can jump between two processes.
type storedQueryDurations struct {
	Current    time.Duration                   `json:"current"`
	Remainders map[time.Duration]time.Duration `json:"remainders,omitempty"`
}

func (l *queryDurationLimit) exportState(now time.Time) storedQueryDurations {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	stored := storedQueryDurations{Current: l.current, Remainders: map[time.Duration]time.Duration{}}
	for duration, expiry := range l.expiries {
		if now.Before(expiry) {
			stored.Remainders[duration] = expiry.Sub(now)
		}
	}
	return stored
}

// importState precedes every other call.
func (l *queryDurationLimit) importState(stored storedQueryDurations, now time.Time) {
	l.current, l.expiries = stored.Current, map[time.Duration]time.Time{}
	for duration, remainder := range stored.Remainders {
		l.expiries[duration] = now.Add(remainder)
	}
}
