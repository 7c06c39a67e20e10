package sim

import (
	"slices"
	"time"

	"github.com/fathom-archive/chunksched/internal/lab/scenario"
	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/schedulercore"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// fsyncTime is the time to append to a log or to make a file durable.
const fsyncTime = time.Millisecond

type logEntry struct {
	term        uint64
	command     *pb.Command
	committedAt time.Duration
	// recovered is the first checkpoint of an epoch. Such an entry has no command.
	recovered []byte
	// isAbandoned means that it belongs to an abandonedBranch.
	isAbandoned bool
	// submitted holds the change of each effect that the command applies.
	submitted []*trackedChange
	// answer is called if the entry commits in the term of its proposal.
	answer func(commit *schedulercore.Commit)
	// wallTime is the time that the leader took to plan a Cycle.
	wallTime time.Duration
	// outcome is that of the first application, which all others must repeat.
	outcome commitOutcome
}

type commitOutcome struct{ number, checksum uint64 }

// replicatedLog is an ideal consensus group: a committed entry is never lost,
// and an entry commits after one round trip from the leader to its nearest voter.
type replicatedLog struct {
	s     *simulation
	hosts [scenario.SchedulerCount]*schedulerHost
	// shared is the one state machine of all schedulers, if they share it. They
	// then apply each entry at once, and entries stays empty.
	shared *replica
	// base is the checkpoint of the preloaded state, which precedes entries.
	base    []byte
	entries []*logEntry
	// preloaded is the decoded form of base, until the first scheduler takes it.
	preloaded *replica
	// committedCount is the length of the log.
	committedCount int

	term   uint64
	leader *schedulerProcess
	// uncommitted holds the entries of the last leader that no quorum has confirmed.
	uncommitted []*logEntry
	// deliveredCount of them have had their round trip, and wait only for a disk.
	deliveredCount int
	lastCommitAt   time.Duration
	// quorumSince is when a majority last became able to vote, or never.
	quorumSince time.Duration
	isElecting  bool
	// successor is the target of a running transfer, or nil.
	successor *schedulerHost

	// archived is the catalog in the archive, and nextRecovery precedes the next term.
	archived     *catalog.Catalog
	nextRecovery recoverySource
	// branch lasts until the next recovery, and nextBranch begins with the next term. Only tests set them.
	branch, nextBranch abandonedBranch
}

func newReplicatedLog(s *simulation) *replicatedLog {
	l := &replicatedLog{s: s}
	for index := range l.hosts {
		l.hosts[index] = &schedulerHost{index: index, site: s.scenario.GetSchedulerSite(index)}
	}
	return l
}

// propose appends an entry for the leader. A deposed leader's Cycle enters the log
// in its successor's term, which only the state machine's fencing makes harmless.
func (l *replicatedLog) propose(proposer *schedulerProcess, entry *logEntry) {
	if l.leader == nil || proposer != l.leader && entry.command.GetCycle() == nil {
		return
	}
	if intercept := l.s.options.InterceptCommand; intercept != nil {
		entry.command = intercept(entry.command)
	}
	entry.term, l.uncommitted = l.term, append(l.uncommitted, entry)
	sentAt := l.s.now + l.leader.uplink.reserveMessage(entry.command, scenario.SchedulerCount-1, l.s.now)
	l.lastCommitAt = max(l.lastCommitAt, sentAt+l.getQuorumRoundTrip(l.leader.host)+l.s.drawJitter()+fsyncTime+l.s.drawJitter())
	l.s.schedule(l.lastCommitAt, nil, l, entry)
}

// receive handles the quorum's confirmation of an entry.
func (l *replicatedLog) receive(message any) {
	if entry := message.(*logEntry); l.leader != nil && entry.term == l.term {
		l.deliveredCount++
		l.commitDelivered()
	}
}

// getQuorumRoundTrip returns the round trip from the leader to the nearest follower
// that can store an entry.
func (l *replicatedLog) getQuorumRoundTrip(leader *schedulerHost) time.Duration {
	roundTrip := l.s.getMaxRoundTrip()
	for _, host := range l.hosts {
		if host != leader && l.canStore(host) {
			roundTrip = min(roundTrip, l.s.getRoundTrip(leader.site, host.site))
		}
	}
	return roundTrip
}

// commitDelivered commits nothing unless the disks of the leader and of a follower work.
func (l *replicatedLog) commitDelivered() {
	if l.leader == nil || !l.canStore(l.leader.host) {
		return
	}
	isStoringFollower := func(host *schedulerHost) bool { return host != l.leader.host && l.canStore(host) }
	if !slices.ContainsFunc(l.hosts[:], isStoringFollower) {
		return
	}
	for l.deliveredCount > 0 && l.leader != nil {
		entry := l.uncommitted[0]
		l.uncommitted = slices.Delete(l.uncommitted, 0, 1)
		l.deliveredCount--
		l.commit(entry)
	}
}

// commit applies the entry on the leader, which publishes it, and replicates it.
func (l *replicatedLog) commit(entry *logEntry) {
	leader := l.leader
	entry.committedAt, leader.applyDelay = l.s.now, 0
	startedAt := time.Now()
	commit := leader.applyEntry(entry)
	if entry.isAbandoned = l.branch != nil; entry.isAbandoned && !l.branch.checkCommit(leader, commit) {
		return
	}
	l.committedCount++
	leader.handleCommit(commit)
	if entry.wallTime > 0 {
		l.s.recorder.ObserveCycle(entry.wallTime + time.Since(startedAt))
	}
	entry.outcome = leader.getOutcome()
	if entry.isAbandoned {
		l.s.checker.abandonedNumber = leader.state.Number()
	} else {
		l.s.checker.checkCommit(entry, commit, leader.replica)
		if afterCommit := l.s.options.AfterCommit; afterCommit != nil {
			l.s.abort(afterCommit(commit))
		}
	}
	if entry.answer != nil {
		entry.answer(commit)
	}
	if l.shared == nil {
		l.entries = append(l.entries, entry)
		l.replicateEntries()
		return
	}
	for _, host := range l.hosts {
		if host.process != nil && host.process != leader {
			host.process.applyDelay = l.s.getLatency(leader.site, host.site)
			host.process.handleCommit(commit)
		}
	}
}

func (r replica) getOutcome() commitOutcome {
	return commitOutcome{r.state.Number(), r.machine.Outline().Checksum()}
}

func (p *schedulerProcess) handleCommit(commit *schedulercore.Commit) {
	p.appliedCount++
	p.isServing = p.appliedCount > p.startCount
	p.scheduler.Committed(commit, p.readClock())
	p.armTimer()
}

// replicateEntries sends the commit index to the followers that the leader reaches.
func (l *replicatedLog) replicateEntries() {
	committedCount := l.committedCount
	for _, host := range l.hosts {
		if follower := host.process; l.canStore(host) && follower.appliedCount < committedCount {
			follower.runAfter(l.s.drawLatency(l.leader.site, host.site), func() { follower.applyEntries(committedCount) })
		}
	}
}

func (p *schedulerProcess) applyEntries(committedCount int) {
	for p.appliedCount < committedCount {
		entry := p.s.log.entries[p.appliedCount]
		commit := p.applyEntry(entry)
		p.s.checker.checkReplica(p.name, entry, p.replica)
		p.handleCommit(commit)
	}
}
