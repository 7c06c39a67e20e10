package httpserver

import (
	"context"
	"fmt"
	"net/http"
	"net/http/pprof"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"
)

// NewRegistry returns a registry with the Go runtime and process collectors.
func NewRegistry() *prometheus.Registry {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	return registry
}

// Monitoring describes the endpoints /healthz, /readyz and /metrics.
type Monitoring struct {
	// Registry may be nil, for no /metrics.
	Registry prometheus.Gatherer
	// CheckReady returns why the node cannot serve yet. Nil means always ready.
	CheckReady func() error
	// Profiling adds /debug/pprof/. It is off by default because the endpoints are
	// unauthenticated and costly; enable it on a private address to take a profile.
	Profiling bool
}

// Mount registers the endpoints on mux.
func (m Monitoring) Mount(mux *http.ServeMux) {
	mux.HandleFunc("GET /healthz", func(writer http.ResponseWriter, _ *http.Request) {
		fmt.Fprintln(writer, "ok")
	})
	mux.HandleFunc("GET /readyz", func(writer http.ResponseWriter, _ *http.Request) {
		if m.CheckReady != nil {
			if err := m.CheckReady(); err != nil {
				http.Error(writer, err.Error(), http.StatusServiceUnavailable)
				return
			}
		}
		fmt.Fprintln(writer, "ok")
	})
	if m.Registry != nil {
		// A gzip writer takes about 1 MB, many times the size of the response.
		mux.Handle("GET /metrics", promhttp.HandlerFor(m.Registry, promhttp.HandlerOpts{DisableCompression: true, MaxRequestsInFlight: 8}))
	}
	if m.Profiling {
		mux.HandleFunc("GET /debug/pprof/", pprof.Index)
		mux.HandleFunc("GET /debug/pprof/profile", pprof.Profile)
		mux.HandleFunc("GET /debug/pprof/trace", pprof.Trace)
	}
}

// ListenAndServe serves the endpoints over plain HTTP until ctx ends. An empty
// address disables them, and the call returns nil at once.
func (m Monitoring) ListenAndServe(ctx context.Context, address string) error {
	if address == "" {
		return nil
	}
	mux := http.NewServeMux()
	m.Mount(mux)
	if err := ListenAndServe(ctx, address, Config{Handler: mux, MaxConnections: 256}); err != nil {
		return fmt.Errorf("metrics listener: %w", err)
	}
	return nil
}
