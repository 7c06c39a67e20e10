package schedulercore

import (
	"fmt"
	"slices"
	"time"

	"github.com/fathom-archive/chunksched/internal/chunk/proof"
	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	"github.com/fathom-archive/chunksched/internal/scheduler/planner"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// This file finds the root and the format of a version whose publisher named none. The
// origin's object decides; see objects.go. A migration, an upgrade or a large import cannot wait for
// the leader's read of every object, so there they are committed once holders of enough operators agree and none
// disagrees, and the object is hashed afterwards. Holders repeat their votes in every report,
// so a failover or a rejected cycle loses none.

const (
	minAgreeingOperators = 2
	// minVotersForPublication applies outside a migration.
	minVotersForPublication = 3
	// maxAwaitedHashBytes limits the pending objects that wait for their hash although their
	// holders may agree. The leader reads them in about 30 s.
	maxAwaitedHashBytes = 4e9
)

type rootTable struct {
	tallies map[*placement.Version]*rootTally
	// dirty holds the tallies to review in the next cycle.
	dirty []*rootTally
	// awaitedHashBytes is the size of the versions whose tally has awaitsHash.
	awaitedHashBytes int64
}

type rootTally struct {
	version             *placement.Version
	votes               []rootVote
	isDirty, awaitsHash bool
	// deadline ends the wait of a pending version for its missing votes. It is zero before the wait.
	deadline time.Duration
}

type rootVote struct {
	worker *placement.Worker
	root   proof.Root
	format pb.ChunkFormat
	// quarantineCount is that of the worker when it first cast this vote.
	quarantineCount uint32
}

func (t *rootTable) markDirty(version *placement.Version) *rootTally {
	tally := t.tallies[version]
	if tally == nil {
		tally = &rootTally{version: version}
		t.tallies[version] = tally
	}
	if !tally.isDirty {
		tally.isDirty, t.dirty = true, append(t.dirty, tally)
	}
	return tally
}

func (t *rootTally) findVote(worker *placement.Worker) int {
	return slices.IndexFunc(t.votes, func(vote rootVote) bool { return vote.worker == worker })
}

func (t *rootTally) recordVote(vote rootVote) {
	index := t.findVote(vote.worker)
	if index < 0 {
		t.votes = append(t.votes, vote)
	} else if t.votes[index].root != vote.root || t.votes[index].format != vote.format {
		t.votes[index] = vote
	}
}

func (t *rootTally) hasVoted(replica *placement.Replica) bool {
	return !replica.Worker.IsQuarantined() && t.findVote(replica.Worker) >= 0
}

func (t *rootTally) hasConflict() bool {
	return slices.ContainsFunc(t.votes, func(vote rootVote) bool { return vote.root != t.votes[0].root || vote.format != t.votes[0].format })
}

func isCompleteCopy(replica *placement.Replica) bool {
	if replica == nil {
		return false
	}
	return replica.State == placement.Confirmed || replica.State == placement.Listed || replica.State == placement.Retired
}

func parseVote(worker *placement.Worker, message *pb.CopyRoot) (vote rootVote, isValid bool) {
	_, isDefined := pb.ChunkFormat_name[int32(message.GetFormat())]
	if !isDefined || len(message.GetRoot()) != len(vote.root) {
		return vote, false
	}
	vote = rootVote{worker, proof.Root(message.GetRoot()), message.GetFormat(), worker.QuarantineCount}
	return vote, vote.root != proof.Root{} && vote.format != pb.ChunkFormat_CHUNK_FORMAT_UNSPECIFIED
}

func (l *leader) receiveRoots(worker *placement.Worker, messages []*pb.CopyRoot) {
	for _, message := range messages {
		vote, isValid := parseVote(worker, message)
		if !isValid || l.findReplica(worker, message.GetVersion()) == nil {
			continue
		}
		version := l.state.Version(message.GetVersion())
		switch {
		case version.HasRoot() && vote.root != version.Root:
			l.reportFalseRoot(worker, version)
			if version.Object == catalog.ObjectPresent {
				// The earlier voters may be the ones that lied.
				l.objects.recordSuspicion(version)
			}
		case l.state.NeedsRoot(version):
			l.roots.markDirty(version).recordVote(vote)
		}
	}
}

func (l *leader) reportFalseRoot(worker *placement.Worker, version *placement.Version) {
	l.quarantineWorker(worker, fmt.Sprintf("it reported a false root for version %d", version.ID)).accusedVersion = version.ID
}

// observeRoot follows every change of a version. It covers holders that confirm without voting.
func (l *leader) observeRoot(version *placement.Version) {
	if tally := l.roots.tallies[version]; tally != nil && tally.awaitsHash && (version.Phase != catalog.Pending || version.HasRoot()) {
		tally.awaitsHash = false
		l.roots.awaitedHashBytes -= version.Size
	}
	switch {
	case !l.state.NeedsRoot(version):
		delete(l.roots.tallies, version)
	case version.Phase == catalog.Pending && l.hasCompleteFloor(version):
		l.roots.markDirty(version)
	}
}

func (l *leader) observePendingRoots() {
	for change := range l.state.PendingChanges() {
		for _, version := range change.Adds {
			l.observeRoot(version)
		}
	}
}

func (l *leader) addRootOperations(step *planner.Step) {
	// After an upgrade every version needs its root. This keeps a cycle's delta near
	// 200 kB, and leaves the step to pending versions.
	const maxVisibleRoots = 2000
	dirty, operationLimit := l.roots.dirty, len(step.Operations)+maxVisibleRoots
	l.roots.dirty = nil
	for _, tally := range dirty {
		tally.isDirty = false
		isPending := tally.version.Phase == catalog.Pending
		switch {
		case l.roots.tallies[tally.version] != tally:
		case step.IsFull(), !isPending && len(step.Operations) >= operationLimit:
			l.roots.markDirty(tally.version)
		case !isPending || l.hasCompleteFloor(tally.version):
			// Publication needs the whole floor anyway, so each of its holders gets its vote.
			l.reviewTally(step, tally)
		}
	}
}

func (l *leader) reviewTally(step *planner.Step, tally *rootTally) {
	version := tally.version
	canVote := func(replica *placement.Replica) bool {
		return tally.hasVoted(replica) || replica.State == placement.Assigned || isCompleteCopy(replica)
	}
	quorum := minAgreeingOperators
	if version.Phase == catalog.Pending && l.state.AreProofsRequired() {
		// A holder's dissent may have gone to an earlier leader.
		quorum = max(quorum, version.Floor())
		if !l.state.IsAdoptionOnly(version.Change) {
			quorum = max(quorum, minVotersForPublication)
		}
	}
	needsHash := version.Phase == catalog.Pending && !version.HasRoot() && !l.state.IsAdoptionOnly(version.Change)
	if needsHash && !tally.awaitsHash && l.roots.awaitedHashBytes < maxAwaitedHashBytes {
		tally.awaitsHash = true
		l.roots.awaitedHashBytes += version.Size
	}
	switch {
	case l.objects.hasVerifiedReport(version):
		// The votes must not precede that report's root.
		l.roots.markDirty(version)
	case tally.awaitsHash || tally.hasConflict() || version.CountOperators(canVote) < quorum:
		l.requestRoot(version)
	case version.CountOperators(tally.hasVoted) >= quorum:
		if !l.addRoot(step, version, tally.votes[0].root, tally.votes[0].format, catalog.ObjectPresent) {
			l.roots.markDirty(version)
		}
	case version.Phase != catalog.Pending || !l.state.AreProofsRequired():
		// No change waits for this root. Its timeout is in upgrade.go.
	case tally.deadline == 0:
		tally.deadline = step.Now + l.settings.HeartbeatInterval
		l.roots.markDirty(version)
	case step.Now < tally.deadline:
		l.roots.markDirty(version)
	default:
		l.requestRoot(version)
	}
}

// addRoot returns false if the call has to be repeated in a later cycle. objectState is
// ObjectVerified if root comes from the object, and ObjectPresent if it comes from votes.
func (l *leader) addRoot(step *planner.Step, version *placement.Version, root proof.Root, format pb.ChunkFormat, objectState pb.ObjectState) bool {
	if format == pb.ChunkFormat_CHUNK_FORMAT_OPAQUE {
		if first := l.state.FindUndetectedFirstVersion(version); first != nil {
			// No worker reads first if it cannot fit. A request in every cycle would keep its task dirty, and its check from starting.
			if !l.objects.getTask(first).isRootRequested {
				l.requestRoot(first)
			}
			return false
		}
	}
	step.Add(&pb.Operation{Kind: placement.OpSetRoot, Version: version.ID, Root: root[:], Format: format, ObjectState: objectState})
	tally := l.roots.tallies[version]
	if tally == nil {
		return true
	}
	for _, vote := range tally.votes {
		// One episode of false votes earns one quarantine, however late each is found.
		if vote.root != root && vote.quarantineCount == vote.worker.QuarantineCount {
			l.reportFalseRoot(vote.worker, version)
		}
	}
	return true
}
