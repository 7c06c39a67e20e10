package router

import (
	"errors"
	"fmt"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/fathom-archive/chunksched/internal/routing/blockcache"
	"github.com/fathom-archive/chunksched/internal/routing/gatewaycore"
)

var (
	attemptKindLabels = [...]string{
		gatewaycore.FirstAttempt: "first", gatewaycore.RetryAttempt: "retry",
		gatewaycore.HedgeAttempt: "hedge", gatewaycore.BypassAttempt: "bypass", gatewaycore.DetourAttempt: "detour",
	}
	testResultLabels = [...]string{gatewaycore.TestPassed: "passed", gatewaycore.TestFailed: "failed", gatewaycore.TestNotMade: "not_made"}
	outcomeLabels    = [...]string{
		gatewaycore.Succeeded: "succeeded", gatewaycore.Unreachable: "unreachable", gatewaycore.Broken: "broken",
		gatewaycore.Overloaded: "overloaded", gatewaycore.Missing: "missing", gatewaycore.Rejected: "rejected",
	}
)

// metrics holds resolved counters, because a label lookup takes a lock.
type metrics struct {
	attempts          [len(attemptKindLabels)]prometheus.Counter
	outcomes          [len(outcomeLabels)]prometheus.Counter
	testReads         [len(testResultLabels)]prometheus.Counter
	fullHandshakes    prometheus.Counter
	resumedHandshakes prometheus.Counter
	invalidProofs     prometheus.Counter
	resumes           prometheus.Counter
	restarts          prometheus.Counter
	reconnects        prometheus.Counter
	ownerFetches      *prometheus.CounterVec
}

func (r *Router) newMetrics() (*metrics, error) {
	const prefix = "chunksched_gateway_"
	var collectors []prometheus.Collector
	addCounters := func(name, help string, labels ...string) *prometheus.CounterVec {
		counters := prometheus.NewCounterVec(prometheus.CounterOpts{Name: prefix + name, Help: help}, labels)
		collectors = append(collectors, counters)
		return counters
	}
	addGauge := func(name, help string, getValue func() float64) {
		collectors = append(collectors, prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: prefix + name, Help: help}, getValue))
	}

	handshakes := addCounters("worker_handshakes_total", "TLS handshakes with workers.", "resumed")
	m := &metrics{
		fullHandshakes:    handshakes.WithLabelValues("false"),
		resumedHandshakes: handshakes.WithLabelValues("true"),
		invalidProofs:     addCounters("invalid_proofs_total", "Answers of workers that failed verification.").WithLabelValues(),
		resumes:           addCounters("read_resumes_total", "Answers of workers that broke, stalled, failed verification or were too slow in mid-stream.").WithLabelValues(),
		restarts:          addCounters("query_restarts_total", "Queries restarted on a newer snapshot, because no replica of a replaced version answered.").WithLabelValues(),
		reconnects:        addCounters("scheduler_switches_total", "Streams abandoned after lost contact or an invalid update.").WithLabelValues(),
	}
	m.ownerFetches = addCounters("cache_owner_fetches_total", "Fetches of hot blocks through their owners.", "result")
	for _, result := range []string{ownerSucceeded, ownerFailed, ownerForged} {
		m.ownerFetches.WithLabelValues(result)
	}
	addGauge("cache_owners", "Owners of hot blocks that this gateway can use.", func() float64 {
		return float64(r.sharing.countOwners())
	})
	attempts := addCounters("read_attempts_total", "Requests sent to workers, by cause.", "kind")
	for kind, label := range attemptKindLabels {
		m.attempts[kind] = attempts.WithLabelValues(label)
	}
	outcomes := addCounters("read_outcomes_total", "Requests to workers that ended before they were cancelled.", "outcome")
	for outcome, label := range outcomeLabels {
		m.outcomes[outcome] = outcomes.WithLabelValues(label)
	}
	testReads := addCounters("test_reads_total", "Test reads of workers, by result.", "result")
	for result, label := range testResultLabels {
		m.testReads[result] = testReads.WithLabelValues(label)
	}
	addGauge("snapshot", "Number of the newest snapshot applied.", func() float64 { return float64(r.selector.Snapshot().Number()) })
	addGauge("stale", "1 while the gateway is starting or stale.", func() float64 {
		if r.isStale(r.published.Load().View, r.getTime()) {
			return 1
		}
		return 0
	})
	addGauge("ejected_workers", "Workers that this gateway tries last.", func() float64 { return float64(r.selector.EjectedCount()) })
	addGauge("hedge_delay_seconds", "Time without an answer after which a read is hedged.", func() float64 { return r.selector.HedgeDelay().Seconds() })

	if r.cache != nil {
		collectors = append(collectors, newCacheCollectors(prefix, r.cache)...)
	}
	if r.config.Registerer == nil {
		return m, nil
	}
	var err error
	for _, collector := range collectors {
		err = errors.Join(err, r.config.Registerer.Register(collector))
	}
	if err != nil {
		return nil, fmt.Errorf("register the router's metrics: %w", err)
	}
	return m, nil
}

func newCacheCollectors(prefix string, cache *blockcache.Cache) (collectors []prometheus.Collector) {
	type statistics = blockcache.Statistics
	addCounter := func(name, help string, labels prometheus.Labels, getValue func(statistics) int64) {
		options := prometheus.CounterOpts{Name: prefix + name, Help: help, ConstLabels: labels}
		collectors = append(collectors, prometheus.NewCounterFunc(options, func() float64 {
			return float64(getValue(cache.GetStatistics()))
		}))
	}
	for result, getValue := range map[string]func(statistics) int64{
		"hit":    func(s statistics) int64 { return s.Hits },
		"merged": func(s statistics) int64 { return s.Merges },
		"miss":   func(s statistics) int64 { return s.Misses },
	} {
		const help = "Reads that the cache answered, that shared another's fetch, or that started one."
		addCounter("cache_reads_total", help, prometheus.Labels{"result": result}, getValue)
	}
	addCounter("cache_bypasses_total", "Reads that went on without the cache, because its memory was in use.", nil,
		func(s statistics) int64 { return s.Bypasses })
	addCounter("cache_returned_bytes_total", "Bytes that readers took from the cache.", nil,
		func(s statistics) int64 { return s.ReturnedBytes })
	addCounter("cache_fetched_bytes_total", "Bytes that the cache took from workers.", nil,
		func(s statistics) int64 { return s.FetchedBytes })
	options := prometheus.GaugeOpts{Name: prefix + "cache_bytes", Help: "Memory that the cache uses."}
	return append(collectors, prometheus.NewGaugeFunc(options, func() float64 {
		return float64(cache.GetStatistics().Size)
	}))
}

func (r *Router) logInvalidProof(worker *Worker, chunk *Chunk, err error) {
	r.metrics.invalidProofs.Inc()
	r.invalidProofLog.Do(func() {
		r.logger.Warn("a worker's answer failed verification", "worker", worker.Name, "version", chunk.Version, "error", err)
	})
}
