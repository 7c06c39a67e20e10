package scenario

import (
	"fmt"
	"slices"
	"time"

	"go.yaml.in/yaml/v3"
)

const maxSites = 64

// OriginSite is the index of the site of the origin and of the publisher.
const OriginSite = 0

// Site is a region with short round trips.
type Site struct {
	// Name is empty for the single site of a scenario that lists none.
	Name string
	// Share is the site's weight in the division of the operators and of the gateways.
	Share float64
	// RoundTrips is indexed like Scenario.Sites, and is symmetric. It is zero for the
	// site itself and for a pair that the file omits.
	RoundTrips []time.Duration
}

// FindSite returns the index of the named site, or -1.
func (s *Scenario) FindSite(name string) int {
	return slices.IndexFunc(s.Sites, func(site Site) bool { return site.Name == name })
}

// GetLatency returns the one-way delay between nodes at two sites.
func (s *Scenario) GetLatency(site, otherSite int) time.Duration {
	if site == otherSite {
		return s.NetworkLatency
	}
	return s.Sites[site].RoundTrips[otherSite] / 2
}

// CheckRoundTrips returns an error if a pair of sites has no round trip, which a
// driver without a real network needs.
func (s *Scenario) CheckRoundTrips() error {
	for index, site := range s.Sites {
		if missing := slices.Index(site.RoundTrips[:index], 0); missing >= 0 {
			return fmt.Errorf("sites: round_trip is missing between %q and %q", s.Sites[missing].Name, site.Name)
		}
	}
	return nil
}

// GetSchedulerSite returns the site index of the scheduler of an index.
func (s *Scenario) GetSchedulerSite(scheduler int) int { return scheduler % len(s.Sites) }

// ListGatewaySites returns the site index of each gateway.
func (s *Scenario) ListGatewaySites() []int {
	allocator, sites := s.newSiteAllocator(), make([]int, s.Gateways)
	for index := range sites {
		sites[index] = allocator.allocate()
	}
	return sites
}

// shareAllocator divides items among shares by the Sainte-Laguë method, so that
// every prefix of the items follows the shares too.
type shareAllocator struct {
	shares     []float64
	itemCounts []int
}

func newShareAllocator[T any](owners []T, getShare func(T) float64) shareAllocator {
	allocator := shareAllocator{itemCounts: make([]int, len(owners))}
	for _, owner := range owners {
		allocator.shares = append(allocator.shares, getShare(owner))
	}
	return allocator
}

func (s *Scenario) newSiteAllocator() shareAllocator {
	return newShareAllocator(s.Sites, func(site Site) float64 { return site.Share })
}

// allocate returns the index of the share that gets the next item.
func (a shareAllocator) allocate() int {
	selected, highestQuotient := 0, 0.0
	for index, share := range a.shares {
		quotient := share / float64(2*a.itemCounts[index]+1)
		if quotient > highestQuotient {
			selected, highestQuotient = index, quotient
		}
	}
	a.itemCounts[selected]++
	return selected
}

// decodeSites reads the round trips last, because they name later sites.
func (s *Scenario) decodeSites(list *yaml.Node) error {
	var roundTripNodes []*yaml.Node
	err := bindList(func(node *yaml.Node) error {
		if len(s.Sites) == maxSites {
			return newLineError(node.Line, "the limit is %d sites", maxSites)
		}
		var site Site
		var roundTripNode *yaml.Node
		err := decodeMapping(node, "a site", map[string]decoder{
			"name":       bindName(&site.Name, func(name string) bool { return s.FindSite(name) >= 0 }),
			"share":      bindFloat(&site.Share, 0, 1e9),
			"round_trip": func(node *yaml.Node) error { roundTripNode = node; return nil },
		}, "name", "share")
		s.Sites, roundTripNodes = append(s.Sites, site), append(roundTripNodes, roundTripNode)
		return err
	})(list)
	if err != nil {
		return err
	}
	hasShare := func(site Site) bool { return site.Share > 0 }
	if len(s.Sites) > 0 && !slices.ContainsFunc(s.Sites, hasShare) {
		return newLineError(list.Line, "sites must list at least one site with a share above 0")
	}
	for index := range s.Sites {
		s.Sites[index].RoundTrips = make([]time.Duration, len(s.Sites))
	}
	for index, node := range roundTripNodes {
		if node == nil {
			continue
		}
		if err := s.decodeRoundTrips(index, node); err != nil {
			return err
		}
	}
	return nil
}

func (s *Scenario) decodeRoundTrips(index int, node *yaml.Node) error {
	site, decoders := s.Sites[index], map[string]decoder{}
	for otherIndex, other := range s.Sites {
		decoders[other.Name] = func(value *yaml.Node) error {
			if site.RoundTrips[otherIndex] != 0 {
				return fmt.Errorf("the round trip between %q and %q is given twice", site.Name, other.Name)
			}
			err := bindDuration(&site.RoundTrips[otherIndex], time.Microsecond)(value)
			other.RoundTrips[index] = site.RoundTrips[otherIndex]
			return err
		}
	}
	delete(decoders, site.Name)
	return decodeMapping(node, "round_trip", decoders)
}
