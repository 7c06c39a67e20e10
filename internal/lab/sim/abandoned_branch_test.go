package sim

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sort"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/fathom-archive/chunksched/internal/lab/scenario"
	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	"github.com/fathom-archive/chunksched/internal/scheduler/schedulercore"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// This file sets the schedulers of a random cluster back to an earlier state, under running nodes:
//
//   - A rewind restores an earlier prefix of the log, and no disk shows it.
//   - A rollback loses the disks, and recovers from an earlier copy of the archive.
//
// The real core must stop that branch. A recovery from the intact archive ends it, after which every promise must hold
// and the cluster must converge. The checks of the gateways and workers continue throughout.

// The outcomes of a branch.
const (
	rewindFoundInArchive  = "the archive has revealed a rewind"
	rewindFoundByNodes    = "the nodes have revealed a rewind"
	rewindIsHarmless      = "a rewound leader has lost no released change"
	rollbackIsRefused     = "a recovery has waited for an administrator"
	rollbackIsUndetected  = "most of the roster has not seen the lost records"
	branchEndsUnexplained = "the administrator has ended it first"
)

var errArchiveConflict = errors.New("the archive has records that the log lacks")

// earlierBranch implements abandonedBranch.
type earlierBranch struct {
	*testCluster
	random       *rand.Rand
	isRollback   bool
	countOutcome func(outcome string)
	hasEnded     bool
	beganAt      time.Duration
	// publicationSequences has the records that have published changes since the last recovery.
	publicationSequences []uint64
	// recordIndexes has the log entries that have catalog records.
	recordIndexes []int

	// lacksArchivedRecords and lacksReleasedChange describe a rewind.
	lacksArchivedRecords, lacksReleasedChange bool
	// informedNames holds the workers of the roster that have stored a position that the rolled-back archive lacks.
	informedNames []string
	state         *placement.State
}

func TestRandomClustersWithRewindsAndRollbacks(t *testing.T) {
	var mutex sync.Mutex
	counts := map[string]int{}
	countOutcome := func(outcome string) {
		mutex.Lock()
		defer mutex.Unlock()
		counts[outcome]++
	}
	runSeeds(t, max(*seedCount/4, 1), func(seed uint64) error {
		random := rand.New(rand.NewPCG(seed, 1))
		c, err := newRandomCluster(drawScenario(random, seed, false))
		if err != nil {
			return err
		}
		if err := c.start(); err != nil {
			return err
		}
		scheduleOperatorActions(c, random)
		for range drawBetween(random, 1, 3) {
			branch := &earlierBranch{testCluster: c, random: random, countOutcome: countOutcome}
			c.commitChecks = append(c.commitChecks, branch.recordCommit)
			branch.isRollback = random.IntN(2) == 0
			c.runAfter(drawBetween(random, 0, c.scenario.Duration), branch.request)
		}
		if err := c.runFor(c.scenario.Duration); err != nil {
			return err
		}
		if err := c.runUntil(func() bool { return c.log.branch == nil && c.log.nextBranch == nil }); err != nil {
			return err
		}
		return c.finish()
	})
	t.Log(counts)
	if *seedCount >= 400 {
		for _, outcome := range []string{rewindFoundInArchive, rewindFoundByNodes, rollbackIsRefused} {
			assert.Positive(t, counts[outcome], outcome)
		}
	}
}

func (b *earlierBranch) recordCommit(commit *schedulercore.Commit) error {
	if commit.Command == nil {
		b.publicationSequences = nil
	}
	if len(commit.Records) > 0 {
		b.recordIndexes = append(b.recordIndexes, len(b.log.entries))
	}
	for _, record := range commit.Records {
		if record.GetEffect().GetPublishChange() != 0 {
			b.publicationSequences = append(b.publicationSequences, record.GetSequence())
		}
	}
	return nil
}

func (b *earlierBranch) request() {
	if l := b.log; l.branch == nil && l.nextBranch == nil && l.archived != nil {
		l.leader, l.nextBranch = nil, b
		l.updateMembership()
	}
}

// drawEntryCount returns the length of an earlier log. Most lack a catalog record.
func (b *earlierBranch) drawEntryCount() int {
	entries := b.log.entries
	cutAt := max(b.measuredFrom, b.now-drawBetween(b.random, 0, 4*b.settings.HeartbeatInterval))
	count := sort.Search(len(entries), func(index int) bool { return entries[index].committedAt > cutAt })
	if recordCount := len(b.recordIndexes); recordCount > 0 && b.random.IntN(4) > 0 {
		count = b.recordIndexes[max(recordCount-drawBetween(b.random, 1, drawItem(b.random, 3, 20)), 0)]
	}
	// A rewind to before a recovery has another Raft history, and is not silent.
	for index, entry := range entries {
		if entry.recovered != nil && (!b.isRollback || index > 0 && entries[index-1].isAbandoned) {
			count = max(count, index+1)
		}
	}
	return count
}

func (b *earlierBranch) begin() *placement.State {
	l, heartbeat, count := b.log, b.settings.HeartbeatInterval, b.drawEntryCount()
	b.state, b.beganAt = l.restoreReplica(count).state, b.now
	// An earlier copy of the archive has no record that its epoch has left unarchived.
	lastSequence := l.archived.Sequence()
	if index := slices.IndexFunc(l.entries[count:], func(entry *logEntry) bool { return entry.recovered != nil }); index >= 0 {
		lastSequence = l.restoreReplica(count + index).state.ArchivedSequence()
	}
	for b.isRollback && b.state.Catalog().Sequence() > lastSequence && l.entries[count-1].recovered == nil {
		count--
		b.state = l.restoreReplica(count).state
	}
	b.runAfter(drawBetween[time.Duration](b.random, 5, 40)*heartbeat, func() {
		if b.isRollback && b.state.Catalog().RolledBackNumber() != 0 {
			b.end(rollbackIsRefused)
		}
		b.end(branchEndsUnexplained)
	})
	if b.isRollback {
		b.rollBackArchive()
		return b.state
	}
	if b.random.IntN(2) == 0 {
		b.archiveDownUntil = max(b.archiveDownUntil, b.now+drawBetween[time.Duration](b.random, 1, 20)*heartbeat)
	}
	sequence := b.state.Catalog().Sequence()
	b.lacksArchivedRecords = l.archived.Sequence() > sequence
	// A publication that only a timeout has released is beyond the fault model.
	b.lacksReleasedChange = slices.ContainsFunc(b.publicationSequences, func(publication uint64) bool {
		return sequence < publication && publication <= b.getState().ArchivedSequence()
	})
	return b.state
}

// rollBackArchive takes the earlier state's catalog as the archive of that time.
func (b *earlierBranch) rollBackArchive() {
	archived := b.state.Catalog()
	archived.SetObserver(catalog.NopObserver{})
	for _, name := range archived.Roster().GetNames() {
		position, isAuthentic := b.log.leader.scheduler.DecodePosition(clusterID, b.workersByName[name].disk.position)
		if isAuthentic && !archived.CoversRecord(position) {
			b.informedNames = append(b.informedNames, name)
		}
	}
	b.state = placement.NewFromCatalog(archived)
	b.log.sealState(b.state, archived.Sequence(), false)
}

func (b *earlierBranch) accessArchive(p *schedulerProcess, request *schedulercore.ArchiveRequest) error {
	switch {
	case b.isRollback:
		// The records go to the earlier copy, which the administrator discards.
	case b.lacksArchivedRecords:
		p.scheduler.ObserveConflict()
		b.end(rewindFoundInArchive)
		return errArchiveConflict
	default:
		b.log.storeRequest(p.state, request)
	}
	return nil
}

func (b *earlierBranch) observeLostCommits() { b.end(rewindFoundByNodes) }

func (b *earlierBranch) checkCommit(leader *schedulerProcess, commit *schedulercore.Commit) bool {
	b.state = leader.state
	isConfirmation := func(record *pb.CatalogRecord) bool {
		return record.GetEffect().GetConfirmRecovery() || record.GetEffect().GetEndRecovery()
	}
	switch {
	case b.isRollback && slices.ContainsFunc(commit.Records, isConfirmation):
		// A worker whose disk was replaced has forgotten its position.
		hasForgotten := func(name string) bool { return b.workersByName[name].disk.emptiedAt >= b.beganAt }
		informed := slices.DeleteFunc(b.informedNames, hasForgotten)
		if roster := b.state.Catalog().Roster().GetNames(); 2*len(informed) > len(roster) {
			b.abort(fmt.Errorf("a rolled-back archive is confirmed, although %v of %v know a longer one", informed, roster))
		}
		b.end(rollbackIsUndetected)
	case !b.isRollback && commit.Delta != nil:
		if b.lacksReleasedChange {
			b.abort(fmt.Errorf("a rewound leader has issued number %d, and lacks a released change", commit.Delta.Number))
		}
		b.end(rewindIsHarmless)
	default:
		if known := b.checker.publications[b.state.Number()]; !b.isRollback && !b.lacksReleasedChange {
			// This leader may renew leases, because its snapshot has the contents of the last released one.
			known.coveredUntil = max(known.coveredUntil, b.now+b.state.Settings().GraceWindow)
		}
		return true
	}
	// Its state machine has applied the discarded entry.
	b.log.crashScheduler(leader.host, scenario.Event{})
	b.log.leader = nil
	return false
}

// end recovers from the intact archive.
func (b *earlierBranch) end(outcome string) {
	if b.hasEnded || b.log.branch != b {
		return
	}
	b.hasEnded, b.log.nextRecovery = true, recoveryFromArchive
	b.countOutcome(outcome)
	b.runAfter(0, func() { b.requestRecovery(recoveryFromArchive) })
}
