package consensus

import (
	"sync"
	"time"
)

// tieBreaker prevents split votes. Two followers whose pre-vote requests cross would
// grant each other's, and then each vote for itself: at 80 ms round trips, in every
// fifth election. So the one with the lower name refuses. A refusal is always safe.
type tieBreaker struct {
	mutex sync.Mutex
	// sentAt is the start of the latest pre-vote request to the peer, or zero after its answer.
	sentAt time.Time
}

func (b *tieBreaker) trackRequest(send func() error) error {
	sentAt := time.Now()
	b.mutex.Lock()
	b.sentAt = sentAt
	b.mutex.Unlock()
	err := send()
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.sentAt.Equal(sentAt) {
		b.sentAt = time.Time{}
	}
	return err
}

// winsTie reports whether this node refuses the pre-vote of a candidate with the last
// position last. Only a recent request counts, so a node whose requests are lost blocks no election.
func (n *Node) winsTie(candidateName string, last position) bool {
	candidate, isPeer := n.peers[candidateName]
	if !isPeer || candidateName < n.config.Name || last != n.store.getLastPosition() {
		return false
	}
	candidate.tieBreaker.mutex.Lock()
	defer candidate.tieBreaker.mutex.Unlock()
	return time.Since(candidate.tieBreaker.sentAt) < n.timeouts.election/2
}
