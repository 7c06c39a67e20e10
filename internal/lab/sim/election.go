package sim

import (
	"bytes"
	"fmt"
	"slices"
	"sort"
	"strconv"
	"sync"
	"time"

	"github.com/fathom-archive/chunksched/internal/base/timeline"
	"github.com/fathom-archive/chunksched/internal/lab/scenario"
	"github.com/fathom-archive/chunksched/internal/scheduler/checkpoint"
	"github.com/fathom-archive/chunksched/internal/scheduler/leaderpath"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	"github.com/fathom-archive/chunksched/internal/scheduler/schedulercore"
)

// diskTimeout is that of the real consensus group.
const diskTimeout = 3 * time.Second

// schedulerHost is a scheduler's machine, which outlives its processes.
type schedulerHost struct {
	index, site int
	// process is nil while the scheduler is down or recovering.
	process                                     *schedulerProcess
	downUntil, partitionedUntil, diskHangsUntil time.Duration
	// storedCount is the number of log entries on the disk at the next start.
	storedCount int
	isDiskEmpty bool
	// isDiskReplaced means that the next process has no proof that its disk has lost nothing.
	isDiskReplaced bool
	successors     leaderpath.Selector
}

// getElectionTimeout is half a heartbeat interval, which is about the failover
// time of the real consensus group.
func (l *replicatedLog) getElectionTimeout() time.Duration {
	return l.s.settings.HeartbeatInterval / 2
}

// isReachable reports whether the scheduler answers its peers.
func (l *replicatedLog) isReachable(host *schedulerHost) bool {
	isPaused := host.process != nil && host.process.isPaused()
	return l.s.now >= host.downUntil && !l.isPartitioned(host) && !isPaused
}

// isPartitioned reports whether the scheduler is cut off from both of its peers.
func (l *replicatedLog) isPartitioned(host *schedulerHost) bool {
	isLinked := func(peer *schedulerHost) bool { return peer != host && !l.s.areSitesPartitioned(host.site, peer.site) }
	return l.s.now < host.partitionedUntil || !slices.ContainsFunc(l.hosts[:], isLinked)
}

func (l *replicatedLog) canStore(host *schedulerHost) bool {
	return l.isVoting(host) && l.s.now >= host.diskHangsUntil
}

// hangDisk stalls the scheduler's log writes. Once one has been outstanding for
// diskTimeout, the scheduler releases its nodes, and leaves the group until its disk works again.
func (l *replicatedLog) hangDisk(host *schedulerHost, until time.Duration) {
	host.diskHangsUntil = max(host.diskHangsUntil, until)
	l.s.runAfter(diskTimeout, func() {
		if l.s.now >= until {
			return
		}
		host.partitionedUntil = max(host.partitionedUntil, until)
		l.updateMembership()
		if p := host.process; p != nil {
			p.isServing = false
			p.runAfter(0, func() { p.scheduler.ReleaseNodes("its disk has failed") })
		}
	})
}

func (l *replicatedLog) isVoting(host *schedulerHost) bool {
	return host.process != nil && l.isReachable(host)
}

func (l *replicatedLog) listVoters() []*schedulerHost {
	return slices.DeleteFunc(slices.Clone(l.hosts[:]), func(host *schedulerHost) bool { return !l.isVoting(host) })
}

func hasQuorum(voters []*schedulerHost) bool { return 2*len(voters) > scenario.SchedulerCount }

// updateMembership must follow the start and the end of every scheduler fault.
func (l *replicatedLog) updateMembership() {
	// The recovery gate: a scheduler whose disk was replaced needs an answer from both peers.
	isAnyUnreachable := slices.ContainsFunc(l.hosts[:], func(host *schedulerHost) bool { return !l.isReachable(host) })
	for _, host := range l.hosts {
		isRecovering := host.isDiskReplaced && isAnyUnreachable
		if host.process == nil && l.s.now >= host.downUntil && !isRecovering {
			l.startScheduler(host)
		}
	}
	isQuorate := hasQuorum(l.listVoters())
	l.quorumSince = min(l.quorumSince, l.s.now)
	if !isQuorate {
		l.quorumSince = timeline.Never
	}
	if deposed := l.leader; deposed != nil && (!l.isVoting(deposed.host) || !isQuorate) {
		// It keeps acting as the leader until its lease ends, also after a pause.
		term := l.term
		l.leader = nil
		deposed.runAfter(max(0, deposed.pausedUntil-l.s.now)+l.getElectionTimeout(), func() {
			if deposed.term == term {
				deposed.stepDown()
			}
		})
	}
	if l.leader == nil && !l.isElecting {
		l.isElecting = true
		l.s.runAfter(l.getElectionTimeout()/2+l.s.drawDuration(l.getElectionTimeout())+3*l.s.getMaxRoundTrip(), l.electLeader)
	}
	l.commitDelivered()
}

func (l *replicatedLog) electLeader() {
	l.isElecting = false
	voters, successor := l.listVoters(), l.successor
	if l.successor = nil; !hasQuorum(voters) {
		return
	}
	if slices.Contains(voters, successor) {
		voters = []*schedulerHost{successor}
	}
	leader := voters[l.s.random.IntN(len(voters))].process
	leader.stepDown()
	leader.applyEntries(l.committedCount)
	// Any prefix of the last term's uncommitted entries may have reached this node.
	inherited := l.uncommitted[:l.s.random.IntN(len(l.uncommitted)+1)]
	l.leader, l.uncommitted, l.deliveredCount = leader, nil, 0
	if l.branch != nil {
		inherited = nil
	}
	for _, entry := range inherited {
		entry.answer = nil
		l.commit(entry)
	}
	if l.nextRecovery != noRecovery {
		l.commitRecovery()
	}
	if next := l.nextBranch; next != nil {
		state := next.begin()
		l.branch, l.nextBranch = next, nil
		l.replaceState(state)
	}
	l.term++
	leader.term = l.term
	leader.scheduler.BecomeLeader(l.term, leader.readClock())
	leader.armTimer()
	l.reviewLeaderPath(leader, l.term)
}

func (l *replicatedLog) getLeaderIndex() int {
	if l.leader == nil {
		return -1
	}
	return l.leader.host.index
}

func (l *replicatedLog) crashScheduler(host *schedulerHost, event scenario.Event) {
	if host.process != nil {
		host.process.crash()
		host.storedCount, host.process = host.process.appliedCount, nil
	}
	host.downUntil = max(host.downUntil, l.s.now+event.Duration)
	host.isDiskReplaced = host.isDiskReplaced || event.Disk != scenario.DiskIntact
	switch event.Disk {
	case scenario.DiskEmpty:
		host.isDiskEmpty = true
	case scenario.DiskOld:
		copiedAt := l.s.now - event.DiskAge
		host.storedCount = min(host.storedCount, sort.Search(len(l.entries), func(index int) bool { return l.entries[index].committedAt > copiedAt }))
	}
}

func (l *replicatedLog) startScheduler(host *schedulerHost) {
	s := l.s
	p := &schedulerProcess{
		process: s.newProcess("scheduler-"+strconv.Itoa(host.index+1), host.site), host: host, startCount: l.committedCount,
	}
	switch {
	case l.shared != nil:
		p.replica, p.appliedCount = *l.shared, l.committedCount
	case l.preloaded != nil:
		p.replica, l.preloaded = *l.preloaded, nil
	case host.isDiskEmpty:
		p.replica = newReplica(placement.New())
	default:
		p.replica, p.appliedCount = l.restoreReplica(host.storedCount), host.storedCount
	}
	p.core = p
	p.scheduler = schedulercore.New(schedulercore.Config{
		Session: max(1, s.random.Uint64()), ClusterID: clusterID, InitialSettings: s.settings, NewPlanner: s.options.NewPlanner,
		OnLostCommits: l.observeLostCommits,
	}, p.machine, p, p.readClock())
	if host.isDiskEmpty && l.shared == nil {
		p.replica, p.appliedCount = l.restoreReplica(l.committedCount), l.committedCount
		p.scheduler.ReplaceMachine(p.machine, p.readClock())
	}
	host.process, host.isDiskEmpty, host.isDiskReplaced = p, false, false
	p.armTimer()
}

// restoreReplica returns the state after entryCount entries. It passes through a
// checkpoint, so that a field which checkpoints omit makes the replica diverge.
func (l *replicatedLog) restoreReplica(entryCount int) replica {
	restored := l.decodeState(l.base)
	for _, entry := range l.entries[:entryCount] {
		if entry.recovered != nil {
			restored = l.decodeState(entry.recovered)
		} else {
			restored.Apply(entry.term, entry.command)
		}
	}
	if entryCount > 0 {
		restored = l.decodeState(l.encodeState(restored))
	}
	return newReplica(restored)
}

func (l *replicatedLog) encodeState(source *placement.State) []byte {
	view := source.BeginCheckpoint()
	defer view.Release()
	var encoded bytes.Buffer
	if err := checkpoint.Encode(&encoded, view, new(sync.Mutex)); err != nil {
		l.s.abort(fmt.Errorf("encode a checkpoint: %w", err))
	}
	return encoded.Bytes()
}

func (l *replicatedLog) decodeState(encoded []byte) *placement.State {
	if encoded == nil {
		return placement.New()
	}
	decoded, err := checkpoint.Decode(bytes.NewReader(encoded))
	if err != nil {
		l.s.abort(fmt.Errorf("decode a checkpoint: %w", err))
		return placement.New()
	}
	return decoded
}
