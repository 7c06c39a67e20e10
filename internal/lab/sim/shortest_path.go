package sim

import (
	"time"

	"github.com/fathom-archive/chunksched/internal/lab/scenario"
	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
	"github.com/fathom-archive/chunksched/internal/scheduler/leaderpath"
)

// This file moves leadership to the scheduler with the shortest path, and each node's stream to its nearest scheduler.

// getPathLatency returns zero if the scheduler cannot measure it.
func (l *replicatedLog) getPathLatency(host *schedulerHost) time.Duration {
	s := l.s
	if !l.canStore(host) || s.isArchiveDown() || s.areSitesPartitioned(host.site, scenario.OriginSite) {
		return 0
	}
	storeLatency := s.scenario.ArchiveWriteTime/2 + s.getRoundTrip(host.site, scenario.OriginSite)
	return leaderpath.ComputeLatency(fsyncTime+l.getQuorumRoundTrip(host), storeLatency)
}

// reviewLeaderPath repeats itself for as long as leader leads term, and a path can be shorter than its own.
func (l *replicatedLog) reviewLeaderPath(leader *schedulerProcess, term uint64) {
	if l.leader != leader || l.term != term || len(l.s.scenario.Sites) < 2 {
		return
	}
	followers, latencies := map[string]*schedulerHost{}, map[string]time.Duration{}
	for _, host := range l.listVoters() {
		if host != leader.host {
			followers[host.process.name], latencies[host.process.name] = host, l.getPathLatency(host)
		}
	}
	successor := followers[leader.host.successors.SelectSuccessor(l.getPathLatency(leader.host), latencies, l.s.now)]
	if successor == nil {
		l.s.runAfter(time.Second, func() { l.reviewLeaderPath(leader, term) })
		return
	}
	leader.stepDown()
	l.leader, l.isElecting, l.successor = nil, true, successor
	// The leader's request, the votes, and the first commit.
	l.s.runAfter(l.s.getLatency(leader.site, successor.site)+2*l.getQuorumRoundTrip(successor), l.electLeader)
}

// findNearerScheduler returns -1 unless a running scheduler is nearer than that of currentIndex by the least gain.
func (c *streamClient) findNearerScheduler(currentIndex int, isCandidate func(*schedulerHost) bool) int {
	hosts, nearestIndex := c.s.log.hosts, -1
	limit := c.s.getRoundTrip(c.site, hosts[currentIndex].site) - nodeprotocol.MinRoundTripGain
	for index, host := range hosts {
		if roundTrip := c.s.getRoundTrip(c.site, host.site); roundTrip <= limit && isCandidate(host) {
			nearestIndex, limit = index, roundTrip-1
		}
	}
	return nearestIndex
}

// scheduleNearestSearch follows the opening of a stream, and repeats itself while that is at a distant scheduler.
func (c *streamClient) scheduleNearestSearch() {
	current, interval := c.stream, c.s.settings.HeartbeatInterval
	if c.findNearerScheduler(c.schedulerIndex, func(*schedulerHost) bool { return true }) < 0 {
		if c.searchCount > 0 {
			c.runAfter(nodeprotocol.GetNearestSearchDelay(interval, c.searchCount+1), func() {
				if c.stream == current {
					c.searchCount = 0
				}
			})
		}
		return
	}
	delay := nodeprotocol.GetNearestSearchDelay(interval, c.searchCount)
	c.runAfter(delay/2+c.s.drawDuration(delay/2), func() {
		if c.stream != current {
			return
		}
		c.searchCount++
		index := c.findNearerScheduler(c.schedulerIndex, func(host *schedulerHost) bool { return host.process != nil && !c.isPartitionedFrom(host) })
		if index < 0 {
			c.scheduleNearestSearch()
			return
		}
		c.node.handleStreamClosed()
		// connect takes the next index.
		c.schedulerIndex = (index + scenario.SchedulerCount - 1) % scenario.SchedulerCount
		c.reconnect()
	})
}
