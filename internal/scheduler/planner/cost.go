package planner

import (
	"slices"

	"github.com/fathom-archive/chunksched/internal/scheduler/planner/fleet"
	"github.com/fathom-archive/chunksched/internal/scheduler/planner/priority"
)

// A replica goes to the worker with the lowest cost, in seconds:
//
//	cost = finish time + delay of preempted downloads + price of a later move
//
// The finish time is the worker's backlog at the download's priority, plus the transfer
// at the worker's observed rate. A later move is likely if the worker is fuller than
// most, or is at the wrong site. A policy weighs the last two terms for each reason:
// a change hardly waits for a better placement, and a drain waits long. The time that
// a repair or a drain has already waited is deducted from the price of a worker's fill, but
// not from that of a nearly full worker, whose remaining space corrections need.

// getCost is the cost function.
func (s *selector) getCost(r *request, quoted *fleet.Offer) float64 {
	duration := s.getPricedDuration(r, quoted)
	cost := quoted.Wait + duration + quoted.Node.GetPreemptionCost(r.reason, duration)
	if quoted.IsLocal && quoted.TransferSize == 0 {
		// The start of its change may have counted on this link, which takes no space.
		return cost
	}
	return cost + s.getPlacementPrice(r, quoted.Node, quoted.IsLocal)
}

// getPricedDuration returns the part of the offer's duration that counts in its cost.
func (s *selector) getPricedDuration(r *request, quoted *fleet.Offer) float64 {
	freeSeconds := r.freeSeconds
	if quoted.IsLocal && fleet.IsExpedited(r.version.Size(), quoted.TransferSize) {
		freeSeconds = max(freeSeconds, fleet.FreeBuildCycles*s.fleet.Model.CycleSeconds)
		if s.IsBuiltFromParts(r.version) {
			freeSeconds = max(freeSeconds, s.Settings.RepairDelay.Seconds())
		}
	}
	return max(quoted.Duration-freeSeconds, 0)
}

// getPlacementPrice returns the price of the move that may follow a placement on the
// candidate. A local build leaves the chunk at the sites at which it is.
func (s *selector) getPlacementPrice(r *request, candidate *fleet.Node, isLocal bool) float64 {
	if r.version.IsPart() {
		return s.fleet.Model.GetPartPrice(candidate) + s.getDomainPrice(r, candidate)
	}
	price := s.fleet.Model.GetFillPrice(r.reason, candidate, r.age)
	if isLocal {
		return price
	}
	return price + s.getDomainPrice(r, candidate) + s.getSheddingPrice(r, candidate)
}

// repeatedSiteShare is the share of policy.SitePrice for a second replica at one site.
const repeatedSiteShare = 0.25

// getDomainPrice returns the seconds that the download waits to avoid the destination's failure domains.
func (s *selector) getDomainPrice(r *request, destination *fleet.Node) float64 {
	price := priority.Policies[r.reason].SitePrice * s.fleet.Model.TransferSeconds
	if r.version.IsPart() {
		price *= min(float64(r.version.Size())/max(s.fleet.Model.MeanSize, 1), 1)
	}
	price *= s.getSiteShare(r, destination)
	if r.commonProvider == "" {
		return price
	}
	providerPrice := priority.Policies[r.reason].SitePrice *
		max(float64(r.version.Size())/s.fleet.GetMeanRate(), s.fleet.Model.CycleSeconds)
	if !r.version.IsPart() {
		providerPrice = max(providerPrice, priority.Policies[r.reason].SitePrice*s.fleet.Model.TransferSeconds)
	}
	if price > 0 && s.fleet.HasSites() {
		// Sites are the stronger rule, so the wrong site costs more than the wrong provider.
		price += providerPrice
	}
	if destination.HasProvider(r.commonProvider) {
		price += providerPrice
	}
	return price
}

// getSiteShare returns the share of policy.SitePrice for the destination's site, relays or cohort.
func (s *selector) getSiteShare(r *request, destination *fleet.Node) float64 {
	switch candidate := destination.Entry.Site; {
	case usesAnyRelay(destination.Worker, r.commonRelays):
		return 1 + repeatedSiteShare
	case s.repeatsCohort(r, destination):
		return repeatedSiteShare
	case slices.Contains(r.spread.Lacking, candidate):
		return 0
	case len(r.spread.Lacking) == 0 && !slices.Contains(r.spread.Occupied, candidate):
		return 0
	case len(r.spread.Lacking) == 0:
		return repeatedSiteShare
	case slices.Contains(r.spread.Occupied, candidate):
		return 1 + repeatedSiteShare
	}
	return 1
}
