package planner

import (
	"slices"
	"time"

	"github.com/tidwall/btree"

	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
)

const (
	// minSiteChecksPerStep is the number of replicas that a scan examines, twice a cycle. A
	// larger fleet examines one for every four workers.
	minSiteChecksPerStep = 256
	// maxSiteVisitsPerStep ends a step's search once most workers are busy.
	maxSiteVisitsPerStep = 10_000
)

// siteMover finds the chunks whose replicas are at the wrong sites, as after a fleet
// gets labels or a lost site returns, and moves them at the lowest priority. It scans
// the replicas until one whole scan finds none.
type siteMover struct {
	*cycleContext
	fleet    *fleet
	tasks    *taskTable
	changes  *changeTracker
	selector *selector
	balancer *balancer

	// candidates holds the versions whose replicas or quotas have changed. They go first.
	candidates btree.Map[uint64, placement.Version]
	// unscanned holds the rest of the current scan, which has reached the replica
	// nextIndex of its first worker.
	unscanned []indexItem
	nextIndex int
	// hasMisplaced means that another scan must follow.
	hasMisplaced bool
	// changeCount is that of the site table at the start of the scan.
	changeCount uint64
	nextRunAt   time.Duration
}

// addCandidate leaves the version to a scan if too many wait, as while moves are paused.
func (m *siteMover) addCandidate(version placement.Version) {
	const maxCandidates = 1 << 16
	if m.candidates.Len() >= maxCandidates {
		m.hasMisplaced = true
		return
	}
	m.candidates.Set(version.ID(), version)
}

func (m *siteMover) moveBetweenSites() {
	f := m.fleet
	if !f.hasSites() || m.now < m.nextRunAt {
		return
	}
	m.nextRunAt = m.now + m.settings.Cycle/2
	if len(m.unscanned) == 0 && (m.hasMisplaced || m.changeCount != f.sites.changeCount) {
		m.unscanned, m.hasMisplaced, m.changeCount = f.members.Items(), false, f.sites.changeCount
	}
	m.visitsLeft = min(m.visitsLeft, maxSiteVisitsPerStep)
	for range max(minSiteChecksPerStep, f.members.Len()/4) {
		if !m.canContinue() {
			return
		}
		version := m.popVersion()
		if version.IsZero() {
			return
		}
		m.improveSites(version)
	}
}

// popVersion returns zero at the end of a scan.
func (m *siteMover) popVersion() placement.Version {
	if _, version, found := m.candidates.PopMin(); found {
		return version
	}
	for len(m.unscanned) > 0 {
		worker := m.unscanned[0].node.worker
		if m.nextIndex < worker.VersionCount() {
			m.nextIndex++
			return worker.VersionAt(m.nextIndex - 1)
		}
		m.unscanned, m.nextIndex = m.unscanned[1:], 0
	}
	return placement.Version{}
}

// improveSites starts a move of one misplaced replica of the version, if a worker is idle.
func (m *siteMover) improveSites(version placement.Version) {
	if version.Phase() != catalog.Visible || version.IsPart() {
		return
	}
	holders := listHolders(version)
	spread := m.fleet.getSiteSpread(version, holders)
	if spread.misplacedCount == 0 {
		return
	}
	m.hasMisplaced = true
	if m.tasks.byVersion[version] != nil || m.changes.getSpareBytes(true) < version.Size() {
		return
	}
	source := m.selectMisplacedHolder(version, holders)
	others := removeWorker(holders, source.worker)
	r := request{version: version, reason: balance, isHot: version.ExtraReplicas() > 0}
	if operators := listOperators(others); len(operators) < version.Floor() {
		r.excludedOperators = operators
	}
	var destination *node
	for _, current := range m.fleet.pools {
		if !slices.Contains(spread.lacking, current.site) && slices.Contains(spread.occupied, current.site) {
			continue
		}
		candidate := current.byCost[balance].findFirst(func(candidate *node) bool { return m.selector.canHold(&r, candidate) && candidate.entry.isAvailable })
		// A worker that this takes beyond the band sheds a chunk that its site does not need.
		if candidate == nil || m.fleet.isAboveBand(candidate) {
			continue
		}
		isImprovement := m.fleet.getSiteSpread(version, others, []placement.Worker{candidate.worker}).misplacedCount < spread.misplacedCount
		if isImprovement && (destination == nil || candidate.entry.fill < destination.entry.fill) {
			destination = candidate
		}
	}
	if destination != nil {
		m.balancer.startMove(version, source, destination)
	}
}

// selectMisplacedHolder returns the holder without which the others are best placed, and the fullest of those.
func (m *siteMover) selectMisplacedHolder(version placement.Version, holders []placement.Worker) (selected *node) {
	lowestCount := 0
	for _, worker := range holders {
		current := m.fleet.getNode(worker)
		count := m.fleet.getSiteSpread(version, removeWorker(holders, worker)).misplacedCount
		if selected == nil || count < lowestCount || (count == lowestCount && current.entry.fill > selected.entry.fill) {
			selected, lowestCount = current, count
		}
	}
	return selected
}
