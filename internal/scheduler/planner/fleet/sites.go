package fleet

import (
	"slices"

	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
)

// Operators and sites are both failure domains. Distinct operators are a rule, and
// distinct sites a price. Each site has a quota of each chunk: one replica if the site
// can hold every chunk within the fill band or reads this one often, and more if its
// reads need them.

// Site is the planner's bookkeeping for one label. Unlabelled nodes form the site "".
type Site struct {
	Name        string
	capacity    int64
	MemberCount int
	Reads       siteReads
}

type siteTable struct {
	ByName map[string]*Site
	// Labelled holds the named sites that have members.
	Labelled []*Site
	// ChangeCount counts the members that have entered or left a site.
	ChangeCount uint64
}

func newSiteTable() siteTable { return siteTable{ByName: map[string]*Site{}} }

func (t *siteTable) getSite(name string) *Site {
	current := t.ByName[name]
	if current == nil {
		current = &Site{Name: name}
		t.ByName[name] = current
	}
	return current
}

func (t *siteTable) updateNode(before, after *IndexEntry) {
	if before.isMember == after.isMember && before.Site == after.Site && before.Capacity == after.Capacity {
		return
	}
	t.ChangeCount++
	t.addMember(after, +1)
	t.addMember(before, -1)
}

func (t *siteTable) addMember(entry *IndexEntry, sign int) {
	if !entry.isMember {
		return
	}
	current := entry.Site
	if current.MemberCount == 0 && current.Name != "" {
		t.Labelled = append(t.Labelled, current)
	}
	current.MemberCount += sign
	current.capacity += int64(sign) * entry.Capacity
	if current.MemberCount == 0 {
		current.Reads = siteReads{}
		t.Labelled = slices.DeleteFunc(t.Labelled, func(other *Site) bool { return other == current })
	}
}

// HasSites reports whether sites affect placement.
func (f *Fleet) HasSites() bool { return len(f.Sites.Labelled) > 1 }

// GetCoverage returns the share of the chunks of this floor that the site can hold within the fill band.
func (f *Fleet) GetCoverage(current *Site, floor int) float64 {
	return min(ShedRatio*float64(floor)*float64(current.capacity)/float64(max(f.Capacity, 1)), 1)
}

// SiteSpread compares the sites of some replicas of a version with the ideal.
type SiteSpread struct {
	// Occupied holds the labelled sites that have a replica, and lacking those below their quota.
	Occupied, Lacking []*Site
	// MisplacedCount is the number of replicas that a move to another site would improve.
	MisplacedCount int
}

// GetSiteSpread describes a placement of version on the workers of all groups.
func (f *Fleet) GetSiteSpread(version placement.Version, groups ...[]placement.Worker) SiteSpread {
	var spread SiteSpread
	if !f.HasSites() {
		return spread
	}
	workers := slices.Concat(groups...)
	var coverageSum float64
	quotaSum, withinQuotaCount, labelledCount := 0, 0, 0
	for _, current := range f.Sites.Labelled {
		count := 0
		for _, worker := range workers {
			if worker.Spec().GetSite() == current.Name {
				count++
			}
		}
		coverage := f.GetCoverage(current, version.Floor())
		quota := f.GetQuota(current, version)
		if count > 0 {
			spread.Occupied = append(spread.Occupied, current)
		}
		if count < quota {
			spread.Lacking = append(spread.Lacking, current)
		}
		coverageSum += coverage
		quotaSum, withinQuotaCount, labelledCount = quotaSum+quota, withinQuotaCount+min(count, quota), labelledCount+count
	}
	// Every chunk can be at as many sites as the coverages add up to.
	repeatedCount := min(int(coverageSum), labelledCount) - len(spread.Occupied)
	spread.MisplacedCount = max(min(quotaSum, len(workers))-withinQuotaCount, repeatedCount)
	return spread
}
