package gateway

import (
	"strconv"
	"sync"
	"time"
)

// keepAliveHeader requests keepAliveMarker after each silence of that many milliseconds.
const keepAliveHeader = "Chunksched-Keep-Alive"

const minKeepAliveInterval = 100 * time.Millisecond

// keepAliveMarker may interrupt a row. It shows the client that this gateway still runs its query,
// which a health check through a load balancer cannot.
var keepAliveMarker = []byte(problemSeparator + `{"status":102}`)

// keepAlive repeats keepAliveMarker within an answer that has announced an end marker.
type keepAlive struct {
	// mutex serializes the timer's writes with those of sendBody.
	mutex sync.Mutex
	// interval is zero unless the client has requested markers, and after stopKeepAlive.
	interval time.Duration
	timer    *time.Timer
	// marker, if not nil, replaces keepAliveMarker, and needs no end marker. It is set before the first write.
	marker []byte
}

func (e *exchange) parseKeepAliveHeader() error {
	value := e.request.Header.Get(keepAliveHeader)
	if value == "" {
		return nil
	}
	milliseconds, err := strconv.ParseUint(value, 10, 32)
	if err != nil {
		return newProblem(codeInvalidParameter, "header %s is %.20q: expected a number of milliseconds", keepAliveHeader, value)
	}
	e.keepAlive.interval = max(time.Duration(milliseconds)*time.Millisecond, minKeepAliveInterval)
	return nil
}

// scheduleKeepAlive requires the mutex, and follows each write.
func (e *exchange) scheduleKeepAlive() {
	switch state := &e.keepAlive; {
	case state.interval == 0 || !e.needsEndMarker && state.marker == nil:
	case state.timer == nil:
		state.timer = time.AfterFunc(state.interval, e.sendKeepAlive)
	default:
		state.timer.Reset(state.interval)
	}
}

// sendKeepAlive leaves a failure to the next sendBody, which meets it too. It does not use the slot,
// which belongs to the handler's goroutine.
func (e *exchange) sendKeepAlive() {
	e.keepAlive.mutex.Lock()
	defer e.keepAlive.mutex.Unlock()
	if e.keepAlive.interval == 0 {
		return
	}
	data, err := keepAliveMarker, error(nil)
	if e.keepAlive.marker != nil {
		data = e.keepAlive.marker
	}
	if e.compressor != nil {
		data, err = e.compressor.compress(nil, data)
	}
	if err == nil {
		_, err = e.writeAndFlush(nil, data)
	}
	if err == nil {
		e.scheduleKeepAlive()
	}
}

// stopKeepAlive precedes the answer's last document. No marker is written after it has returned.
func (e *exchange) stopKeepAlive() {
	e.keepAlive.mutex.Lock()
	defer e.keepAlive.mutex.Unlock()
	e.keepAlive.interval = 0
	if e.keepAlive.timer != nil {
		e.keepAlive.timer.Stop()
	}
}
