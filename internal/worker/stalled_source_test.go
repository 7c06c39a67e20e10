package worker

import (
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRangeAfterAStallOfOneSourceWaitsOneCycle(t *testing.T) {
	f := newFixture(t)
	const cycle, stallCount = time.Second, 3
	f.scheduler.commitChange(func() { f.scheduler.settings.Cycle, f.scheduler.settings.HeartbeatInterval = cycle, cycle })
	// The healthy origin delivers this object throughout the test.
	f.addObject(2, 8<<20)

	type connectedAtKey struct{}
	requestDelays := make(chan time.Duration, 100)
	stalled := httptest.NewUnstartedServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		connectedAt, _ := request.Context().Value(connectedAtKey{}).(time.Time)
		requestDelays <- time.Since(connectedAt)
		<-request.Context().Done()
	}))
	stalled.Config.ConnContext = func(ctx context.Context, _ net.Conn) context.Context {
		return context.WithValue(ctx, connectedAtKey{}, time.Now())
	}
	stalled.Start()
	t.Cleanup(stalled.Close)
	f.originURL = stalled.URL
	f.addObject(1, 1000)

	w := f.createWorker("alpha")
	w.config.DownloadBudget = 100 << 10
	w.setState(1, stateAssigned)
	w.setState(2, stateAssigned)
	w.startProcess()
	for index := range 1 + stallCount {
		w.waitUntil(func() bool { return len(requestDelays) > 0 })
		if delay := <-requestDelays; index > 0 {
			require.Greater(t, delay, cycle/2, "a range shares its cycle with the bytes of a stalled one")
		}
	}
}

func TestLateConnectionChargesTheBytesOfAStallOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		sources := stalledSources{byAddress: map[string]sourceStall{"stalled:443": {byteCount: 1000, failedAt: time.Now()}}}
		time.Sleep(time.Minute)
		for _, expectedCount := range []int64{1000, 0} {
			byteCount, resumeAt := sources.recordConnection("stalled:443", time.Second)
			require.Equal(t, expectedCount, byteCount)
			require.Equal(t, time.Second, time.Until(resumeAt))
		}
	})
}
