package consensus

import (
	"fmt"
	"time"

	"github.com/hashicorp/raft"

	"github.com/fathom-archive/chunksched/internal/base/ctxtime"
)

// This file applies a new heartbeat_interval. Elections follow it at once. The library cannot
// reload its lease, after which an unanswered leader steps down, so that follows at the next Open.

// SetHeartbeatInterval replaces Config.HeartbeatInterval. The StateMachine may call it.
func (n *Node) SetHeartbeatInterval(interval time.Duration) {
	n.heartbeatInterval.Store(int64(interval))
}

func (n *Node) getTimeouts() timeouts {
	return deriveTimeouts(time.Duration(n.heartbeatInterval.Load()))
}

func (n *Node) getRaftLease() time.Duration { return deriveTimeouts(n.config.HeartbeatInterval).lease }

// storeHeartbeatInterval runs until Close.
func (n *Node) storeHeartbeatInterval() {
	for stored := n.config.HeartbeatInterval; ctxtime.Sleep(n.ctx, minElectionTimeout); {
		if interval := time.Duration(n.heartbeatInterval.Load()); interval != stored {
			if err := n.store.saveJSON(keyHeartbeatInterval, interval); err != nil {
				n.fail(fmt.Errorf("save the heartbeat interval %s: %w", interval, err))
			}
			stored = interval
		}
	}
}

// sendExtraHeartbeats runs until Close. Raft's own are too rare for a lowered interval.
func (n *Node) sendExtraHeartbeats(instance *raft.Raft, follower *peer) {
	for ctxtime.Sleep(n.ctx, minElectionTimeout) {
		term := instance.CurrentTerm()
		if n.getTimeouts().lease < n.getRaftLease() && n.canLead(instance, term) {
			request := &raft.AppendEntriesRequest{RPCHeader: n.buildRPCHeader(), Term: term}
			// Raft's own heartbeats notice a failure.
			_ = n.transport.sendAppendRequest(raft.ServerID(follower.name), request, new(raft.AppendEntriesResponse))
		}
	}
}
