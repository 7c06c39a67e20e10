// Package commitdelay tells clients how much longer calls take while the schedulers' disks
// are slow. Without it, they would abandon each attempt before its commit.
package commitdelay

import (
	"net/http"
	"sync/atomic"
	"time"

	"github.com/fathom-archive/chunksched/internal/transport/addresslist"
)

const (
	// Header carries the delay, such as 27s, in a scheduler's responses. It is absent below one second.
	Header = "Chunksched-Commit-Delay"
	// A commit waits for up to four writes, and a call for an election and two commits.
	writesPerCall = 16
)

// SetHeader announces the delay that follows from the latency of one write.
func SetHeader(header http.Header, diskLatency time.Duration) {
	if delay := (writesPerCall * diskLatency).Truncate(time.Second); delay > 0 {
		header.Set(Header, delay.String())
	}
}

// Transport records the delay of each response.
type Transport struct {
	addresslist.Transport
	delay atomic.Int64
}

// RoundTrip implements http.RoundTripper.
func (t *Transport) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := t.Transport.RoundTrip(request)
	if err == nil {
		delay, _ := time.ParseDuration(response.Header.Get(Header)) // An absent header gives zero.
		t.delay.Store(int64(delay))
	}
	return response, err
}

// GetDelay returns the delay of the latest response.
func (t *Transport) GetDelay() time.Duration { return time.Duration(t.delay.Load()) }
