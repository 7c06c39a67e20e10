package sim

import (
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
	if l.nextRecovery == recoveryFromArchive {
		recovered = placement.NewFromCatalog(l.archived)
	}
	l.s.abort(recovered.Recover(placement.Recovery{
		SealID: l.s.random.Uint64() | 1, Now: recovered.Catalog().Anchor().Time.Add(l.s.now),
		ArchivedSequence: l.archived.Sequence(), IsFromDisk: l.nextRecovery == recoveryFromNewestDisk,
	}))
	l.nextRecovery, l.archived, l.s.archivedSequence = noRecovery, nil, recovered.Catalog().Sequence()
	l.storeRecords(recovered, nil)
	for _, host := range l.hosts {
		if host.process != nil {
			host.process.stepDown()
			host.process.archiveWaiters = nil
		}
	}
	l.commit(&logEntry{term: l.term, recovered: l.encodeState(recovered)})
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
	if number := recovered.state.Number(); generation.GetGeneration(number) <= generation.GetGeneration(previous.Number()) {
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
