package sim

import (
	"errors"
)

// This file has a scheduler's own requests to workers and to the origin.

const (
	// roundTripsPerRequest counts TCP, TLS and the request itself.
	roundTripsPerRequest = 3
	// objectHashRate is the bytes per second at which a scheduler downloads and hashes an object.
	objectHashRate = 200e6
)

var (
	errNoAnswer    = errors.New("the advertised address does not answer")
	errInvalidRead = errors.New("the read was refused, or its proof is invalid")
)

// askWorker calls answer on the scheduler once a request to the worker has ended.
func (p *schedulerProcess) askWorker(host *workerHost, answer func(err error)) {
	delay, err := roundTripsPerRequest*p.s.getRoundTrip(p.site, host.Site), error(nil)
	if host.process == nil {
		err = errNoAnswer
	} else if host.process.isPaused() || host.process.isPartitionedFrom(p.host) {
		delay, err = p.s.settings.SilenceTimeout(), errNoAnswer
	}
	p.runAfter(delay, func() { answer(err) })
}

func (p *schedulerProcess) Probe(name, _ string, session uint64) {
	p.askWorker(p.s.workersByName[name], func(err error) { p.scheduler.ProbeFinished(name, session, err, p.readClock()) })
}
