package planner

import (
	"slices"

	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
)

// Operators and sites are both failure domains. Distinct operators are a rule, and
// distinct sites a price. Each site has a quota of each chunk: one replica if the site
// can hold every chunk within the fill band or reads this one often, and more if its
// reads need them.

// site is the planner's bookkeeping for one label. Unlabelled nodes form the site "".
type site struct {
	name        string
	capacity    int64
	memberCount int
	reads       siteReads
}

type siteTable struct {
	byName map[string]*site
	// labelled holds the named sites that have members.
	labelled []*site
	// changeCount counts the members that have entered or left a site.
	changeCount uint64
}

func newSiteTable() siteTable { return siteTable{byName: map[string]*site{}} }

func (t *siteTable) getSite(name string) *site {
	current := t.byName[name]
	if current == nil {
		current = &site{name: name}
		t.byName[name] = current
	}
	return current
}

func (t *siteTable) updateNode(before, after *indexEntry) {
	if before.isMember == after.isMember && before.site == after.site && before.capacity == after.capacity {
		return
	}
	t.changeCount++
	t.addMember(after, +1)
	t.addMember(before, -1)
}

func (t *siteTable) addMember(entry *indexEntry, sign int) {
	if !entry.isMember {
		return
	}
	current := entry.site
	if current.memberCount == 0 && current.name != "" {
		t.labelled = append(t.labelled, current)
	}
	current.memberCount += sign
	current.capacity += int64(sign) * entry.capacity
	if current.memberCount == 0 {
		current.reads = siteReads{}
		t.labelled = slices.DeleteFunc(t.labelled, func(other *site) bool { return other == current })
	}
}

// hasSites reports whether sites affect placement.
func (f *fleet) hasSites() bool { return len(f.sites.labelled) > 1 }

// getCoverage returns the share of the chunks of this floor that the site can hold within the fill band.
func (f *fleet) getCoverage(current *site, floor int) float64 {
	return min(shedRatio*float64(floor)*float64(current.capacity)/float64(max(f.capacity, 1)), 1)
}

// siteSpread compares the sites of some replicas of a version with the ideal.
type siteSpread struct {
	// occupied holds the labelled sites that have a replica, and lacking those below their quota.
	occupied, lacking []*site
	// misplacedCount is the number of replicas that a move to another site would improve.
	misplacedCount int
}

func (f *fleet) getSiteSpread(version placement.Version, groups ...[]placement.Worker) siteSpread {
	var spread siteSpread
	if !f.hasSites() {
		return spread
	}
	workers := slices.Concat(groups...)
	var coverageSum float64
	quotaSum, withinQuotaCount, labelledCount := 0, 0, 0
	for _, current := range f.sites.labelled {
		count := 0
		for _, worker := range workers {
			if worker.Spec().GetSite() == current.name {
				count++
			}
		}
		coverage := f.getCoverage(current, version.Floor())
		quota := f.getQuota(current, version)
		if count > 0 {
			spread.occupied = append(spread.occupied, current)
		}
		if count < quota {
			spread.lacking = append(spread.lacking, current)
		}
		coverageSum += coverage
		quotaSum, withinQuotaCount, labelledCount = quotaSum+quota, withinQuotaCount+min(count, quota), labelledCount+count
	}
	// Every chunk can be at as many sites as the coverages add up to.
	repeatedCount := min(int(coverageSum), labelledCount) - len(spread.occupied)
	spread.misplacedCount = max(min(quotaSum, len(workers))-withinQuotaCount, repeatedCount)
	return spread
}
