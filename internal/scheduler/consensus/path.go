package consensus

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hashicorp/raft"

	"github.com/fathom-archive/chunksched/internal/base/ctxtime"
	"github.com/fathom-archive/chunksched/internal/scheduler/leaderpath"
)

// This file measures the latencies that package leaderpath compares, and makes its transfers.

const (
	// pathProbeInterval is below the time after which S3 closes an idle connection.
	pathProbeInterval  = 4 * time.Second
	latencySampleCount = 4
)

// pinData is that of a kindBarrier entry which precedes an administrator's transfer.
const pinData = "pin"

// latencyWindow filters out the delays of new connections and of load. The zero value has no samples.
type latencyWindow struct {
	mutex   sync.Mutex
	samples []time.Duration
}

// addSample forgets the earlier samples after a failure.
func (w *latencyWindow) addSample(latency time.Duration, err error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.samples = append(w.samples[max(len(w.samples)+1-latencySampleCount, 0):], max(latency, 1)); err != nil {
		w.samples = nil
	}
}

// getMinimum returns zero until the window is full.
func (w *latencyWindow) getMinimum() time.Duration {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if len(w.samples) < latencySampleCount {
		return 0
	}
	return slices.Min(w.samples)
}

// pathState is what a node knows about its own path, and about an administrator's choice.
type pathState struct {
	storeLatency latencyWindow
	// pinnedTerm is the latest term whose leader an administrator has chosen.
	pinnedTerm atomic.Uint64
	// pinRequestTerm is that of the last entry with pinData, until the next period. It belongs to the applier.
	pinRequestTerm uint64
}

// observeEntry pins the term that follows a transfer. A new period of the same term means that the transfer has failed.
func (p *pathState) observeEntry(kind entryKind, entry *raft.Log) {
	switch {
	case kind == kindBarrier && string(entry.Data) == pinData:
		p.pinRequestTerm = entry.Term
	case kind == kindBeginPeriod:
		if p.pinRequestTerm != 0 && entry.Term > p.pinRequestTerm {
			p.pinnedTerm.Store(entry.Term)
		}
		p.pinRequestTerm = 0
	}
}

// GetStoreLatency returns that of the member's fastest recent request to the object store, or zero if it is unknown.
func (n *Node) GetStoreLatency(name string) time.Duration {
	if name == n.config.Name {
		return n.path.storeLatency.getMinimum()
	}
	if status := n.peers[name].getStatus(); status != nil {
		return status.StoreLatency
	}
	return 0
}

// getPathLatency returns zero if it is unknown.
func (n *Node) getPathLatency() time.Duration {
	var quorumLatency time.Duration
	for _, p := range n.peers {
		if status, roundTrip := p.getStatus(), p.roundTrip.getMinimum(); status != nil && status.State.isServing() && roundTrip > 0 {
			if quorumLatency == 0 || roundTrip < quorumLatency {
				quorumLatency = roundTrip
			}
		}
	}
	storeLatency := n.path.storeLatency.getMinimum()
	if quorumLatency == 0 || storeLatency == 0 {
		return 0
	}
	return leaderpath.ComputeLatency(n.store.disk.getSustainedLatency()+quorumLatency, storeLatency)
}

// measureStoreLatency runs until Close.
func (n *Node) measureStoreLatency() {
	for interval := time.Second; n.config.ProbeStore != nil && ctxtime.Sleep(n.ctx, interval); {
		ctx, cancel := context.WithTimeout(n.ctx, pathProbeInterval)
		// A request that hangs despite ctx must not leave the earlier samples in use.
		stop := context.AfterFunc(ctx, func() { n.path.storeLatency.addSample(0, ctx.Err()) })
		startedAt := time.Now()
		err := n.config.ProbeStore(ctx)
		if stop() {
			n.path.storeLatency.addSample(time.Since(startedAt), err)
		}
		cancel()
		if interval = pathProbeInterval; err == nil && n.path.storeLatency.getMinimum() == 0 {
			interval /= 4 * latencySampleCount
		}
	}
}

// transferToShortestPath runs until Close.
func (n *Node) transferToShortestPath(instance *raft.Raft) {
	var selector leaderpath.Selector
	for startedAt := time.Now(); ctxtime.Sleep(n.ctx, time.Second); {
		ownLatency, followerLatencies := n.getPathLatency(), map[string]time.Duration{}
		isMovable := n.proposals.getPeriod() != nil && n.path.pinnedTerm.Load() != instance.CurrentTerm()
		for name, p := range n.peers {
			if status := p.getStatus(); isMovable && status != nil && status.State == StateFollower {
				followerLatencies[name] = status.PathLatency
			}
		}
		target := selector.SelectSuccessor(ownLatency, followerLatencies, time.Since(startedAt))
		if target == "" {
			continue
		}
		n.logger.Info("changes would be faster on another scheduler; transferring leadership",
			"target", target, "path_latency", ownLatency, "target_path_latency", followerLatencies[target])
		if err := n.TransferLeadership(n.ctx, target); err != nil && n.ctx.Err() == nil {
			n.logger.Warn("cannot transfer leadership", "error", err)
		}
	}
}
