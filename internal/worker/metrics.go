package worker

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/fathom-archive/chunksched/internal/transport/httpserver"
)

const metricPrefix = "chunksched_worker_"

type metrics struct {
	downloadedBytes, downloadRequests, fetchFailures *prometheus.CounterVec
	createdCopies, failedCopies                      *prometheus.CounterVec
	adoptedBytes, corruptCopies                      prometheus.Counter
}

func newMetrics() metrics {
	describe := func(name, help string) prometheus.CounterOpts {
		return prometheus.CounterOpts{Name: metricPrefix + name, Help: help}
	}
	return metrics{
		downloadedBytes:  prometheus.NewCounterVec(describe("downloaded_bytes_total", "Bytes downloaded, by source: origin, peer or patch."), []string{"source"}),
		downloadRequests: prometheus.NewCounterVec(describe("download_requests_total", "Range requests, by source."), []string{"source"}),
		createdCopies:    prometheus.NewCounterVec(describe("created_copies_total", "Copies completed, by method: download, patch, link or adoption."), []string{"method"}),
		failedCopies:     prometheus.NewCounterVec(describe("failed_copies_total", "Copies whose build or verification failed, by method."), []string{"method"}),
		fetchFailures:    prometheus.NewCounterVec(describe("fetch_failures_total", "Range requests that failed, timed out or were cancelled, by source."), []string{"source"}),
		adoptedBytes:     prometheus.NewCounter(describe("adopted_bytes_total", "Bytes of the files taken from the adopt directory.")),
		corruptCopies:    prometheus.NewCounter(describe("corrupt_copies_total", "Copies discarded after a read or the scrub found them corrupt.")),
	}
}

func (w *worker) newRegistry() *prometheus.Registry {
	registry := httpserver.NewRegistry()
	registry.MustRegister(w.credentials.Collector(), w.metrics.downloadedBytes, w.metrics.downloadRequests, w.metrics.fetchFailures,
		w.metrics.createdCopies, w.metrics.failedCopies, w.metrics.adoptedBytes, w.metrics.corruptCopies, prometheus.CollectorFunc(w.collectStatus))
	return registry
}

func (w *worker) collectStatus(output chan<- prometheus.Metric) {
	collect := func(kind prometheus.ValueType, name, help string, value float64) {
		output <- prometheus.MustNewConstMetric(prometheus.NewDesc(metricPrefix+name, help, nil, nil), kind, value)
	}
	const gauge, counter = prometheus.GaugeValue, prometheus.CounterValue
	toNumber := map[bool]float64{true: 1}
	status, served := w.getStatus(false), w.queryServer.GetStatistics()
	collect(gauge, "ready", "1 if the worker is in contact, reconciled and reachable, and its disk works.", toNumber[status.Problem == ""])
	collect(gauge, "in_contact", "1 if the worker receives heartbeats and has its assignment.", toNumber[status.InContact])
	collect(gauge, "disk_failed", "1 while file operations persistently fail or hang.", toNumber[status.DiskError != ""])
	collect(gauge, "applied_number", "Number of the assignment in force.", float64(status.Applied))
	collect(gauge, "capacity_bytes", "Configured capacity.", float64(status.Capacity))
	collect(gauge, "used_bytes", "Bytes of copies, and of downloads at their full size.", float64(status.UsedBytes))
	collect(gauge, "download_budget_bytes_per_second", "Configured download budget.", status.DownloadBudget)
	collect(gauge, "replicas", "Entries of the assignment.", float64(status.EntryCount))
	collect(gauge, "downloads", "Downloads that are queued, running or being verified.", float64(status.DownloadCount))
	collect(gauge, "failed_downloads", "Assigned downloads that the worker has given up.", float64(status.FailureCount))
	uplink := w.queryServer.GetUplink()
	collect(gauge, "uplink_rate_bytes_per_second", "Bytes acknowledged in the last half second.", uplink.Rate)
	collect(gauge, "uplink_capacity_bytes_per_second", "The upload limit, or the highest recent rate.", uplink.Capacity)
	collect(gauge, "uplink_saturated", "1 while responses wait for the uplink.", toNumber[uplink.IsSaturated])
	collect(counter, "requests_total", "Chunk reads.", float64(served.Requests))
	collect(counter, "request_failures_total", "Chunk reads that failed or were refused.", float64(served.Failures))
	collect(counter, "request_overloads_total", "Chunk reads refused at the query capacity or for a backlog.", float64(served.Overloads))
	collect(counter, "query_bytes_total", "Bytes sent in query responses.", float64(served.QueryBytes))
	collect(counter, "peer_bytes_total", "Bytes uploaded to other workers, and to the checks of changes.", float64(served.PeerBytes))
}
