package schedulercore

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/tidwall/btree"

	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

const (
	// maxSequenceGap is more reports than can be lost while a gateway counts as in contact.
	maxSequenceGap = 1 << 20
	// maxGatewayProcesses exceeds the streams that all schedulers accept for one name.
	maxGatewayProcesses = 4 * maxGatewayStreams
)

// gatewayTable holds the gateway processes in contact. A name has several after a restart, or if
// they share a token. Barriers replicate the name of each, so that a new leader knows how many
// a change must reach before it counts as served.
type gatewayTable struct {
	byName      btree.Map[string, []*gatewayTracker]
	isChanged   bool
	silentReads []silentRead
}

// gatewayTracker describes one process.
type gatewayTracker struct {
	name, site        string
	relayAddress      string
	ownerAddress      string
	sequence, applied uint64
	// startNumber was a silence timeout old when the process first reported, without a snapshot.
	// It starts on a number that is committed after that report, and so serves nothing older.
	startNumber uint64
	// leasedNumber is the applied number of the last report that requested no barrier.
	leasedNumber uint64
	// renewalDeadline ends the wait for the lease of a process that requests barriers. It is zero for any other.
	renewalDeadline time.Duration
	transferNumber  uint64
	oldestReadable  uint64
	load            *pb.GatewayLoad
	// hasReported is false for a gateway that is known only from an earlier term.
	hasReported bool
	// firstHeardAt is the start of the gateway's process or of this term.
	firstHeardAt, heardAt time.Duration
	// detouringSince is the first of its consecutive reports of workers that a scheduler reaches, or zero.
	detouringSince time.Duration
}

func (t *gatewayTable) initialize(core *Core, now time.Duration) {
	t.addSilentRead(silentRead{core.timers.GetSilentOldestReadable(), now + time.Duration(core.timers.GetSilentReadMilliseconds())*time.Millisecond, nil})
	for _, name := range core.state.Gateways() {
		processes, _ := t.byName.Get(name)
		heardAt := resumeTimer(core.timers.GetGatewaySilenceMilliseconds()[formatTimerKey(name, len(processes))], now)
		t.byName.Set(name, append(processes, &gatewayTracker{name: name, firstHeardAt: now, heardAt: heardAt, oldestReadable: core.timers.GetOldestReadable()}))
	}
}

// formatTimerKey names a process in pb.LeaderTimers. Index 0 is the one that was heard last.
func formatTimerKey(name string, index int) string {
	if index == 0 {
		return name
	}
	return fmt.Sprintf("%s#%d", name, index)
}

// listProcesses returns the trackers in the order of their names.
func (t *gatewayTable) listProcesses() []*gatewayTracker { return slices.Concat(t.byName.Values()...) }

// listProcessNames repeats a name for each of its processes.
func (t *gatewayTable) listProcessNames() (names []string) {
	for _, tracker := range t.listProcesses() {
		names = append(names, tracker.name)
	}
	return names
}

func compareHeardAt(a, b *gatewayTracker) int { return cmp.Compare(a.heardAt, b.heardAt) }

// isSenderOf relies on the random first sequence of each process.
func (t *gatewayTracker) isSenderOf(report *pb.GatewayReport) bool {
	return t.hasReported && min(report.GetSequence()-t.sequence, t.sequence-report.GetSequence()) <= maxSequenceGap
}

// trackGatewayProcess returns the tracker of the report's sender, which it adds if necessary.
func (l *leader) trackGatewayProcess(report *pb.GatewayReport, now time.Duration) *gatewayTracker {
	processes, _ := l.gateways.byName.Get(report.GetName())
	index := slices.IndexFunc(processes, func(tracker *gatewayTracker) bool { return tracker.isSenderOf(report) })
	if index >= 0 {
		return processes[index]
	}
	// A process without a snapshot may be an additional one rather than a restart.
	isStarting := report.GetApplied() == 0
	index = slices.IndexFunc(processes, func(tracker *gatewayTracker) bool { return !tracker.hasReported })
	if index >= 0 && !isStarting {
		processes[index].sequence = report.GetSequence()
		return processes[index]
	}
	tracker := &gatewayTracker{name: report.GetName(), sequence: report.GetSequence(), firstHeardAt: now}
	if isStarting {
		tracker.startNumber = l.core.commitTimes.GetNumberAt(now - l.settings.SilenceTimeout())
	}
	if len(processes) >= maxGatewayProcesses {
		processes = processes[1:]
	}
	l.gateways.byName.Set(tracker.name, append(processes, tracker))
	l.gateways.isChanged = true
	return tracker
}

func (l *leader) receiveGatewayReport(report *pb.GatewayReport, now time.Duration) {
	if report.GetApplied() != 0 {
		l.recovery.downloads.hasServingGateway = true
	}
	tracker := l.trackGatewayProcess(report, now)
	age := tracker.sequence - report.GetSequence()
	if age > 0 && age <= maxSequenceGap {
		// A later batch has overtaken this one.
		return
	}
	l.gateways.removeSilentRead(report)
	tracker.site, tracker.relayAddress = nodeprotocol.TruncateMessage(report.GetSite()), parseRelayAddress(report.GetRelayAddress())
	tracker.ownerAddress = parseRelayAddress(report.GetOwnerAddress())
	tracker.sequence, tracker.applied, tracker.heardAt = report.GetSequence(), report.GetApplied(), now
	tracker.hasReported, tracker.transferNumber, tracker.oldestReadable = true, report.GetTransferNumber(), report.GetOldestReadable()
	tracker.load = report.GetLoad()
	l.observeGatewayLease(tracker, report.GetBarrierRequested(), now)
	// A recovery reassigns the IDs of workers.
	if report.GetApplied() >= l.state.Catalog().EpochStart() {
		l.requestProbes(tracker, report.GetProbeRequests(), now)
		l.faults.ReceiveGatewayReport(tracker, report, now)
	}
	l.planner.ObserveReads(report, now)
}

// observeGatewayLease gives a gateway one silence timeout to renew its lease, from when this leader can renew one.
func (l *leader) observeGatewayLease(tracker *gatewayTracker, isBarrierRequested bool, now time.Duration) {
	if !isBarrierRequested {
		tracker.leasedNumber, tracker.renewalDeadline = tracker.applied, 0
		return
	}
	if tracker.renewalDeadline == 0 || l.state.IsRestoring() || l.isFenced(now) {
		tracker.renewalDeadline = now + l.settings.SilenceTimeout()
	}
	if !l.isGatewayLagging(tracker, now) {
		l.requestAcknowledgement(now)
	}
}

// getServedNumber ignores the snapshots that the process applied without a lease, on which it refuses queries.
func (t *gatewayTracker) getServedNumber(now time.Duration) uint64 {
	if now < t.renewalDeadline {
		return max(t.leasedNumber, t.startNumber)
	}
	return max(t.applied, t.startNumber)
}

func (l *leader) expireSilentGateways(now time.Duration) {
	limit := l.liveness.GetSilenceLimit(l.settings.SilenceTimeout(), now)
	names, processesByName := l.gateways.byName.KeyValues()
	for index, processes := range processesByName {
		remaining := slices.DeleteFunc(processes, func(tracker *gatewayTracker) bool {
			if tracker.heardAt < limit {
				l.recordSilentRead(tracker, now)
			}
			return tracker.heardAt < limit
		})
		l.gateways.isChanged = l.gateways.isChanged || len(remaining) < len(processes)
		if len(remaining) == 0 {
			l.gateways.byName.Delete(names[index])
		} else {
			l.gateways.byName.Set(names[index], remaining)
		}
	}
}

// isGatewayLagging gives no verdict while the gateway may be changing schedulers.
func (l *leader) isGatewayLagging(tracker *gatewayTracker, now time.Duration) bool {
	limit := now - l.settings.SilenceTimeout()
	mayBeReconnecting := l.formerInterval.isUsedBy(tracker.applied, now) || l.liveness.IsInGrace(now) && tracker.heardAt <= limit
	return tracker.firstHeardAt <= limit && !mayBeReconnecting && tracker.applied < l.core.output.releaseTimes.GetNumberAt(limit)
}

// getServedNumber returns the lowest number among the gateways that are not lagging.
// Gateways get no snapshot during a recovery, so their lag counts from its end.
func (l *leader) getServedNumber(now time.Duration) uint64 {
	if l.state.IsRestoring() {
		return 0
	}
	served := l.state.Number()
	for _, processes := range l.gateways.byName.Scan {
		for _, tracker := range processes {
			if number := tracker.getServedNumber(now); number < served && (now < l.recovery.gatewayDeadline || !l.isGatewayLagging(tracker, now)) {
				served = number
			}
		}
	}
	return served
}
