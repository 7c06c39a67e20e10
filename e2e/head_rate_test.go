package e2e

import (
	"context"
	"os"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/client"
	"github.com/fathom-archive/chunksched/examples/head/fakechain"
	"github.com/fathom-archive/chunksched/examples/head/ingest"
	"github.com/fathom-archive/chunksched/internal/lab/bench/proxy"
)

// openDistantClient returns a client whose round trip to each scheduler takes roundTrip.
func (w workspace) openDistantClient(roundTrip time.Duration) *client.Client {
	config, err := client.LoadConfig(w.getPath("cluster", "client.yaml"))
	require.NoError(w.t, err)
	config.Schedulers = slices.Clone(config.Schedulers)
	for index, address := range config.Schedulers {
		link, err := proxy.Start(address)
		require.NoError(w.t, err)
		w.t.Cleanup(link.Close)
		link.SetConditions(proxy.Conditions{Delay: roundTrip})
		config.Schedulers[index] = link.Address()
	}
	distant, err := client.New(config)
	require.NoError(w.t, err)
	w.t.Cleanup(distant.Close)
	return distant
}

// TestHeadRate logs how one writer and one compactor, both 200 ms from the schedulers, keep up with 200 blocks of
// 10 kB a second:
//
//	CHUNKSCHED_HEAD_DURATION=1h go test -v -timeout 0 -run HeadRate ./e2e
func TestHeadRate(t *testing.T) {
	duration, err := time.ParseDuration(os.Getenv("CHUNKSCHED_HEAD_DURATION"))
	if err != nil {
		t.Skip("CHUNKSCHED_HEAD_DURATION is not set")
	}
	const rate, rowsPerBlock, roundTrip = 200, 80, 200 * time.Millisecond
	w := newWorkspace(t)
	w.startDev("--workers", "6", "--gateways", "1")
	w.runCommand("dataset create events")
	observer := w.openDevClient()
	ctx, cancel := context.WithCancel(t.Context())
	var tasks sync.WaitGroup
	defer tasks.Wait()
	defer cancel()
	compactor := w.openDistantClient(roundTrip)
	tasks.Go(func() {
		options := client.CompactOptions{Watch: true, OnWarning: func(err error) { t.Error(err) }}
		assert.ErrorIs(t, compactor.Compact(ctx, "events", options), context.Canceled)
	})

	var mutex sync.Mutex
	var latencies []time.Duration
	ingester := &ingest.Ingester{
		Client: w.openDistantClient(roundTrip), Dataset: "events", Writer: "node", Interval: time.Second / rate,
		EndKey: int64(rate * duration.Seconds()),
		Chain:  fakechain.New(fakechain.Config{RowsPerBlock: rowsPerBlock, ReorganizationShare: 0.0005, MaxDepth: 200}),
		OnCall: func(call *client.HeadCall, _ int64, _ bool) {
			started := time.Now()
			tasks.Go(func() {
				_, _ = call.Wait(ctx) // Run returns its error.
				mutex.Lock()
				defer mutex.Unlock()
				latencies = append(latencies, time.Since(started))
			})
		},
	}
	started := time.Now()
	tasks.Go(func() {
		for ticks := time.Tick(duration / 12); ctx.Err() == nil; <-ticks {
			if info, err := observer.GetDatasetInfo(ctx, "events"); err == nil {
				t.Logf("%4.0f s: end %d, %d visible chunks", time.Since(started).Seconds(), info.GetEndKey(), info.VisibleChunks)
			}
		}
	})
	require.NoError(t, ingester.Run(ctx))
	elapsed := time.Since(started)
	mutex.Lock()
	slices.Sort(latencies)
	t.Logf("%d calls served after %s; accepted after %s at the median, and %s at p99", len(latencies),
		elapsed.Round(time.Millisecond), latencies[len(latencies)/2], latencies[len(latencies)*99/100])
	mutex.Unlock()
	for start := int64(0); start < ingester.EndKey; start += 1000 {
		end := min(start+1000, ingester.EndKey)
		rows, _, err := observer.ReadRows(ctx, client.Query{Dataset: "events", From: start, To: end})
		require.NoError(t, err)
		require.True(t, slices.Equal(ingester.Chain.EncodeBlocks(start, end), rows), "keys %d:%d differ", start, end)
	}
}
