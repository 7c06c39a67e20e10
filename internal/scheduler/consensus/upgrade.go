package consensus

import (
	"context"
	"fmt"
)

// This file has what the caller needs to convert the log of an earlier release.

// Follower is a peer that could take over the leadership.
type Follower struct {
	Name string
	// Address is the one at which this node reaches it.
	Address string
}

// ListFollowers queries both peers, because their latest polls may precede a restart.
func (n *Node) ListFollowers(ctx context.Context) (followers []Follower) {
	for _, member := range n.ListMembers(ctx) {
		if p := n.peers[member.Name]; p != nil && member.State == StateFollower {
			followers = append(followers, Follower{p.name, p.addresses.getActive()})
		}
	}
	return followers
}

// GetAppliedIndex returns the index of the last entry or checkpoint that a Comparable has applied.
func (n *Node) GetAppliedIndex() uint64 { return n.agreement.getNewestDigest().Index }

func (n *Node) checkPeerVersion(p *peer, version uint32) error {
	if version != n.config.CommandVersion {
		return fmt.Errorf("scheduler %q has command version %d, and %q has %d: upgrade all three schedulers together",
			p.name, version, n.config.Name, n.config.CommandVersion)
	}
	return nil
}

func (n *Node) describeLeadershipProblem() string {
	if n.config.CheckCanLead != nil {
		if err := n.config.CheckCanLead(); err != nil {
			return err.Error()
		}
	}
	return ""
}
