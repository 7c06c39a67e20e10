package relay

import (
	"errors"

	"github.com/prometheus/client_golang/prometheus"
)

// RegisterMetrics adds the metrics chunksched_relay_*.
func (s *Server) RegisterMetrics(registerer prometheus.Registerer) error {
	addGauge := func(name, help string, getValue func() int64) error {
		options := prometheus.GaugeOpts{Name: "chunksched_relay_" + name, Help: help}
		return registerer.Register(prometheus.NewGaugeFunc(options, func() float64 { return float64(getValue()) }))
	}
	addCounter := func(name, help string, getValue func() int64) error {
		options := prometheus.CounterOpts{Name: "chunksched_relay_" + name, Help: help}
		return registerer.Register(prometheus.NewCounterFunc(options, func() float64 { return float64(getValue()) }))
	}
	return errors.Join(
		addGauge("tunnels", "Workers that have a tunnel to this relay.", s.countTunnels),
		addGauge("connections", "Connections of other nodes that this relay carries.", s.connectionCount.Load),
		addGauge("reserved_bytes", "Memory that the connections of this relay may fill.", s.budget.reserved.Load),
		addCounter("bytes_total", "Bytes relayed for other nodes, in both directions.", s.byteCount.Load),
		addCounter("refusals_total", "Connections that this relay has refused, or could not make.", s.refusalCount.Load),
	)
}

func (s *Server) countTunnels() int64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return int64(len(s.tunnels))
}
