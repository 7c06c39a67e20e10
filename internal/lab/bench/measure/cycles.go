package measure

import (
	"context"
	"fmt"
	"net/http"
	"time"

	dto "github.com/prometheus/client_model/go"
	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"

	"github.com/fathom-archive/chunksched/internal/base/ctxtime"
)

const (
	cycleMetric   = "chunksched_cycle_seconds"
	scrapeTimeout = 5 * time.Second
)

// FollowCycles reads a scheduler's histogram of cycle times once in each interval
// until ctx ends, and passes on every new cycle.
func FollowCycles(ctx context.Context, metricsURL string, interval time.Duration, observe func(time.Duration)) {
	transport := new(http.Transport)
	defer transport.CloseIdleConnections()
	var previous *dto.Histogram
	for range ctxtime.Tick(ctx, interval) {
		current, err := fetchHistogram(ctx, &http.Client{Transport: transport, Timeout: scrapeTimeout}, metricsURL)
		if err != nil {
			continue // A fault has stopped the scheduler.
		}
		if previous != nil {
			for _, seconds := range SubtractHistograms(current, previous) {
				observe(time.Duration(seconds * float64(time.Second)))
			}
		}
		previous = current
	}
}

func fetchHistogram(ctx context.Context, client *http.Client, url string) (*dto.Histogram, error) {
	families, err := FetchMetrics(ctx, client, url)
	metrics := families[cycleMetric].GetMetric()
	if err == nil && len(metrics) > 0 {
		return metrics[0].GetHistogram(), nil
	}
	return nil, fmt.Errorf("%s has no metric %s: %w", url, cycleMetric, err)
}

// FetchMetrics returns the Prometheus metrics at url, by name.
func FetchMetrics(ctx context.Context, client *http.Client, url string) (map[string]*dto.MetricFamily, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return nil, err
	}
	request.Header.Set("Accept-Encoding", "identity")
	response, err := client.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	parser := expfmt.NewTextParser(model.UTF8Validation)
	return parser.TextToMetricFamilies(response.Body)
}

// SubtractHistograms returns the samples that current adds. A single sample is
// exact. Each of several is bounded from above by its bucket and by their sum.
func SubtractHistograms(current, previous *dto.Histogram) (samples []float64) {
	if current.GetSampleCount() < previous.GetSampleCount() || len(current.Bucket) != len(previous.Bucket) {
		return nil // The process has restarted.
	}
	sum := current.GetSampleSum() - previous.GetSampleSum()
	for index, bucket := range current.Bucket {
		for int64(len(samples)) < int64(bucket.GetCumulativeCount())-int64(previous.Bucket[index].GetCumulativeCount()) {
			samples = append(samples, min(sum, bucket.GetUpperBound()))
		}
	}
	return samples
}
