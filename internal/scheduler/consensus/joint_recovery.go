package consensus

import "sync"

// jointRecoveries counts how often both peers began a recovery without proof of their disks, while this
// node received no entry. They may then have lost a commit, however short the outage was. Each
// announces its incarnation to this node before it votes, so the count precedes the next election.
type jointRecoveries struct {
	mutex sync.Mutex
	count uint64
	// lastPeer announced the last new incarnation, when this node's log ended at lastPosition.
	lastPeer     *peer
	lastPosition position
}

func (j *jointRecoveries) recordRecovery(p *peer, last position) {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	if j.lastPeer != nil && j.lastPeer != p && j.lastPosition == last {
		j.count++
	}
	j.lastPeer, j.lastPosition = p, last
}

// CountJointRecoveries returns how often both other members may have lost a commit since this node became ready.
func (n *Node) CountJointRecoveries() uint64 {
	n.jointRecoveries.mutex.Lock()
	defer n.jointRecoveries.mutex.Unlock()
	return n.jointRecoveries.count
}
