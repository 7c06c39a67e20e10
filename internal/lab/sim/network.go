package sim

import (
	"slices"
	"time"

	"github.com/fathom-archive/chunksched/internal/lab/scenario"
)

// network holds the delays and the partitions between sites, by site index.
type network struct {
	// latencies are one-way.
	latencies [][]time.Duration
	// isolatedUntil is the end of each site's partition from all other sites.
	isolatedUntil []time.Duration
}

func newNetwork(spec *scenario.Scenario) network {
	n := network{latencies: make([][]time.Duration, len(spec.Sites)), isolatedUntil: make([]time.Duration, len(spec.Sites))}
	for site := range spec.Sites {
		for otherSite := range spec.Sites {
			n.latencies[site] = append(n.latencies[site], spec.GetLatency(site, otherSite))
		}
	}
	return n
}

func (n *network) getLatency(site, otherSite int) time.Duration { return n.latencies[site][otherSite] }

func (n *network) getRoundTrip(site, otherSite int) time.Duration {
	return 2 * n.getLatency(site, otherSite)
}

func (n *network) getMaxRoundTrip() time.Duration {
	return 2 * slices.Max(slices.Concat(n.latencies...))
}

// getPartitionEnd returns the end of the latest partition between two sites, or zero.
func (n *network) getPartitionEnd(site, otherSite int) time.Duration {
	if site == otherSite {
		return 0
	}
	return max(n.isolatedUntil[site], n.isolatedUntil[otherSite])
}

func (s *simulation) areSitesPartitioned(site, otherSite int) bool {
	return s.now < s.getPartitionEnd(site, otherSite)
}

// drawJitter returns the random part of a message's delay.
func (s *simulation) drawJitter() time.Duration {
	if s.options.MaxMessageDelay == 0 {
		return 0
	}
	return s.drawDuration(s.options.MaxMessageDelay)
}

// drawLatency returns the one-way delay of a message between two sites.
func (s *simulation) drawLatency(site, otherSite int) time.Duration {
	return s.getLatency(site, otherSite) + s.drawJitter()
}

func (s *simulation) drawRoundTrip(site, otherSite int) time.Duration {
	return s.drawLatency(site, otherSite) + s.drawLatency(otherSite, site)
}

// isolateSite cuts every node of a site off from the other sites.
func (s *simulation) isolateSite(site int, until time.Duration) {
	s.isolatedUntil[site] = max(s.isolatedUntil[site], until)
	s.log.updateMembership()
	s.runAfter(until-s.now, s.log.updateMembership)
	s.checker.finishServedChanges()
}
