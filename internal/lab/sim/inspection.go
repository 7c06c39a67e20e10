package sim

import (
	"errors"
	"time"

	"github.com/fathom-archive/chunksched/internal/scheduler/quarantine"
	"github.com/fathom-archive/chunksched/internal/scheduler/schedulercore"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// This file has a scheduler's own requests to workers.

const roundTripsPerRequest = handshakeRoundTrips + 1

var (
	errNoAnswer    = errors.New("the advertised address does not answer")
	errInvalidRead = errors.New("the read was refused, or its proof is invalid")
)

// peerProbeDelay is that of package workercheck.
const peerProbeDelay = 25 * time.Millisecond

// askWorker calls answer on the scheduler once a request to the worker has ended. With usesPeers, the other schedulers make it too.
func (p *schedulerProcess) askWorker(host *workerHost, relays []*pb.Relay, usesPeers bool, answer func(err error)) {
	found, hasPath := host.findPath(p.site, func() []*pb.Relay { return relays })
	delay, err := roundTripsPerRequest*(p.s.getRoundTrip(p.site, host.Site)+2*found.extraDelay), error(nil)
	switch {
	case host.process == nil || !hasPath:
		err = errNoAnswer
	case host.process.isPaused() || host.process.isPartitionedFrom(p.host) || p.s.now < host.gatewaysCutUntil:
		delay, err = p.s.settings.SilenceTimeout(), errNoAnswer
	case usesPeers:
		for _, peer := range p.s.log.listVoters() {
			if !host.process.isPartitionedFrom(peer) && !p.s.areSitesPartitioned(p.site, peer.site) {
				probeTime := roundTripsPerRequest * (p.s.getRoundTrip(peer.site, host.Site) + 2*found.extraDelay)
				delay = min(delay, peerProbeDelay+p.s.getRoundTrip(p.site, peer.site)+probeTime)
			}
		}
	}
	p.runAfter(delay, func() { answer(err) })
}

func (p *schedulerProcess) Probe(probe schedulercore.Probe) {
	p.askWorker(p.s.workersByName[probe.Target.GetName()], probe.Target.GetRelays(), probe.IsAwaited, func(err error) { p.scheduler.ProbeFinished(probe, err, p.readClock()) })
}

func (p *schedulerProcess) AuditWorker(audit quarantine.Audit) {
	host := p.s.workersByName[audit.Name]
	p.askWorker(host, audit.Relays, false, func(err error) {
		result := quarantine.AuditResult{Outcome: quarantine.AuditInconclusive, Err: errNoAnswer}
		if err == nil && host.process != nil && !host.isDiskHanging() {
			result = host.process.answerAudit(audit)
		}
		p.scheduler.AuditFinished(audit, result, p.readClock())
	})
}

func (p *workerProcess) answerAudit(audit quarantine.Audit) quarantine.AuditResult {
	defer p.armTimer()
	for _, stored := range audit.Copies {
		_, isIntact := p.readFile(stored.Version)
		if p.host.isForging() {
			return quarantine.AuditResult{Outcome: quarantine.AuditFailed, Version: stored.Version, Err: errInvalidRead}
		}
		if !isIntact {
			return quarantine.AuditResult{Outcome: quarantine.AuditInconclusive, Version: stored.Version, Err: errInvalidRead}
		}
	}
	return quarantine.AuditResult{Outcome: quarantine.AuditPassed}
}
