package gateway

import (
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/fathom-archive/chunksched/internal/gateway/admission"
)

type metrics struct {
	requests          *prometheus.CounterVec
	durations         *prometheus.HistogramVec
	sentBytes         *prometheus.CounterVec
	abandonedRequests prometheus.Counter
	indexScans        prometheus.Counter
	ignoredIndexes    prometheus.Counter
	followScans       prometheus.Counter
	evictedFollowers  prometheus.Counter
}

func newMetrics(registry prometheus.Registerer, queryCount, followerCount *atomic.Int64, gate *admission.Gate) *metrics {
	factory := promauto.With(registry)
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "chunksched_gateway_queries_queued", Help: "API requests that wait for admission."},
		func() float64 { return float64(gate.QueueLength()) })
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "chunksched_gateway_queries_in_flight", Help: "API requests being served."},
		func() float64 { return float64(queryCount.Load()) })
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "chunksched_gateway_followers", Help: "API requests that wait for a change of their dataset."},
		func() float64 { return float64(followerCount.Load()) })
	return &metrics{
		requests: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "chunksched_gateway_requests_total", Help: "API requests by result: ok, client_closed, or the code of the problem.",
		}, []string{"endpoint", "code"}),
		abandonedRequests: factory.NewCounter(prometheus.CounterOpts{
			Name: "chunksched_gateway_abandoned_requests_total", Help: "API requests whose client left before the first byte, without those that wait for a change.",
		}),
		indexScans: factory.NewCounter(prometheus.CounterOpts{
			Name: "chunksched_gateway_index_scans_total",
			Help: "Verified answers that workers have computed from an index.",
		}),
		ignoredIndexes: factory.NewCounter(prometheus.CounterOpts{
			Name: "chunksched_gateway_ignored_indexes_total",
			Help: "Scans that read pages because the holders declined the index.",
		}),
		followScans: factory.NewCounter(prometheus.CounterOpts{
			Name: "chunksched_gateway_follow_scans_total", Help: "Scans for followed streams, which share them.",
		}),
		evictedFollowers: factory.NewCounter(prometheus.CounterOpts{
			Name: "chunksched_gateway_evicted_followers_total",
			Help: "Followed streams that were ended because their client read slowly while memory was short.",
		}),
		durations: factory.NewHistogramVec(prometheus.HistogramOpts{
			Name: "chunksched_gateway_request_duration_seconds", Help: "Time until the last byte of an API request.",
			Buckets: prometheus.ExponentialBuckets(0.00025, 2.5, 16),
		}, []string{"endpoint"}),
		sentBytes: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "chunksched_gateway_response_bytes_total", Help: "Body bytes of answers, without problem documents.",
		}, []string{"endpoint"}),
	}
}

// newObserver resolves an endpoint's series once, because a label lookup takes a lock.
func (m *metrics) newObserver(endpoint string) func(result code, startedAt time.Time, sentBytes int64) {
	successes := m.requests.WithLabelValues(endpoint, string(codeOK))
	durations, byteCounter := m.durations.WithLabelValues(endpoint), m.sentBytes.WithLabelValues(endpoint)
	return func(result code, startedAt time.Time, sentBytes int64) {
		if result == codeOK {
			successes.Inc()
		} else {
			m.requests.WithLabelValues(endpoint, string(result)).Inc()
		}
		durations.Observe(time.Since(startedAt).Seconds())
		byteCounter.Add(float64(sentBytes))
	}
}
