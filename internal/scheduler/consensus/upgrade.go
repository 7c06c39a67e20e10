package consensus

import (
	"context"
	"fmt"
)

// This file has what the caller needs to convert the log of an earlier release, and to raise its command version.

// Follower is a peer that could take over the leadership.
type Follower struct {
	Name string
	// Address is the one at which this node reaches it.
	Address string
	// IsOlder means that it has a lower Config.CommandVersion.
	IsOlder bool
}

// ListFollowers queries both peers, because their latest polls may precede a restart.
func (n *Node) ListFollowers(ctx context.Context) (followers []Follower) {
	for _, member := range n.ListMembers(ctx) {
		if p := n.peers[member.Name]; p != nil && member.State == StateFollower {
			followers = append(followers, Follower{p.name, p.addresses.getActive(), p.commandVersion.Load() < n.config.CommandVersion})
		}
	}
	return followers
}

// GetCommonCommandVersion returns the lowest Config.MaxCommandVersion of the three members. It is
// zero unless both peers have answered their latest polls. It does not block.
func (n *Node) GetCommonCommandVersion() uint32 {
	version := n.config.MaxCommandVersion
	for _, p := range n.peers {
		status := p.getStatus()
		if status == nil {
			return 0
		}
		version = min(version, status.MaxCommandVersion)
	}
	return version
}

// ListPeersBelowCommandVersion queries both peers, and names those that answer with a Config.MaxCommandVersion below version.
func (n *Node) ListPeersBelowCommandVersion(ctx context.Context, version uint32) (names []string) {
	for _, name := range n.members {
		if status := n.fetchStatus(ctx, name); status.State != StateUnreachable && max(status.CommandVersion, status.MaxCommandVersion) < version {
			names = append(names, name)
		}
	}
	return names
}

// GetAppliedIndex returns the index of the last entry or checkpoint that a Comparable has applied.
func (n *Node) GetAppliedIndex() uint64 { return n.agreement.getNewestDigest().Index }

func (n *Node) checkPeerVersion(p *peer, version uint32) error {
	if version < n.config.MinPeerCommandVersion {
		return fmt.Errorf("scheduler %q has command version %d, and %q needs at least %d: upgrade the cluster to v0.3.0 first, or upgrade all its nodes at once",
			p.name, version, n.config.Name, n.config.MinPeerCommandVersion)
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
