package schedulercore

import (
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	"github.com/fathom-archive/chunksched/internal/scheduler/planner"
	"github.com/fathom-archive/chunksched/internal/scheduler/quarantine"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// This file finds the path to each worker. One whose address fails is asked to keep tunnels, and
// is reachable once a probe passes through them.

const (
	// A worker that gateways report, and that passes its probe, is probed again after repair_delay / repeatedProbeDivisor.
	repeatedProbeDivisor = 4
	// The failed address of a worker with tunnels is probed again after a heartbeat interval, doubled up to this many times.
	maxAddressRetryDoublings = 10
)

// ProbeKind is the path that a Probe tests.
type ProbeKind int

const (
	// AddressProbe dials the advertised address.
	AddressProbe ProbeKind = iota
	// TunnelProbe passes through the worker's tunnels.
	TunnelProbe
	// ForwardedProbe asks relays to dial the address, which shows whether gateways reach it.
	ForwardedProbe
	probeKindCount
)

// Probe requests the health endpoint of a worker.
type Probe struct {
	Kind    ProbeKind
	Session uint64
	// Target has only the paths of Kind, and no copies.
	Target *pb.InspectWorkerRequest
	// IsBackground means that the worker has another path, so that nothing waits for the result.
	IsBackground bool
	// IsAwaited means that a change may wait for the result, so that it precedes other probes, and all schedulers
	// try at once.
	IsAwaited bool
}

// pathState is the leader's knowledge of the paths to one incarnation.
type pathState struct {
	// An awaited probe does not wait for another one, which may be queued behind those of the whole fleet.
	isProbing, isAwaitingProbe [probeKindCount]bool
	// route replaces the committed one while hasNewRoute is set.
	route       *pb.WorkerRoute
	hasNewRoute bool
	// tunnels are those of the last report.
	tunnels           []*pb.Relay
	addressRetryAt    time.Duration
	addressRetryCount int
}

func (s *pathState) getRunningFlag(probe Probe) *bool {
	if probe.IsAwaited {
		return &s.isAwaitingProbe[probe.Kind]
	}
	return &s.isProbing[probe.Kind]
}

func (t *workerTracker) getRoute() *pb.WorkerRoute {
	if t.reachability.hasNewRoute {
		return t.reachability.route
	}
	return t.worker.Route()
}

// needsTunnels means that the worker's address has failed its last probe.
func (t *workerTracker) needsTunnels() bool {
	route := t.getRoute()
	return route != nil && !route.GetKeepsAddress()
}

func (l *leader) setRoute(tracker *workerTracker, route *pb.WorkerRoute) {
	if !proto.Equal(route, tracker.getRoute()) {
		tracker.reachability.route, tracker.reachability.hasNewRoute = route, true
		l.workers.markChanged(tracker)
	}
}

// requestTunnels keeps the relays of the route, if there is one.
func (l *leader) requestTunnels(tracker *workerTracker, reason string, keepsAddress bool) {
	if route := tracker.getRoute(); route == nil || route.GetKeepsAddress() != keepsAddress {
		l.setRoute(tracker, &pb.WorkerRoute{Reason: reason, KeepsAddress: keepsAddress, Relays: route.GetRelays()})
	}
}

func (l *leader) addRouteOperation(step *planner.Step, tracker *workerTracker) {
	r, worker := &tracker.reachability, tracker.worker
	if r.hasNewRoute = r.hasNewRoute && !proto.Equal(r.route, worker.Route()); r.hasNewRoute {
		step.Add(&pb.Operation{Kind: placement.OpSetRoute, Worker: worker.ID(), Incarnation: worker.Incarnation(), Route: r.route})
	}
}

// observeTunnels takes a worker's report. It accepts only relays that gateways have announced, so a worker cannot direct dials elsewhere.
func (l *leader) observeTunnels(tracker *workerTracker, addresses []string, now time.Duration) {
	r, route := &tracker.reachability, tracker.getRoute()
	var tunnels []*pb.Relay
	if route != nil {
		for _, address := range addresses[:min(len(addresses), nodeprotocol.TunnelCount)] {
			relay := nodeprotocol.FindRelay(l.core.relays.GetRelays(), address)
			if relay == nil {
				relay = nodeprotocol.FindRelay(route.GetRelays(), address)
			}
			if relay != nil && nodeprotocol.FindRelay(tunnels, address) == nil && !l.state.IsRevoked(relay.GetName()) {
				tunnels = append(tunnels, relay)
			}
		}
	}
	if !nodeprotocol.AreRelaysEqual(tunnels, r.tunnels) {
		r.tunnels, r.nextProbeAt = tunnels, min(r.nextProbeAt, now)
	}
	switch {
	case len(tunnels) > 0 && !nodeprotocol.AreRelaysEqual(tunnels, route.GetRelays()):
		l.setRoute(tracker, &pb.WorkerRoute{Reason: route.GetReason(), KeepsAddress: route.GetKeepsAddress(), Relays: tunnels})
	case len(tunnels) == 0 && tracker.needsTunnels() && tracker.worker.IsReachable() && r.probeResult == nil:
		// The route keeps its relays, to which the worker most likely returns.
		l.recordProbeResult(tracker, route.GetReason(), now)
	}
}

// probeWorker probes a worker that no scheduler has reached in this incarnation, that a gateway cannot reach, or whose last probe is too old.
func (l *leader) probeWorker(tracker *workerTracker, now time.Duration) {
	r, worker := &tracker.reachability, tracker.worker
	quarantine.ExpireGatewayReports(r.probeRequests, l.settings.HeartbeatInterval, now)
	isRequested := (!worker.IsReachable() || len(r.probeRequests) > 0) && now >= r.nextProbeAt
	isDue := (isRequested || l.isProbeOutdated(tracker, now)) && r.probeResult == nil
	usesTunnels := tracker.needsTunnels() && len(r.tunnels) > 0
	if usesTunnels && isDue {
		l.startProbe(tracker, Probe{Kind: TunnelProbe, Target: &pb.InspectWorkerRequest{Relays: r.tunnels}})
	}
	if usesTunnels && now >= r.addressRetryAt || !usesTunnels && isDue {
		l.startProbe(tracker, Probe{Kind: AddressProbe, Target: &pb.InspectWorkerRequest{Address: worker.Spec().GetAddress()}, IsBackground: usesTunnels})
	}
}

func (l *leader) startProbe(tracker *workerTracker, probe Probe) {
	r := &tracker.reachability
	probe.IsAwaited = r.isNextProbeAwaited && !probe.IsBackground
	if isRunning := r.getRunningFlag(probe); !*isRunning && !r.isAwaitingProbe[probe.Kind] {
		*isRunning, probe.Session, probe.Target.Name = true, tracker.worker.Session(), tracker.worker.Name()
		l.core.output.Probe(probe)
	}
}

// ProbeFinished answers Output.Probe.
func (c *Core) ProbeFinished(probe Probe, err error, now time.Duration) {
	l := c.leader
	if l == nil {
		return
	}
	tracker := l.workers.byName[probe.Target.GetName()]
	if tracker == nil || tracker.session != probe.Session {
		return
	}
	*tracker.reachability.getRunningFlag(probe) = false
	describeFailure := func(prefix string) string {
		if err == nil {
			return ""
		}
		return nodeprotocol.TruncateMessage(prefix + ": " + err.Error())
	}
	switch address := tracker.worker.Spec().GetAddress(); {
	case probe.Kind == AddressProbe && nodeprotocol.IsRelayedAddress(address):
		l.finishAddressProbe(tracker, "it has no public address", now)
	case probe.Kind == AddressProbe:
		l.finishAddressProbe(tracker, describeFailure("cannot reach "+address), now)
	case probe.Kind == TunnelProbe && tracker.needsTunnels():
		l.recordProbeResult(tracker, describeFailure("cannot reach it through its relays"), now)
	case probe.Kind == ForwardedProbe && err != nil && tracker.getRoute() == nil:
		l.requestTunnels(tracker, describeFailure("gateways cannot reach "+address), true)
	}
}

// finishAddressProbe takes "" for a success.
func (l *leader) finishAddressProbe(tracker *workerTracker, failure string, now time.Duration) {
	r := &tracker.reachability
	if failure != "" {
		r.addressRetryAt = now + l.settings.HeartbeatInterval<<min(r.addressRetryCount, maxAddressRetryDoublings)
		l.requestTunnels(tracker, failure, false)
		if len(r.tunnels) == 0 {
			l.recordProbeResult(tracker, failure, now)
		} else {
			r.addressRetryCount++
			l.probeWorker(tracker, now)
		}
		return
	}
	if r.addressRetryCount = 0; tracker.needsTunnels() {
		l.setRoute(tracker, nil)
	}
	if relays := l.core.relays.GetRelays(); len(r.probeRequests) > 0 && len(relays) > 0 && tracker.getRoute() == nil {
		relays = nodeprotocol.RankRelays(tracker.worker.Name(), tracker.worker.Spec().GetSite(), relays)
		target := &pb.InspectWorkerRequest{Forwarders: relays[:min(len(relays), nodeprotocol.TunnelCount)]}
		l.startProbe(tracker, Probe{Kind: ForwardedProbe, Target: target, IsBackground: true})
	}
	l.recordProbeResult(tracker, "", now)
}

// recordProbeResult decides whether the worker is reachable. It takes "" for a success.
func (l *leader) recordProbeResult(tracker *workerTracker, failure string, now time.Duration) {
	r := &tracker.reachability
	r.nextProbeAt, r.probeResult = now+l.settings.HeartbeatInterval, &failure
	if failure == "" {
		r.validUntil, r.periodicProbeAt = now+l.settings.SilenceTimeout(), now+l.settings.RepairDelay
	}
	if failure == "" && tracker.worker.IsReachable() && len(r.probeRequests) > 0 {
		r.nextProbeAt = max(r.nextProbeAt, now+l.settings.RepairDelay/repeatedProbeDivisor)
		r.confirmedUntil = r.nextProbeAt + l.settings.SilenceTimeout()
	}
	l.workers.markChanged(tracker)
	l.acceptDeferredReport(tracker, now)
	if tracker.report != nil {
		l.expediteReport(tracker.worker, tracker.report, now)
	}
}
