package bench_test

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/lab/bench"
	"github.com/fathom-archive/chunksched/internal/lab/bench/loadreport"
	"github.com/fathom-archive/chunksched/internal/lab/scenario"
)

// startAlteringProxy relays to a gateway, and passes each answer to a query of rows through alter.
func startAlteringProxy(t *testing.T, gatewayURL string, alter func(response *http.Response, rows []byte)) string {
	target, err := url.Parse(gatewayURL)
	require.NoError(t, err)
	proxy := httputil.NewSingleHostReverseProxy(target)
	proxy.ModifyResponse = func(response *http.Response) error {
		if !strings.HasSuffix(response.Request.URL.Path, "/rows") || response.StatusCode != http.StatusOK {
			return nil
		}
		rows, err := io.ReadAll(response.Body)
		if err == nil {
			alter(response, rows)
			response.Body = io.NopCloser(bytes.NewReader(rows))
		}
		return err
	}
	server := httptest.NewServer(proxy)
	t.Cleanup(server.Close)
	return server.URL
}

func TestSharesVerifyAnswersWhileAnotherProcessCorrects(t *testing.T) {
	options := newOptions(t)
	s, err := scenario.Parse([]byte(`
duration: 10s
settle: 0s
config: {cycle: 100ms, grace_window: 30s, heartbeat_interval: 250ms, max_query_duration: 30s}
gateways: 2
workers: [{name: w, count: 3, capacity: 10MB, download_budget: 5MB/s}]
datasets: [{name: d, chunks: 2, chunk_size: 100kB}]
corrections: {rate: 1/s, changed_fraction: 0.1}
events: [{at: 0s, action: correct_chunks, count: 2, atomic: true, every: 1s, times: 10}]`))
	require.NoError(t, err)
	external, cluster, nodes := startExternalCluster(t, s, options)
	options.External, external.FaultsPath = external, ""

	var answerCount atomic.Int64
	var firstSnapshot atomic.Pointer[string]
	gatewayURLs := []string{
		nodes[0].URL(),
		startAlteringProxy(t, nodes[1].URL(), func(response *http.Response, rows []byte) {
			switch answerCount.Add(1) {
			case 10:
				rows[len(rows)-5] ^= 1
			case 20, 30:
				response.StatusCode = http.StatusBadGateway
			}
		}),
		// These rows are those of a published object, but not of the version in the named snapshot.
		startAlteringProxy(t, nodes[1].URL(), func(response *http.Response, _ []byte) {
			firstSnapshot.CompareAndSwap(nil, new(response.Header.Get("Chunksched-Snapshot")))
			response.Header.Set("Chunksched-Snapshot", *firstSnapshot.Load())
		}),
	}
	var shares sync.WaitGroup
	reports, errs := make([]*loadreport.Report, len(gatewayURLs)), make([]error, len(gatewayURLs))
	options.Progress = lineWriter(func(line string) {
		if !strings.Contains(line, "verifying every answer") {
			return
		}
		share := bench.Share{Client: external.Client, Count: len(gatewayURLs), StartUnix: time.Now().Unix() + 4, Rates: []int{300, 900}, StepSeconds: 3}
		for index, gatewayURL := range gatewayURLs {
			share := share
			share.Number, share.Client.Gateways = index+1, []string{gatewayURL}
			share.ObserverToken = createObserverToken(t, cluster, fmt.Sprint("share-", share.Number))
			shares.Go(func() { reports[index], errs[index] = bench.RunShare(t.Context(), s, share) })
		}
	})
	_, err = bench.Run(t.Context(), s, options)
	shares.Wait()
	require.NoError(t, err)
	require.Equal(t, make([]error, len(gatewayURLs)), errs)

	assert.NoError(t, reports[0].Err(), reports[0].Examples)
	assert.InEpsilon(t, 1200, reports[0].CheckedCount, 0.25)
	assert.EqualValues(t, 1, reports[1].WrongCount)
	assert.EqualValues(t, 2, reports[1].FailedCount)
	assert.Contains(t, strings.Join(reports[2].Examples, "\n"), "wrong_version")
	merged, err := loadreport.Merge(reports)
	require.NoError(t, err)
	assert.Equal(t, 1+reports[2].WrongCount, merged.WrongCount)
	assert.Error(t, merged.Err())
	var countedQueries, badGatewayCount int64
	for _, second := range merged.Seconds {
		for _, count := range second.Latencies {
			countedQueries += count
		}
		badGatewayCount += second.Failures["status 502"]
	}
	assert.EqualValues(t, 2, badGatewayCount)
	assert.Equal(t, merged.CheckedCount, countedQueries+merged.FailedCount)
}
