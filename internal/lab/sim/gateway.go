package sim

import (
	"time"

	"github.com/fathom-archive/chunksched/internal/protocol/snapshot"
	"github.com/fathom-archive/chunksched/internal/routing/gatewaycore"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// gatewayHost is a gateway's machine, which outlives its processes.
type gatewayHost struct {
	s    *simulation
	name string
	site int
	// process is nil while the gateway is down.
	process *gatewayProcess
	link    linkFaults
	// servedNumber is the highest snapshot that any of its processes has served.
	servedNumber uint64
	// isRestarting lasts from a crash until the next process serves.
	isRestarting bool
}

// gatewayProcess drives a gateway core and is its Output.
type gatewayProcess struct {
	streamClient
	host    *gatewayHost
	gateway *gatewaycore.Core
	served  *snapshot.Snapshot
	// These are the ends of the modelled reads that the core has been told of.
	readsCountedAt, tailCountedAt time.Duration
	// waitingQueries have a read with no replica left to try.
	waitingQueries []*query
}

func (h *gatewayHost) start() {
	s := h.s
	p := &gatewayProcess{
		streamClient: streamClient{process: s.newProcess(h.name, h.site), faults: &h.link},
		host:         h, readsCountedAt: s.now, tailCountedAt: s.now,
	}
	config := gatewaycore.Config{Seed: s.random.Uint64(), Site: s.scenario.Sites[h.site].Name}
	if s.isLarge() {
		config.Apply, config.IgnoresRetiredReplicas = s.checker.applyDelta, true
	}
	p.gateway, h.process = gatewaycore.New(config, p, p.readClock()), p
	p.core = p
	p.scheduleConnection(p)
	p.armTimer()
}

func (h *gatewayHost) crash() {
	h.process.crash()
	h.process, h.isRestarting = nil, true
}

func (h *gatewayHost) hasFault() bool {
	return h.isRestarting || h.s.now < max(h.link.laggingUntil, h.link.partitionedUntil, h.s.isolatedUntil[h.site])
}

func (p *gatewayProcess) NextDeadline() time.Duration { return p.gateway.NextDeadline() }

func (p *gatewayProcess) Tick(now time.Duration) {
	p.countReads()
	p.gateway.Tick(now)
}

// countReads precedes the events that send a report.
func (p *gatewayProcess) countReads() {
	if p.served != nil {
		p.s.load.countHeadReads(p.gateway, p.s.now-p.readsCountedAt)
	}
	if window := p.s.now - p.tailCountedAt; window >= 2*p.s.settings.HeartbeatInterval && p.served != nil {
		p.s.load.countTailReads(p.gateway, window)
		p.tailCountedAt = p.s.now
	}
	p.readsCountedAt = p.s.now
}

func (p *gatewayProcess) receiveUpdate(message any) {
	switch message := message.(type) {
	case *pb.GatewayUpdate:
		if delta := message.GetDelta(); delta != nil && p.s.checker.hasChange(delta.Number) {
			p.countReads()
		}
		p.gateway.Receive(message, p.readClock())
	case *snapshot.Snapshot:
		p.gateway.AdoptSnapshot(message, p.readClock())
	}
	if p.served != nil && p.served == p.gateway.Snapshot() {
		return
	}
	p.served = p.gateway.View().Snapshot
	if p.served != nil {
		p.s.checker.checkServedSnapshot(p.host, p.served)
		p.host.servedNumber, p.host.isRestarting = max(p.host.servedNumber, p.served.Number()), false
		p.s.checker.finishServedChanges()
	}
	waiting := p.waitingQueries
	p.waitingQueries = nil
	for _, q := range waiting {
		q.observeSnapshot()
	}
}

func (p *gatewayProcess) handleStreamOpened() { p.gateway.StreamOpened(p.readClock()) }

func (p *gatewayProcess) handleStreamClosed() { p.gateway.StreamClosed() }

func (p *gatewayProcess) Send(message *pb.GatewayMessage) {
	if hello := message.GetHello(); hello != nil {
		p.send(hello)
		return
	}
	if p.s.hasRelays() {
		message.GetReport().RelayAddress = p.host.getRelayAddress()
	}
	p.send(message.GetReport())
}

func (p *gatewayProcess) Reconnect(error) { p.reconnect() }

func (p *gatewayProcess) Probe(worker *snapshot.Worker) {
	s, host := p.s, p.s.workersByName[worker.Name]
	found, hasPath := host.findPath(p.site, worker.ListRelays)
	isReachable, delay := hasPath && host.isServingSite(p.site) && !host.needsDetour(), s.getRoundTrip(p.site, host.Site)+2*found.extraDelay
	if !isReachable && host.process != nil {
		delay = s.settings.HeartbeatInterval / 2
	}
	p.runAfter(delay, func() { p.gateway.ProbeFinished(worker.ID, isReachable) })
}
