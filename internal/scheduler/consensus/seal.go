package consensus

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fathom-archive/chunksched/internal/base/ctxtime"
	"github.com/fathom-archive/chunksched/internal/protocol/generation"
)

// This file starts a new Raft history when no majority can prove that it has every commit.
// The archive orders the histories, so a recovery from a current archive is safe at any time: the
// rules here only avoid needless ones. consent.go covers an archive that is not current.

const sealedHistoryFormat = "epoch-%d-%s"

// Seal is the start of the archive's newest history. It is the zero value before the first recovery.
type Seal struct {
	HistoryID string
	// FounderIDs names the processes that ran before the history existed, and so have forgotten nothing of it.
	FounderIDs []string
	// URL names the archive, and HeadID identifies its contents.
	URL, HeadID string
}

// DiskEvidence is the position of a disk whose history the archive does not continue.
type DiskEvidence struct {
	ClusterID string              `json:"cluster_id"`
	Position  generation.Position `json:"position"`
}

// SealedError stops a node whose history is superseded. The next Open sets its log aside.
type SealedError struct {
	HistoryID string
	// FoundedHistoryID is the value of that field of Config for the next Open, and for no later one.
	FoundedHistoryID string
}

func (e *SealedError) Error() string { return "a recovery has started the history " + e.HistoryID }

// getHistoryEpoch returns zero for a history that no seal has started.
func getHistoryEpoch(historyID string) (epoch uint64) {
	_, _ = fmt.Sscanf(historyID, sealedHistoryFormat, &epoch, new(string))
	return epoch
}

// Recovery is the input of a function that seals the archive.
type Recovery struct {
	node *Node
	// Addresses maps each reachable member to its advertised address, and FounderIDs is for Seal.
	Addresses  map[string]string
	FounderIDs []string
	// IsAuthorized means that one of those members has had a call of AuthorizeRecovery.
	IsAuthorized bool
	// CopyID is the latest result of DeclareCopy on one of them, or empty.
	CopyID string
	// IsFounder means that the archive already has a newer seal, whose FounderIDs name this process.
	IsFounder bool
	// NewerDiskURLs has the result of Config.GetArchiveURL for each other member whose disk is at least as new as this one.
	NewerDiskURLs []string
	// SuccessorDiskURLs has those of NewerDiskURLs whose disk has a later epoch, or a later position in this node's history.
	SuccessorDiskURLs []string
	// MajorityDiskURL is this node's result of Config.GetArchiveURL if another working member has the same, and otherwise "".
	MajorityDiskURL string
	// HasNewestLog means that no reachable member's log ends after this node's.
	HasNewestLog bool

	// copyContext and copies belong to staged_copy.go.
	copyContext context.Context
	copies      sync.WaitGroup
}

// IsSuperseded reports whether this node has yet to join historyID.
func (r *Recovery) IsSuperseded(historyID string) bool { return r.node.isSuperseded(historyID) }

// StageHistory stores the first state of a new history, which this node adopts once the archive has its seal.
func (r *Recovery) StageHistory(epoch uint64, first Checkpoint) (historyID string, err error) {
	historyID = fmt.Sprintf(sealedHistoryFormat, epoch, rand.Text())
	if err = r.node.store.stageHistory(historyID, first); err == nil {
		r.startStagedCopies(historyID)
	}
	return historyID, err
}

// archiveState is what a node knows of the archive.
type archiveState struct {
	// lock serializes the calls of Config.ReadSeal, the recoveries and the staging. Its holder may wait for a peer.
	lock chan struct{}
	// foundNewerSeal is closed, under lock, once this node has read the seal of a newer history.
	foundNewerSeal chan struct{}
	// isAbsent means that the store has just answered that it has no archive.
	isAbsent atomic.Bool
	// expectsSeal makes a node read the seal although it has a leader.
	expectsSeal  atomic.Bool
	isAuthorized atomic.Bool
	// copyID is nil or the result of DeclareCopy.
	copyID atomic.Pointer[string]
	// verdict is nil until watchArchive has run.
	verdict atomic.Pointer[diskVerdict]
	// attemptCount counts this node's recoveries since it last had a leader.
	attemptCount atomic.Uint32
	// nominee is the member that should recover, and the others are the last failures. Each may be nil.
	nominee, readProblem, recoveryProblem atomic.Pointer[string]
}

func (a *archiveState) acquireLock() (release func()) {
	a.lock <- struct{}{}
	return func() { <-a.lock }
}

func loadString(pointer *atomic.Pointer[string]) string {
	if value := pointer.Load(); value != nil {
		return *value
	}
	return ""
}

func (n *Node) isSuperseded(historyID string) bool {
	return getHistoryEpoch(historyID) > getHistoryEpoch(n.applier.getHistoryID())
}

// GetSealedHistoryID returns the Seal.HistoryID of this node's history.
func (n *Node) GetSealedHistoryID() string {
	if historyID := n.applier.getHistoryID(); getHistoryEpoch(historyID) > 0 {
		return historyID
	}
	return ""
}

// AuthorizeRecovery sets Recovery.IsAuthorized, until this node has a leader.
func (n *Node) AuthorizeRecovery() { n.archive.isAuthorized.Store(true) }

// AwaitsElection reports whether this node's log is complete, and the members that it reaches need no recovery.
func (n *Node) AwaitsElection() bool {
	return n.buildStatus().isComplete() && selectNominee(n.listWorkingMembers()) == ""
}

// DeclareCopy offers copyID for Recovery.CopyID, until this node has a leader. A repetition returns the
// first ID, with which a member may be sealing the archive, if this node or a peer that it has polled has one.
func (n *Node) DeclareCopy(copyID string) string {
	copyID = cmp.Or(n.GetDeclaredCopyID(), copyID)
	n.archive.copyID.Store(&copyID)
	return copyID
}

// GetDeclaredCopyID returns the ID that the next seal would give to a copy, or "".
func (n *Node) GetDeclaredCopyID() string {
	copyID := n.archive.getCopyID()
	for _, p := range n.peers {
		if status := p.getStatus(); status != nil {
			copyID = max(copyID, status.CopyID)
		}
	}
	return copyID
}

func (a *archiveState) getCopyID() string { return *cmp.Or(a.copyID.Load(), new(string)) }

// IsCopy reports whether an administrator has declared a copy.
func (r *Recovery) IsCopy() bool { return r.CopyID != "" }

// Recover calls seal, which is like Config.Recover, whether or not the members have a leader.
func (n *Node) Recover(ctx context.Context, seal func(context.Context, *Recovery) error) error {
	defer n.archive.acquireLock()()
	if err := n.ctx.Err(); err != nil {
		return err
	}
	// The outcome of a failed write is unknown.
	defer n.archive.expectsSeal.Store(true)
	recovery := n.newRecoveryInput(n.listWorkingMembers())
	if len(recovery.FounderIDs) <= memberCount/2 {
		return errors.New("a recovery needs two schedulers with working disks")
	}
	return recovery.runWithStagedCopies(ctx, seal)
}

func (n *Node) newRecoveryInput(statuses []*nodeStatus) *Recovery {
	recovery := &Recovery{node: n, Addresses: map[string]string{}, HasNewestLog: true}
	recovery.NewerDiskURLs, recovery.SuccessorDiskURLs = n.listNewerDiskURLs()
	ownURL, diskCount := n.getArchiveURL(), 0
	for _, status := range statuses {
		if status.ArchiveURL == ownURL {
			if diskCount++; diskCount > memberCount/2 {
				recovery.MajorityDiskURL = ownURL
			}
		}
		recovery.HasNewestLog = recovery.HasNewestLog && !n.store.getLastPosition().isBefore(status.Last)
		recovery.Addresses[status.Name], recovery.FounderIDs = status.Address, append(recovery.FounderIDs, status.ProcessID)
		recovery.IsAuthorized, recovery.CopyID = recovery.IsAuthorized || status.IsRecoveryAuthorized, max(recovery.CopyID, status.CopyID)
	}
	return recovery
}

func (n *Node) listNewerDiskURLs() (urls, successorURLs []string) {
	last, epoch := n.store.getLastPosition(), getHistoryEpoch(n.applier.getHistoryID())
	for _, p := range n.peers {
		if hello := p.greeting.Load(); hello != nil && getHistoryEpoch(hello.HistoryID) > epoch {
			urls, successorURLs = append(urls, hello.ArchiveURL), append(successorURLs, hello.ArchiveURL)
		} else if status := p.getStatus(); status != nil && status.State != StateDiskFailed && !status.Last.isBefore(last) {
			if urls = append(urls, status.ArchiveURL); last.isBefore(status.Last) && status.HistoryID == n.applier.getHistoryID() {
				successorURLs = append(successorURLs, status.ArchiveURL)
			}
		}
	}
	return urls, successorURLs
}

func (n *Node) getArchiveURL() string {
	if n.config.GetArchiveURL == nil {
		return ""
	}
	return n.config.GetArchiveURL()
}

func (n *Node) getDiskEvidence() *DiskEvidence {
	if n.config.GetDiskEvidence == nil {
		return nil
	}
	return n.config.GetDiskEvidence()
}

func (n *Node) hasPeerInOtherHistory() bool {
	for _, p := range n.peers {
		if hello := p.greeting.Load(); hello != nil && hello.HistoryID != "" && hello.HistoryID != n.applier.getHistoryID() {
			return true
		}
	}
	return false
}

// listWorkingMembers returns this node and the peers that answered their last poll, unless their disks have failed.
func (n *Node) listWorkingMembers() []*nodeStatus {
	statuses := []*nodeStatus{n.buildStatus()}
	for _, p := range n.peers {
		statuses = append(statuses, p.getStatus())
	}
	return slices.DeleteFunc(statuses, func(status *nodeStatus) bool { return status == nil || status.State == StateDiskFailed })
}

// selectNominee returns the member that should recover, or "" if statuses need no recovery or are no majority.
func selectNominee(statuses []*nodeStatus) string {
	var newest *nodeStatus
	completeCount, hasElectableLog := 0, false
	for _, status := range statuses {
		if status.HasLeader {
			return ""
		}
		if status.isComplete() {
			completeCount, hasElectableLog = completeCount+1, hasElectableLog || !status.Last.isBefore(getFirstPosition(status.HistoryID))
		}
		if newest == nil || compareNominees(status, newest) < 0 {
			newest = status
		}
	}
	if len(statuses) <= memberCount/2 || completeCount > memberCount/2 && hasElectableLog {
		return ""
	}
	return newest.Name
}

// compareNominees prefers the lower rank, and then the newer disk.
func compareNominees(a, b *nodeStatus) int {
	return cmp.Or(cmp.Compare(a.RecoveryRank, b.RecoveryRank), cmp.Compare(b.Last.Term, a.Last.Term), cmp.Compare(b.Last.Index, a.Last.Index), cmp.Compare(a.Name, b.Name))
}

// getRank makes a member give way if it reads no archive, and take turns if its recoveries fail.
func (a *archiveState) getRank() uint32 {
	const attemptsPerTurn = 3
	if a.readProblem.Load() != nil || a.isAbsent.Load() {
		return math.MaxUint32
	}
	return a.attemptCount.Load() / attemptsPerTurn
}

// watchArchive follows seals, and recovers once this node is the nominee of a majority, and no member objects.
func (n *Node) watchArchive() {
	startedAt := time.Now()
	neededSince := startedAt
	for ok := true; ok; ok = ctxtime.Sleep(n.ctx, minElectionTimeout) {
		if leader, _ := n.GetLeader(); leader != "" && !n.archive.expectsSeal.Load() {
			n.archive.isAuthorized.Store(false)
			n.archive.copyID.Store(nil)
			n.archive.verdict.Store(&diskVerdict{IsPending: true})
			n.archive.nominee.Store(nil)
			n.archive.attemptCount.Store(0)
			n.archive.readProblem.Store(nil)
			n.archive.recoveryProblem.Store(nil)
			neededSince = time.Now()
			continue
		}
		seal, err := n.followSeal()
		if seal == nil && err == nil {
			err = n.checkPeersHaveNoArchive()
		}
		n.recordArchiveProblem(&n.archive.readProblem, err)
		statuses := n.listWorkingMembers()
		nominee, delay := selectNominee(statuses), n.getTimeouts().dial
		if len(statuses) == memberCount {
			// No further member can supply a proof.
			delay = n.getTimeouts().query
		}
		// A node that has just started may not have polled its peers yet.
		n.updateVerdict(seal, statuses, nominee, time.Since(startedAt) < n.getTimeouts().dial)
		if err != nil || nominee == "" || n.archive.isAbsent.Load() {
			neededSince = time.Now()
		}
		if time.Since(neededSince) < delay {
			nominee = ""
		}
		n.archive.nominee.Store(&nominee)
		hasSupport := func(status *nodeStatus) bool { return status.Name != nominee && status.Nominee == nominee }
		if nominee != n.config.Name || !slices.ContainsFunc(statuses, hasSupport) {
			continue
		}
		hasConsent, err := checkConsent(n.config.Name, seal, statuses)
		if hasConsent {
			err = n.Recover(n.ctx, n.config.Recover)
			n.archive.attemptCount.Add(1)
			neededSince = time.Now()
		}
		if hasConsent || err != nil {
			n.recordArchiveProblem(&n.archive.recoveryProblem, err)
		}
	}
}

// checkPeersHaveNoArchive is for a node that finds none.
func (n *Node) checkPeersHaveNoArchive() error {
	for _, p := range n.peers {
		if status := p.getStatus(); status != nil && status.Verdict.HeadID != "" {
			return fmt.Errorf("its store has none, but %s reads %s: give all schedulers the same --archive", p.name, status.Verdict.URL)
		}
	}
	return nil
}

func (n *Node) recordArchiveProblem(problem *atomic.Pointer[string], err error) {
	if err == nil {
		problem.Store(nil)
	} else if n.ctx.Err() == nil && problem.Swap(new(err.Error())) == nil {
		n.logger.Warn("cannot use the archive", "error", err)
	}
}

func (a *archiveState) getProblem() string {
	return cmp.Or(loadString(&a.readProblem), a.getVerdict().Objection, loadString(&a.recoveryProblem))
}

// followSeal stops this node if the archive has a newer history. Otherwise it returns the result of Config.ReadSeal.
func (n *Node) followSeal() (*Seal, error) {
	defer n.archive.acquireLock()()
	seal, err := n.config.ReadSeal(n.ctx)
	if n.archive.isAbsent.Store(seal == nil && err == nil); err != nil {
		return nil, err
	}
	if seal == nil || !n.isSuperseded(seal.HistoryID) {
		n.archive.expectsSeal.Store(false)
		if seal != nil && seal.HistoryID != n.GetSealedHistoryID() && n.config.CheckOtherBranch != nil && n.hasPeerInOtherHistory() {
			if err := n.config.CheckOtherBranch(n.ctx, n.newRecoveryInput(n.listWorkingMembers())); err != nil {
				n.recordArchiveProblem(&n.archive.recoveryProblem, err)
			}
		}
		return seal, nil
	}
	if !isClosed(n.archive.foundNewerSeal) {
		close(n.archive.foundNewerSeal)
	}
	isFounder := slices.Contains(seal.FounderIDs, n.processID)
	if n.config.CheckDisk != nil {
		recovery := n.newRecoveryInput(n.listWorkingMembers())
		recovery.IsFounder = isFounder
		if err := n.config.CheckDisk(n.ctx, recovery); err != nil {
			return nil, err
		}
		// CheckDisk reads the archive itself, and may have found another one, such as the first of a copy of the cluster.
		if current, err := n.config.ReadSeal(n.ctx); err != nil {
			return nil, err
		} else if current == nil || current.HistoryID != seal.HistoryID {
			return nil, fmt.Errorf("the archive has changed during the comparison of this disk with the history %s", seal.HistoryID)
		}
	}
	if err := n.store.commitHistory(seal.HistoryID); err != nil {
		return nil, fmt.Errorf("join the history %s: %w", seal.HistoryID, err)
	}
	sealed := &SealedError{HistoryID: seal.HistoryID}
	if isFounder {
		sealed.FoundedHistoryID = seal.HistoryID
	}
	n.fail(sealed)
	return nil, sealed
}
