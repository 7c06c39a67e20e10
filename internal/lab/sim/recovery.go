package sim

import (
	"errors"
	"iter"
	"math"
	"slices"

	"github.com/fathom-archive/chunksched/internal/protocol/generation"
	"github.com/fathom-archive/chunksched/internal/protocol/snapshot"
	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	"github.com/fathom-archive/chunksched/internal/scheduler/schedulercore"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// This file models a recovery under live nodes. It is the first log entry of a term, and its Commit has no Command.

type recoverySource int

const (
	noRecovery recoverySource = iota
	recoveryFromArchive
	recoveryFromNewestDisk
)

// abandonedBranch follows schedulers that run on a rewound log or a rolled-back archive. The checker sees none of their
// commits, and the API accepts no call.
type abandonedBranch interface {
	// begin returns the first state.
	begin() *placement.State
	// checkCommit returns false if it has ended the branch instead of the commit.
	checkCommit(leader *schedulerProcess, commit *schedulercore.Commit) bool
	accessArchive(p *schedulerProcess, request *schedulercore.ArchiveRequest) error
	observeLostCommits()
}

// getAPILeader is nil if no scheduler accepts calls.
func (l *replicatedLog) getAPILeader() *schedulerProcess {
	if l.branch != nil {
		return nil
	}
	return l.leader
}

func (l *replicatedLog) storeRequest(source *placement.State, request *schedulercore.ArchiveRequest) {
	l.s.archivedSequence = max(l.s.archivedSequence, request.GetLastSequence())
	l.storeRecords(source, request.Records)
}

// storeRecords follows a write of records, which are the last of source. A large simulation has no recovery.
func (l *replicatedLog) storeRecords(source *placement.State, records []*pb.CatalogRecord) {
	if l.s.isLarge() {
		return
	}
	if l.archived == nil {
		l.archived = l.decodeState(l.encodeState(source)).Catalog()
		l.archived.SetObserver(catalog.NopObserver{})
	}
	for _, record := range records {
		if record.GetSequence() > l.archived.Sequence() {
			l.s.abort(l.archived.Replay(record))
		}
	}
}

// commitRecovery ends every term, seals the archive, and replaces the state.
func (l *replicatedLog) commitRecovery() {
	recovered := l.decodeState(l.encodeState(l.leader.state))
	isFromDisk := l.nextRecovery == recoveryFromNewestDisk && l.branch == nil
	if !isFromDisk {
		recovered = placement.NewFromCatalog(l.archived)
	}
	l.sealState(recovered, l.archived.Sequence(), isFromDisk)
	l.nextRecovery, l.branch, l.archived, l.s.archivedSequence = noRecovery, nil, nil, recovered.Catalog().Sequence()
	l.storeRecords(recovered, nil)
	l.replaceState(recovered)
}

func (l *replicatedLog) sealState(state *placement.State, archivedSequence uint64, isFromDisk bool) {
	l.s.abort(state.Recover(placement.Recovery{
		SealID: l.s.random.Uint64() | 1, Now: state.Catalog().Anchor().Time.Add(l.s.now),
		ArchivedSequence: archivedSequence, IsFromDisk: isFromDisk,
		Positions: l.leader.scheduler.ListUncoveredPositions(clusterID),
	}))
}

// replaceState ends every term.
func (l *replicatedLog) replaceState(state *placement.State) {
	for _, host := range l.hosts {
		if host.process != nil {
			host.process.stepDown()
			host.process.archiveWaiters = nil
		}
	}
	l.commit(&logEntry{term: l.term, recovered: l.encodeState(state)})
}

func (l *replicatedLog) observeLostCommits() {
	if l.branch != nil {
		l.branch.observeLostCommits()
	} else {
		l.s.abort(errors.New("a leader has reported lost commits, although its log has all"))
	}
}

// applyEntry applies an entry to the scheduler's machine, or replaces the machine.
func (p *schedulerProcess) applyEntry(entry *logEntry) *schedulercore.Commit {
	if entry.recovered == nil {
		return p.machine.Apply(entry.term, entry.command)
	}
	p.replica = newReplica(p.s.log.decodeState(entry.recovered))
	p.scheduler.ReplaceMachine(p.machine, p.readClock())
	return &schedulercore.Commit{Result: &placement.Result{}}
}

// observeRecovery takes the recovered state as the newest. It lists no replica, so
// the retention of every copy starts now at the earliest.
func (c *checker) observeRecovery(recovered replica) {
	previous := c.newest
	number := recovered.state.Number()
	if generation.GetGeneration(number) <= generation.GetGeneration(previous.Number()) {
		c.addViolation("P2", "a recovery took number %d after number %d", number, previous.Number())
	}
	c.addPublication(receiveSnapshot(recovered.machine.NewFullSnapshot()))
	for chunk := range previous.Versions() {
		for _, id := range listVisibleReplicas(previous, chunk.Version) {
			c.workersByID[id].retainCopy(chunk.Version, c.retainedUntil)
		}
	}
	for _, host := range c.s.workers {
		host.audit.records, host.audit.recordedBytes = versionMap[bool]{}, 0
	}
	for page := range recovered.state.RoutingPages() {
		c.observeDelta(page)
	}
	c.checkRecoveredChanges(previous)
	c.checkRecoveredHistory(previous)
}

// checkRecoveredHistory checks that the last snapshot before a recovery is still readable, with the same versions.
func (c *checker) checkRecoveredHistory(previous *snapshot.Snapshot) {
	listVersions := func(chunks iter.Seq[*snapshot.Chunk]) (ids []uint64) {
		for chunk := range chunks {
			ids = append(ids, chunk.Version)
		}
		return ids
	}
	for dataset := range previous.Datasets() {
		expected := listVersions(previous.Chunks(dataset.Name, math.MinInt64, math.MaxInt64))
		chunks, isRetained := c.newest.ChunksAsOf(previous.Number(), dataset.Name, math.MinInt64, math.MaxInt64)
		if !isRetained || !slices.Equal(listVersions(chunks), expected) {
			c.addViolation("P2", "a recovery has lost or altered dataset %q of snapshot %d", dataset.Name, previous.Number())
		}
	}
}

// checkRecoveredChanges accepts only the loss of unacknowledged submissions, and the visibility of unresolved ones.
func (c *checker) checkRecoveredChanges(previous *snapshot.Snapshot) {
	for _, change := range c.changes {
		if err := c.findLoss(change); err != nil && change.isAcknowledged {
			c.addViolation("P8", "a recovery has lost acknowledged change %d: %v", change.id, err)
		} else if err != nil {
			change.id = 0
		}
	}
	for chunk := range c.newest.Versions() {
		if isVisible(chunk) && !chunk.IsPart() && !isVisible(previous.Version(chunk.Version)) && chunk.Dataset() != c.gappedDataset {
			routed := &pb.RoutingChunk{Version: chunk.Version, Dataset: chunk.Dataset(), Start: chunk.Start, End: chunk.End}
			c.unserved = c.checkNewVersion(previous, routed, c.unserved)
		}
	}
	c.checkWriterOrder(c.unserved)
}
