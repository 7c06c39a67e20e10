package client

import (
	"context"
	"errors"
	"net/http"
	"time"

	"github.com/fathom-archive/chunksched/internal/base/ctxtime"
	"github.com/fathom-archive/chunksched/internal/base/hedge"
)

// Fractions of an attempt's timeout, with their values at DefaultAttemptTimeout.
const (
	// selectionStaggerDivisor (250 ms) allows for a handshake and a probe at 80 ms round trips.
	selectionStaggerDivisor = 12
	// selectionTimeoutDivisor (1.5 s) limits the search for a scheduler that answers.
	selectionTimeoutDivisor = 2
	// probeIntervalDivisor (600 ms) exceeds the duration of a poll of Wait.
	probeIntervalDivisor = 5
	// probeStaggerDivisor (375 ms) is the head start of the scheduler that has the call.
	probeStaggerDivisor = 8
)

var (
	errNoConnection    = transientError{error: errors.New("no connection before the timeout"), timedOut: true}
	errSilentScheduler = transientError{error: errors.New("it stopped answering probes"), timedOut: true}
)

// probeSchedulers returns the index of the first scheduler that sends any
// response. It starts at firstIndex, and adds the next one after each stagger.
func (c *Client) probeSchedulers(ctx context.Context, addresses []string, firstIndex int, stagger time.Duration) (int, error) {
	return hedge.Race(ctx, len(addresses), stagger, func(ctx context.Context, offset int, _ func()) (int, error) {
		index := (firstIndex + offset) % len(addresses)
		request, err := http.NewRequestWithContext(ctx, http.MethodHead, "https://"+addresses[index]+"/healthz", nil)
		if err != nil {
			return 0, err
		}
		response, err := c.schedulerHTTP.Do(request)
		if err != nil {
			return 0, err
		}
		return index, response.Body.Close()
	}, nil)
}

// selectScheduler skips silent addresses. If every probe is refused, it returns
// firstIndex, so that the call itself reports the reason.
func (c *Client) selectScheduler(ctx context.Context, addresses []string, firstIndex int, timeout time.Duration) (int, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout/selectionTimeoutDivisor)
	defer cancel()
	index, err := c.probeSchedulers(ctx, addresses, firstIndex, timeout/selectionStaggerDivisor)
	switch {
	case err == nil:
		return index, nil
	case ctx.Err() != nil:
		return firstIndex, errNoConnection
	}
	return firstIndex, nil
}

// isSchedulerSilent reports whether another scheduler answers a probe before the one at
// index sends anything. Its probe may be queued behind a large request or response on the
// same connection, but then HTTP/2 window updates or the response's data arrive.
func (c *Client) isSchedulerSilent(ctx context.Context, addresses []string, index int, stagger time.Duration) bool {
	receivedBytes := c.schedulerTraffic.getCounter(addresses[index])
	bytesBeforeProbe := receivedBytes.Load()
	winner, err := c.probeSchedulers(ctx, addresses, index, stagger)
	return err == nil && winner != index && receivedBytes.Load() == bytesBeforeProbe
}

// runWatched runs call, and cancels it once the scheduler at index is silent. A slow call on a
// live scheduler therefore continues, and so does one behind a slow link, which delays every probe.
func (c *Client) runWatched(ctx context.Context, addresses []string, index int, timeout time.Duration, call func(context.Context) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	go func() {
		for ctxtime.Sleep(ctx, timeout/probeIntervalDivisor) {
			if c.isSchedulerSilent(ctx, addresses, index, timeout/probeStaggerDivisor) {
				cancel(errSilentScheduler)
			}
		}
	}()
	err := call(ctx)
	if err != nil && errors.Is(context.Cause(ctx), errSilentScheduler) {
		return errSilentScheduler
	}
	return err
}
