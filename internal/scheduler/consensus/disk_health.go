package consensus

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/hashicorp/raft"

	"github.com/fathom-archive/chunksched/internal/base/ctxtime"
	"github.com/fathom-archive/chunksched/internal/base/fsync"
)

const (
	// A disk has failed if it is this many times slower than both peers' disks.
	diskLatencyRatio = 4
	// A leader transfers leadership if its disk is this many times slower than both followers'.
	slowLeaderRatio = 10
	// An election may last this many writes. Candidate and voter store the term in turn, each behind a running write.
	writesPerElection = 8
)

var errDiskFailed = errors.New("this scheduler's disk has failed")

// getDiskTimeout returns the latency above which this node leaves the cluster to its
// peers. That gains nothing unless both serve, with faster disks.
func (n *Node) getDiskTimeout() time.Duration {
	timeout := n.getTimeouts().minDisk
	for _, p := range n.peers {
		status := p.getStatus()
		if status == nil || !status.State.isServing() {
			return n.getTimeouts().maxDisk
		}
		timeout = max(timeout, diskLatencyRatio*status.DiskLatency)
	}
	return min(timeout, n.getTimeouts().maxDisk)
}

// GetDiskLatency returns the latency of the slowest disk that has not failed, without a query.
func (n *Node) GetDiskLatency() (latency time.Duration) {
	if !n.hasDiskFailed.Load() {
		latency, _ = n.store.disk.getLatency()
	}
	for _, p := range n.peers {
		if status := p.getStatus(); status != nil && status.State != StateDiskFailed {
			latency = max(latency, status.DiskLatency)
		}
	}
	return latency
}

// watchDisk maintains hasDiskFailed until Close.
func (n *Node) watchDisk() {
	for ctxtime.Sleep(n.ctx, n.getTimeouts().election/2) {
		latency, description := n.store.disk.getLatency()
		hadFailed := n.hasDiskFailed.Load()
		hasFailed := latency > n.getDiskTimeout()
		if hasFailed == hadFailed {
			continue
		}
		n.hasDiskFailed.Store(hasFailed)
		n.diskChanged.notify()
		if hasFailed {
			n.logger.Error("the disk has failed; leaving the cluster until it works again", "directory", n.config.Directory, "cause", description)
		} else {
			n.logger.Info("rejoining the cluster after a disk failure", "directory", n.config.Directory, "latency", latency)
		}
	}
}

// findFasterFollower returns nil unless this node leads, and only its disk is slow. Every
// commit waits for the leader's write, but only for the faster follower's.
func (n *Node) findFasterFollower() *nodeStatus {
	latency := n.store.disk.getSustainedLatency()
	if n.getState() != StateLeader || latency <= n.getTimeouts().slowDisk {
		return nil
	}
	var fastest *nodeStatus
	for _, p := range n.peers {
		status := p.getStatus()
		if status == nil || status.State != StateFollower || latency <= slowLeaderRatio*status.DiskLatency {
			return nil
		}
		if fastest == nil || status.DiskLatency < fastest.DiskLatency {
			fastest = status
		}
	}
	return fastest
}

// replaceSlowLeader runs until Close. Unlike TransferLeadership it commits no barrier
// first, which would wait behind every queued write.
func (n *Node) replaceSlowLeader() {
	for ctxtime.Sleep(n.ctx, n.getTimeouts().election) {
		target := n.findFasterFollower()
		if target == nil {
			continue
		}
		n.logger.Warn("the disk is slow; transferring leadership", "target", target.Name, "latency", n.store.disk.getSustainedLatency())
		if err := n.requestTransfer(n.ctx, target.Name, false); err != nil {
			n.logger.Warn("cannot transfer leadership", "error", err)
			// Each attempt interrupts the proposals.
			ctxtime.Sleep(n.ctx, n.getTimeouts().minDisk)
		}
	}
}

// probeDisk measures an idle disk, and notices a log file that has vanished, to which writes still succeed.
func (n *Node) probeDisk() {
	disk, probePath := n.store.disk, filepath.Join(n.config.Directory, probeFileName)
	for ctxtime.Sleep(n.ctx, n.getTimeouts().election) {
		// Both operations are repeated until they succeed.
		_ = disk.runOperation("finding the log", func() error {
			_, err := os.Stat(filepath.Join(n.config.Directory, logFileName))
			return err
		})
		if disk.needsProbe() {
			_ = disk.runWrite("writing a probe", func() error {
				return errors.Join(os.WriteFile(probePath, []byte(n.processID), 0o600), fsync.SyncPath(probePath))
			})
		}
	}
}

// adaptElectionTimeout lets a candidate wait for votes that slow disks must store first.
func (n *Node) adaptElectionTimeout(instance *raft.Raft) {
	for ctxtime.Sleep(n.ctx, n.getTimeouts().election) {
		timeout := max(n.getElectionTimeout(), n.getRaftLease())
		err := n.updateRaftConfig(instance, func(config *raft.ReloadableConfig) { config.ElectionTimeout = timeout })
		if err != nil {
			n.fail(fmt.Errorf("set the election timeout to %s: %w", timeout, err))
		}
	}
}
