package consensus

import (
	"crypto/rand"
	"fmt"
	"sync"
)

// diskEvidence is what a starting node knows about its disk. The text is shown to the operator.
type diskEvidence string

const (
	evidenceEmpty      diskEvidence = "its disk is empty"
	evidenceOld        diskEvidence = "its disk is an old copy"
	evidenceIncomplete diskEvidence = "its disk has not caught up since it lost data"
	evidenceNoMark     diskEvidence = "nothing proves that its disk is current, as after a reboot"
	evidenceMark       diskEvidence = "no other scheduler has confirmed that it last ran on this disk"
	evidenceSuperseded diskEvidence = "it may have run on another disk"
)

func judgeDisk(historyID string, stored *mark, term uint64, last position, isIncomplete bool) diskEvidence {
	switch {
	case historyID == "":
		return evidenceEmpty
	case stored != nil && (term < stored.Term || last.isBefore(stored.Last)):
		return evidenceOld
	case isIncomplete:
		return evidenceIncomplete
	case stored == nil:
		return evidenceNoMark
	default:
		return evidenceMark
	}
}

func (e diskEvidence) showsLostData() bool {
	return e == evidenceEmpty || e == evidenceOld || e == evidenceIncomplete
}

// incarnation identifies one recovery of a name. Later processes inherit it through
// the mark. Both peers record it during that recovery, so either can tell that a mark
// is from before the name ran on another machine.
type incarnation struct {
	// ID is empty from a release that has no marks.
	ID string `json:"id"`
	// IsUnconfirmed means that ID comes from a mark, and that no peer has confirmed it yet.
	IsUnconfirmed bool `json:"is_unconfirmed"`
}

// recovery implements the rule of docs/recovery-rule.md, which the recoverymodel
// package checks. Its inputs are answers to queries that this process sent, so
// they cover every vote and acknowledgement of earlier processes of this name.
type recovery struct {
	name string
	mark *markFile
	// firstPosition keeps the empty logs of a sealed history from being elected.
	firstPosition position
	// answered is closed once Raft may start; ready, once an entry after readyAfter is applied.
	answered, ready chan struct{}

	mutex       sync.Mutex
	evidence    diskEvidence
	incarnation incarnation
	// hasProof means that the disk has lost nothing: a peer confirmed the mark, an administrator
	// vouched, or the history began during this process.
	hasProof bool
	// positions holds the lowest position that each peer has reported. Any one
	// answer is sufficient for safety, and a higher one may name entries that the
	// peer has since lost, which no candidate could ever match.
	positions map[string]position
	// highestTerm is constant once answered is closed.
	highestTerm uint64
	readyAfter  position
}

func newRecovery(config *Config, historyID string, s *store) (*recovery, error) {
	term, last, stored := s.getTerm(), s.getLastPosition(), s.mark.load(historyID)
	isIncomplete, err := s.hasLostData()
	if err != nil {
		return nil, err
	}
	r := &recovery{
		name:          config.Name,
		firstPosition: getFirstPosition(historyID),
		hasProof:      historyID != "" && historyID == config.FoundedHistoryID,
		mark:          s.mark,
		answered:      make(chan struct{}),
		ready:         make(chan struct{}),
		evidence:      judgeDisk(historyID, stored, term, last, isIncomplete),
		incarnation:   incarnation{ID: rand.Text()},
		positions:     map[string]position{},
		highestTerm:   max(term, last.Term),
		readyAfter:    last,
	}
	if r.evidence != evidenceMark {
		s.mark.deactivate(s.mark.listPaths(historyID)...)
		if r.evidence.showsLostData() && !isIncomplete {
			return r, s.recordDataLoss()
		}
		return r, nil
	}
	r.incarnation = incarnation{ID: stored.Incarnation, IsUnconfirmed: true}
	if err := s.mark.inheritContent(stored); err != nil {
		return nil, err
	}
	return r, s.mark.activate(historyID, stored.Incarnation)
}

func (r *recovery) getIncarnation() incarnation {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.incarnation
}

func (r *recovery) getEvidence() diskEvidence {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.evidence
}

func (r *recovery) isDiskProven() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.hasProof
}

// recordAnswer handles the answer to a query that announced the incarnation sent. Two nodes
// without proof may have lost the same commit, so they rely on each other only if lacksArchive.
func (r *recovery) recordAnswer(sent incarnation, answer *nodeStatus, lacksArchive bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if sent.ID != r.incarnation.ID {
		return
	}
	if r.incarnation.IsUnconfirmed && answer.confirmsIncarnation(r.name, sent.ID) {
		r.incarnation.IsUnconfirmed, r.hasProof = false, true
	}
	previous, hasAnswered := r.positions[answer.Name]
	if !r.hasProof && !answer.isComplete() && !lacksArchive {
		return
	}
	if !hasAnswered || answer.Last.isBefore(previous) {
		r.positions[answer.Name] = answer.Last
	}
	if !hasAnswered {
		r.readyAfter = maxPosition(r.readyAfter, answer.Last)
	}
	if isClosed(r.answered) {
		return
	}
	r.highestTerm = max(r.highestTerm, answer.Term, answer.Last.Term)
	haveBothAnswered := len(r.positions) == memberCount-1
	switch {
	case haveBothAnswered && r.incarnation.IsUnconfirmed:
		r.evidence = evidenceSuperseded
		r.beginIncarnation()
	case haveBothAnswered || r.hasProof:
		close(r.answered)
	}
}

// beginIncarnation discards the answers, because the peers must record the new incarnation first.
func (r *recovery) beginIncarnation() {
	r.mark.deactivate()
	r.incarnation = incarnation{ID: rand.Text()}
	clear(r.positions)
}

// recordVouch lets Raft start after the next answer, and lifts the restriction on candidates.
func (r *recovery) recordVouch() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if !isClosed(r.answered) {
		r.beginIncarnation()
	}
	r.hasProof = true
}

// allowsCandidate reports whether this node may help elect a log that ends at last, its own included.
func (r *recovery) allowsCandidate(last position) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if last.isBefore(r.firstPosition) {
		return false
	}
	if r.hasProof {
		return true
	}
	for _, reported := range r.positions {
		if last.isBefore(reported) {
			return false
		}
	}
	return true
}

// getAwaitedPosition returns the position after which this node needs an entry, or nil.
func (r *recovery) getAwaitedPosition() *position {
	if !isClosed(r.answered) || isClosed(r.ready) {
		return nil
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return new(r.readyAfter)
}

// recordApplied is called by the applier only. An entry that was committed
// before this start is in one of the reported logs, so it is not after readyAfter.
func (n *Node) recordApplied(applied position) {
	awaited := n.recovery.getAwaitedPosition()
	if awaited == nil || !awaited.isBefore(applied) {
		return
	}
	if n.recovery.getEvidence().showsLostData() {
		if err := n.store.clearDataLoss(); err != nil {
			n.fail(fmt.Errorf("record the end of the recovery: %w", err))
			return
		}
	}
	if err := n.store.mark.activate(n.applier.getHistoryID(), n.recovery.getIncarnation().ID); err != nil {
		n.fail(fmt.Errorf("create the recovery mark: %w", err))
		return
	}
	close(n.recovery.ready)
}

// recordIncarnation stores the incarnation that a peer has announced, in a query or an answer.
func (n *Node) recordIncarnation(p *peer, announced incarnation) error {
	_, known := n.store.mark.getIncarnations()
	if announced.IsUnconfirmed || announced.ID == known[p.name] {
		return nil
	}
	return n.store.mark.update(func(content *mark) {
		if p.supersededIncarnations[announced.ID] {
			return // The message was delayed.
		}
		previous := content.PeerIncarnations[p.name]
		if previous != "" && previous != announced.ID {
			p.supersededIncarnations[previous] = true
		}
		content.PeerIncarnations[p.name] = announced.ID
	})
}

func isClosed(channel <-chan struct{}) bool {
	select {
	case <-channel:
		return true
	default:
		return false
	}
}
